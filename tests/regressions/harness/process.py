"""One hub or node, with its directory and its HTTP API."""

import http.client
import json
import os
import shutil
import signal
import subprocess
import time

from driver import Driver

from .checks import HarnessError, wait_until


class Process:
    def __init__(self, cluster, role, name):
        self.cluster, self.role, self.name = cluster, role, name
        self.directory = cluster.directory / name
        self.http_port = cluster.allocate_port()
        self.link_port = cluster.allocate_port() if role == "hub" else None
        self.child, self.environment, self.launcher = None, {}, []
        cluster.processes.append(self)

    def write_configuration(self, hubs=None, **settings):
        """hubs replaces the addresses of the federation file, in its order."""
        cluster = self.cluster
        http_key = "admin_listen" if self.role == "hub" else "listen"
        values = {http_key: f"127.0.0.1:{self.http_port}", **cluster.settings, **settings}
        if "clock_offset_file" in values:
            self.set_clock_offset(0)
        if self.role == "hub":
            values["listen"] = f"127.0.0.1:{self.link_port}"
        lines = [f"{key} = {json.dumps(value)}" for key, value in values.items()] + [
            "[peer_addresses]"
        ]
        for index, hub in enumerate(hubs or cluster.hubs):
            port = hub.link_port
            if cluster.network and not hubs and hub is not self:
                port = cluster.allocate_port()
                cluster.network.start_proxy((self.name, hub.name), port, hub.link_port)
            lines.append(f'hub-{index} = "127.0.0.1:{port}"')
        (self.directory / f"{self.role}.toml").write_text("\n".join(lines) + "\n")

    def spawn(self):
        with open(self.cluster.directory / f"{self.name}.log", "ab") as log_file:
            command = [
                *self.launcher,
                self.cluster.binary,
                self.role,
                "run",
                self.directory,
                "--stop-on-stdin-close",
            ]
            environment = {**self.cluster.environment, **self.environment}
            self.child = subprocess.Popen(
                command, stdin=subprocess.PIPE, stdout=log_file, stderr=log_file, env=environment
            )

    def start(self):
        if not self.child:
            self.spawn()
        wait_until(lambda: self.send_request("/healthz")[0] == 200, f"{self.name} answers /healthz")
        return self

    def stop(self, signal_number=signal.SIGTERM):
        if self.child:
            self.child.send_signal(signal_number)
            self.child.send_signal(signal.SIGCONT)
            self.child.wait(60)
            self.child.stdin.close()
            self.child = None

    def kill(self):
        self.stop(signal.SIGKILL)

    def read_log(self):
        return (self.cluster.directory / f"{self.name}.log").read_text()

    def set_clock_offset(self, offset_ms):
        (self.directory / "clock-offset.new").write_text(str(offset_ms))
        (self.directory / "clock-offset.new").rename(self.directory / "clock-offset")

    def create_snapshot(self):
        """Copy the whole directory. The process must be stopped or suspended."""
        path = self.cluster.directory / f"snapshot-{self.name}-{time.monotonic_ns()}"
        shutil.copytree(self.directory, path)
        return path

    def restore_snapshot(self, snapshot, names=("data",)):
        """Replace the entries in names. A directory keeps its inode, as in a volume rollback."""
        for name in names:
            if (snapshot / name).is_file():
                shutil.copy2(snapshot / name, self.directory / name)
                continue
            for path in (self.directory / name).iterdir():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            shutil.copytree(snapshot / name, self.directory / name, dirs_exist_ok=True)

    def send_request(self, path, body=None, method=None, timeout=150, token=None):
        token_name = "admin.token" if self.role == "hub" else "api.token"
        token = token or (self.directory / "secrets" / token_name).read_text().strip()
        connection = http.client.HTTPConnection("127.0.0.1", self.http_port, timeout=timeout)
        try:
            method = method or ("GET" if body is None else "POST")
            encoded = None if body is None else json.dumps(body)
            connection.request(method, path, encoded, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            text = response.read().decode()
        finally:
            connection.close()
        return response.status, json.loads(text) if text[:1] in ("{", "[") else text

    def call_api(self, path, body=None, method=None):
        status, value = self.send_request(path, body, method)
        if status >= 300:
            raise HarnessError(f"{self.name} answered {path} with status={status}: {value}")
        return value

    def create_backup(self):
        path = self.cluster.directory / f"backup-{self.name}-{time.monotonic_ns()}"
        self.cluster.run_command(self.role, "backup", self.directory, path)
        return path

    def restore_backup(self, backup):
        """Stop the process and replace its data. backup=None restores an empty store."""
        self.stop()
        self.cluster.run_command(
            self.role, "restore", self.directory, backup or "--empty", "--no-wait"
        )
        for path in self.directory.glob("data.replaced-*"):
            shutil.rmtree(path)

    def wait_until_ready(self, timeout=40):
        """For a node, wait until no agent is attaching, even if all are blocked."""

        def is_ready():
            if self.role == "hub":
                return self.send_request("/readyz")[0] == 200
            code, status = self.send_request("/v1/status")
            # Releases before 0.4 have only `ready`, with this meaning.
            return code == 200 and status.get("is_settled", status["ready"])

        wait_until(is_ready, f"{self.name} is ready", timeout)
        if self.role == "hub":

            def is_current():
                return all(group["is_current"] for group in self.call_api("/v1/status")["groups"])

            wait_until(is_current, f"{self.name} is current in all its groups", timeout)

    def create_invitation(self):
        path = self.cluster.directory / f"invitation-{self.name}-{time.monotonic_ns()}.txt"
        path.write_text(self.cluster.run_command("hub", "invite", self.directory).stdout)
        return path

    def run_command(self, *arguments, check=True):
        return self.cluster.run_command(*arguments, "--node", self.directory, check=check)

    def start_driver(self, name):
        """Start a Python client process for the agent name. The cluster kills it when it closes."""
        environment = {
            "ZOWEAVE_URL": f"http://127.0.0.1:{self.http_port}",
            "ZOWEAVE_TOKEN": (self.directory / "secrets/api.token").read_text().strip(),
        }
        driver = Driver("python_async", name, self.cluster.environment | environment)
        self.cluster.resources.callback(driver.kill)
        return driver

    def create_agent(self, name):
        self.call_api("/v1/agents", {"name": name})
        return self.wait_for_state(name, "attached")

    def get_agent(self, name):
        return self.send_request(f"/v1/agents/{name}")[1]

    def wait_for_state(self, name, *states, timeout=30, is_required=True):
        def get_matching_agent():
            agent = self.get_agent(name)
            return agent if agent.get("state") in states else None

        return wait_until(
            get_matching_agent, f"{name} at {self.name} is in {states}", timeout, is_required
        )

    def send_message(self, name, address, text, **options):
        return self.call_api(
            f"/v1/agents/{name}/messages", {"to": address, "payload": {"text": text}, **options}
        )

    def get_outcome(self, message, wait_ms=0):
        return self.call_api(
            f"/v1/agents/{message['agent']}/messages/{message['id']}/outcome?wait_ms={wait_ms}"
        )

    def poll_inbox(self, consumer="consumer", wait_ms=5000, **options):
        return self.call_api("/v1/inbox", {"consumer": consumer, "wait_ms": wait_ms, **options})

    def settle_messages(self, messages, consumer="consumer", settlement="acknowledge"):
        keys = [
            {field: message[field] for field in ("agent", "sender", "id")} for message in messages
        ]
        return self.call_api(f"/v1/inbox/{settlement}", {"consumer": consumer, "messages": keys})

    def receive_messages(self, wait_ms=5000, **options):
        """Claim and acknowledge one batch with a new consumer."""
        consumer = f"consumer-{time.monotonic_ns()}"
        messages = self.poll_inbox(consumer, wait_ms, max_in_flight=100, **options)["messages"]

        def is_confirmed():
            return "unconfirmed" not in self.settle_messages(messages, consumer)["items"]

        wait_until(is_confirmed, f"{self.name} confirms the acknowledgement")
        return messages

    def receive_texts(self, wait_ms=5000, **options):
        return [
            message["payload"].get("text") for message in self.receive_messages(wait_ms, **options)
        ]

    def wait_for_inbox(self, message_count):
        def count_messages():
            return sum(
                queue["waiting_count"] for queue in self.call_api("/v1/inbox/queues")["items"]
            )

        wait_until(
            lambda: count_messages() >= message_count,
            f"{self.name} holds message_count={message_count}",
        )

    def open_task(self, name, address, text, timeout_ms=3_600_000, **options):
        body = {"to": address, "payload": {"text": text}, "timeout_ms": timeout_ms, **options}
        return self.call_api(f"/v1/agents/{name}/tasks", body)["task"]

    def update_task(self, name, task, text, **options):
        return self.send_request(
            f"/v1/agents/{name}/tasks/{task['id']}/updates", {"payload": {"text": text}, **options}
        )

    def get_task(self, name, task, wait_ms=0):
        return self.send_request(f"/v1/agents/{name}/tasks/{task['id']}?wait_ms={wait_ms}")[1]

    def list_alerts(self):
        if self.role == "hub":
            return self.call_api("/v1/alerts")
        events = self.call_api("/v1/events", {"types": ["alert"]})["events"]
        return [event["alert"] for event in events if event["type"] == "alert"]


def send_signals(processes, signal_number):
    for process in processes:
        if process.child:
            process.child.send_signal(signal_number)


def kill_processes(processes):
    """Suspend all processes first, so that none observes another's exit."""
    send_signals(processes, signal.SIGSTOP)
    send_signals(processes, signal.SIGKILL)
    for process in processes:
        process.kill()


def start_processes(processes):
    for process in processes:
        process.spawn()
    for process in processes:
        process.start()


def create_snapshots(processes):
    """Return a crash-consistent snapshot per process, all taken during one suspension."""
    send_signals(processes, signal.SIGSTOP)
    for process in processes:
        os.waitpid(process.child.pid, os.WUNTRACED)
    snapshots = {process: process.create_snapshot() for process in processes}
    send_signals(processes, signal.SIGCONT)
    return snapshots
