"""Delegations, and the short-lived agents that act for their parent."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Self

from ._agent import AsyncAgent
from ._errors import ApiError
from ._lease import LeaseKeeper
from ._sender import Sender
from ._server import close_servers
from ._types import JsonObject

# Seconds after its expiry for which a sub-agent's calls can still learn their outcomes.
_RELEASE_DELAY = 5


@dataclass(frozen=True, slots=True)
class Delegation:
    """What a chain states. Only recipients check whether it is revoked."""

    delegate: str
    delegators: list[str]
    """From the direct delegator to the root. Empty if the agent has no chain."""
    expires_at: int | None
    chain: str | None
    """The text for set_chain on the delegate's node. It is no secret."""

    @classmethod
    def from_json(cls, fields: JsonObject) -> Self:
        return cls(fields["delegate"], fields["delegators"], fields["expires_at"], fields["chain"])


class AsyncSubAgent(AsyncAgent):
    """It retires at expires_at, or after close. Its client then holds nothing of it."""

    def __init__(
        self,
        sender: Sender,
        leases: LeaseKeeper,
        info: JsonObject,
        on_release: Callable[[str], None],
    ) -> None:
        super().__init__(sender, leases, info)
        self.token: str = info["token"]
        """Lets another process act as this sub-agent, and as no other agent."""
        self.expires_at: int = info["expires_at"]
        """In milliseconds since the epoch."""
        self._on_release = on_release
        self._releasing: asyncio.Task[None] | None = None
        delay = self.expires_at / 1000 - time.time() + _RELEASE_DELAY
        self._timer = asyncio.get_running_loop().call_later(delay, self._start_release)

    async def close(self) -> None:
        """Waits for the running handlers. The node retires it once its messages are finished."""
        try:
            if not self._releasing:
                await close_servers(self._servers, cancel_handlers=False)
                await self._sender.wait_until_empty()
                await self._sender.transport.retry_request("DELETE", f"/v1/sub-agents/{self.name}")
        except ApiError as error:
            if error.code != "not_found":
                raise
        finally:
            await asyncio.shield(self._start_release())

    def _start_release(self) -> asyncio.Task[None]:
        self._timer.cancel()
        self._releasing = self._releasing or asyncio.create_task(self._release())
        return self._releasing

    async def _release(self) -> None:
        # The node has ended the claims of a retired agent, so an error reports nothing new.
        await asyncio.gather(
            close_servers(self._servers, cancel_handlers=True),
            self._replies.close(),
            self._sender.tracker.close(),
            return_exceptions=True,
        )
        self._on_release(self.name)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()
