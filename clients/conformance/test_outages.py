"""A client reports what its node knows, whatever happens to the connection between them."""

import time
from collections.abc import Callable
from pathlib import Path

import pytest

from driver import Driver
from federation import Node, run_zoweave, wait_until
from proxy import LinkFaults, ProxyResponse, run_faulty_proxy, run_http_proxy


def get_queue_count(node: Node, field: str) -> int:
    return sum(queue[field] for queue in node.call_api("GET", "/v1/inbox/queues")["items"])


@pytest.mark.parametrize(
    "start_driver", ["python_async", "python_blocking", "typescript"], indirect=True
)
def test_malformed_message_id_fails_only_its_call(alice: Driver, bob: Driver) -> None:
    """Rust's type for an id excludes the case."""
    bob.start_server()
    assert alice.run_command("wait_for_outcome", id="order-7") == {"code": "invalid_request"}
    assert alice.send_texts(bob.address, ["next"]) == ["delivered"]
    assert alice.run_command("wait_for_outcome", id="AB" * 16)["reason"] == "sender_restored"


def test_token_reset_leaves_a_queued_send_unconfirmed(
    alice: Driver, bob: Driver, alice_node: Node
) -> None:
    alice.start_sends(bob.address, ["message"])
    alice.start_command("request", to=bob.address, payloads=[{"text": "request"}])
    wait_until(lambda: len(alice_node.call_api("GET", "/v1/outbox/messages")["items"]) == 2)
    # Batches are sequential, so this refusal shows that the client has both responses.
    assert alice.send_texts("nobody", ["text"]) == [{"code": "not_found"}]
    run_zoweave("node", "token", alice_node.directory, "--reset")
    results = [alice.take_result(), alice.take_result()]
    expected = {"may_have_been_applied": True}
    assert expected in results and [expected] in results


def test_results_survive_a_long_outage_of_the_node(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver], tmp_path: Path
) -> None:
    def set_clock_offset(seconds: int) -> None:
        (tmp_path / "next").write_text(f"+{seconds}")
        (tmp_path / "next").rename(tmp_path / "offset")

    set_clock_offset(0)
    variables = {
        "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
        "FAKETIME_TIMESTAMP_FILE": str(tmp_path / "offset"),
        "FAKETIME_NO_CACHE": "1",
    }
    bob = start_driver("bob", bob_node.environment | variables)
    bob.start_server(concurrency=2)
    alice.start_task(bob.address, "pause")
    alice.start_command("request", to=bob.address, payloads=[{"text": "block"}], ttl_ms=3_600_000)
    bob.wait_for_records("started", 2)
    bob_node.kill()
    bob.run_command("resume")
    for seconds in [400, 800, 1200]:
        time.sleep(1)
        set_clock_offset(seconds)
    bob_node.start()
    results = [alice.take_result(), alice.take_result()]
    assert [["completed", "done"]] in results and [{"text": "block"}] in results


def test_proxy_error_in_the_form_of_a_refusal_is_transient(
    bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    body = b'{"error": {"code": "BadGateway", "message": "no upstream"}}'
    responses = [ProxyResponse(status, "0", body) for status in (408, 429, 500, 502, 503)]
    with run_http_proxy(
        bob_node.port, lambda batch: responses.pop() if responses else batch
    ) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        calls = [{"to": "bob", "text": "", "is_task": False}]
        assert bob.run_command("submit", calls=calls) is None
    assert responses == []


def test_lease_survives_silently_broken_connections(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    with run_faulty_proxy(bob_node.port, faults := LinkFaults()) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        bob.start_server(concurrency=2, lease_ms=6000)
        alice.start_sends(bob.address, ["block"])
        bob.wait_for_records("handled", 1)
        # The first renewal opens its connection.
        time.sleep(5)
        faults.silenced_at = time.monotonic()
        # This message ends the open poll, which would have kept the lease.
        alice.start_sends(bob.address, ["second"])
        time.sleep(9)
        assert bob_node.run_command("message", "dead-letters", "list") == []


def test_offer_that_overtakes_a_settlement_stalls_nothing(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    with run_faulty_proxy(bob_node.port, faults := LinkFaults(is_http_only=True)) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        bob.start_server(lease_ms=3000, redeliver=True)
        alice.start_sends(bob.address, ["block", "second"])
        bob.wait_for_records("handled", 1)
        faults.is_down = True
        wait_until(lambda: get_queue_count(bob_node, "claimed_count") == 0)
        bob.run_command("resume")
        # The node gets the acknowledgement first, and the client gets the poll's answer first.
        faults.delays = {b"POST /v1/inbox ": 0.6, b'{"items":["': 2}
        faults.is_down = False
        assert alice.take_result() == ["delivered"] * 2


def test_restore_neither_stops_a_worker_nor_exceeds_its_concurrency(
    alice: Driver, bob_node: Node, start_driver: Callable[..., Driver], tmp_path: Path
) -> None:
    bob_node.copy_data_to(tmp_path / "backup")
    bob = start_driver("bob", bob_node.environment)
    bob.start_server()
    alice.start_sends(bob.address, ["block"])
    bob.wait_for_records("handled", 1)
    bob_node.restore_data_from(tmp_path / "backup")
    assert alice.take_result()[0]["reason"] == "outcome_unknown"
    alice.start_sends(bob.address, ["second"])
    wait_until(lambda: get_queue_count(bob_node, "claimed_count") or bob.records["handled"][1:])
    time.sleep(1)
    assert bob.list_handled_texts() == ["block"]
    bob.run_command("resume")
    assert alice.take_result() == ["delivered"]


def test_restore_gives_a_send_no_outcome_of_another_with_its_key(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    """The first restore frees the key, which otherwise takes 10 minutes."""
    bob.start_server()
    alice_node.copy_data_to(tmp_path / "empty")
    assert alice.send_texts(bob.address, ["first"], key="job") == ["delivered"]
    alice_node.copy_data_to(tmp_path / "delivered")
    alice_node.restore_data_from(tmp_path / "empty")
    alice.start_sends(bob_node.create_agent("carol"), ["second"], key="job")
    wait_until(lambda: alice_node.call_api("GET", "/v1/outbox/messages")["items"])
    # Batches are sequential, so this refusal shows that the client has the send's response.
    assert alice.send_texts("nobody", ["text"]) == [{"code": "not_found"}]
    alice_node.restore_data_from(tmp_path / "delivered")
    assert alice.take_result() == [{"reason": "sender_restored", "may_have_been_processed": True}]
