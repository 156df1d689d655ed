"""Faults of a node's replicas. While one replica with every commit remains, they cost only time."""

import asyncio
import shutil
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from audit.faults.context import Context
from audit.faults.failover import OUTAGE_MODES, PARTITION_MODES, disable_hub
from audit.harness.process import Backup
from audit.harness.replicas import Replica, ReplicatedNode
from audit.harness.waiting import repeat_until
from audit.history import JsonObject

STOP_MODES = ("kill", "terminate", "empty", "restore", "roll_back")
REPLICA_MODES = (*STOP_MODES, "pause", *PARTITION_MODES)


async def kill_replicas(context: Context) -> None:
    await _disable_each_role(context, "kill")


async def terminate_replicas(context: Context) -> None:
    await _disable_each_role(context, "terminate")


async def pause_replicas(context: Context) -> None:
    await _disable_each_role(context, "pause")


async def isolate_replicas(context: Context) -> None:
    await _disable_each_role(context, context.random.choice(PARTITION_MODES))


async def empty_replicas(context: Context) -> None:
    await _disable_each_role(context, "empty")


async def roll_back_replicas(context: Context) -> None:
    await _disable_each_role(context, context.random.choice(("restore", "roll_back")))


async def restart_replicas_without_data(context: Context) -> None:
    """Return an emptied or restored replica at once, so that it competes with the takeover."""
    node, random = _choose_node(context), context.random
    for is_active in (True, False):
        backup = await node.create_backup() if random.random() < 0.5 else None
        async with _preserve_rules(context, node):
            await context.load.exchange_messages()
            async for _ in repeat_until(f"a replica of {node.name} returns without its data"):
                await node.wait_until_synchronized()
                replica = node.active if is_active else random.choice(node.standbys)
                if await _try_restart_without_data(node, replica, backup):
                    break
            await context.load.exchange_messages()


async def separate_replicas(context: Context) -> None:
    """Cut two replicas from each other, while both reach the hubs."""
    node, mode = _choose_node(context, replica_count=2), context.random.choice(PARTITION_MODES)
    first, second = context.random.sample(node.replicas, 2)
    async with _preserve_rules(context, node):
        with context.federation.partition_network(
            [first], [second], reset=mode == "reset", one_way=mode == "stall_output"
        ):
            await context.load.exchange_messages()


async def disable_replica_and_hub(context: Context) -> None:
    """Disable the active replica and its home hub at once. The replica must rejoin first."""
    node, random = _choose_node(context, replica_count=2), context.random
    replica_mode = random.choice(("kill", "empty", "pause", "stall"))
    hub_mode = random.choice([mode for mode in OUTAGE_MODES if mode not in PARTITION_MODES])
    async with (
        context.load.suspend_rotations(),
        disable_hub(context, context.federation.home_hubs[node], hub_mode),
        _preserve_rules(context, node),
        _disable_replica(context, node, node.active, replica_mode),
    ):
        await context.load.exchange_messages()


async def interrupt_takeovers(context: Context) -> None:
    """Pause or restart random replicas of one node, for about the time that a takeover needs."""
    node, random = _choose_node(context), context.random
    async with _preserve_rules(context, node):
        for _ in range(6):
            mode = random.choice(("kill", "terminate", "pause", "pause"))
            async with _interrupt_replica(context, node, random.choice(node.replicas), mode):
                await asyncio.sleep(random.random())
            await asyncio.sleep(random.random() / 2)


async def kill_all_replicas(context: Context) -> None:
    """Kill all replicas, and roll one back in place. The highest commit must win."""
    node, random = _choose_node(context), context.random
    outdated, intact = random.sample(node.replicas, 2)
    snapshot = await outdated.take_snapshot()
    async with _preserve_rules(context, node):
        await context.load.exchange_messages()
        await node.wait_until_synchronized()
        await asyncio.gather(*(replica.stop() for replica in node.replicas))
        node.add_record("replica_outage", mode="kill_all")
        # A slow host may just have removed `intact` from the set.
        await intact.start()
        async for _ in repeat_until(f"{intact.name} has read the set"):
            if (status := await intact.read_status()) and (members := _list_members(node, status)):
                break
        await intact.stop()
        if intact in members:
            outdated.replace_files(snapshot, "data")
        for replica in random.sample(node.replicas, len(node.replicas)):
            await replica.start()
            await asyncio.sleep(random.random())


async def replace_replica(context: Context) -> None:
    """Lose the machine of the last of three replicas, remove it, and add a new one in its place."""
    node = _choose_node(context, replica_count=3)
    lost = node.replicas[-1]
    async with _preserve_rules(context, node):
        async for _ in repeat_until(f"{node.name} continues without {lost.name}"):
            await node.wait_until_synchronized()
            node.add_record("replica_outage", mode="kill", replica=lost.name)
            await lost.stop()
            if await _wait_for_exclusion(node, lost):
                break
            await lost.start()
        await context.load.exchange_messages()
        async with context.federation.secrets_locks[node]:
            await node.environment.run_command(
                "node", "replica", "remove", node.command_directory, lost.name
            )
            shutil.rmtree(lost.directory)
            lost.backups.clear()
            await node.add_standby(lost, context.federation.hubs)


async def lose_all_replicas(context: Context) -> None:
    """Lose every store, and promote a replica that has a backup. That counts as a restore."""
    node, random = _choose_node(context), context.random
    backup = await node.create_backup()
    await asyncio.gather(*map(context.load.deliver_message, context.federation.get_agents(node)))
    await asyncio.gather(*(replica.stop() for replica in node.replicas))
    node.add_record("stop", signal="SIGKILL", exit_code=-signal.SIGKILL)
    node.add_record("replica_outage", mode="lose_all")
    for replica in node.replicas:
        shutil.rmtree(replica.directory / "data")
    promoted = random.choice(node.replicas)
    await node.restore_backup(backup, promoted.directory)
    await asyncio.gather(*(replica.start() for replica in node.replicas))
    await node.environment.run_command("node", "replica", "promote", promoted.directory)
    await node.wait_until_synchronized()


def _choose_node(context: Context, replica_count: int | None = None) -> ReplicatedNode:
    nodes = [node for node in context.federation.nodes if isinstance(node, ReplicatedNode)]
    return context.random.choice([n for n in nodes if replica_count in (None, len(n.replicas))])


async def _disable_each_role(context: Context, mode: str) -> None:
    """Disable the active replica, and later a standby. Mail must flow meanwhile."""
    node = _choose_node(context, replica_count=2 if mode in PARTITION_MODES else None)
    for is_active in (True, False):
        replica = node.active if is_active else context.random.choice(node.standbys)
        async with _preserve_rules(context, node), _disable_replica(context, node, replica, mode):
            await context.load.exchange_messages()


@asynccontextmanager
async def _disable_replica(
    context: Context, node: ReplicatedNode, replica: Replica, mode: str
) -> AsyncIterator[None]:
    """Keep `replica` unavailable within the context, while another one is active.

    A slow host can remove a standby from the set at any time. If that has left `replica` the only
    member, the node must wait for it, so the fault is undone before any data is lost, and repeated.
    """
    backup = await node.create_backup() if mode == "restore" else None
    snapshot = await replica.take_snapshot() if mode == "roll_back" else None
    if backup or snapshot:
        await context.load.exchange_messages()
    async for _ in repeat_until(f"{replica.name} is disabled while the set has another member"):
        await node.wait_until_synchronized()
        async with _interrupt_replica(context, node, replica, mode):
            if await _wait_for_exclusion(node, replica):
                if backup:
                    await replica.restore_backup(backup)
                elif snapshot:
                    replica.replace_files(snapshot, "data")
                elif mode == "empty":
                    shutil.rmtree(replica.directory / "data")
                yield
                return


async def _wait_for_exclusion(node: ReplicatedNode, replica: Replica) -> bool:
    """Return True once another replica is active without `replica`, and False if none can be."""
    async for _ in repeat_until(f"{node.name} continues without {replica.name}"):
        statuses = [await each.read_status() for each in node.replicas if each is not replica]
        for status in filter(None, statuses):
            if (members := _list_members(node, status)) == [replica]:
                return False
            if status["role"] == "active" and replica not in members:
                return True
    raise AssertionError("repeat_until raises at its timeout")


async def _try_restart_without_data(
    node: ReplicatedNode, replica: Replica, backup: Backup | None
) -> bool:
    """Return False, with the data intact, if a slow host had left `replica` the only member."""
    data_directory, intact_directory = replica.directory / "data", replica.directory / "intact"
    node.add_record("replica_outage", mode="restore" if backup else "empty", replica=replica.name)
    await replica.stop()
    data_directory.rename(intact_directory)
    if backup:
        await replica.restore_backup(backup)
    await replica.start()
    async for _ in repeat_until(f"{replica.name} has rejoined"):
        if (await replica.read_status()).get("role") in ("standby", "active"):
            shutil.rmtree(intact_directory)
            return True
        statuses = [await each.read_status() for each in node.replicas if each is not replica]
        if any(_list_members(node, status) == [replica] for status in filter(None, statuses)):
            break
    await replica.stop()
    shutil.rmtree(data_directory)
    intact_directory.rename(data_directory)
    await replica.start()
    return False


def _list_members(node: ReplicatedNode, status: JsonObject) -> list[Replica]:
    listed = zip(node.replicas, status["replicas"], strict=True)
    return [replica for replica, info in listed if info["is_synchronized"]]


@asynccontextmanager
async def _interrupt_replica(
    context: Context, node: ReplicatedNode, replica: Replica, mode: str
) -> AsyncIterator[None]:
    """Stop, pause or cut off `replica` within the context. `mode` is one of `REPLICA_MODES`."""
    node.add_record("replica_outage", mode=mode, replica=replica.name)
    if mode in STOP_MODES:
        await replica.stop(signal.SIGTERM if mode == "terminate" else signal.SIGKILL)
        yield
        await replica.start()
    elif mode == "pause":
        async with replica.keep_paused():
            yield
    else:
        others = [*context.federation.hubs, *(each for each in node.replicas if each != replica)]
        with context.federation.partition_network(
            [replica], others, reset=mode == "reset", one_way=mode == "stall_output"
        ):
            yield


@asynccontextmanager
async def _preserve_rules(context: Context, node: ReplicatedNode) -> AsyncIterator[None]:
    """Add an access rule. On exit, wait for all replicas, and record the rules again."""
    agents = context.federation.get_agents(node)
    agent = context.random.choice(agents)
    unknown_sender = f"E{'A' * 11}{context.random.getrandbits(128):032x}"

    async def list_rules() -> list[JsonObject]:
        # The features' workloads change the rules of their own agents meanwhile.
        names = {each.name for each in agents}
        return [
            each for each in await node.list_items("/v1/access-rules") if each["agent"] in names
        ]

    rule = {"agent": agent.name, "sender": unknown_sender, "access": "block"}
    await node.call_until_success("/v1/access-rules", rule)
    expected = await list_rules()
    yield
    await node.wait_until_synchronized()
    node.add_record("replica_rules", expected=expected, actual=await list_rules())
