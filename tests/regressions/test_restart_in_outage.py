"""A node restarts while its hubs are down, and its applications use a named token."""

import asyncio

import pytest

import zoweave
from harness.checks import assert_promise, wait_until
from harness.process import kill_processes, start_processes
from test_revoked_access import run_token_command

CALL_TIMEOUT = 15


def start_node_with_token(cluster, is_named):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    address = node.create_agent("bob")["address"]
    token = run_token_command(node, *(["--create", "application"] if is_named else []))
    return node, address, zoweave.AsyncClient(f"http://127.0.0.1:{node.http_port}", token)


def restart_without_hubs(node):
    kill_processes([*node.cluster.hubs, node])
    node.start()


@pytest.mark.parametrize("is_named", [False, True])
def test_waiting_task_update_blocks_no_message_to_another_recipient(cluster, is_named):
    node, address, client = start_node_with_token(cluster, is_named)
    other_address = node.create_agent("carol")["address"]

    async def submit_behind_update():
        async with client:
            alice = await client.open_agent("alice")
            task = await alice.open_task(address, "request")
            await asyncio.to_thread(restart_without_hubs, node)
            await asyncio.wait_for(alice.submit(other_address, "first"), CALL_TIMEOUT)
            update = asyncio.create_task(task.send_update("input"))
            await asyncio.sleep(1)
            submission = asyncio.create_task(alice.submit(other_address, "second"))
            finished, _ = await asyncio.wait([submission], timeout=CALL_TIMEOUT)
            update.cancel()
            submission.cancel()
            return [call.result() for call in finished]

    assert_promise(asyncio.run(submit_behind_update()), "the second message is not in the outbox")


@pytest.mark.parametrize(("is_named", "has_task"), [(False, False), (True, False), (True, True)])
def test_send_reports_the_expiry_of_its_message(cluster, is_named, has_task):
    node, address, client = start_node_with_token(cluster, is_named)
    restart_without_hubs(node)

    async def send_expiring_message():
        async with client:
            alice = await client.open_agent("alice")
            if has_task:
                await alice.open_task(address, "request")
            try:
                await asyncio.wait_for(alice.send(address, "text", ttl=2), CALL_TIMEOUT)
            except (zoweave.DeliveryError, TimeoutError) as error:
                return error

    error = asyncio.run(send_expiring_message())
    assert_promise(isinstance(error, zoweave.DeliveryError), repr(error))


def test_unverified_token_reads_its_events_only_after_a_hub_contact(cluster):
    node, address, _ = start_node_with_token(cluster, is_named=False)
    token = run_token_command(node, "--create", "application")
    restart_without_hubs(node)
    request = {"types": ["outcome", "task"], "wait_ms": 1000}

    def poll_event_types():
        status, response = node.send_request("/v1/events", request, token=token)
        assert status == 200, response
        request["cursor"] = response["cursor"]
        return [event["type"] for event in response["events"]]

    assert poll_event_types() == []
    node.send_message("alice", address, "text", ttl_ms=1000)
    assert wait_until(poll_event_types, "the message has expired") == ["gap"]

    start_processes(cluster.hubs)

    assert wait_until(poll_event_types, "the token is verified", 60) == ["outcome"]
