"""Verifies `notice.encoded`, from docs/protocol/notices.md."""

import base64
import io

from blake3 import blake3

from audit.checks.key_logs import decode_cesr, is_valid_signature
from audit.history import JsonObject


class _PostcardReader(io.BytesIO):
    def read_varint(self) -> int:
        byte = self.read(1)[0]
        return byte if byte < 0x80 else byte & 0x7F | self.read_varint() << 7

    def read_byte_string(self) -> bytes:
        return self.read(self.read_varint())


def is_valid_notice(notice: JsonObject, agent_id: str, hubs: list[JsonObject]) -> bool:
    """Return whether a quorum of `hubs` signed exactly the fields that the API shows.

    `hubs` has the entries of every version of the federation file.
    """
    reader = _PostcardReader(base64.b64decode(notice["encoded"]))
    agent = reader.read_byte_string()
    sequence_number, digest = reader.read_varint(), reader.read_byte_string()
    index = reader.read(1)[0]
    tree_node = blake3(bytes([0, index]) + agent + sequence_number.to_bytes(4) + digest).digest()
    for height in range(reader.read_varint()):
        sibling = reader.read_byte_string()
        children = sibling + tree_node if index >> height & 1 else tree_node + sibling
        tree_node = blake3(b"\x01" + children).digest()

    header_offset = reader.tell()
    home_key = reader.read_byte_string()
    federation_version, issued_at = reader.read_varint(), reader.read_varint()
    root = reader.read_byte_string()
    header = reader.getvalue()[header_offset : reader.tell()]

    def read_covering_signature(key: bytes, domain: str) -> bool:
        """Read a `RoundSignature`, and return whether it verifies and covers `index`."""
        excluded_offset = reader.tell()
        excluded_words = [reader.read_varint() for _ in range(4)]
        excluded = reader.getvalue()[excluded_offset : reader.tell()]
        message = f"zoweave/1/{domain}\0".encode() + header + excluded
        is_valid = is_valid_signature(key, reader.read_byte_string(), message)
        return is_valid and not excluded_words[index // 64] >> index % 64 & 1

    hub_keys = {hub["name"]: decode_cesr(hub["id"]) for hub in hubs}
    groups = {(hub["id"], hub["group_version"]): hub for hub in hubs}
    if not (home_hub := groups.get((notice["home_hub"], federation_version))):
        return False
    signers = set()
    for _ in range(reader.read_varint()):
        cosigner = home_hub["cosigners"][reader.read(1)[0]]
        if read_covering_signature(hub_keys[cosigner], "cosignature"):
            signers.add(cosigner)
    return (
        read_covering_signature(home_key, "notice")
        and len(signers) > len(home_hub["cosigners"]) // 2
        and tree_node == root
        and agent == decode_cesr(agent_id)
        and sequence_number == notice["tip"]["sequence_number"]
        and digest == decode_cesr(notice["tip"]["digest"])
        and home_key == hub_keys[home_hub["name"]]
        and issued_at == notice["issued_at"]
    )
