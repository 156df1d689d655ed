"""Verifies exported key logs and evidence, from docs/protocol/key-logs.md."""

import base64
import json
import re

from blake3 import blake3
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from audit.history import JsonObject

# An event's JSON, and a `-A` group with one signature by the key at index 0.
SIGNED_EVENT_PATTERN = re.compile(r'(\{"v":"KERI10JSON.*?\})-AAB(AA[\w-]{86})')


def decode_cesr(text: str) -> bytes:
    """Return the bytes of a key or digest of 44 characters, or of a signature of 88."""
    code_length = len(text) // 44
    return base64.urlsafe_b64decode("A" * code_length + text[code_length:])[code_length:]


def is_valid_signature(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except InvalidSignature:
        return False
    return True


def parse_verified_events(cesr: str) -> dict[str, JsonObject]:
    """Return the events of `cesr` that verify, by digest, each with its `home_hub` added."""
    events: dict[str, JsonObject] = {}
    for text, signature in SIGNED_EVENT_PATTERN.findall(cesr):
        event = json.loads(text)
        rotation_key = event["k"][0]
        if not _has_digest(text.replace(event["d"], "#" * 44), event["d"]):
            continue
        if not is_valid_signature(decode_cesr(rotation_key), decode_cesr(signature), text.encode()):
            continue
        if event["t"] == "icp" and event["i"] == event["d"]:
            events[event["d"]] = {**event, "home_hub": event["b"][0]}
        elif (
            (prior := events.get(event.get("p")))
            and (event["i"], int(event["s"], 16)) == (prior["i"], int(prior["s"], 16) + 1)
            and _has_digest(rotation_key, prior["n"][0])
        ):
            events[event["d"]] = {**event, "home_hub": (event["ba"] or [prior["home_hub"]])[0]}
    return events


def _has_digest(text: str, digest: str) -> bool:
    return blake3(text.encode()).digest() == decode_cesr(digest)
