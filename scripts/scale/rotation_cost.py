#!/usr/bin/env python3
"""Prints what the rotations of other groups cost a hub, in CPU time and wake-ups, as JSON.

The first ORIGIN_COUNT hubs rotate their agents. The script samples the hubs outside those groups,
before and during the rotations. Only a federation of more than 129 hubs aggregates them.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from measure import Lab

# Phases, in seconds of the run.
IDLE_PHASE = (5, 15)
ROTATION_PHASE = (19, 34)
ROTATION_SECONDS = 20

SCENARIO = """
name = "rotation-cost"
seed = 51
duration = "35s"
topology = {{ hubs = {hub_count}, agents = {agent_count} }}

[[event]]
at = "15s"
action = "rotate"
agents = {{ hubs = {origins}, count = {rotation_count} }}
emergency = true
over = "{rotation_seconds}s"
"""


def list_uninvolved_hubs(lab: Lab, origin_count: int) -> list[Path]:
    hubs = json.loads((lab.directory / "federation.json").read_text())["hubs"]
    members = {name for hub in hubs[:origin_count] for name in [hub["name"], *hub["cosigners"]]}
    return [
        process
        for process in lab.list_hub_processes()
        if Path((process / "cmdline").read_text().rstrip("\0").split("\0")[-1]).name not in members
    ]


def measure_rates(lab: Lab, hubs: list[Path], phase: tuple[int, int]) -> tuple[float, float]:
    """Returns the CPU milliseconds and the wake-ups per hub and second."""
    samples = []
    for run_seconds in phase:
        lab.sleep_until(run_seconds)
        rows = [path.read_text().split() for hub in hubs for path in hub.glob("task/*/schedstat")]
        cpu_ms = sum(int(row[0]) for row in rows) / 1e6
        samples.append((time.time(), cpu_ms, sum(int(row[2]) for row in rows)))
    seconds, cpu_ms, wakeup_count = (end - start for start, end in zip(*samples, strict=True))
    return cpu_ms / seconds / len(hubs), wakeup_count / seconds / len(hubs)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hub-count", type=int, default=128)
    parser.add_argument("--origin-count", type=int, default=20)
    parser.add_argument("--rate", type=int, default=208, help="rotations per second")
    parser.add_argument("--lab", default="target/release/zoweave-lab", help="the lab's program")
    arguments = parser.parse_args()
    rotation_count = arguments.rate * ROTATION_SECONDS
    with tempfile.TemporaryDirectory() as directory:
        scenario, run_directory = Path(directory, "scenario.toml"), Path(directory, "run")
        scenario.write_text(
            SCENARIO.format(
                hub_count=arguments.hub_count,
                agent_count=arguments.hub_count * (rotation_count // arguments.origin_count + 1),
                origins=list(range(arguments.origin_count)),
                rotation_count=rotation_count,
                rotation_seconds=ROTATION_SECONDS,
            )
        )
        command = [arguments.lab, "run", scenario, "--directory", run_directory]
        with subprocess.Popen(command, stdout=sys.stderr) as process:
            lab = Lab(process, run_directory)
            try:
                lab.wait_for_epoch()
                hubs = list_uninvolved_hubs(lab, arguments.origin_count)
                if not hubs:
                    sys.exit("every hub is in an origin's group; lower --origin-count")
                idle_ms, idle_wakeups = measure_rates(lab, hubs, IDLE_PHASE)
                busy_ms, busy_wakeups = measure_rates(lab, hubs, ROTATION_PHASE)
            except BaseException:
                process.terminate()
                raise
    results = {
        "sampled_hub_count": len(hubs),
        "idle_cpu_ms_per_second": idle_ms,
        "added_cpu_ms_per_second": busy_ms - idle_ms,
        "added_wakeups_per_second": busy_wakeups - idle_wakeups,
        "cpu_us_per_rotation": (busy_ms - idle_ms) * 1000 / arguments.rate,
    }
    print(json.dumps({name: round(value, 1) for name, value in results.items()}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
