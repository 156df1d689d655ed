"""Numbers, calls and lists beyond the usual sizes."""

import json
from decimal import Decimal
from pathlib import Path

import pytest

from driver import Driver
from federation import Node, wait_until

NUMBERS = (
    "[1234567890123456789, -9007199254740993, 9007199254740993.0, 0.12345678901234567890123,"
    ' 1.79769313486231580e308, 0.30000000000000004, 1e21, 1e-400, -0.0, "\\":12345678901234567890"]'
)


def test_handler_gets_each_number_unchanged(bob: Driver, alice_node: Node) -> None:
    bob.start_server()
    alice_node.create_agent("alice")
    request = f'{{"to": "{bob.address}", "reply_queue": "echo", "payload": {{"json": {NUMBERS}}}}}'
    outcome = alice_node.fetch_text("POST", "/v1/agents/alice/messages?wait_ms=60000", request)
    assert json.loads(outcome)["state"] == "delivered"
    poll = json.dumps({"consumer": "test", "queue": "echo", "wait_ms": 60_000})
    response = json.loads(alice_node.fetch_text("POST", "/v1/inbox", poll), parse_float=Decimal)
    assert response["messages"][0]["payload"]["json"] == json.loads(NUMBERS, parse_float=Decimal)


def test_number_that_rounds_to_infinity_is_refused(alice_node: Node) -> None:
    alice_node.create_agent("alice")
    request = '{"to": "alice", "payload": {"json": 1.79769313486231581e308}}'
    with pytest.raises(AssertionError, match="number out of range"):
        alice_node.fetch_text("POST", "/v1/agents/alice/messages", request)


@pytest.mark.parametrize("start_driver", ["python_async", "typescript", "rust"], indirect=True)
def test_concurrent_requests_by_name_need_few_descriptors(alice: Driver) -> None:
    payloads = [{"text": f"x{index}"} for index in range(1000)]
    alice.start_server(concurrency=100)
    assert alice.run_command("request", to="alice", payloads=payloads) == payloads
    assert len(list(Path(f"/proc/{alice.process.pid}/fd").iterdir())) < 200


@pytest.mark.parametrize("start_driver", ["rust"], indirect=True)
def test_replies_to_unawaited_requests_delay_no_other(alice: Driver, bob: Driver) -> None:
    """Only Rust's calls wait for a poll."""
    payloads = [{"text": "block"}, *({"text": str(index)} for index in range(10_500))]
    bob.start_server(concurrency=512)
    alice.start_command("request", to=bob.address, payloads=payloads, ttl_ms=600_000)
    for count in range(1, len(payloads) + 1, 500):
        bob.wait_for_records("handled", count)
    bob.run_command("resume")
    assert alice.take_result() == payloads


def test_all_queues_are_listed(bob: Driver, bob_node: Node) -> None:
    requests = [
        {"to": "bob", "queue": f"{index}", "payload": {"text": ""}} for index in range(1001)
    ]
    items = [{"agent": "bob", "request": request} for request in requests]
    bob_node.call_api("POST", "/v1/batch/messages", {"items": items})
    wait_until(lambda: len(bob_node.call_api("GET", "/v1/inbox/queues?limit=2000")["items"]) > 1000)
    assert len(bob.run_command("list_queues")) == len(items)
