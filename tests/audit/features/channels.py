"""Two channels with a member on every node. One more member is removed and added in turn."""

import uuid

from audit.features.base import Workload
from audit.harness.federation import Agent
from audit.harness.waiting import repeat_until
from audit.history import JsonObject, get_time_ms
from audit.settings import PAYLOAD_MARKER
from audit.workload.sending import send_with_retries

CHANNEL_COUNT = 2


def add_jobs(workload: Workload) -> None:
    for offset in range(CHANNEL_COUNT):
        members = workload.list_agents("member", offset)
        channel = Channel(workload, members, workload.list_agents("guest", offset)[1])
        workload.generators.append(channel.toggle_guest())
        workload.generators += map(channel.add_posts, members)
        workload.servers += [channel.resume_after_restores()]
        workload.servers += map(channel.follow_posts, [*members, channel.guest])


class Channel:
    def __init__(self, workload: Workload, members: list[Agent], guest: Agent) -> None:
        self.guest = guest
        self._workload = workload
        self._members = members
        self._owner = members[0]
        self._name = uuid.uuid4().hex
        self._has_guest = True
        self._is_created = False

    async def resume_after_restores(self) -> None:
        """Create the channel, and again with its present members whenever it is not active."""
        owner = self._owner
        while True:
            status, info = await owner.node.call_api(self._get_path(owner))
            if status == 404 or (status == 200 and info["state"] != "active"):
                has_guest = self._has_guest
                request = {
                    "name": self._name,
                    "members": [each.address for each in self._members[1:]]
                    + [self.guest.address] * has_guest,
                    "resume": self._is_created,
                }
                status, _ = await owner.node.call_api(f"{owner.path}/channels", request)
                self._is_created = self._is_created or status == 200
            await self._workload.sleep_up_to(0.5)

    async def toggle_guest(self) -> None:
        """Let the guest post while it is a member, and while its removal is confirmed."""
        await self._wait_until_created()
        while self._workload.is_running:
            for change in ("remove", "add"):
                self._has_guest = change == "add"
                await self._owner.node.call_until_success(
                    f"{self._get_path(self._owner)}/members", {change: [self.guest.address]}
                )
                started_at = get_time_ms()
                while self._workload.is_running and self._workload.random.random() < 0.9:
                    await self._add_post(self.guest)
                if change == "remove":
                    self._add_record(self.guest, "removal_period", started_at)

    async def add_posts(self, author: Agent) -> None:
        await self._wait_until_created()
        while self._workload.is_running:
            await self._add_post(author)

    async def follow_posts(self, reader: Agent) -> None:
        await self._wait_until_created()
        after = 0
        while True:
            started_at = get_time_ms()
            path = f"{self._get_path(reader)}/posts?after={after}&wait_ms=2000"
            status, page = await reader.node.call_api(path)
            if status == 200:
                for post in page["posts"]:
                    post["text"] = post.pop("payload")["text"]
                    self._add_record(reader, "channel_read", started_at, **post)
                after = page["last_index"]
            elif status == 409 and page["error"]["code"] == "channel_forked":
                self._add_record(reader, "probe", started_at, expected=None, actual=page)
                return
            await self._workload.sleep_up_to(0.3)

    async def _add_post(self, author: Agent) -> None:
        started_at, key = get_time_ms(), uuid.uuid4().hex
        text = f"{PAYLOAD_MARKER} {key}"
        _, response = await send_with_retries(
            author.node,
            f"{self._get_path(author)}/posts?wait_ms=2000",
            {"payload": {"text": text}, "idempotency_key": key},
        )
        self._add_record(
            author,
            "channel_post",
            started_at,
            text=text,
            author=author.id,
            index=response.get("index"),
            error=response.get("error", {}).get("code"),
        )
        await self._workload.sleep_up_to(0.6)

    async def _wait_until_created(self) -> None:
        async for _ in repeat_until(f"{self._owner.name} has created the channel {self._name}"):
            if self._is_created:
                return

    def _get_path(self, agent: Agent) -> str:
        return f"{agent.path}/channels/{self._owner.address}/{self._name}"

    def _add_record(self, agent: Agent, kind: str, started_at: float, **data: object) -> None:
        fields: JsonObject = {
            "channel": self._name,
            "agent": agent.name,
            "is_guest": agent is self.guest,
            "nodes": [self._owner.node.name],
        }
        agent.node.add_record(kind, started_at, **fields, **data)
