"""Rollbacks to a snapshot of a directory, which no `restore` command marks."""

import asyncio

from audit.faults.context import Context
from audit.faults.restores import confirm_keys_after_group_restore, restore_process
from audit.history import get_time_ms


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


async def roll_back_node_with_hubs(context: Context) -> None:
    """Restore a node and up to three hubs at once, or roll back their `data/` in place."""
    federation, random = context.federation, context.random
    node, started_at = random.choice(federation.nodes), get_time_ms()
    processes = [node, *random.sample(federation.hubs, random.choice((1, 2, 3, 3)))]
    in_place = [process for process in processes if random.random() < 0.7]
    async with federation.secrets_locks[node]:
        backups = await asyncio.gather(
            *(
                each.take_snapshot() if each in in_place else each.create_backup()
                for each in processes
            )
        )
    await asyncio.sleep(random.uniform(0, 3))
    await asyncio.gather(*map(context.load.deliver_message, federation.get_agents(node)))
    await asyncio.gather(*(process.stop() for process in processes))
    for process, backup in zip(processes, backups, strict=True):
        if process in in_place:
            process.replace_files(backup, "data")
            process.record_restore(backup)
        else:
            await process.restore_backup(backup)
    await asyncio.gather(*(process.start() for process in processes))
    await confirm_keys_after_group_restore(federation, started_at)
