"""Channels, in which all members read the same posts in the same order."""

import secrets
import time
from collections.abc import AsyncGenerator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Literal, Self, TypedDict, Unpack
from urllib.parse import quote

from ._errors import ApiError, UnconfirmedError, ZoweaveError
from ._loop_thread import LoopThread
from ._transport import POLL_WAIT_MS, Backoff, Transport
from ._types import JsonObject, decode_payload, encode_payload, to_milliseconds

# In seconds, as for a send.
_RETRY_TIMEOUT = 300


class ChannelOptions(TypedDict, total=False):
    members: Sequence[str]
    delegators: Sequence[str]
    """Every agent that acts for one of these is a member."""
    excluded: Sequence[str]
    """Neither these agents nor their delegates are members."""
    history: Literal["since_added", "all"]
    """Which posts a member may read. By default, those after it was added."""
    retention: float
    """Seconds for which nodes keep a post. By default, seven days."""
    resume: bool
    """Continues a channel that a restore has suspended, with exactly these members and settings."""


class MembershipChange(TypedDict, total=False):
    add: Sequence[str]
    remove: Sequence[str]
    """These agents and their delegates are excluded, even if a delegator would admit them."""
    add_delegators: Sequence[str]
    remove_delegators: Sequence[str]


class PostOptions(TypedDict, total=False):
    headers: Mapping[str, str]
    content_type: str
    idempotency_key: str
    """By default, a random key. Set it to repeat a call safely after this process restarts."""
    retry: bool
    """Must be true if an earlier call with this idempotency_key may have reached the node."""


@dataclass(frozen=True, slots=True)
class Post:
    index: int
    """Equal for all members. Indexes ascend, but are not consecutive."""
    id: str
    author: str
    created_at: int
    """Milliseconds since the epoch, on the author's clock."""
    payload: Any
    content_type: str | None
    headers: dict[str, str]
    digest: str
    """Members with equal digests have read the same order, from their last gap up to here."""
    follows_gap: bool
    """Earlier posts may be missing: expired, not allowed, unverified or lost in a restore."""

    @classmethod
    def from_json(cls, fields: JsonObject) -> Self:
        return cls(
            index=fields["index"],
            id=fields["id"],
            author=fields["author"],
            created_at=fields["created_at"],
            payload=decode_payload(fields["payload"]),
            content_type=fields["payload"].get("content_type"),
            headers=fields.get("headers", {}),
            digest=fields["digest"],
            follows_gap=fields.get("follows_gap", False),
        )


@dataclass(frozen=True, slots=True)
class PostPage:
    posts: list[Post]
    unverified: list[tuple[str, Post]]
    """Each post whose author is only a claim, after the reason."""
    last_index: int
    """The after of the next read."""


class AsyncChannel:
    """One agent's handle of a channel. Calls continue across restarts of both nodes."""

    def __init__(self, transport: Transport, agent: str, address: str) -> None:
        owner, separator, name = address.strip().partition("/")
        if not (owner and separator and name):
            raise ApiError("invalid_request", f"{address = } is not of the form OWNER/NAME")
        self.address = address
        self._transport = transport
        self._path = f"/v1/agents/{agent}/channels/{quote(owner, safe='@')}/{quote(name, safe='')}"

    @classmethod
    async def _create(
        cls, transport: Transport, agent: str, name: str, options: ChannelOptions
    ) -> Self:
        body: JsonObject = {**options, "name": name}
        body["retention_ms"] = to_milliseconds(body.pop("retention", None))
        info = await transport.retry_request("POST", f"/v1/agents/{agent}/channels", body)
        return cls(transport, agent, info["address"])

    @classmethod
    async def _join(cls, transport: Transport, agent: str, address: str) -> Self:
        info = await transport.retry_poll("PUT", cls(transport, agent, address)._path)
        return cls(transport, agent, info["address"])

    async def post(self, payload: object, **options: Unpack[PostOptions]) -> int:
        """Returns the post's index. The call is repeated for up to five minutes."""
        body: JsonObject = {"idempotency_key": secrets.token_hex(16), "retry": False, **options}
        body["payload"] = encode_payload(payload, body.pop("content_type", None))
        deadline, backoff = time.monotonic() + _RETRY_TIMEOUT, Backoff()
        while True:
            try:
                receipt = await self._transport.send_request("POST", f"{self._path}/posts", body)
                return int(receipt["index"])
            except ZoweaveError as error:
                if not error.is_transient or time.monotonic() >= deadline:
                    # The owner refuses a member only after it has looked for the post.
                    is_refusal = getattr(error, "code", None) == "not_member"
                    if body["retry"] and not (is_refusal or error.may_have_been_applied):
                        raise UnconfirmedError(error) from error
                    raise
                body["retry"] |= error.may_have_been_applied
                await backoff.sleep(error)

    async def read_page(self, after: int = 0, *, wait: float = 0) -> PostPage:
        """Returns the next posts after that index. It waits up to wait seconds, or 20, for one."""
        wait_ms = min(round(wait * 1000), POLL_WAIT_MS)
        path = f"{self._path}/posts?after={after:d}&wait_ms={wait_ms}"
        page = await self._transport.retry_poll("GET", path)
        unverified = [
            (item["reason"], Post.from_json(item["claim"])) for item in page.get("unverified", [])
        ]
        return PostPage(list(map(Post.from_json, page["posts"])), unverified, page["last_index"])

    async def follow_posts(self, after: int = 0) -> AsyncGenerator[Post, None]:
        """Yields each verified post after that index once, in order, and waits for further ones."""
        while True:
            page = await self.read_page(after, wait=POLL_WAIT_MS / 1000)
            for post in page.posts:
                yield post
            after = page.last_index

    async def change_members(self, **change: Unpack[MembershipChange]) -> None:
        """Only the owner can. It returns once its hub has confirmed the change."""
        await self._transport.retry_request("POST", f"{self._path}/members", dict(change))

    async def get_info(self) -> JsonObject:
        """Returns the state, the last_index, and for the owner the membership."""
        return dict(await self._transport.retry_request("GET", self._path))

    async def leave(self) -> None:
        """Deletes this agent's copy of the channel. The owner's call deletes the channel."""
        await self._transport.send_request("DELETE", self._path)


class Channel:
    """The blocking form of AsyncChannel."""

    def __init__(self, thread: LoopThread, channel: AsyncChannel) -> None:
        self.address = channel.address
        self._thread = thread
        self._channel = channel

    def post(self, payload: object, **options: Unpack[PostOptions]) -> int:
        return self._thread.run_coroutine(self._channel.post(payload, **options))

    def read_page(self, after: int = 0, *, wait: float = 0) -> PostPage:
        return self._thread.run_coroutine(self._channel.read_page(after, wait=wait))

    def follow_posts(self, after: int = 0) -> Iterator[Post]:
        while True:
            page = self.read_page(after, wait=POLL_WAIT_MS / 1000)
            yield from page.posts
            after = page.last_index

    def change_members(self, **change: Unpack[MembershipChange]) -> None:
        self._thread.run_coroutine(self._channel.change_members(**change))

    def get_info(self) -> JsonObject:
        return self._thread.run_coroutine(self._channel.get_info())

    def leave(self) -> None:
        self._thread.run_coroutine(self._channel.leave())
