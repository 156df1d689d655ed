"""One agent's calls keep their order within a stream, and streams do not delay each other."""

import json
from collections.abc import Callable

from driver import Driver
from federation import Node, wait_until
from proxy import run_http_proxy


def build_calls(addresses: list[str], indices: range) -> list[dict[str, object]]:
    """Alternates between messages and tasks, and between the addresses."""
    return [
        {
            "to": addresses[index // 2 % len(addresses)],
            "text": str(index),
            "is_task": index % 2 == 1,
        }
        for index in indices
    ]


def test_messages_and_tasks_keep_the_order_of_the_calls(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    assert alice.run_command("submit", calls=build_calls([bob.address], range(40))) is None
    bob.wait_for_records("started", 40)
    assert bob.list_started_texts() == [str(index) for index in range(40)]


def test_blocked_stream_keeps_its_order_and_delays_no_other(
    bob: Driver, alice_node: Node, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    blocked_streams, batch_sizes = [bob.address.partition("@")[0] + "/"], []

    def block_streams(body: bytes) -> bytes:
        batch = json.loads(body)
        batch_sizes.append(len(body))
        batch["blocked_streams"] = batch.get("blocked_streams", []) + blocked_streams
        return json.dumps(batch).encode()

    alice_node.run_command("contact", "add", "robert", bob.address)
    carol = start_driver("carol", bob_node.environment)
    for worker in [bob, carol]:
        worker.start_server()
    with run_http_proxy(alice_node.port, block_streams) as url:
        alice = start_driver("alice", alice_node.environment | {"ZOWEAVE_URL": url})
        alice.start_sends(bob.address, ["x" * (2 << 20), "0", "1"])
        wait_until(lambda: len(batch_sizes) > 1)
        alice.start_command("submit", calls=build_calls([bob.address, "robert"], range(2, 20)))
        payloads = [{"text": "unaffected"}]
        assert alice.run_command("request", to=carol.address, payloads=payloads) == payloads
        assert bob.list_started_texts() == []

        blocked_streams.clear()
        bob.wait_for_records("started", 20)
    assert bob.list_started_texts() == [str(index) for index in range(20)]
