"""A restore that loses the only copy in transit, while its sender's resend timer is far away."""

import asyncio
import signal
from itertools import permutations
from random import Random

from audit.faults.restores import restore_process
from audit.harness.federation import Federation
from audit.harness.process import Environment, Process
from audit.history import get_time_ms
from audit.settings import PROGRESS_TIMEOUT_S

HUB_COUNT = 12
# docs/protocol/broadcast.md: no hub keeps a link to those at these distances in a ring of 12.
UNLINKED_DISTANCES = (5, 6, 7)
# The timer doubles from 2 s or 8 s, so it does not fire between 62 s and 120 s after the send.
BACKOFF_WAIT_S = 65


async def measure_resend_delay(parent: Environment, random: Random) -> None:
    """Restore the recipient's hub while two of its cosigners are down, and time the resend."""
    federation = Federation(parent.create_child("resend"))
    await federation.start_hubs(HUB_COUNT)
    sender_hub, hub, cosigners = random.choice(_list_unlinked_pairs(federation))
    for home_hub in (sender_hub, hub):
        await federation.add_node(home_hub, 1)
    await federation.wait_until_ready()
    sender, recipient = federation.agents
    backup = await hub.create_backup()
    await recipient.node.stop(signal.SIGTERM)
    sent = await sender.node.call_until_success(
        f"{sender.path}/messages", {"to": recipient.address, "payload": {"text": "resend"}}
    )
    await asyncio.sleep(BACKOFF_WAIT_S - 10)
    for cosigner in random.sample(cosigners, 2):
        await cosigner.stop()
        await asyncio.sleep(5)

    await restore_process(hub, backup)
    await recipient.node.start()
    await recipient.wait_for_state("attached")
    started_at = get_time_ms()
    inbox = await recipient.node.call_until_success(
        "/v1/inbox", {"consumer": "resend", "wait_ms": PROGRESS_TIMEOUT_S * 1000}
    )
    received_ids = [message["id"] for message in inbox["messages"]]
    parent.add_record("resend", started_at, id=sent["id"], received_ids=received_ids)
    await asyncio.gather(*(process.stop() for process in federation.processes))


def _list_unlinked_pairs(federation: Federation) -> list[tuple[Process, Process, list[Process]]]:
    """Return the pairs of hubs that only mail connects, each with the second hub's cosigners."""
    entries, hubs = federation.read_file()["hubs"], {hub.name: hub for hub in federation.hubs}
    groups = [{entry["name"], *entry["cosigners"]} for entry in entries]
    return [
        (hubs[first["name"]], hubs[second["name"]], [hubs[name] for name in second["cosigners"]])
        for (first_index, first), (second_index, second) in permutations(enumerate(entries), 2)
        if abs(first_index - second_index) in UNLINKED_DISTANCES
        and not any({first["name"], second["name"]} <= group for group in groups)
    ]
