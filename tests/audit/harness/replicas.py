"""A node with standbys, whose calls follow the client rules for replicas in docs/api.md."""

import asyncio
import signal
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from random import Random

import aiohttp

from audit.harness.federation import FEDERATION_FILE, Federation, configure_process, create_agent
from audit.harness.process import Backup, Body, Environment, Process
from audit.harness.waiting import repeat_until
from audit.history import JsonObject

TERM_HEADER = "Zoweave-Term"
STATUS_PATH = "/v1/replicas"
STATUS_TIMEOUT_S = 1
# These calls go to any replica, as through a load balancer with an outdated view.
MISROUTED_SHARE = 0.03
MISROUTED_TIMEOUT_S = 2


class Replica(Process):
    status_path = STATUS_PATH
    needs_store = False

    async def configure(self, hubs: list[Process]) -> None:
        await configure_process(self, hubs, f'replica_listen = "127.0.0.1:{self.link_port}"')

    async def read_status(self) -> JsonObject:
        """Return an empty object if the replica does not answer. The call is not recorded."""
        with suppress(aiohttp.ClientError, TimeoutError):
            async with (
                asyncio.timeout(STATUS_TIMEOUT_S),
                self.send_request(STATUS_PATH, headers={}) as response,
            ):
                return dict(await response.json()) if response.status == 200 else {}
        return {}


class ReplicatedNode(Process):
    """Records its calls as those of one process with one store, so that every check applies."""

    def __init__(self, environment: Environment, name: str, replica_count: int) -> None:
        super().__init__(environment, "node", name)
        self.replicas = [Replica(environment, "node", f"{name}-{i}") for i in range(replica_count)]
        self.active = self.replicas[0]
        self._random = Random(name)
        self._term = 0
        self._term_header: dict[str, str] = {}
        self._serving_terms: set[tuple[int, Replica]] = set()
        self._open_calls: set[asyncio.Timeout] = set()

    @property
    def standbys(self) -> list[Replica]:
        return [replica for replica in self.replicas if replica is not self.active]

    @property
    def command_directory(self) -> Path:
        return self.active.directory

    def start_monitors(self) -> None:
        for replica in self.replicas:
            task = asyncio.create_task(self._monitor_replica(replica))
            self.environment.resources.callback(task.cancel)

    async def wait_until_synchronized(self) -> None:
        """Wait until the group lists every replica, and each has the role that this implies."""
        async for _ in repeat_until(f"every replica of {self.name} can take over"):
            statuses = await asyncio.gather(*(each.read_status() for each in self.replicas))
            if all(
                status.get("role") == ("active" if replica is self.active else "standby")
                and status["term"] == self._term
                and all(other["is_synchronized"] for other in status["replicas"])
                for replica, status in zip(self.replicas, statuses, strict=True)
            ):
                break

    async def add_standby(self, standby: Replica, hubs: list[Process], *options: str) -> None:
        await self.environment.run_command(
            *("node", "replica", "add", self.command_directory, standby.directory),
            *("--name", standby.name, "--address", await self.start_proxy(standby), *options),
        )
        await standby.configure(hubs)
        await standby.start()

    async def start_proxy(self, replica: Replica) -> str:
        """All others dial the returned address. With two replicas, the source is thus exact."""
        source, network = self.replicas[self.replicas.index(replica) - 1], self.environment.network
        return (
            f"127.0.0.1:{await network.start_proxy(source.name, replica.name, replica.link_port)}"
        )

    async def stop(self, stop_signal: signal.Signals = signal.SIGKILL) -> None:
        for replica in [*self.standbys, self.active]:
            await replica.stop(stop_signal)

    async def create_backup(self) -> Backup:
        return await self.active.create_backup()

    @asynccontextmanager
    async def send_request(
        self, path: str, body: Body = None, *, headers: dict[str, str], method: str | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        is_misrouted = self._random.random() < MISROUTED_SHARE
        replica = self._random.choice(self.replicas) if is_misrouted else self.active
        timeout = asyncio.timeout(None if replica is self.active else MISROUTED_TIMEOUT_S)
        try:
            async with timeout:
                self._open_calls.add(timeout)
                headers = headers | self._term_header
                async with replica.send_request(
                    path, body, headers=headers, method=method
                ) as response:
                    if response.content_type != "text/event-stream":
                        await response.read()
                    self._check_term(replica, response)
                    yield response
        except TimeoutError as error:
            raise aiohttp.ClientConnectionError(f"{replica.name} is not active") from error
        finally:
            self._open_calls.discard(timeout)

    def _check_term(self, replica: Replica, response: aiohttp.ClientResponse) -> None:
        term = int(response.headers[TERM_HEADER].rpartition(":")[2])
        if response.status == 200 and response.url.path.startswith("/v1/"):
            if (term, replica) not in self._serving_terms:
                self._serving_terms.add((term, replica))
                self.add_record("running")
                self.add_record("term", term=term, replica=replica.name)
        elif response.status == 200 and replica is not self.active:
            raise aiohttp.ClientConnectionError(f"{replica.name} is not active")
        if term < self._term:
            raise aiohttp.ClientConnectionError(f"term {term} is below {self._term}")
        self._term, self._term_header = term, {TERM_HEADER: response.headers[TERM_HEADER]}

    async def _monitor_replica(self, replica: Replica) -> None:
        while True:
            status = await replica.read_status()
            is_active = status.get("role") == "active" and status["term"] >= self._term
            if is_active and replica is not self.active:
                self.active, self._term = replica, status["term"]
                for timeout in self._open_calls:
                    if not timeout.expired():
                        timeout.reschedule(0)
            await asyncio.sleep(0.1)


async def add_replicated_node(
    federation: Federation, home_hub: Process, agent_count: int, replica_count: int
) -> None:
    """Add standbys to a running node with agents, as docs/runbooks/replicas.md describes."""
    environment = federation.environment
    node = ReplicatedNode(environment, f"node-{len(federation.nodes)}", replica_count)
    first, *standbys = node.replicas
    await environment.run_command(
        *("node", "init", first.directory, "--federation", FEDERATION_FILE),
        *("--invitation-file", await federation.create_invitation(home_hub)),
    )
    await first.configure(federation.hubs)
    await first.start()
    await node.add_standby(
        standbys[0], federation.hubs, "--own-address", await node.start_proxy(first)
    )
    for standby in standbys[1:]:
        await node.add_standby(standby, federation.hubs)
    node.start_monitors()
    federation.home_hubs[node] = home_hub
    for _ in range(agent_count):
        federation.agents.append(await create_agent(node, f"agent-{len(federation.agents)}"))
    await node.wait_until_synchronized()
