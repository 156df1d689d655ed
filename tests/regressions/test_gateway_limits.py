"""Reused A2A task ids, long outages of the connector's node, and unusual card details."""

import time
from contextlib import ExitStack

import pytest

from a2a_deployment import Deployment, build_call, build_message
from federation import run_node_pair
from harness.checks import assert_promise, wait_until


@pytest.fixture
def deployment():
    with run_node_pair() as nodes, ExitStack() as stack:
        deployment = Deployment(stack, *nodes)
        deployment.start_connector()
        yield deployment


@pytest.mark.known_bug("21.9")
def test_card_details_are_unchanged_or_refused(cluster):
    node = cluster.start_node("a", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    card = {"title": "title", "details": 10**20 + 1}
    status, listing = node.send_request("/v1/directory/alice", card, "PUT")
    assert_promise(status == 400 or listing["card"]["details"] == card["details"], listing)


@pytest.mark.known_bug("21.10")
def test_call_survives_a_long_outage_of_its_node(deployment):
    deployment.alice_node.kill()
    body = build_call("SendMessage", build_message("COMPLETED"))
    call = deployment.pool.submit(deployment.client.post, "/", json=body, timeout=600)
    time.sleep(305)
    deployment.alice_node.start()
    assert_promise("TASK_STATE_COMPLETED" in call.result().text, call.result().text)
