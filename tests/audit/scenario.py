"""The scenarios. Each has its own federation and history, and injects faults under load."""

import asyncio
import signal
import time
from contextlib import ExitStack
from dataclasses import dataclass, replace
from itertools import product
from pathlib import Path
from random import Random

import aiohttp

from audit.experiments.channels import post_under_faults
from audit.experiments.delegation import revoke_and_restore
from audit.experiments.overload import overload_recipient
from audit.experiments.resend import measure_resend_delay
from audit.faults import (
    agents,
    catch_up,
    clocks,
    clones,
    corruption,
    directories,
    evacuation,
    failover,
    fork,
    membership,
    outages,
    replicas,
    restores,
    senders,
    session_log,
    streams,
)
from audit.faults.context import Context, Fault
from audit.features.load import create_feature_agents, generate_feature_traffic
from audit.harness.federation import Federation
from audit.harness.network import Network
from audit.harness.process import DEFAULT_NOTICE_TTL_MS, HISTORY_FILE, Environment
from audit.harness.replicas import add_replicated_node
from audit.harness.scanning import scan_files
from audit.history import get_time_ms
from audit.settings import HUB_COUNT
from audit.workload.load import Load
from audit.workload.probes import probe_api, probe_unknown_recipient

DEFAULT_SCENARIOS = ("general", "failover", "replicas")
HOME_HUB_INDEXES = (0, 1, 2, 0)
AGENTS_PER_NODE = 3
# Each scenario's nodes, as their numbers of replicas.
SCENARIOS = {
    "general": (1, 1, 1, 1),
    "failover": (1, 1, 1, 1),
    "replicas": (2, 2, 3),
    "features": (1, 1, 1, 1),
    "replica-features": (2, 2, 3),
    "evacuation": (1, 2, 1, 2),
}

LOSSLESS_FAULTS: list[Fault] = [
    outages.kill_node,
    outages.kill_hubs,
    outages.kill_node_and_hub,
    outages.terminate_process,
    outages.pause_processes,
    outages.partition_processes,
    agents.move_agents,
    streams.interrupt_mixed_stream,
    membership.change_federation,
]
LOSSY_FAULTS: list[Fault] = [
    restores.restore_node,
    restores.restore_isolated_hub,
    restores.restore_all_hubs,
    restores.overlap_faults,
    clones.clone_attached_node,
    clones.clone_isolated_node,
    agents.revoke_queued_message,
    agents.abandon_claim,
    agents.replace_secret,
    catch_up.restore_behind_stale_cosigners,
    streams.restore_under_mixed_stream,
    corruption.corrupt_stores,
]
# Drawn only while `duration_s` lasts, which keeps the default run short.
EXTRA_FAULTS: list[Fault] = [
    *LOSSLESS_FAULTS,
    restores.restore_node_without_secret,
    agents.move_from_dead_hub,
    corruption.flip_store_bit,
    failover.crash_hub_repeatedly,
    clones.clone_node_during_view_change,
]
LONG_FAULTS: list[Fault] = [outages.suspend_process, outages.expire_notices]

# The three phases of the failover scenario.
FAILOVER_RESTORES: list[Fault] = [
    session_log.restore_node_with_hub,
    session_log.restore_node_during_failover,
    session_log.restore_node_during_failback,
]
FAILOVER_CLONES: list[Fault] = [clones.clone_node_during_view_change]
FAILOVER_OUTAGES: list[Fault] = [
    failover.pause_home_hub,
    failover.isolate_home_hub,
    failover.restore_home_hub,
    failover.disable_primary_and_backup,
    failover.kill_home_hub_after_backup,
    failover.crash_hub_repeatedly,
    failover.break_paths,
    outages.kill_many_processes,
]
# Drawn only while `duration_s` lasts. The other faults of their phases include their steps.
EXTRA_RESTORES: list[Fault] = [session_log.restore_node_alone]
EXTRA_OUTAGES: list[Fault] = [failover.kill_home_hub, outages.kill_node_and_hub]

# The two phases of the replicas scenario.
REPLICA_OUTAGES: list[Fault] = [
    replicas.kill_replicas,
    replicas.terminate_replicas,
    replicas.pause_replicas,
    replicas.isolate_replicas,
    replicas.empty_replicas,
    replicas.roll_back_replicas,
    replicas.restart_replicas_without_data,
    replicas.separate_replicas,
    replicas.disable_replica_and_hub,
    replicas.interrupt_takeovers,
    replicas.kill_all_replicas,
]
REPLICA_RESTORES: list[Fault] = [replicas.lose_all_replicas]

# For each scenario with the features' workloads, the faults of its restore and its lossless phase.
FEATURE_FAULTS: dict[str, tuple[list[Fault], list[Fault]]] = {
    "features": (
        [
            *FAILOVER_RESTORES,
            *EXTRA_RESTORES,
            *2 * [directories.roll_back_directory, directories.roll_back_node_with_hubs],
            *2 * [senders.restore_sender_with_waiting_mail],
        ],
        [
            *FAILOVER_OUTAGES,
            *EXTRA_OUTAGES,
            *LOSSLESS_FAULTS,
        ],
    ),
    "replica-features": (REPLICA_RESTORES, [*REPLICA_OUTAGES, replicas.replace_replica]),
    "evacuation": ([], [evacuation.lose_home_hub]),
}
ALL_FAULTS = [
    *(fault for phases in FEATURE_FAULTS.values() for faults in phases for fault in faults),
    *REPLICA_OUTAGES,
    *REPLICA_RESTORES,
    *LOSSY_FAULTS,
    *EXTRA_FAULTS,
    *LONG_FAULTS,
    *FAILOVER_RESTORES,
    *FAILOVER_OUTAGES,
    *EXTRA_RESTORES,
    *EXTRA_OUTAGES,
    clocks.skew_clocks,
]


@dataclass(frozen=True)
class Options:
    binary: Path
    seed: int
    duration_s: float
    message_rate: float
    has_long_faults: bool
    has_overload: bool
    scenarios: tuple[str, ...]
    # Empty for all faults.
    fault_names: tuple[str, ...]


async def record_run(options: Options, directory: Path) -> None:
    """Run the scenarios concurrently. Each writes `HISTORY_FILE` in its own subdirectory."""
    async with asyncio.TaskGroup() as task_group:
        for name in options.scenarios:
            task_group.create_task(_record_scenario(name, options, directory / name))


async def _record_scenario(name: str, options: Options, directory: Path) -> None:
    directory.mkdir()
    is_general = name == "general"
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        with ExitStack() as resources:
            history_file = resources.enter_context((directory / HISTORY_FILE).open("w"))
            environment = Environment(
                options.binary, directory, history_file, session, Network(resources), resources
            )
            if name not in ("general", "evacuation"):
                # Notices must outlast a failover on a slow host, since no backup renews them.
                environment.notice_ttl_ms = DEFAULT_NOTICE_TTL_MS
            environment.add_record(
                "options",
                has_overload=options.has_overload,
                has_features=name in FEATURE_FAULTS,
                is_partial=options.scenarios != DEFAULT_SCENARIOS or bool(options.fault_names),
                notice_ttl_ms=environment.notice_ttl_ms,
                may_lose_entries=is_general,
            )
            federation = await _start_federation(environment, SCENARIOS[name])
            if name in FEATURE_FAULTS:
                return await _run_feature_scenario(federation, options, name)
            run_scenario = {
                "general": _run_general_scenario,
                "failover": _run_failover_scenario,
                "replicas": _run_replicas_scenario,
            }[name]
            await run_scenario(federation, options)


async def _run_general_scenario(federation: Federation, options: Options) -> None:
    """Inject data loss, then outages, then a fork, and then run the API probes."""
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(measure_resend_delay(federation.environment, Random(options.seed)))
        task_group.create_task(revoke_and_restore(federation.environment, Random(options.seed)))
        load = Load(federation, task_group, options.seed, options.message_rate)
        await _run_phases(Context(federation, load, Random(options.seed)), options)
    await probe_api(federation)
    await _stop_federation(federation)
    if options.has_overload:
        await overload_recipient(federation.environment)


async def _run_failover_scenario(federation: Federation, options: Options) -> None:
    """Inject node restores, then clones, then outages. No restored node loses its entries."""
    environment, duration_s = federation.environment, options.duration_s
    async with asyncio.TaskGroup() as task_group:
        load = Load(federation, task_group, options.seed, options.message_rate)
        context = Context(federation, load, Random(options.seed))
        for node in federation.nodes:
            load.start_application(node, federation.get_agents(node))

        started_at = get_time_ms()
        async with load.generate_traffic(emergency_share=0):
            await _inject_faults(
                context, options, FAILOVER_RESTORES, EXTRA_RESTORES, duration_s / 3
            )
        environment.add_record("restore_phase", started_at)

        async with load.generate_traffic(emergency_share=0.3):
            await _inject_faults(context, options, FAILOVER_CLONES, [], duration_s / 6)

        started_at = get_time_ms()
        async with load.generate_traffic(emergency_share=0):
            await _inject_faults(context, options, FAILOVER_OUTAGES, EXTRA_OUTAGES, duration_s / 2)
        environment.add_record("lossless_phase", started_at)
        await _finish_load(context)
    await probe_unknown_recipient(federation)
    await _stop_federation(federation)


async def _run_replicas_scenario(federation: Federation, options: Options) -> None:
    """Inject faults that leave each node one current replica, and then the loss of all."""
    environment, duration_s = federation.environment, options.duration_s
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(post_under_faults(environment, Random(options.seed)))
        load = Load(federation, task_group, options.seed, options.message_rate)
        context = Context(federation, load, Random(options.seed))
        for node in federation.nodes:
            load.start_application(node, federation.get_agents(node))
        for phase, faults, share in (
            ("lossless_phase", REPLICA_OUTAGES, 0.9),
            ("restore_phase", REPLICA_RESTORES, 0.1),
        ):
            started_at = get_time_ms()
            async with load.generate_traffic(emergency_share=0):
                await _inject_faults(context, options, faults, [], duration_s * share)
            environment.add_record(phase, started_at)
        await _finish_load(context)
    await _stop_federation(federation)


async def _run_feature_scenario(federation: Federation, options: Options, name: str) -> None:
    """Add the features' workloads to the load. Inject node restores, and then outages."""
    await create_feature_agents(federation)
    phases = zip(("restore_phase", "lossless_phase"), FEATURE_FAULTS[name], strict=True)
    faults_by_phase = {phase: faults for phase, faults in phases if faults}
    async with asyncio.TaskGroup() as task_group:
        load = Load(federation, task_group, options.seed, options.message_rate)
        context = Context(federation, load, Random(options.seed))
        for node in federation.nodes:
            load.start_application(node, federation.get_agents(node))
        for phase, faults in faults_by_phase.items():
            started_at, duration_s = get_time_ms(), options.duration_s / len(faults_by_phase)
            # docs/protocol/evacuation.md: sub-agents stay at a lost hub.
            async with (
                load.generate_traffic(emergency_share=0),
                generate_feature_traffic(context, has_sub_agents=name != "evacuation"),
            ):
                await _inject_faults(context, options, faults, [], duration_s)
            federation.environment.add_record(phase, started_at)
        await _finish_load(context)
    await _stop_federation(federation)


async def _stop_federation(federation: Federation) -> None:
    for processes in (federation.nodes, federation.hubs):
        await asyncio.gather(*(process.stop(signal.SIGTERM) for process in processes))
    scan_files(federation.environment)


async def _start_federation(
    environment: Environment, replica_counts: tuple[int, ...]
) -> Federation:
    federation = Federation(environment)
    await federation.start_hubs(HUB_COUNT)
    for hub_index, replica_count in zip(HOME_HUB_INDEXES, replica_counts, strict=False):
        hub = federation.hubs[hub_index]
        if replica_count > 1:
            await add_replicated_node(federation, hub, AGENTS_PER_NODE, replica_count)
        else:
            await federation.add_node(hub, AGENTS_PER_NODE)
    await federation.wait_until_ready()
    await asyncio.gather(*(process.create_backup() for process in federation.processes))
    return federation


async def _run_phases(context: Context, options: Options) -> None:
    federation, load = context.federation, context.load
    forked_agent = context.random.choice(federation.agents)
    branch = await fork.create_branch(context, forked_agent)
    for node in federation.nodes:
        load.start_application(node, federation.get_agents(node))

    required_faults = LOSSY_FAULTS + (LONG_FAULTS if options.has_long_faults else [])
    async with load.generate_traffic(emergency_share=0.3):
        await _inject_faults(
            context, options, required_faults, EXTRA_FAULTS, options.duration_s * 3 / 4
        )

    # docs/guarantees.md: a restart may fail a first message to a peer that has recovered.
    for node, agent in product(federation.nodes, federation.agents):
        await node.call_until_success(f"/v1/identities/{agent.address}")
    required_faults = LOSSLESS_FAULTS + ([clocks.skew_clocks] if options.has_long_faults else [])
    started_at = get_time_ms()
    # An emergency rotation of a detached agent counts as a recovery, so this phase has none.
    async with load.generate_traffic(emergency_share=0):
        await _inject_faults(context, options, required_faults, [], options.duration_s / 4)
    federation.environment.add_record("lossless_phase", started_at)

    async with load.generate_traffic(emergency_share=0.3):
        await fork.publish_branch(context, forked_agent, branch)
        await federation.wait_until_ready()
        await asyncio.gather(*map(load.deliver_message, federation.agents))
    await _finish_load(context)


async def _finish_load(context: Context) -> None:
    """Record the final alerts and key logs, and stop the applications."""
    federation, load = context.federation, context.load
    await _read_alerts(federation)
    for agent in federation.all_agents:
        log = await agent.node.call_until_success(f"{agent.path}/log")
        agent.node.add_record("key_log", **log)
    for node in federation.nodes:
        load.stop_application(node)


async def _inject_faults(
    context: Context,
    options: Options,
    required_faults: list[Fault],
    extra_faults: list[Fault],
    duration_s: float,
) -> None:
    """Inject each of `required_faults` once, then draw from both lists until `duration_s`."""
    if options.fault_names:
        faults = required_faults + extra_faults
        required_faults = [fault for fault in faults if fault.__name__ in options.fault_names]
        extra_faults = []
        if not required_faults:
            return
    deadline = time.monotonic() + duration_s
    schedule = Random(context.random.random())
    remaining = schedule.sample(required_faults, len(required_faults))
    while remaining or time.monotonic() < deadline:
        fault = remaining.pop() if remaining else schedule.choice(required_faults + extra_faults)
        started_at = get_time_ms()
        context.federation.environment.add_record("fault", name=fault.__name__)
        await fault(replace(context, random=Random(schedule.random())))
        await context.federation.wait_until_ready()
        await _read_alerts(context.federation)
        # A message to each node shows that its attachment is live, and not merely unexpired.
        recipients = context.federation.agents[::AGENTS_PER_NODE]
        await asyncio.gather(*map(context.load.deliver_message, recipients))
        context.federation.environment.add_record("fault_period", started_at)


async def _read_alerts(federation: Federation) -> None:
    await asyncio.gather(*(process.read_alerts() for process in federation.processes))
