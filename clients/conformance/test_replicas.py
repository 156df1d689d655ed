"""Clients, gateways and the command line follow the active one of a node's replicas."""

import asyncio
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from a2a_deployment import Deployment, build_message
from driver import Driver
from federation import EXECUTABLE, TIMEOUT, Node, reserve_port, run_zoweave, wait_until
from replica_proxy import MockReplica, run_mock_replica
from test_mcp import run_model

# Below the 20 s of a long poll and the 60 s of a response's timeout.
MAX_SWITCH_SECONDS = 15


@pytest.fixture
def replicas(bob_node: Node) -> Iterator[list[MockReplica]]:
    with (
        run_mock_replica(bob_node.port, MockReplica("standby", "register:9")) as first,
        run_mock_replica(bob_node.port, MockReplica("active", "register:9")) as second,
    ):
        yield [first, second]


def select_replicas(node: Node, replicas: list[MockReplica]) -> dict[str, str]:
    return node.environment | {"ZOWEAVE_URL": ", ".join(replica.url for replica in replicas)}


@pytest.mark.parametrize("state", ["paused", "stopped", "standby"])
def test_open_calls_move_to_the_replica_that_takes_over(
    alice: Driver,
    bob_node: Node,
    replicas: list[MockReplica],
    start_driver: Callable[..., Driver],
    state: Any,
) -> None:
    successor, predecessor = replicas
    bob = start_driver("bob", select_replicas(bob_node, replicas))
    bob.start_server(concurrency=3, lease_ms=6000)
    bob.run_command("follow_events", types=["outcome"])
    alice.start_server()
    alice.start_sends(bob.address, ["block"])
    alice.start_task(bob.address, "write")
    bob.wait_for_records("started", 2)
    time.sleep(2.5)

    predecessor.state = state
    bob.start_sends(alice.address, ["during"])
    time.sleep(0.5)
    successor.term, successor.state = "register:10", "active"
    started_at = time.monotonic()
    assert bob.take_result() == ["delivered"]
    assert alice.send_texts(bob.address, ["after"]) == ["delivered"]
    bob.wait_for_records("event", 1)
    assert time.monotonic() - started_at < MAX_SWITCH_SECONDS

    # Longer than the lease.
    time.sleep(7)
    bob.run_command("resume")
    results = [alice.take_result(), alice.take_result()]
    results.remove(["delivered"])
    expected = "".join(f"{index}," + "|" * (index == 249) for index in range(500)) + "done"
    assert "".join(text for _, text in results[0]) == expected
    assert bob.list_handled_texts() == ["block", "after"]
    assert alice.list_handled_texts() == ["during"]
    assert any(b"zoweave-term: register:10\r\n" in data.lower() for data in successor.requests)


def test_response_with_a_superseded_term_is_discarded(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    """With one URL, as behind a load balancer. Another register's term is not comparable."""
    replica = replicas[1]
    bob = start_driver("bob", select_replicas(bob_node, [replica]))
    replica.term = "register:8"
    bob.start_command("list_queues")
    wait_until(lambda: sum(b"/v1/inbox/queues" in data for data in replica.requests) > 1)
    assert bob.records["result"] == []
    replica.term = "other:1"
    assert bob.take_result() == []


def test_send_to_one_url_waits_until_its_replica_is_active(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    replica = replicas[1]
    bob = start_driver("bob", select_replicas(bob_node, [replica]))
    replica.state = "standby"
    bob.start_command("submit", calls=[{"to": "bob", "text": "", "is_task": False}])
    time.sleep(1)
    assert bob.records["result"] == []
    replica.state = "active"
    assert bob.take_result() is None


def test_second_url_of_one_process_serves_only_once_the_first_is_silent(
    bob_node: Node, replicas: list[MockReplica], start_driver: Callable[..., Driver]
) -> None:
    spare, used = replicas
    bob = start_driver("bob", select_replicas(bob_node, replicas))
    spare.state = "active"
    wait_until(lambda: len(spare.requests) > 3)
    assert bob.run_command("list_queues") == []
    assert not any(b"/v1/" in data for data in spare.requests)
    used.state = "paused"
    assert bob.run_command("list_queues") == []


def test_command_skips_replicas_that_are_not_active(
    bob_node: Node, replicas: list[MockReplica]
) -> None:
    with (
        reserve_port() as closed_port,
        run_mock_replica(bob_node.port, MockReplica("paused", "register:8")) as paused,
    ):
        urls = [paused.url, f"http://127.0.0.1:{closed_port}", *(item.url for item in replicas)]
        command = [str(EXECUTABLE), "agent", "create", "bob", "--url", ",".join(urls)]
        environment = bob_node.environment | {"ZOWEAVE_URL": paused.url}
        subprocess.run(command, env=environment, check=True, timeout=MAX_SWITCH_SECONDS)
        replicas[1].state = "standby"
        refusal = subprocess.run(command, env=environment, capture_output=True, timeout=TIMEOUT)
    assert b"no replica was active within 10s" in refusal.stderr and refusal.returncode != 0


@pytest.mark.anyio
async def test_mcp_server_leaves_a_paused_replica(
    bob_node: Node, replicas: list[MockReplica], monkeypatch: pytest.MonkeyPatch
) -> None:
    successor, predecessor = replicas
    monkeypatch.setattr(bob_node, "url", select_replicas(bob_node, replicas)["ZOWEAVE_URL"])
    async with run_model(bob_node) as model:
        reading = asyncio.create_task(model.read_messages(1))
        await asyncio.sleep(1)
        predecessor.state, successor.term, successor.state = "paused", "register:10", "active"
        body = {"to": "alice", "payload": {"text": "after"}}
        bob_node.call_api("POST", "/v1/agents/alice/messages", body)
        [message] = await asyncio.wait_for(reading, MAX_SWITCH_SECONDS)
    assert message["untrusted_content"] == "after"


def test_a2a_gateway_leaves_a_paused_replica(
    alice_node: Node, bob_node: Node, replicas: list[MockReplica]
) -> None:
    successor, predecessor = replicas
    bob_node.environment = select_replicas(bob_node, replicas)
    with ExitStack() as stack:
        deployment = Deployment(stack, alice_node, bob_node)
        deployment.start_connector()
        predecessor.state, successor.term, successor.state = "paused", "register:10", "active"
        call = deployment.pool.submit(
            deployment.call_method, "SendMessage", build_message("COMPLETED")
        )
        task = call.result(MAX_SWITCH_SECONDS)["result"]["task"]
    assert task["status"]["state"] == "TASK_STATE_COMPLETED"


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_work_continues_at_a_real_standby(
    alice: Driver,
    bob_node: Node,
    start_driver: Callable[..., Driver],
    tmp_path: Path,
    fault: signal.Signals,
) -> None:
    with ExitStack() as stack:
        api_port, own_port, standby_port = (stack.enter_context(reserve_port()) for _ in range(3))
        directory = tmp_path / "standby"
        run_zoweave(
            *("node", "replica", "add", bob_node.directory, directory, "--name=second"),
            f"--address=127.0.0.1:{standby_port}",
            f"--own-address=127.0.0.1:{own_port}",
            f"--listen=127.0.0.1:{api_port}",
        )
        standby = stack.enter_context(subprocess.Popen([EXECUTABLE, "node", "run", directory]))
        stack.callback(standby.kill)
        run_zoweave("node", "replica", "list", directory, "--wait")
        urls = f"http://127.0.0.1:{api_port},{bob_node.url}"
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": urls})
        bob.start_server(concurrency=4, lease_ms=6000)
        bob.run_command("follow_events", types=["outcome"])
        alice.start_server()
        alice.start_sends(bob.address, ["block"])
        alice.start_task(bob.address, "write")
        alice.start_task(bob.address, "approve", awaits_resume=True)
        bob.wait_for_records("started", 3)
        texts = [str(index) for index in range(300)]
        bob.start_sends(alice.address, texts)
        alice.wait_for_records("handled", 20)

        # A standby that lags by 400 ms is removed for a while, and then cannot take over.
        run_zoweave("node", "replica", "list", bob_node.directory, "--wait")
        bob_node.process.send_signal(fault)
        started_at = time.monotonic()
        assert bob.send_texts(alice.address, ["during"]) in (["delivered"], ["delivered"] * 300)
        assert set(bob.take_result()) == {"delivered"}
        assert time.monotonic() - started_at < MAX_SWITCH_SECONDS
        # Longer than the lease. The former replica then returns.
        time.sleep(7)
        bob_node.process.send_signal(signal.SIGCONT)
        for driver in (alice, bob):
            driver.run_command("resume")
        results = alice.wait_for_records("result", 5)
        wait_until(lambda: any(event["type"] == "outcome" for event in bob.records["event"]))
    assert ["delivered"] in results
    transcripts = sorted(
        "".join(text for _, text in result)
        for result in results
        if result and result != ["delivered"]
    )
    output = "".join(f"{index}," + "|" * (index == 249) for index in range(500))
    assert transcripts == [f"{output}done", "outputfirstoutputsecondinput,input"]
    assert alice.list_handled_texts() == [*texts, "during"]
    assert bob.list_handled_texts() == ["block"]
