"""Messages, requests and events with no fault."""

import time
from collections.abc import Callable

from driver import Driver
from federation import Node, run_zoweave, wait_until

REJECTED = {"reason": "rejected", "may_have_been_processed": True}


def test_concurrent_sends_are_handled_once_and_in_order(alice: Driver, bob: Driver) -> None:
    texts = [str(index) for index in range(100)]
    bob.start_server()
    assert alice.send_texts(bob.address, texts) == ["delivered"] * len(texts)
    bob.close()
    assert bob.list_handled_texts() == texts


def test_each_request_gets_its_own_reply_in_each_format(
    alice: Driver, bob: Driver, alice_node: Node
) -> None:
    payloads: list[object] = [{"text": ""}, {"text": "é\n\U0001f600" * 200_000}, {"base64": "AP8="}]
    payloads += [{"json": {"index": index, "values": [None, 1.5, False]}} for index in range(50)]
    bob.start_server(concurrency=16)
    assert alice.run_command("request", to=bob.address, payloads=payloads) == payloads
    alice_node.run_command("contact", "add", "robert", bob.address)
    assert alice.run_command("request", to="robert", payloads=[{"json": 0}]) == [{"json": 0}]
    alice.close()


def test_failures_are_typed_and_affect_only_their_message(
    alice: Driver, bob: Driver, bob_node: Node
) -> None:
    bob.start_server()
    results = alice.send_texts(bob.address, ["first", "fail", "x" * ((16 << 20) + 1), "last"])
    assert results == ["delivered", REJECTED, {"code": "too_large"}, "delivered"]
    assert alice.send_texts("nobody", ["text"]) == [{"code": "not_found"}]
    assert alice.run_command("request", to=bob.address, payloads=[{"text": "fail"}]) == REJECTED

    bob.close()
    alice.start_sends(bob.address, ["unread"], ttl_ms=200)
    assert alice.take_result()[0]["reason"] == "expired"
    bob_node.run_command("contact", "block", alice.address)
    assert alice.send_texts(bob.address, ["text"]) == [
        {"reason": "blocked", "may_have_been_processed": False}
    ]


def test_pending_message_is_listed_and_canceled(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    alice.start_sends(bob.address, ["block"])
    bob.wait_for_records("handled", 1)
    results = [alice.run_command("cancel_messages"), alice.take_result()]
    assert [False] in results
    assert [{"reason": "canceled", "may_have_been_processed": True}] in results
    assert alice.run_command("cancel_messages") == []


def test_repeated_idempotency_key_sends_nothing_new(alice: Driver, bob: Driver) -> None:
    bob.start_server()
    for _ in range(2):
        assert alice.send_texts(bob.address, ["order"], key="order-1") == ["delivered"]
    assert alice.send_texts(bob.address, ["other"], key="order-1") == [
        {"code": "idempotency_conflict"}
    ]
    bob.close()
    assert bob.list_handled_texts() == ["order"]


def test_retried_dead_letter_reaches_the_same_consumer(
    alice: Driver, bob: Driver, bob_node: Node
) -> None:
    bob.start_server()
    assert alice.send_texts(bob.address, ["fail"]) == [REJECTED]
    assert bob.run_command("list_dead_letters") == [["fail", "rejected", False]]
    bob_node.run_command("message", "dead-letters", "retry", "--all")
    assert bob.wait_for_records("handled", 2) == [{"text": "fail"}] * 2


def test_closed_server_leaves_unhandled_messages_to_the_next(
    alice: Driver, bob: Driver, bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    texts = [str(index) for index in range(200)]
    alice.start_sends(bob.address, texts)
    bob.start_server(concurrency=4)
    bob.wait_for_records("handled", 5)
    bob.close()

    token = run_zoweave("node", "token", bob_node.directory, "--create=worker", "--agent=bob")
    successor = start_driver("bob", bob_node.environment | {"ZOWEAVE_TOKEN": token})
    successor.start_server(concurrency=64)
    assert alice.take_result() == ["delivered"] * len(texts)
    successor.close()
    assert sorted(bob.list_handled_texts() + successor.list_handled_texts(), key=int) == texts


def test_event_stream_reconnects_and_reports_the_gap(bob: Driver, bob_node: Node) -> None:
    bob.run_command("follow_events", types=["rotation"])
    bob_node.run_command("agent", "rotate", "bob")
    bob.wait_for_records("event", 1)
    bob_node.kill()
    bob_node.start()
    bob_node.run_command("agent", "rotate", "bob")
    events = bob.wait_for_records("event", 3)
    assert [event["type"] for event in events] == ["rotation", "gap", "rotation"]
    assert events[2]["tip"]["sequence_number"] == 2
    bob.close()


def test_outcome_shows_where_the_time_went(alice: Driver, bob: Driver, alice_node: Node) -> None:
    alice.start_sends(bob.address, ["block"])
    wait_until(lambda: alice_node.call_api("GET", "/v1/outbox/messages")["items"])
    [message] = alice_node.call_api("GET", "/v1/outbox/messages")["items"]
    path = f"/v1/agents/alice/messages/{message['id']}"
    wait_until(lambda: alice_node.call_api("GET", path)["wait"]["cause"] == "queued")
    time.sleep(1)
    bob.start_server()
    bob.wait_for_records("handled", 1)
    time.sleep(2)
    bob.run_command("resume")
    assert alice.take_result() == ["delivered"]
    assert "node_delivery_duration_seconds_count 1" in alice_node.fetch_text("GET", "/metrics")
    alice_node.kill()
    alice_node.start()
    times = alice_node.call_api("GET", path)["times"]
    steps = [
        times[f"{step}_at"] for step in ("accepted", "arrived", "claimed", "settled", "finished")
    ]
    assert steps == sorted(steps)
    assert steps[2] - steps[1] >= 1000 and steps[3] - steps[2] >= 2000
