"""Where a gateway cannot distinguish a dead process from an unresponsive one."""

import signal
import time
from contextlib import ExitStack

import pytest

from a2a_deployment import Deployment, build_message, stop_process
from federation import reserve_port, run_node_pair
from harness.checks import assert_promise, wait_until
from test_mcp_faults import Peer, run_server, wait_for_arrivals


@pytest.mark.known_bug("6.9")
def test_killed_connector_frees_its_slot_for_one_at_another_address():
    with run_node_pair() as nodes, ExitStack() as stack:
        deployment = Deployment(stack, *nodes)
        stop_process(deployment.exposer)
        deployment.start_exposer("--concurrency=1")
        deployment.start_connector()
        _events = deployment.open_stream("SendStreamingMessage", build_message("WORKING"))
        deployment.connector.kill()
        deployment.port = stack.enter_context(reserve_port())
        deployment.client.base_url = f"http://127.0.0.1:{deployment.port}"
        deployment.start_connector()
        call = deployment.pool.submit(deployment.get_task)
        wait_until(call.done, "the response", 30, False)
        assert_promise(call.done(), "the call still waits for a slot")


def test_read_does_not_take_the_reply_of_a_server_in_a_long_pause():
    with run_node_pair() as nodes:
        peer = Peer(*nodes)
        with run_server(nodes[0]) as first, run_server(nodes[0]) as second:
            first.start_call("send_request", to=peer.address, text="", wait_seconds=50)
            request = peer.receive_message()
            first.process.send_signal(signal.SIGSTOP)
            try:
                # The paused server's open poll ends meanwhile.
                time.sleep(3.5)
                peer.send_text("reply", request)
                texts = second.read_texts(wait_seconds=20)
            finally:
                first.process.kill()
    assert_promise(texts == [], texts)


@pytest.mark.parametrize(
    "restarts_node", [False, pytest.param(True, marks=pytest.mark.known_bug("16.4"))]
)
def test_new_server_does_not_take_the_reply_of_a_paused_server(restarts_node):
    with run_node_pair() as nodes:
        peer = Peer(*nodes)
        with run_server(nodes[0]) as first:
            call_id = first.start_call("send_request", to=peer.address, text="", wait_seconds=50)
            request = peer.receive_message()
            first.process.send_signal(signal.SIGSTOP)
            try:
                time.sleep(3.5)
                if restarts_node:
                    nodes[0].kill()
                    nodes[0].start()
                peer.send_text("reply", request)
                wait_for_arrivals(nodes[0], 1)
                with run_server(nodes[0]) as second:
                    texts = second.read_texts(wait_seconds=5)
            except BaseException:
                first.process.kill()
                raise
            first.process.send_signal(signal.SIGCONT)
            assert_promise(texts == [], texts)
            assert first.wait_for_result(call_id)["untrusted_content"] == "reply"
