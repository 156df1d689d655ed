"""Steps of the wall clocks, through `clock_offset_file`."""

import asyncio

from audit.faults.context import Context
from audit.faults.outages import restart_process
from audit.faults.restores import restore_process
from audit.harness.process import Process
from audit.history import get_time_ms
from audit.settings import MAX_CLOCK_OFFSET_MS, MAX_CLOCK_SKEW_MS

# A process reads its offset every second.
OFFSET_DELAY_S = 2


async def skew_clocks(context: Context) -> None:
    """Step all clocks within `max_clock_skew`, and then a home hub's clock beyond it.

    That hub starts once with the wrong clock, and is then restored with the right one.
    """
    federation, random = context.federation, context.random
    started_at = get_time_ms()
    offsets = (-MAX_CLOCK_OFFSET_MS, MAX_CLOCK_OFFSET_MS)
    await _set_offsets({process: random.choice(offsets) for process in federation.processes})
    agent = random.choice(federation.agents)
    await agent.rotate_keys()
    await asyncio.gather(*map(context.load.deliver_message, federation.agents))

    hub = federation.home_hubs[agent.node]
    backup = await hub.create_backup()
    await _set_offsets({hub: random.choice((-4, 4)) * MAX_CLOCK_SKEW_MS})
    await restart_process(hub, 0)
    await _set_offsets(dict.fromkeys(federation.processes, 0))
    await restore_process(hub, backup)
    # The record must also cover each short deadline that was set on a stepped clock.
    await asyncio.sleep(MAX_CLOCK_SKEW_MS / 1000)
    federation.environment.add_record("clock_skew", started_at)


async def _set_offsets(offsets_ms: dict[Process, int]) -> None:
    for process, offset_ms in offsets_ms.items():
        process.set_clock_offset(offset_ms)
    await asyncio.sleep(OFFSET_DELAY_S)
