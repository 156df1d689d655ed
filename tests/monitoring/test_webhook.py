"""The alert webhook, against a receiver on loopback."""

import json
import ssl
import subprocess
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from queue import Queue
from threading import Thread
from typing import Any

import pytest

from deployment import Deployment, read_metrics, restore_old_state
from federation import TIMEOUT, wait_until


class Receiver(HTTPServer):
    def __init__(self, stack: ExitStack, certificate_file: Path | None = None) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.status = 204
        self.bodies: Queue[Any] = Queue()
        scheme = "https" if certificate_file else "http"
        self.url = f"{scheme}://127.0.0.1:{self.server_port}/secret-path"
        if certificate_file:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
            self.socket = context.wrap_socket(self.socket, server_side=True)
        Thread(target=stack.enter_context(self).serve_forever, args=[0.05]).start()
        stack.callback(self.shutdown)


class Handler(BaseHTTPRequestHandler):
    server: Receiver

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response(self.server.status)
        self.end_headers()
        self.server.bodies.put(body)


def create_certificate(file: Path) -> Path:
    command = (
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
    )
    subprocess.run(
        [*command.split(), "-out", file, "-keyout", file.with_suffix(".key")], check=True
    )
    return file


def test_node_retries_across_restarts_until_accepted(
    deployment: Deployment, stack: ExitStack, monkeypatch: pytest.MonkeyPatch
) -> None:
    receiver = Receiver(stack)
    receiver.status = 503
    monkeypatch.setenv("ZOWEAVE_ALERT_WEBHOOK", receiver.url)
    node, address = deployment.start_node(0, "alice")
    restore_old_state(node, "alice")
    body = receiver.bodies.get(timeout=TIMEOUT)
    [alert] = body["alerts"]
    assert (alert["kind"], f"{alert['agent']}@oslo") == ("restored", address)
    assert receiver.bodies.get(timeout=TIMEOUT) == body
    assert read_metrics(node)["zoweave_webhook_pending_alerts"] == 1

    node.kill()
    receiver = Receiver(stack)
    monkeypatch.setenv("ZOWEAVE_ALERT_WEBHOOK", receiver.url)
    node.start()
    assert receiver.bodies.get(timeout=TIMEOUT) == body
    wait_until(lambda: read_metrics(node)["zoweave_webhook_pending_alerts"] == 0)
    assert receiver.bodies.empty()


def test_hub_posts_only_to_a_trusted_certificate(
    deployment: Deployment,
    stack: ExitStack,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    certificate_file = create_certificate(deployment.directory / "receiver.pem")
    receiver = Receiver(stack, certificate_file)
    deployment.fork_key_log(deployment.start_node(1, "alice")[0], "alice")
    hub = deployment.hubs[0]
    monkeypatch.setenv("ZOWEAVE_ALERT_WEBHOOK", receiver.url)
    monkeypatch.setenv("SSL_CERT_FILE", str(create_certificate(deployment.directory / "other.pem")))
    hub.kill()
    hub.start()
    wait_until(lambda: "invalid peer certificate" in hub.read_log())
    assert "secret-path" not in hub.read_log()
    assert receiver.bodies.empty()

    monkeypatch.setenv("SSL_CERT_FILE", str(certificate_file))
    hub.kill()
    hub.start()
    assert receiver.bodies.get(timeout=TIMEOUT)["text"] == "Zoweave hub oslo: duplicity (1)"
