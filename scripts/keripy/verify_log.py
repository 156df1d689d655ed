"""Verifies key event logs with keripy, and prints one JSON report per file.

Usage: verify_log.py FILE...
"""

import json
import sys
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from keri import kering
from keri.core import eventing, parsing, serdering
from keri.db import basing

MESSAGE_START = b'{"v":"KERI10JSON'

# keripy's parser is a generator that yields while it waits for more input, so a truncated
# message would never end.
MAX_PARSER_STEPS = 1000


@dataclass
class Report:
    """A verdict, and the key state at the last event that keripy accepted."""

    verdict: str = "valid"
    error: str | None = None
    conflict_sequence_number: int | None = None
    prefix: str | None = None
    sequence_number: int | None = None
    tip_said: str | None = None
    current_keys: list[str] | None = None
    next_key_digests: list[str] | None = None
    witnesses: list[str] | None = None


def verify_stream(stream: bytes) -> Report:
    """Passes the messages of `stream` to a new keripy validator, up to the first error."""
    messages = [MESSAGE_START + tail for tail in stream.split(MESSAGE_START)[1:]]
    receipts = [message for message in messages if b'_","t":"rct"' in message]
    report = Report() if messages else Report(verdict="invalid", error="no message")
    with basing.openDB(name="verify", temp=True) as database:
        validator = eventing.Kevery(db=database, lax=False, local=False)
        for index, message in enumerate(messages):
            try:
                if message not in receipts and b'_","t":"rpy"' not in message:
                    process_event(validator, message, receipts)
            except (kering.KeriError, ValueError) as error:
                report = Report(verdict="invalid", error=type(error).__name__)
                if isinstance(error, kering.LikelyDuplicitousError):
                    # keripy raises this before it verifies the event.
                    sequence_number = serdering.SerderKERI(raw=message).sn
                    branch = b"".join([*messages[: min(sequence_number, index)], message])
                    if verify_stream(branch).verdict == "valid":
                        report.verdict = "duplicitous"
                        report.conflict_sequence_number = sequence_number
                break
        for state in validator.kevers.values():
            report.prefix = state.prefixer.qb64
            report.sequence_number = state.sn
            report.tip_said = state.serder.said
            report.current_keys = [key.qb64 for key in state.verfers]
            report.next_key_digests = [digest.qb64 for digest in state.ndigers]
            report.witnesses = list(state.wits)
    return report


def process_event(validator: eventing.Kevery, message: bytes, receipts: list[bytes]) -> None:
    """Lets keripy's escrows complete the event's witness signatures from `receipts`."""
    try:
        process_message(validator, message)
    except kering.MissingWitnessSignatureError:
        for receipt in receipts:
            with suppress(kering.UnverifiedReceiptError, kering.UnverifiedWitnessReceiptError):
                process_message(validator, receipt)
        validator.processEscrowUnverWitness()
        validator.processEscrowUnverNonTrans()
        validator.processEscrowPartialWigs()
        event = serdering.SerderKERI(raw=message)
        state = validator.kevers.get(event.pre)
        if state is None or state.serder.said != event.said:
            raise


def process_message(validator: eventing.Kevery, message: bytes) -> None:
    """Raises keripy's error if it rejects `message`. `Parser.parse` would only log it."""
    steps = parsing.Parser().msgParsator(ims=bytearray(message), framed=True, kvy=validator)
    for step_count, _ in enumerate(steps):
        if step_count == MAX_PARSER_STEPS:
            raise kering.ShortageError("the message is truncated")


if __name__ == "__main__":
    for path in sys.argv[1:]:
        print(json.dumps(asdict(verify_stream(Path(path).read_bytes()))))
