"""JSON that changes no number. One that a float cannot hold is a Decimal."""

import json
import math
import re
import secrets
from decimal import Context, Decimal
from typing import Any

# A float holds every decimal number with this many digits.
_SAFE_DIGIT_COUNT = 15
# The json module cannot write a Decimal, so it writes a string with this prefix in its place.
_DECIMAL_MARKER = secrets.token_hex(16)
_MARKED_DECIMAL = re.compile(f'"{_DECIMAL_MARKER}([^"]*)"')


def encode_json(value: object) -> bytes:
    text = _encoder.encode(value)
    return (_MARKED_DECIMAL.sub(r"\1", text) if _DECIMAL_MARKER in text else text).encode()


def decode_json(data: bytes) -> Any:
    return _decoder.decode(data.decode())


def _mark_decimal(value: object) -> str:
    if not (isinstance(value, Decimal) and value.is_finite()):
        raise TypeError(f"this value of type {type(value).__name__} is not JSON serializable")
    return f"{_DECIMAL_MARKER}{value}"


def _parse_float(text: str) -> float | Decimal:
    """Returns a float if text is one, printed with any precision."""
    value = float(text)
    if len(text) <= _SAFE_DIGIT_COUNT and 1e-300 < abs(value) < 1e300:
        return value
    digits = _extract_significant_digits(text)
    forms = (repr(value), f"{value:.{len(digits)}g}")
    if math.isfinite(value) and digits in map(_extract_significant_digits, forms):
        return value
    # An exponent of over 18 digits gives NaN. An exception would fail the whole poll.
    return Decimal(text, Context(traps=[]))


def _extract_significant_digits(text: str) -> str:
    return text.lower().partition("e")[0].replace(".", "").strip("-0")


_encoder = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_mark_decimal
)
_decoder = json.JSONDecoder(parse_float=_parse_float)
