"""The connection to one node."""

import asyncio
import os
from collections.abc import Sequence
from contextlib import AsyncExitStack
from functools import partial
from typing import Any, Self, Unpack
from urllib.parse import quote

from ._agent import AsyncAgent
from ._consumer import Consumer
from ._delegation import AsyncSubAgent, Delegation
from ._errors import ApiError
from ._events import EventStream
from ._files import save_payload
from ._lease import LeaseKeeper
from ._sender import Sender
from ._server import AsyncServer, MessageHandler, TaskHandler, close_servers
from ._transcripts import TranscriptReader
from ._transport import Transport
from ._types import JsonObject, PayloadSaver, ServeOptions, to_milliseconds

_DEFAULT_SERVE_OPTIONS: ServeOptions = {"concurrency": 64, "concurrency_per_agent": 1}


class AsyncClient:
    """Create it within an event loop, and close it so that its last acknowledgements are sent."""

    def __init__(self, url: str | Sequence[str] | None = None, token: str | None = None) -> None:
        """url and token default to the environment variables ZOWEAVE_URL and ZOWEAVE_TOKEN.

        For a node with replicas, url is a list, or has commas between the URLs.
        """
        url = url if url is None or isinstance(url, str) else ",".join(url)
        url, token = _get_setting("url", url), _get_setting("token", token)
        self._transport = Transport(url, token)
        self._transport.saver = PayloadSaver(partial(save_payload, self._transport))
        self._leases = LeaseKeeper(Transport(url, token, uses_stream=False))
        self._agents: dict[str, AsyncAgent] = {}
        self._transcripts = TranscriptReader(self._transport)
        self._senders: dict[str, Sender] = {}
        self._servers: list[AsyncServer] = []

    async def open_agent(self, name: str) -> AsyncAgent:
        """Returns the agent with this name, and creates it if the node has none."""
        try:
            info = await self.call_api("GET", _format_agent_path(name))
        except ApiError as error:
            # A node that is still discovering its agents makes the creation wait.
            if error.code not in ("not_found", "unavailable"):
                raise
            info = await self.call_api("POST", "/v1/agents", {"name": name})
        agent = AsyncAgent(self._get_sender(info["name"]), self._leases, info)
        return self._agents.setdefault(agent.name, agent)

    async def create_sub_agents(
        self, parent: str, count: int = 1, *, ttl: float = 3600
    ) -> list[AsyncSubAgent]:
        """Creates agents that act for the agent named parent, and retire after ttl seconds.

        An agent's token needs `zoweave node token --max-sub-agents` for that.
        """
        request = {"count": count, "ttl_ms": to_milliseconds(ttl)}
        path = f"{_format_agent_path(parent)}/sub-agents"
        sub_agents = [
            AsyncSubAgent(self._get_sender(info["name"]), self._leases, info, self._remove_agent)
            for info in (await self.call_api("POST", path, request))["items"]
        ]
        self._agents.update((sub_agent.name, sub_agent) for sub_agent in sub_agents)
        return sub_agents

    async def issue_delegation(
        self, agent: str, delegate: str, *, ttl: float | None = None
    ) -> Delegation:
        """Signs that delegate acts for agent, by default for 30 days.

        A delegate on another node needs set_chain with the result's chain.
        """
        request = {"delegate": delegate, "ttl_ms": to_milliseconds(ttl)}
        path = f"{_format_agent_path(agent)}/delegations"
        return Delegation.from_json(await self.call_api("POST", path, request))

    async def revoke_delegation(self, agent: str, delegate: str) -> None:
        """Ends agent's delegations to delegate. Raises ApiError unless its hubs confirm that."""
        path = f"{_format_agent_path(agent)}/revocations"
        await self.call_api("POST", path, {"delegate": delegate})

    async def set_chain(self, agent: str, chain: str | None) -> Delegation:
        """Has agent present a chain that another node has issued, or none."""
        path = f"{_format_agent_path(agent)}/chain"
        return Delegation.from_json(await self.call_api("PUT", path, {"chain": chain}))

    def serve(
        self,
        on_message: MessageHandler | None = None,
        *,
        on_task: TaskHandler | None = None,
        agents: Sequence[str] | None = None,
        **options: Unpack[ServeOptions],
    ) -> AsyncServer:
        """As AsyncAgent.serve, for any number of agents through one poll.

        By default it serves every agent that the token covers, including those created later.
        A handler finds the recipient in message.agent.
        """
        if isinstance(agents, str):
            raise TypeError("agents must be a list of names, not str")
        names = None if agents is None else list(agents)
        consumer = Consumer(self._transport, self._leases, names, _DEFAULT_SERVE_OPTIONS | options)
        self._servers.append(AsyncServer(self._get_sender, consumer, on_message, on_task))
        return self._servers[-1]

    async def follow_events(
        self, *, types: Sequence[str] = (), agent: str | None = None
    ) -> EventStream:
        """Returns the stored alerts and every event after this call, by default of all types."""
        return await EventStream.open(self._transport, {"types": list(types), "agent": agent})

    async def call_api(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        """Makes any call of the node's API once, and returns its JSON response."""
        return await self._transport.send_request(method, path, body)

    async def close(self, *, cancel_handlers: bool = False) -> None:
        """Closes all servers, and waits until all sends and acknowledgements are durable.

        Cancelling this call cancels the running handlers, which fails their messages and tasks.
        """
        async with AsyncExitStack() as stack:
            stack.callback(self._leases.close)
            stack.push_async_callback(self._transport.close)
            stack.push_async_callback(self._close_trackers)
            for agent in self._agents.values():
                stack.push_async_callback(agent._replies.close)
                if isinstance(agent, AsyncSubAgent):
                    agent._timer.cancel()
            stack.push_async_callback(self._transcripts.close)
            stack.push_async_callback(self._flush_senders)
            # Servers close first, since a handler may send as any agent.
            servers = [server for agent in self._agents.values() for server in agent._servers]
            await close_servers(servers + self._servers, cancel_handlers)

    def _get_sender(self, agent: str) -> Sender:
        if agent not in self._senders:
            self._senders[agent] = Sender(self._transport, self._transcripts, agent)
        return self._senders[agent]

    def _remove_agent(self, name: str) -> None:
        self._agents.pop(name, None)
        self._senders.pop(name, None)

    async def _close_trackers(self) -> None:
        await asyncio.gather(*(sender.tracker.close() for sender in self._senders.values()))

    async def _flush_senders(self) -> None:
        await asyncio.gather(*(sender.wait_until_empty() for sender in self._senders.values()))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error_type: object, *_: object) -> None:
        await self.close(cancel_handlers=error_type is not None)


def _format_agent_path(name: str) -> str:
    return f"/v1/agents/{quote(name, safe='')}"


def _get_setting(name: str, argument: str | None) -> str:
    variable = f"ZOWEAVE_{name.upper()}"
    value = os.environ.get(variable) if argument is None else argument
    if not value:
        raise ValueError(f"pass {name}, or set the environment variable {variable}")
    return value
