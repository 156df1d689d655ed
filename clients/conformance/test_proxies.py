"""Clients and the command line behind a reverse proxy."""

import json
import subprocess
import time
from collections.abc import Callable
from email.utils import formatdate
from pathlib import Path

from driver import Driver
from federation import EXECUTABLE, TIMEOUT, Node, reserve_port
from nginx import create_certificates, run_nginx
from proxy import ProxyResponse, run_http_proxy


def test_calls_pass_nginx_with_tls_and_survive_a_node_restart(
    bob_node: Node, start_driver: Callable[..., Driver], tmp_path: Path
) -> None:
    authority = create_certificates(tmp_path)
    with reserve_port() as port, run_nginx(tmp_path, port, bob_node.url):
        environment = bob_node.environment | {"ZOWEAVE_URL": f"https://localhost:{port}"}
        command = [str(EXECUTABLE), "agent", "create", "alice"]
        refusal = subprocess.run(command, env=environment, capture_output=True, timeout=TIMEOUT)
        assert b"certificate" in refusal.stderr and refusal.returncode != 0
        environment |= dict.fromkeys(["SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"], str(authority))
        subprocess.run(command, env=environment, check=True, timeout=TIMEOUT)

        alice = start_driver("alice", environment)
        alice.start_server()
        assert alice.send_texts("alice", ["before", "x" * (2 << 20)]) == ["delivered"] * 2
        bob_node.kill()
        alice.start_sends("alice", ["during"])
        bob_node.start()
        assert alice.take_result() == ["delivered"]
        alice.close()
    assert alice.list_handled_texts() == ["before", "during"]


def test_repeated_call_obeys_retry_after(
    bob_node: Node, start_driver: Callable[..., Driver]
) -> None:
    attempts: list[tuple[float, bool]] = []

    def refuse_twice(body: bytes) -> bytes | ProxyResponse:
        attempts.append((time.time(), json.loads(body)["items"][0]["message"].get("retry", False)))
        refusals = {
            1: ProxyResponse(429, "1"),
            2: ProxyResponse(503, formatdate(time.time() + 2, usegmt=True)),
        }
        return refusals.get(len(attempts), body)

    with run_http_proxy(bob_node.port, refuse_twice) as url:
        bob = start_driver("bob", bob_node.environment | {"ZOWEAVE_URL": url})
        assert (
            bob.run_command("submit", calls=[{"to": "bob", "text": "", "is_task": False}]) is None
        )
    (first, second, third), retry_flags = zip(*attempts, strict=True)
    assert min(second - first, third - second) > 0.95
    assert retry_flags == (False, False, True)
