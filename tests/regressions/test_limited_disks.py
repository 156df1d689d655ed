"""Full, small and stalled disks."""

import contextlib
import re
import time
from pathlib import Path

import pytest

from harness.checks import assert_promise, wait_until
from harness.slow_disk import delay_syncs
from harness.volume import Volume

MESSAGE_COUNT = 40
TEXT = "x" * 500_000


def start_pair(cluster):
    hubs = cluster.start_hubs(2)
    sender, recipient = (
        cluster.start_node("sender", hubs[0]),
        cluster.start_node("recipient", hubs[1]),
    )
    sender.create_agent("alice")
    return sender, recipient, recipient.create_agent("bob")["address"]


def fill_to_reserve(node, volume):
    """Leave 60 MiB of the reserve of 64 MiB. Finishing the inbox would free 20 MB."""
    node.wait_for_inbox(MESSAGE_COUNT)
    wait_until(
        lambda: sum(path.stat().st_size for path in volume.path.glob("redo-*")) < 1 << 20,
        "the redo log shrinks",
        90,
    )
    for _ in range(8):  # A compaction can free more space meanwhile.
        volume.limit_free_space(60)
        time.sleep(1)
    wait_until(
        lambda: volume.limit_free_space(60) or node.call_api("/v1/status")["is_disk_full"],
        "the disk is full",
    )


@pytest.mark.parametrize("refused_texts", [[], ["refused"]])
def test_full_inbox_drains_after_the_senders_rotation(cluster, refused_texts):
    sender, recipient, address = start_pair(cluster)
    volume = Volume(recipient, 256)
    for _ in range(MESSAGE_COUNT):
        sender.send_message("alice", address, TEXT)
    fill_to_reserve(recipient, volume)
    for text in refused_texts:
        sender.send_message("alice", address, text)
    sender.call_api("/v1/agents/alice/rotations", {})
    time.sleep(2)
    expected_sizes = [len(text) for text in [TEXT] * MESSAGE_COUNT + refused_texts]
    messages = recipient.receive_messages(15_000)
    assert_promise(messages, "no accepted message is offered")

    def receive_all_messages():
        messages.extend(recipient.receive_messages())
        return len(messages) >= len(expected_sizes)

    wait_until(receive_all_messages, "the inbox drains", 120, is_required=False)
    sizes = [len(message["payload"]["text"]) for message in messages]
    assert_promise(sizes == expected_sizes, sizes)
    assert {message["notice"]["tip"]["sequence_number"] for message in messages} == {1}


def test_worker_with_a_full_disk_finishes_an_accepted_task(cluster):
    requester, worker, address = start_pair(cluster)
    volume = Volume(worker, 256)
    for _ in range(MESSAGE_COUNT):
        requester.open_task("alice", address, TEXT)
    fill_to_reserve(worker, volume)
    task = worker.poll_inbox(wait_ms=30_000, max_in_flight=1)["messages"][0]["task"]
    is_stored = wait_until(
        lambda: worker.update_task("bob", task, "ok", state="completed")[0] == 200,
        "the result",
        10,
        False,
    )
    assert_promise(is_stored, "a result of 2 bytes is refused")


def test_large_message_for_an_offline_agent_blocks_no_other_recipient(cluster):
    hubs = cluster.start_hubs(2)
    volume = Volume(hubs[1], 256)
    sender, online, offline = (
        cluster.start_node(name, hubs[name != "sender"]) for name in ["sender", "online", "offline"]
    )
    sender.create_agent("alice")
    bob, carol = online.create_agent("bob"), offline.create_agent("carol")
    offline.stop()
    volume.limit_free_space(100)
    time.sleep(2)
    sender.send_message("alice", carol["address"], "x" * 16_000_000)
    wait_until(lambda: hubs[1].call_api("/v1/status")["relay"]["refused_count"], "a refusal", 90)
    time.sleep(2)
    sender.send_message("alice", bob["address"], "small")
    assert_promise(online.receive_texts(15_000), "the small message waits behind the large one")


def test_retries_during_a_disk_stall_use_bounded_memory(cluster):
    sender, _, address = start_pair(cluster)
    status_path = Path(f"/proc/{sender.child.pid}/status")

    def read_status_field(name):
        return int(re.search(rf"{name}:\s+(\d+)", status_path.read_text())[1])

    with delay_syncs(sender, 120):
        initial_kib = read_status_field("VmRSS")
        body = {"to": address, "payload": {"text": "x" * 15_000_000}, "retry": True}
        for index in range(42):
            body["idempotency_key"] = f"key-{index % 6}"
            with contextlib.suppress(OSError):
                sender.send_request("/v1/agents/alice/messages", body, timeout=1)
        growth_mib = (read_status_field("VmRSS") - initial_kib) >> 10
    assert_promise(growth_mib < 350, f"growth_mib={growth_mib} for six messages of 15 MB")


def test_process_with_a_stalled_disk_is_not_ready(cluster):
    sender, recipient, address = start_pair(cluster)
    processes = [sender, cluster.hubs[1]]
    with delay_syncs(processes[0], 120), delay_syncs(processes[1], 120):
        recipient.send_message("bob", address, "text")
        body = {"to": address, "payload": {"text": "text"}}
        with contextlib.suppress(OSError):
            sender.send_request("/v1/agents/alice/messages", body, timeout=3)
        wait_until(
            lambda: all(
                process.send_request("/readyz", timeout=5)[0] == 503 for process in processes
            ),
            "/readyz fails",
        )
    for process in processes:
        process.wait_until_ready()
