"""Builds key event logs with keripy, and records keripy's verdict on each in a manifest.

Usage: generate_fixtures.py OUTPUT_DIRECTORY

The output is deterministic. `crates/keri/tests/fixtures` holds a copy of it.
"""

import hashlib
import json
import sys
from dataclasses import asdict, dataclass, replace
from pathlib import Path
from typing import Any

import keri
from keri.core import coring, eventing
from verify_log import verify_stream


def derive_signer(name: str) -> coring.Signer:
    """Returns the key pair called `name`. Names that start with "w" are non-transferable."""
    seed = hashlib.sha256(name.encode()).digest()
    return coring.Signer(raw=seed, transferable=not name.startswith("w"))


def list_keys(names: str) -> list[str]:
    return [derive_signer(name).verfer.qb64 for name in names.split()]


def list_commitments(names: str) -> list[str]:
    return [coring.Diger(ser=key.encode()).qb64 for key in list_keys(names)]


def sign_body(body: bytes, names: str) -> list[coring.Siger]:
    """Signs with each key in `names`, under its index there. The name "-" skips an index."""
    indexed_names = enumerate(names.split())
    return [derive_signer(name).sign(body, index) for index, name in indexed_names if name != "-"]


@dataclass(frozen=True)
class Log:
    """A stream and the state after it. Lists of keys are names, separated by spaces."""

    stream: bytes = b""
    last_message: bytes = b""
    prefix: str = ""
    said: str = ""
    sequence_number: int = -1
    witnesses: str = ""

    def append_event(self, event: Any, signers: str, receipts: str | None) -> "Log":
        message = bytes(
            eventing.messagize(
                event,
                sigers=sign_body(event.raw, signers),
                wigers=sign_body(event.raw, self.witnesses if receipts is None else receipts),
            )
        )
        return Log(self.stream + message, message, event.pre, event.said, event.sn, self.witnesses)

    def append_rotation(
        self,
        keys: str,
        next_keys: str,
        signers: str | None = None,
        witnesses: str | None = None,
        receipts: str | None = None,
        **fields: Any,
    ) -> "Log":
        log = self if witnesses is None else replace(self, witnesses=witnesses)
        old_witnesses, new_witnesses = list_keys(self.witnesses), list_keys(log.witnesses)
        defaults = {
            "dig": self.said,
            "sn": self.sequence_number + 1,
            "ndigs": list_commitments(next_keys),
            "wits": old_witnesses,
            "cuts": [key for key in old_witnesses if key not in new_witnesses],
            "adds": [key for key in new_witnesses if key not in old_witnesses],
        }
        event = eventing.rotate(self.prefix, list_keys(keys), **(defaults | fields))
        return log.append_event(event, signers or keys, receipts)

    def append_interaction(self, signers: str, *seals: dict[str, Any]) -> "Log":
        event = eventing.interact(self.prefix, self.said, self.sequence_number + 1, list(seals))
        return self.append_event(event, signers, None)


def start_log(
    keys: str, next_keys: str, signers: str | None = None, witnesses: str = "", **fields: Any
) -> Log:
    defaults = {"ndigs": list_commitments(next_keys), "wits": list_keys(witnesses), "code": "E"}
    event = eventing.incept(list_keys(keys), **(defaults | fields))
    return Log(witnesses=witnesses).append_event(event, signers or keys, None)


def build_profile_streams() -> dict[str, bytes]:
    """Logs in the shape of Zoweave's profile: rotation keys r0, r1 and signing keys s0, s1."""
    seals = [{"d": list_commitments("encryption")[0]}]
    inception = start_log("r0 s0", "r1", "r0", "w0", cnfg=["EO"], data=seals)
    rotated = inception.append_rotation("r1 s1", "r2", "r1", data=seals)
    moved = rotated.append_rotation("r2 s2", "r3", "r2", witnesses="w1", data=seals)
    retired = moved.append_rotation("r3 s3", "", "r3", data=seals)
    fork = inception.append_rotation("r1 s1", "other", "r1")
    forged_fork = inception.append_rotation("r1 s1", "other", "- s1")
    old_receipt = rotated.append_rotation("r2 s2", "r3", "r2", witnesses="w1", receipts="w0")
    return {
        "valid_profile": retired.stream,
        "valid_repeated_prefix": moved.stream + rotated.stream,
        "duplicitous_profile": rotated.stream + fork.last_message,
        "duplicitous_shorter_branch": moved.stream + fork.stream,
        "invalid_fork_by_signing_key": rotated.stream + forged_fork.last_message,
        "invalid_rotation_by_signing_key": forged_fork.stream,
        "invalid_receipt_by_previous_hub": old_receipt.stream,
        "invalid_rotation_after_retirement": retired.append_rotation("r4", "r5").stream,
        "invalid_interaction_in_profile": inception.append_interaction("r0").stream,
    }


def build_general_streams() -> dict[str, bytes]:
    """Logs that use the rest of the validator."""
    single = start_log("a", "b")
    rotated = single.append_rotation("b", "c")
    interacted = single.append_interaction("a", {"note": 'é"\n', "rate": 1e-07, "size": 10**30})
    longer = interacted.append_interaction("a")
    multisig = start_log("a b c", "d e f", "a - c", isith=2, nsith=2)
    witnessed = start_log("a", "b", witnesses="w0 w1 w2", toad=2)
    basic = start_log("a", "b", code="D")
    logs = {
        "valid_interactions": longer.append_rotation("b", "c"),
        "valid_multisig": multisig.append_rotation("d e f", "g", "- e f", isith=2),
        "valid_integer_thresholds": single.append_rotation("b", "c", intive=True),
        "valid_basic_prefix": basic.append_rotation("b", "c"),
        "valid_non_transferable": start_log("w0", "", code="B"),
        "valid_exact_receipts": witnessed.append_rotation("b", "c", receipts="w0 - w2", toad=2),
        "invalid_too_few_receipts": witnessed.append_rotation("b", "c", receipts="- w1", toad=2),
        "invalid_removal_order": witnessed.append_rotation(
            "b", "c", witnesses="w2", wits=list_keys("w1 w0 w2"), cuts=list_keys("w1 w0")
        ),
        "invalid_inception_signature": start_log("a", "b", signers="other"),
        "invalid_too_few_signatures": multisig.append_rotation("d e f", "g", "d", isith=2),
        "invalid_too_few_committed_keys": multisig.append_rotation("d x y", "g", isith=2),
        "invalid_zero_next_threshold": start_log("a", "b", nsith=0).append_rotation("x", "y"),
        "invalid_uncommitted_key": single.append_rotation("other", "c"),
        "invalid_sequence_gap": single.append_rotation("b", "c", sn=2),
        "invalid_prior_said": single.append_rotation("b", "c", dig=rotated.said),
        "invalid_interaction_by_revoked_key": rotated.append_interaction("a"),
    }
    return {name: log.stream for name, log in logs.items()} | {
        "valid_superseding_rotation": longer.stream + rotated.last_message,
        "duplicitous_interactions": longer.stream + single.append_interaction("a").last_message,
        "duplicitous_basic_inceptions": basic.stream + start_log("a", "other", code="D").stream,
        "invalid_truncated_signature": rotated.stream[:-10],
    }


def build_receipt_streams() -> dict[str, bytes]:
    """Logs among other messages, as witnesses serve them."""
    log = start_log("a", "b", witnesses="w0 w1", toad=2)
    rotated = log.append_rotation("b", "c", receipts="w0", toad=2)
    body = rotated.last_message[: rotated.last_message.rindex(b"}") + 1]
    receipt = eventing.receipt(rotated.prefix, 1, rotated.said)
    role = eventing.reply(
        "/end/role/add",
        {"cid": log.prefix, "role": "agent", "eid": list_keys("w0")[0]},
        stamp="2026-01-01T00:00:00.000000+00:00",
    )
    seals = [eventing.SealEvent(log.prefix, "0", log.said), eventing.SealLast(log.prefix)]
    sigers = sign_body(role.raw, "a")
    replies = [eventing.messagize(role, sigers=sigers, seal=seal) for seal in seals]
    receipts = {
        "valid_indexed_receipt": {"wigers": sign_body(body, "- w1")},
        "valid_receipt_couple": {"cigars": [derive_signer("w1").sign(body)]},
        "invalid_repeated_receipt": {"cigars": [derive_signer("w0").sign(body)]},
        "invalid_receipt_signature": {"cigars": [derive_signer("w1").sign(receipt.raw)]},
        "invalid_receipt_by_other_key": {"cigars": [derive_signer("w2").sign(body)]},
    }
    return {"valid_end_role_replies": log.stream + b"".join(replies)} | {
        name: rotated.stream + eventing.messagize(receipt, **signatures)
        for name, signatures in receipts.items()
    }


def build_small_order_streams() -> dict[str, bytes]:
    """Inceptions whose signatures satisfy the equation of RFC 8032, with R the identity point."""
    identity_point, base_point = (1).to_bytes(32, "little"), b"\x58" + b"\x66" * 31
    group_order = 2**252 + 27742317777372353535851937790883648493
    streams = {}
    for name, key, private_scalar in ("key", identity_point, 0), ("nonce", base_point, 1):
        verfer = coring.Verfer(raw=key, code="D")
        event = eventing.incept([verfer.qb64], ndigs=list_commitments("b"), code="E")
        digest = hashlib.sha512(identity_point + key + event.raw).digest()
        scalar = int.from_bytes(digest, "little") * private_scalar % group_order
        signature = coring.Siger(raw=identity_point + scalar.to_bytes(32, "little"), index=0)
        streams[f"invalid_small_order_{name}"] = bytes(
            eventing.messagize(event, sigers=[signature])
        )
    return streams


def write_fixtures(output_directory: Path) -> None:
    vectors = []
    streams = build_profile_streams() | build_general_streams()
    streams |= build_receipt_streams() | build_small_order_streams()
    for name, stream in sorted(streams.items()):
        report = asdict(verify_stream(stream))
        verdict = report.pop("verdict")
        if not name.startswith(verdict):
            raise SystemExit(f"keripy's verdict on {name} is {verdict}: {report['error']}")
        (output_directory / f"{name}.cesr").write_bytes(stream)
        vectors.append({"file": f"{name}.cesr", "expected": verdict, **report})
    manifest = {"keripy_version": keri.__version__, "vectors": vectors}
    (output_directory / "manifest.json").write_text(json.dumps(manifest, indent=2) + "\n")


if __name__ == "__main__":
    write_fixtures(Path(sys.argv[1]))
