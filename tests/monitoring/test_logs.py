"""Logs are structured, and hold no payload and no secret at any level."""

import base64
import json
from contextlib import ExitStack
from pathlib import Path
from urllib.error import HTTPError

import pytest

from deployment import OPERATORS, Deployment, call_node, claim_message, restore_old_state, send_text

PAYLOAD = "confidential payload text"
COMMAND_LINE_PREFIXES = ("Back up ", "waiting for ", "waiting: ")


def list_encodings(value: bytes) -> list[str]:
    """Returns how the start of `value` looks in hexadecimal, Base64 and Rust's `Debug` output."""
    prefix = value[:9]
    return [prefix.hex(), base64.b64encode(prefix).decode(), ", ".join(map(str, prefix))]


def test_trace_logs_are_json_without_payloads_or_secrets(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, capfd: pytest.CaptureFixture[str]
) -> None:
    monkeypatch.setenv("ZOWEAVE_LOG", "trace")
    monkeypatch.setenv("ZOWEAVE_LOG_FORMAT", "json")
    with ExitStack() as stack:
        deployment = Deployment(stack, tmp_path, OPERATORS)
        alice, _ = deployment.start_node(0, "alice")
        bob, bob_address = deployment.start_node(1, "bob")
        for settlement in ("acknowledge", "reject"):
            send_text(alice, "alice", bob_address, PAYLOAD)
            call_node(bob, f"inbox/{settlement}", claim_message(bob))
        with pytest.raises(HTTPError, match="400"):
            call_node(alice, "agents/alice/messages", {"payload": {"text": PAYLOAD}})
        restore_old_state(bob, "bob")

    log = capfd.readouterr().err
    # The commands share the stream: `federation init` prints a reminder, and any command that
    # takes over 2 s prints why it waits.
    lines = [line for line in log.splitlines() if not line.startswith(COMMAND_LINE_PREFIXES)]
    records = [json.loads(line) for line in lines]
    assert all(record.keys() >= {"timestamp", "level", "target", "fields"} for record in records)
    assert {"DEBUG", "INFO", "WARN"} <= {record["level"] for record in records}
    assert "restored" in {record["fields"].get("kind") for record in records}

    forbidden_texts = [PAYLOAD, *list_encodings(PAYLOAD.encode())]
    for name in ("hub.key", "rotation.secret", "admin.token", "api.token", "invitation"):
        secrets = [file.read_text().strip() for file in tmp_path.glob(f"*/secrets/{name}")]
        assert secrets, name
        forbidden_texts += secrets
        if name in ("hub.key", "rotation.secret"):
            forbidden_texts += [
                text for secret in secrets for text in list_encodings(bytes.fromhex(secret))
            ]
    assert [text for text in forbidden_texts if text in log] == []
