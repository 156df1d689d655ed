"""Posts to one channel across crashes, a removal, and restores of a member and of the owner."""

import asyncio
import itertools
from random import Random

from audit.faults.restores import restore_process
from audit.harness.federation import Agent, Federation
from audit.harness.process import Environment
from audit.harness.waiting import repeat_until
from audit.workload.sending import send_with_retries

HUB_COUNT = 6


class Member:
    """Posts without a pause, and reads with one cursor across all faults."""

    def __init__(self, agent: Agent, address: str) -> None:
        self.agent = agent
        self.path = f"{agent.path}/channels/{address}"
        # Each is an index, an author and a text.
        self.confirmed_posts: list[tuple[int, str, str]] = []
        self.read_posts: list[tuple[int, str, str]] = []

    async def add_post(self, text: str) -> str:
        """Return `posted` or the error's code."""
        body = {"payload": {"text": text}, "idempotency_key": text}
        status, response = await send_with_retries(
            self.agent.node, f"{self.path}/posts?wait_ms=2000", body
        )
        if status != 200:
            return str(response["error"]["code"])
        self.confirmed_posts.append((response["index"], self.agent.id, text))
        return "posted"

    async def add_posts(self) -> None:
        for number in itertools.count():
            await self.add_post(f"{self.agent.name}-{number}")
            await asyncio.sleep(0.1)

    async def follow_posts(self) -> None:
        while True:
            after = self.read_posts[-1][0] if self.read_posts else 0
            path = f"{self.path}/posts?after={after}&wait_ms=2000"
            status, page = await self.agent.node.call_api(path)
            for post in page["posts"] if status == 200 else []:
                self.read_posts.append((post["index"], post["author"], post["payload"]["text"]))
            await asyncio.sleep(0.1)

    async def get_last_index(self) -> int:
        return int((await self.agent.node.call_until_success(self.path))["last_index"])

    async def wait_for_posts(self) -> None:
        expected_count = len(self.confirmed_posts) + 3
        async for _ in repeat_until(f"{self.agent.name} posts again"):
            if len(self.confirmed_posts) >= expected_count:
                return


async def post_under_faults(parent: Environment, random: Random) -> None:
    """Record what each member has read, beside the posts that were confirmed to their authors."""
    federation = Federation(parent.create_child("channels"))
    await federation.start_hubs(HUB_COUNT)
    for home_hub in random.sample(federation.hubs, 4):
        await federation.add_node(home_hub, 1)
    await federation.wait_until_ready()
    owner_node, creation_path = federation.agents[0].node, f"{federation.agents[0].path}/channels"
    request = {"name": "room", "members": [agent.address for agent in federation.agents[1:]]}
    address = (await owner_node.call_until_success(creation_path, request))["address"]
    owner, alice, bob, removed = members = [Member(agent, address) for agent in federation.agents]

    async with asyncio.TaskGroup() as task_group:
        readers = [task_group.create_task(member.follow_posts()) for member in members]
        authors = [task_group.create_task(member.add_posts()) for member in members]
        await alice.wait_for_posts()
        owner_backup, alice_backup = await asyncio.gather(
            owner_node.create_backup(), alice.agent.node.create_backup()
        )
        for process in (owner_node, bob.agent.node, federation.home_hubs[owner_node]):
            await process.stop()
            await process.start()
            await bob.wait_for_posts()
        await restore_process(alice.agent.node, alice_backup)
        await alice.wait_for_posts()
        removal = {"remove": [removed.agent.address]}
        removal_index = (await owner_node.call_until_success(f"{owner.path}/members", removal))[
            "last_index"
        ]
        await bob.wait_for_posts()

        await restore_process(owner_node, owner_backup)
        async for _ in repeat_until("the owner has regained its members' posts"):
            info = await owner_node.call_until_success(owner.path)
            indexes = [await member.get_last_index() for member in members]
            if info["state"] == "suspended" and indexes[0] == max(indexes):
                break
        resumption = {"members": [alice.agent.address, bob.agent.address], "resume": True}
        await owner_node.call_until_success(creation_path, {**request, **resumption})
        await asyncio.gather(alice.wait_for_posts(), bob.wait_for_posts())
        for author in authors:
            author.cancel()
        late_result = await removed.add_post("late")
        await owner.add_post("last")
        last_post = owner.confirmed_posts[-1]
        async for _ in repeat_until("all members have read the last post"):
            if all(last_post in member.read_posts for member in (owner, alice, bob)):
                break
        for reader in readers:
            reader.cancel()

    confirmed = [post for member in members for post in member.confirmed_posts]
    for member in (owner, alice, bob):
        order, posts = (
            [post for post in each.read_posts if post <= last_post] for each in (owner, member)
        )
        parent.add_record("channel_reader", posts=posts, order=order, confirmed=confirmed)
    parent.add_record(
        "channel_removal",
        result=late_result,
        removal_index=removal_index,
        last_index=max(post[0] for post in removed.read_posts + removed.confirmed_posts),
    )
    await asyncio.gather(*(process.stop() for process in federation.processes))
