"""Schedules upgrades, and sends numbered messages across them."""

import http.client
import json
import threading
import time
from collections import Counter
from datetime import UTC, datetime
from itertools import pairwise

from .checks import HarnessError, wait_until
from .cluster import BINARY


def format_time(unix_time):
    return datetime.fromtimestamp(unix_time, UTC).isoformat()


def run_upgrade_command(process, command, *options, check=True):
    cluster = process.cluster
    previous_binary, cluster.binary = cluster.binary, str(BINARY)
    try:
        return cluster.run_command("upgrade", command, process.directory, *options, check=check)
    finally:
        cluster.binary = previous_binary


def schedule_upgrade(process, switch_time, *options):
    arguments = ["--at", format_time(switch_time), "--json", *options]
    return json.loads(run_upgrade_command(process, "schedule", *arguments).stdout)


def set_switch_time(process, switch_time):
    """On a busy disk, the rehearsals of `schedule_upgrade` can outlast a near switch_time."""
    path = process.directory / "upgrade/schedule.new"
    path.write_text(json.dumps({"switch_time": format_time(switch_time)}))
    path.rename(path.with_suffix(".json"))


def install_release(processes, previous_binary):
    """Follow the runbook with a distant switch time, restarting one process at a time."""
    reports = []
    for process in processes:
        options = ("--previous-binary", previous_binary)
        reports.append(schedule_upgrade(process, time.time() + 86400, *options))
        process.cluster.binary = str(BINARY)
        process.stop()
        process.start().wait_until_ready(200)
        if process.role == "hub":
            process.cluster.run_command("hub", "status", process.directory, "--wait")
    return reports


def get_release(process):
    """Return None while the process stops."""
    code, status = process.send_request("/v1/status")
    return status["version"][:3] if code == 200 else None


def wait_for_release(processes, release, timeout=90):
    for process in processes:
        wait_until(
            lambda process=process: get_release(process) == release,
            f"{process.name} runs release={release}",
            timeout,
        )


def retry_call(function):
    while True:
        try:
            return function()
        except (OSError, http.client.HTTPException, HarnessError):
            time.sleep(0.1)


class Traffic:
    """The agent `app` of each node sends batches to that of every node in its `recipients`."""

    def __init__(self, recipients, interval=0.2, batch_size=1):
        self.addresses = {node: node.get_agent("app")["address"] for node in recipients}
        self.sent_texts, self.run_counts, self.arrival_times = set(), Counter(), {}
        self.is_sending = self.is_receiving = True
        self.senders = [
            threading.Thread(target=self.send, args=(*item, interval, batch_size), daemon=True)
            for item in recipients.items()
        ]
        self.receivers = [
            threading.Thread(target=self.receive, args=(node,), daemon=True) for node in recipients
        ]
        for thread in self.senders + self.receivers:
            thread.start()

    def send(self, node, recipients, interval, batch_size):
        number = 0
        while self.is_sending:
            for recipient in recipients * batch_size:
                number += 1
                text, address = f"{node.name} {recipient.name} {number}", self.addresses[recipient]
                retry_call(
                    lambda text=text, address=address: node.send_message(
                        "app", address, text, idempotency_key=text
                    )
                )
                self.sent_texts.add(text)
            time.sleep(interval)

    def receive(self, node):
        """Confirm each batch before the next poll, so that any further offer is a second run."""
        options = {"agents": ["app"], "max_in_flight": 500}
        while self.is_receiving:
            response = retry_call(lambda: node.poll_inbox("traffic", 500, **options))
            messages, options["cursor"] = response["messages"], response["cursor"]
            for message in messages:
                text = message["payload"]["text"]
                self.run_counts[text] += 1
                self.arrival_times.setdefault(tuple(text.split()[:2]), []).append(time.time())
            while messages and "unconfirmed" in retry_call(
                lambda messages=messages: node.settle_messages(messages, "traffic")["items"]
            ):
                time.sleep(0.1)

    def has_arrivals(self, flows, start_time):
        return all(self.arrival_times.get(flow, [0])[-1] > start_time for flow in flows)

    def measure_longest_gap(self, flow, start_time):
        times = [start_time, *(value for value in self.arrival_times[flow] if value > start_time)]
        return max(later - earlier for earlier, later in pairwise(times))

    def finish(self, timeout=90):
        """Return the number of handler runs of each message that did not run exactly once."""
        self.is_sending = False
        for thread in self.senders:
            thread.join(timeout)
        description = "all messages have run"
        wait_until(lambda: self.sent_texts <= set(self.run_counts), description, timeout, False)
        self.is_receiving = False
        for thread in self.receivers:
            thread.join(timeout)
        counts = {text: self.run_counts[text] for text in self.sent_texts}
        return {text: count for text, count in counts.items() if count != 1}
