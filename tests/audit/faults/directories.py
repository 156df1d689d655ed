"""Restores of a node's whole directory, `secrets/` included."""

import asyncio

from audit.faults.context import Context
from audit.faults.restores import restore_process


async def roll_back_directory(context: Context) -> None:
    """Return to a snapshot that lacks some seconds of revocations, sometimes with the home hub."""
    federation, random = context.federation, context.random
    node = random.choice(federation.nodes)
    hub = federation.home_hubs[node]
    backup, hub_backup = await asyncio.gather(node.create_backup(), hub.create_backup())
    async with federation.secrets_locks[node]:
        snapshot = await node.take_snapshot()
    await asyncio.sleep(random.uniform(2, 6))
    await asyncio.gather(*map(context.load.deliver_message, federation.get_agents(node)))
    async with federation.secrets_locks[node]:
        await node.stop()
        node.replace_files(snapshot, "secrets")
        if random.random() < 0.5:
            await node.restore_backup(backup)
        else:
            node.replace_files(snapshot, "data")
            node.record_restore(snapshot)
    if random.random() < 0.3:
        await asyncio.gather(node.start(), restore_process(hub, hub_backup))
    else:
        await node.start()
