#!/usr/bin/env python3
"""Runs HUB_COUNT hubs on this machine at a fixed load per hub, and prints their costs as JSON.

The lab drives and checks the run. This script samples the hubs at the boundaries of its phases.
It counts all loopback traffic, so nothing else may use the machine meanwhile.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
import tomllib
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

AGENTS_PER_HUB = 20
MESSAGES_PER_HUB_SECOND = 2
# Every hub handles every rotation, so a fixed rate per hub would need quadratic CPU on one machine.
ROTATION_COUNT = 200
# Phases, in seconds of the run. Most first contacts happen between the first two.
IDLE_PHASE = (5, 25)
MESSAGE_PHASE = (150, 180)
ROTATION_PHASE = (185, 205)

SCENARIO = """
name = "hub-count-{hub_count}"
seed = 50
duration = "220s"
topology = {{ hubs = {hub_count}, agents = {agent_count} }}
settings = {{ message_ttl = "60s" }}
expect = [{{ metric = "traffic.background.delivered_fraction", min = 1.0 }}]
traffic = [{{ name = "background", start = "30s", rate = {rate}, contacts = 5 }}]

[[event]]
at = "100s"
action = "backup"
hubs = {{ count = {restored_count} }}
label = "old"

[[event]]
at = "{rotation_start}s"
action = "rotate"
agents = {{ count = {rotation_count} }}
emergency = true
over = "{rotation_seconds}s"

[[event]]
at = "210s"
action = "restore"
hubs = {{ count = {restored_count} }}
label = "old"
restart_after = "2s"
"""


@dataclass
class Lab:
    """A running lab and the hub processes that it started."""

    process: subprocess.Popen[bytes]
    directory: Path

    def wait_for_epoch(self) -> float:
        """Returns the Unix time of the run's time 0, which the lab records after its setup."""
        history = self.directory / "history.jsonl"
        while self.process.poll() is None:
            if history.exists():
                with history.open() as lines:
                    if (line := lines.readline()).endswith("\n"):
                        return float(json.loads(line)["start"]["epoch"]) / 1000
            time.sleep(0.2)
        sys.exit(f"the lab exited early, with code {self.process.returncode}")

    def sleep_until(self, run_seconds: float) -> None:
        time.sleep(max(0, self.wait_for_epoch() + run_seconds - time.time()))

    def list_hub_processes(self) -> list[Path]:
        lists = Path(f"/proc/{self.process.pid}/task").glob("*/children")
        children = [Path("/proc", pid) for path in lists for pid in path.read_text().split()]
        return [child for child in children if "\0hub\0run\0" in (child / "cmdline").read_text()]

    def measure_rates(self, phase: tuple[int, int]) -> tuple[float, float]:
        """Returns the CPU microseconds and the loopback bytes per hub and second."""
        hubs = self.list_hub_processes()
        samples = []
        for run_seconds in phase:
            self.sleep_until(run_seconds)
            byte_count = int(Path("/proc/net/dev").read_text().split("lo:")[1].split()[0])
            samples.append((time.time(), sum(map(read_cpu_microseconds, hubs)), byte_count))
        seconds, cpu, traffic = (end - start for start, end in zip(*samples, strict=True))
        return cpu / seconds / len(hubs), traffic / seconds / len(hubs)

    def sum_counters(self) -> Counter[str]:
        with ThreadPoolExecutor(8) as pool:
            return sum(pool.map(fetch_counters, self.directory.glob("hub-*")), Counter())

    def sum_memory_bytes(self) -> int:
        texts = [(hub / "smaps_rollup").read_text() for hub in self.list_hub_processes()]
        return sum(int(text.split("Pss:")[1].split()[0]) * 1024 for text in texts)


def read_cpu_microseconds(process: Path) -> float:
    paths = process.glob("task/*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1000


def fetch_counters(hub_directory: Path) -> Counter[str]:
    address = tomllib.loads((hub_directory / "hub.toml").read_text())["admin_listen"]
    token = (hub_directory / "secrets/admin.token").read_text().strip()
    headers = {"Authorization": f"Bearer {token}"}
    request = urllib.request.Request(f"http://{address}/v1/status", headers=headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
        status = json.load(response)
    link_count = sum(peer["is_connected"] for peer in status["peers"])
    return Counter(link_count=link_count, **status["broadcast"])


def measure_phases(lab: Lab, hub_count: int) -> dict[str, float]:
    lab.wait_for_epoch()
    idle_cpu, idle_traffic = lab.measure_rates(IDLE_PHASE)
    idle_memory, idle = lab.sum_memory_bytes(), lab.sum_counters()
    busy_cpu, _ = lab.measure_rates(MESSAGE_PHASE)
    busy_memory, busy = lab.sum_memory_bytes(), lab.sum_counters()
    lab.sleep_until(ROTATION_PHASE[1] + 1)
    rotations = lab.sum_counters() - busy
    return {
        "hub_count": hub_count,
        "idle_cpu_us_per_second": idle_cpu,
        "idle_bytes_per_second": idle_traffic,
        "idle_link_count": idle["link_count"] / hub_count,
        "idle_memory_mib": idle_memory / hub_count / 2**20,
        "cpu_us_per_message": busy_cpu / MESSAGES_PER_HUB_SECOND,
        "busy_link_count": busy["link_count"] / hub_count,
        "busy_memory_mib": busy_memory / hub_count / 2**20,
        "bodies_per_rotation": rotations["received_event_count"] / ROTATION_COUNT / (hub_count - 1),
        "bytes_per_rotation": rotations["received_byte_count"] / ROTATION_COUNT / (hub_count - 1),
        "federation_file_bytes": (lab.directory / "federation.json").stat().st_size,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hub_count", type=int)
    parser.add_argument("--lab", default="target/release/zoweave-lab", help="the lab's program")
    arguments = parser.parse_args()
    hub_count = arguments.hub_count
    with tempfile.TemporaryDirectory() as directory:
        scenario, report = Path(directory, "scenario.toml"), Path(directory, "report.json")
        scenario.write_text(
            SCENARIO.format(
                hub_count=hub_count,
                agent_count=hub_count * AGENTS_PER_HUB,
                rate=hub_count * MESSAGES_PER_HUB_SECOND,
                restored_count=max(1, hub_count // 20),
                rotation_count=ROTATION_COUNT,
                rotation_start=ROTATION_PHASE[0],
                rotation_seconds=ROTATION_PHASE[1] - ROTATION_PHASE[0],
            )
        )
        run_directory = Path(directory, "run")
        command = [arguments.lab, "run", scenario, "--directory", run_directory, "--report", report]
        with subprocess.Popen(command, stdout=sys.stderr) as process:
            try:
                results = measure_phases(Lab(process, run_directory), hub_count)
            except BaseException:
                process.terminate()
                raise
        if not report.exists():
            sys.exit(f"the lab wrote no report, and exited with code {process.returncode}")
        fields = json.loads(report.read_text())
    results["latency_ms_p99"] = fields["traffic"]["background"]["latency_ms"]["p99"]
    results |= {f"{name}_p99": fields[name]["p99"] for name in ("revocation_ms", "recovery_ms")}
    print(json.dumps({name: value and round(value, 2) for name, value in results.items()}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
