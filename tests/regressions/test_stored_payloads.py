"""A stored payload reaches its reader, despite one failed read or a binary format."""

import base64
import shutil
import subprocess

import pytest

from harness.checks import wait_until

PAYLOAD = "intact-" + "y" * 4000


def find_segment(node):
    node.call_api("/v1/status")
    paths = (node.directory / "data").glob("segment-*")
    return next((path for path in paths if PAYLOAD.encode() in path.read_bytes()), None)


@pytest.mark.skipif(not shutil.which("strace"), reason="strace injects the read error")
def test_one_failed_read_of_a_payload_fails_no_message(cluster):
    hubs = cluster.start_hubs(2)
    sender, recipient = (cluster.start_node(name, hubs[0]) for name in ("sender", "recipient"))
    sender.create_agent("alice")
    address = recipient.create_agent("bob")["address"]
    sender.send_message("alice", address, PAYLOAD)
    # 2 MB of other mail cause a checkpoint.
    sender.send_message("alice", address, "x" * 2_000_000, queue="other")
    recipient.wait_for_inbox(2)
    segment_path = wait_until(lambda: find_segment(recipient), "a segment has the payload", 60)
    recipient.stop()
    recipient.start().wait_until_ready()
    recipient.call_api("/v1/inbox/queues")
    trace_path = cluster.directory / "trace.log"
    injection = ["-e", "trace=pread64", "-e", "inject=pread64:error=EIO:when=1"]
    command = ["strace", "-f", "-o", trace_path, "-P", segment_path, *injection]
    with subprocess.Popen(
        [*command, "-p", str(recipient.child.pid)], stderr=subprocess.PIPE, text=True
    ) as tracer:
        try:
            if "attached" not in tracer.stderr.readline():
                pytest.skip("strace may not attach to a process")
            texts = recipient.receive_texts(20_000)
        finally:
            tracer.terminate()

    assert trace_path.read_text().count("INJECTED") == 1
    assert texts == [PAYLOAD]


def test_receive_prints_the_binary_payload_that_it_acknowledges(cluster):
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    node.create_agent("alice")
    encoded = base64.b64encode(b"\xff order 7").decode()
    body = {"to": node.create_agent("bob")["address"], "payload": {"base64": encoded}}
    node.call_api("/v1/agents/alice/messages", body)

    assert encoded in node.run_command("receive", "bob").stdout
