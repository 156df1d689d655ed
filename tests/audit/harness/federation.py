"""Assembles a federation as docs/runbooks/assemble-a-federation.md describes, and queries it."""

import asyncio
import json
import shutil
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from audit.harness.process import CLOCK_OFFSET_FILE, Environment, Process
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.settings import RECOVERY_TIMEOUT_MS

FEDERATION_FILE = "federation.json"
KEY_OPTION = ("--maintainer-key", "maintainer.key")


@dataclass(frozen=True)
class Agent:
    node: Process
    name: str
    id: str
    address: str

    @property
    def path(self) -> str:
        return f"/v1/agents/{self.name}"

    async def wait_for_state(self, *states: str) -> JsonObject:
        async for _ in repeat_until(f"{self.name} at {self.node.name} is in {states}"):
            info: JsonObject = await self.node.call_until_success(self.path)
            if info["state"] in states:
                break
        return info

    async def rotate_keys(self, **options: bool) -> None:
        """Rotate, and wait until the hub has witnessed the rotation."""
        await self.node.call_until_success(f"{self.path}/rotations?wait_ms=120000", options)


async def create_agent(node: Process, name: str) -> Agent:
    info = await node.call_until_success("/v1/agents", {"name": name})
    return Agent(node, name, info["id"], info["address"])


async def configure_process(process: Process, hubs: list[Process], *extra_lines: str) -> None:
    """Write the TOML file of `process`, so that it reaches only `hubs`, each through a proxy."""
    http_key = "admin_listen" if process.role == "hub" else "listen"
    lines = [
        f'{http_key} = "127.0.0.1:{process.http_port}"',
        f'notice_ttl = "{process.environment.notice_ttl_ms}ms"',
        f'recovery_timeout = "{RECOVERY_TIMEOUT_MS}ms"',
        f'clock_offset_file = "{CLOCK_OFFSET_FILE}"',
        'log = "debug"',
        *extra_lines,
    ]
    process.set_clock_offset(0)
    if process.role == "hub":
        lines.append(f'listen = "127.0.0.1:{process.link_port}"')
    lines.append("[peer_addresses]")
    for index, hub in enumerate(hubs if process.environment.has_proxies else []):
        port = await process.environment.network.start_proxy(process.name, hub.name, hub.link_port)
        lines.append(f'hub-{index} = "127.0.0.1:{port}"')
    (process.directory / f"{process.role}.toml").write_text("\n".join(lines))


def copy_secrets(original: Process, name: str) -> Process:
    """Return an unconfigured process that has the secrets of `original` and no data."""
    copy = Process(original.environment, original.role, name)
    shutil.copytree(original.directory / "secrets", copy.directory / "secrets")
    shutil.copy(original.directory / FEDERATION_FILE, copy.directory)
    return copy


@dataclass
class Federation:
    environment: Environment
    hubs: list[Process] = field(default_factory=list)
    home_hubs: dict[Process, Process] = field(default_factory=dict)
    agents: list[Agent] = field(default_factory=list)
    # For each role in the features' workloads, one agent per node.
    feature_agents: dict[str, list[Agent]] = field(default_factory=dict)
    # Keeps a node's token commands apart from the copying of its `secrets/`.
    secrets_locks: dict[Process, asyncio.Lock] = field(
        default_factory=lambda: defaultdict(asyncio.Lock)
    )

    @property
    def nodes(self) -> list[Process]:
        return list(self.home_hubs)

    @property
    def processes(self) -> list[Process]:
        return self.hubs + self.nodes

    @property
    def all_agents(self) -> list[Agent]:
        return self.agents + [agent for each in self.feature_agents.values() for agent in each]

    def get_agents(self, node: Process) -> list[Agent]:
        return [agent for agent in self.agents if agent.node is node]

    def read_file(self) -> JsonObject:
        return dict(json.loads((self.environment.directory / FEDERATION_FILE).read_text()))

    async def sign_change(self, command: str, *arguments: str | Path) -> None:
        await self.environment.run_command("federation", command, FEDERATION_FILE, *arguments)
        await self.environment.run_command("federation", "sign", FEDERATION_FILE, *KEY_OPTION)

    async def create_hub(self, name: str) -> Process:
        hub = Process(self.environment, "hub", name)
        await self.environment.run_command(
            *("hub", "init", hub.directory, "--name", name, "--operator", name),
            *("--listen", f"127.0.0.1:{hub.link_port}"),
            *("--admin-listen", f"127.0.0.1:{hub.http_port}"),
        )
        return hub

    async def start_hubs(self, hub_count: int) -> None:
        self.hubs = [await self.create_hub(f"hub-{index}") for index in range(hub_count)]
        await self.environment.run_command("federation", "init", FEDERATION_FILE, *KEY_OPTION)
        await self.sign_change("add-hub", *(hub.directory / "hub.json" for hub in self.hubs))
        self.environment.add_record("federation", **self.read_file())
        for hub in self.hubs:
            shutil.copy(self.environment.directory / FEDERATION_FILE, hub.directory)
            await configure_process(hub, self.hubs)
        await asyncio.gather(*(hub.start() for hub in self.hubs))

    async def create_invitation(self, hub: Process) -> Path:
        path = self.environment.directory / "invitation.txt"
        path.write_text(await self.environment.run_command("hub", "invite", hub.directory))
        return path

    async def add_node(self, home_hub: Process, agent_count: int) -> None:
        node = Process(self.environment, "node", f"node-{len(self.nodes)}")
        await self.environment.run_command(
            *("node", "init", node.directory, "--federation", FEDERATION_FILE),
            *("--invitation-file", await self.create_invitation(home_hub)),
        )
        await configure_process(node, self.hubs)
        await node.start()
        self.home_hubs[node] = home_hub
        for _ in range(agent_count):
            self.agents.append(await create_agent(node, f"agent-{len(self.agents)}"))

    async def wait_until_ready(self) -> None:
        """Wait until each hub is current in all its groups, and each agent is attached."""
        for hub in self.hubs:
            await hub.call_until_success("/readyz")
            async for _ in repeat_until(f"{hub.name} is current in all its groups"):
                status = await hub.call_until_success("/v1/status")
                if all(group["is_current"] for group in status["groups"]):
                    break
        for agent in self.all_agents:
            await agent.wait_for_state("attached")

    async def resolve_agent(self, agent: Agent) -> str | None:
        """Resolve `agent` at its home hub without logging in. Return the status, if any."""
        started_at = get_time_ms()
        hub = self.home_hubs[agent.node]
        output = await self.environment.run_command(
            *("resolve", f"{agent.id}@{hub.name}", "--json", "--federation", FEDERATION_FILE),
            check=False,
        )
        if not output:
            return None
        identity = json.loads(output)
        hub.add_record("identity", started_at, **identity)
        return str(identity["status"])

    async def wait_for_lookup(self, agent: Agent, status: str) -> None:
        async for _ in repeat_until(f"{agent.name} resolves as `{status}`"):
            if await self.resolve_agent(agent) == status:
                break

    @contextmanager
    def partition_network(
        self,
        side: list[Process],
        other_side: list[Process] | None = None,
        *,
        reset: bool = True,
        one_way: bool = False,
    ) -> Iterator[None]:
        """Separate `side` from `other_side`, which is every other process by default."""
        other_side = other_side or [process for process in self.processes if process not in side]
        directions = [(source.name, target.name) for source in side for target in other_side]
        if not one_way:
            directions += [(target, source) for source, target in directions]
        started_at = get_time_ms()
        with self.environment.network.cut_links(directions, reset=reset):
            yield
        self.environment.add_record("partition", started_at, reset=reset, directions=directions)
