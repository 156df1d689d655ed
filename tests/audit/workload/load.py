"""Random messages, tasks, rotations and lookups."""

import asyncio
import sys
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from random import Random

from audit.harness.federation import Agent, Federation
from audit.harness.process import Process
from audit.harness.waiting import repeat_until
from audit.history import get_time_ms
from audit.settings import FINAL_TASK_STATES, LONG_TTL_MS
from audit.workload.application import Application


class Load:
    def __init__(
        self, federation: Federation, task_group: asyncio.TaskGroup, seed: int, message_rate: float
    ) -> None:
        self.applications: dict[Process, Application] = {}
        # A fault holds this lock to suspend the random rotations.
        self.rotation_lock = asyncio.Lock()
        self._federation = federation
        self._task_group = task_group
        self._random = Random(f"load-{seed}")
        self._message_rate = message_rate
        self._is_running = False

    def start_application(self, node: Process, agents: list[Agent]) -> Application:
        self.applications[node] = Application(node, self._task_group, self._random)
        self.applications[node].start(agents)
        return self.applications[node]

    def stop_application(self, node: Process) -> None:
        self.applications.pop(node).stop()

    @asynccontextmanager
    async def generate_traffic(self, emergency_share: float) -> AsyncIterator[None]:
        """Generate load within the context. On exit, wait until all messages and tasks are final.

        `emergency_share` is the share of emergency rotations among all rotations.
        """
        self._set_running(True)
        generators = [self._rotate_agents(emergency_share), self._resolve_agents()]
        generators += [self._send_messages(agent) for agent in self._federation.agents]
        for node in self._federation.nodes:
            generators += [self._request_tasks(node, is_endless) for is_endless in (False, True)]
        jobs = [self._task_group.create_task(generator) for generator in generators]
        yield
        self._set_running(False)
        await asyncio.wait(jobs)
        for application in self.applications.values():
            await self._wait_until_drained(application)

    async def deliver_message(self, recipient: Agent) -> None:
        """Send new messages to `recipient` until it has handled one."""
        sender = self._choose_peer(recipient)
        application = self.applications[sender.node]
        sent = None
        async for _ in repeat_until(f"{recipient.name} handles a message from {sender.name}"):
            if sent and self.applications[recipient.node].has_handled(sent["number"]):
                return
            if not sent or (sender.name, sent.get("id")) not in application.pending_messages:
                sent = await application.send_message(sender, "messages", {}, to=recipient.address)

    @asynccontextmanager
    async def suspend_rotations(self) -> AsyncIterator[None]:
        """Finish the random rotations and start no more. A new key needs its home hub's notice."""
        async with self.rotation_lock:
            for node in self._federation.nodes:
                await node.wait_for_metric("zoweave_node_rotating_agents 0")
            await self._federation.wait_until_ready()
            yield

    async def exchange_messages(self) -> None:
        """Send a message from and to each agent. Wait until these and earlier ones are final."""
        started_at = get_time_ms()
        agents = self._random.sample(self._federation.agents, len(self._federation.agents))
        messages = await asyncio.gather(
            *(
                self.applications[sender.node].send_durable_message(sender, agents[index - 1])
                for index, sender in enumerate(agents)
            )
        )
        awaited = {
            each: each.pending_messages - each.named_queue_messages
            for each in self.applications.values()
        }
        try:
            async for _ in repeat_until("all pending messages are final during the outage"):
                if not any(keys & each.pending_messages for each, keys in awaited.items()):
                    break
        finally:
            numbers = [message["number"] for message in messages]
            self._federation.environment.add_record("exchange", started_at, numbers=numbers)

    def _set_running(self, is_running: bool) -> None:
        self._is_running = is_running
        for application in self.applications.values():
            application.is_draining = not is_running

    def _choose_peer(self, agent: Agent) -> Agent:
        return self._random.choice([peer for peer in self._federation.agents if peer != agent])

    async def _wait_until_drained(self, application: Application) -> None:
        node = application.node
        async for _ in repeat_until(f"every task at {node.name} has ended"):
            tasks = await node.list_items("/v1/tasks")
            if all(task["state"] in FINAL_TASK_STATES for task in tasks):
                break
            await asyncio.sleep(0.5)
        async for _ in repeat_until(f"every message from {node.name} is final"):
            if not application.pending_messages:
                break
        await application.query_all_outcomes()

    async def _send_messages(self, agent: Agent) -> None:
        random = self._random
        while self._is_running:
            padding_length = 100_000 if random.random() < 0.003 else random.randrange(100)
            await self.applications[agent.node].send_message(
                agent,
                "messages",
                {"reject": random.random() < 0.03, "padding": "x" * padding_length},
                to=self._choose_peer(agent).address,
                ttl_ms=random.randint(20, 2000) if random.random() < 0.2 else LONG_TTL_MS,
            )
            rate = self._message_rate / len(self._federation.agents)
            await asyncio.sleep(random.expovariate(rate))

    async def _request_tasks(self, node: Process, is_endless: bool) -> None:
        """Keep one task open. An endless one exchanges updates until the load stops."""
        random = self._random
        while self._is_running:
            agent = random.choice(self._federation.get_agents(node))
            content = {"remaining_steps": sys.maxsize if is_endless else random.randrange(6)}
            timeout_ms = LONG_TTL_MS
            if not is_endless and random.random() < 0.3:
                # No worker answers a request without steps, so its deadline must end it.
                content, timeout_ms = {}, random.randint(100, 1000)
            response = await self.applications[node].send_message(
                agent, "tasks", content, to=self._choose_peer(agent).address, timeout_ms=timeout_ms
            )
            while self._is_running and "task" in response:
                path = f"{agent.path}/tasks/{response['task']['id']}?wait_ms=500"
                status, task = await node.call_api(path)
                if status == 404 or (status == 200 and task["state"] in FINAL_TASK_STATES):
                    break
                await asyncio.sleep(0.1)
            await asyncio.sleep(0.1)

    async def _rotate_agents(self, emergency_share: float) -> None:
        while self._is_running:
            agent = self._random.choice(self._federation.agents)
            is_emergency = self._random.random() < emergency_share
            body = {"emergency": True, "replace_secret": False} if is_emergency else {}
            async with self.rotation_lock:
                await agent.node.call_api(f"{agent.path}/rotations?wait_ms=500", body)
            await asyncio.sleep(self._random.uniform(0, 1))

    async def _resolve_agents(self) -> None:
        while self._is_running:
            await self._federation.resolve_agent(self._random.choice(self._federation.agents))
            await asyncio.sleep(0.5)
