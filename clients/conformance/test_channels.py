"""Channels through each library, the command line and MCP."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from driver import PYTHON_PATH, Driver
from federation import REPOSITORY, TIMEOUT, Node, run_zoweave
from test_mcp import run_model


def get_identifier(driver: Driver) -> str:
    return str(driver.wait_for_records("address", 1)[0]).partition("@")[0]


def test_members_read_one_order_across_restarts_until_their_removal(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node
) -> None:
    bob_address = bob.wait_for_records("address", 1)[0]
    channel = alice.run_command("create_channel", to=bob_address)
    for driver, name in [(alice, "a"), (bob, "b")]:
        texts = [f"{name}{number}" for number in range(100)]
        driver.start_command("use_channel", channel=channel, texts=texts, after=0, count=200)
    for node, post_count in [(alice_node, 20), (bob_node, 50)]:
        bob.wait_for_records("posted", post_count)
        node.kill()
        node.start()
    posts = alice.take_result()
    assert bob.take_result() == posts
    for driver, name in [(alice, "a"), (bob, "b")]:
        indexes, author = driver.wait_for_records("posted", 100), get_identifier(driver)
        expected = [[index, author, f"{name}{number}"] for number, index in enumerate(indexes)]
        assert [post for post in posts if post[1] == author] == expected

    assert alice.run_command("remove_member", channel=channel, to=bob_address) is None
    result = bob.run_command("use_channel", channel=channel, texts=["late"], after=0, count=0)
    assert result == {"code": "not_member"}


def test_command_line_resumes_a_channel_after_a_restore(
    alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    def read_texts(node: Node, agent: str) -> list[str]:
        output = run_zoweave("channel", "read", agent, channel, "--json", "--node", node.directory)
        return [json.loads(line)["payload"]["text"] for line in output.splitlines()]

    alice_node.create_agent("alice")
    bob = bob_node.create_agent("bob")
    channel = alice_node.run_command("channel", "create", "alice", "room")["address"]
    alice_node.copy_data_to(tmp_path / "backup")
    info = alice_node.run_command("channel", "add", "alice", "room", bob)
    assert info["membership"]["members"] == [bob]
    first = bob_node.run_command("channel", "post", "bob", channel, "first")["index"]

    alice_node.restore_data_from(tmp_path / "backup")
    assert alice_node.run_command("channel", "show", "alice", "room")["state"] == "suspended"
    alice_node.run_command("channel", "create", "alice", "room", bob, "--resume")
    assert bob_node.run_command("channel", "post", "bob", channel, "second")["index"] > first
    assert read_texts(alice_node, "alice") == read_texts(bob_node, "bob") == ["first", "second"]

    assert [info["address"] for info in bob_node.run_command("channel", "list")] == [channel]
    bob_node.run_command("channel", "leave", "bob", channel)
    assert bob_node.run_command("channel", "list") == []


@pytest.mark.anyio
async def test_model_owns_a_channel(alice_node: Node, bob_node: Node) -> None:
    bob = bob_node.create_agent("bob")
    async with run_model(alice_node) as model:
        channel = (await model.call_tool("create_channel", name="room", members=[]))["channel"]
        await model.call_tool("change_channel_members", channel=channel, add=[bob])
        await model.call_tool("post_to_channel", channel=channel, text="question")
        index = bob_node.run_command("channel", "post", "bob", channel, "x" * 7000)["index"]
        question, answer = (await model.call_tool("read_channel", channel=channel))["posts"]
        arguments = {"channel": channel, "after": index - 1, "offset": answer["next_offset"]}
        [rest] = (await model.call_tool("read_channel", **arguments))["posts"]
        [listed] = (await model.call_tool("list_channels"))["channels"]
    assert (question["untrusted_content"], listed["address"]) == ("question", channel)
    assert answer["verified_author"] == bob.partition("@")[0]
    assert answer["untrusted_content"] + rest["untrusted_content"] == "x" * 7000


def test_auction_example(alice_node: Node) -> None:
    output = subprocess.check_output(
        [sys.executable, REPOSITORY / "examples/auction.py"],
        env=alice_node.environment | PYTHON_PATH,
        text=True,
        timeout=TIMEOUT,
    )
    *verdicts, refusal = output.splitlines()
    assert len(verdicts) == 3
    assert len({verdict.partition(": ")[2] for verdict in verdicts}) == 1
    assert refusal == "a removed bidder gets not_member"
