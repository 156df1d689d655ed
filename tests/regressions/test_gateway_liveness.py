"""Where a gateway cannot distinguish a dead process from an unresponsive one."""

import signal
import time
from contextlib import ExitStack

import pytest

from a2a_deployment import Deployment, build_message, stop_process
from federation import reserve_port, run_node_pair
from harness.checks import assert_promise, wait_until
from test_mcp_faults import Peer, run_server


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


@pytest.mark.known_bug("16.4")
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
