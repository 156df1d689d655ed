"""Unread updates of a completed task, which a restored worker seals again."""

import pytest

import zoweave
from harness.checks import assert_promise, wait_until
from test_client_commands import start_pair
from test_reused_task_keys import open_library_agent, receive_request


@pytest.mark.parametrize("is_restored", [True, False])
def test_handle_yields_the_updates_that_a_restored_worker_seals_again(cluster, is_restored):
    node, peer, address = start_pair(cluster, has_proxies=True)
    task = node.open_task("alice", address, "job")
    receive_request(peer)
    agent = open_library_agent(node, "alice")
    expected = [str(index).ljust(100_000) for index in range(20)]
    for text in expected:
        peer.update_task("bob", task, text, state="working")
    peer.update_task("bob", task, "result", state="completed")
    assert node.get_task("alice", task, 60_000)["state"] == "completed"
    cluster.network.download_limits.update(
        {(node.name, hub.name): (200_000, 1e9, 0) for hub in cluster.hubs}
    )
    if is_restored:
        backup = peer.create_backup()
        # A node recovers only if its backup is stale.
        peer.send_message("bob", node.get_agent("alice")["address"], "new", queue="other")
        assert node.receive_texts(30_000, queue="other") == ["new"]
        peer.restore_backup(backup)
        peer.start().wait_until_ready()
    # The first new copy shows the requester's node the key of the recovery.
    wait_until(lambda: node.get_task("alice", task).get("expired_count"), "the fence", 5, False)
    handle = agent.resume_task(task["id"])
    payloads, errors = [], []
    while "result" not in payloads:
        try:
            payloads.append(handle.receive_update().payload)
        except zoweave.ApiError as error:
            errors.append(error)
            assert len(errors) <= len(expected), errors
    assert_promise(payloads == [*expected, "result"] and not errors, (len(payloads), errors))
