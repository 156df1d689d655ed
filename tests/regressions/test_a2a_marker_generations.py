"""An A2A task's marker of generation 1, when the node has no record of generation 0."""

from contextlib import ExitStack

import pytest

from a2a_deployment import (
    Deployment,
    build_call,
    build_message,
    get_failure_reason,
    list_task_states,
    restore_node,
    stop_process,
)
from federation import run_node_pair
from harness.checks import wait_until


@pytest.fixture
def deployment(tmp_path):
    """Open the marker directly, since the deletion of generation 0 takes 10 minutes of run time."""
    with run_node_pair() as (alice_node, bob_node), ExitStack() as stack:
        deployment = Deployment(stack, alice_node, bob_node)
        bob_node.copy_data_to(tmp_path / "backup")
        call = build_call("SendMessage", build_message("INPUT_REQUIRED"))
        deployment.client.post(f"http://127.0.0.1:{deployment.agent_port}/", json=call)
        request = {"to": deployment.bob_address, "payload": {"text": ""}, "idempotency_key": "task"}
        digest = alice_node.call_api("POST", "/v1/agents/alice/messages", request)["id"]
        peer_id = bob_node.call_api("GET", "/v1/agents/bob")["id"]
        request |= {"idempotency_key": f"a2a-marker/{peer_id}/{digest}/1", "queue": "a2a-markers"}
        alice_node.call_api("POST", "/v1/agents/alice/tasks", request)
        wait_until(lambda: list_task_states(bob_node) == ["submitted"], "the marker")
        yield deployment


def test_restore_fails_the_task_of_a_later_marker(deployment, tmp_path):
    stop_process(deployment.exposer)
    restore_node(deployment, deployment.bob_node, tmp_path / "backup")
    deployment.start_exposer()
    deployment.start_connector()
    assert get_failure_reason(deployment.get_task()) == "peer_restored"


def test_completion_closes_a_later_marker(deployment):
    deployment.start_connector()
    deployment.call_method("SendMessage", build_message("COMPLETED", is_follow_up=True))
    wait_until(lambda: "canceled" in list_task_states(deployment.alice_node), "the marker's end")
