"""Prints how many key events keripy verifies and stores per second.

Each event has one key, one signature and no witness, which is keripy's cheapest case.

Usage: measure_validation.py AGENT_COUNT LOG_LENGTH DATA_DIRECTORY
"""

import sys
import time

from keri.core import coring, eventing
from keri.db import basing
from verify_log import process_message


def build_log(log_length: int) -> list[bytes]:
    """Returns the signed messages of a new identifier's inception and rotations."""
    signers = [coring.Signer() for _ in range(log_length + 1)]
    digests = [coring.Diger(ser=signer.verfer.qb64b).qb64 for signer in signers]
    event = eventing.incept(
        keys=[signers[0].verfer.qb64], ndigs=[digests[1]], code=coring.MtrDex.Blake3_256
    )
    events = [event]
    for index in range(1, log_length):
        keys = [signers[index].verfer.qb64]
        event = eventing.rotate(event.pre, keys, event.said, sn=index, ndigs=[digests[index + 1]])
        events.append(event)
    return [
        bytes(eventing.messagize(event, sigers=[signer.sign(event.raw, index=0)]))
        for event, signer in zip(events, signers, strict=False)
    ]


def measure_rate(agent_count: int, log_length: int, data_directory: str) -> float:
    """Returns events per second, after checking that keripy accepted every event."""
    messages = [message for _ in range(agent_count) for message in build_log(log_length)]
    with basing.openDB(name="benchmark", temp=False, headDirPath=data_directory) as database:
        validator = eventing.Kevery(db=database, lax=False, local=False)
        start = time.perf_counter()
        for message in messages:
            process_message(validator, message)
        duration = time.perf_counter() - start
        accepted_count = sum(state.sn + 1 for state in validator.kevers.values())
    if accepted_count != len(messages):
        raise RuntimeError(f"keripy accepted {accepted_count} of {len(messages)} events")
    return len(messages) / duration


if __name__ == "__main__":
    print(measure_rate(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3]))
