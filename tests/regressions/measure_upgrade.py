"""Measures the time without mail in a scheduled upgrade from 0.3.

scripts/build-releases && cargo build --profile timing --package zoweave
BUILD_PROFILE=timing PYTHONPATH=clients/conformance:clients/python/src \\
    .venv/bin/python tests/regressions/measure_upgrade.py
"""

import argparse
import json
import random
import statistics
import tempfile
import time
from pathlib import Path

from harness.checks import wait_until
from harness.cluster import Cluster
from harness.process import Process
from harness.upgrade import (
    Traffic,
    install_release,
    schedule_upgrade,
    set_switch_time,
    wait_for_release,
)

AGENT_BATCH_SIZE = 5000


def create_idle_agents(node: Process, agent_count: int) -> None:
    for start in range(0, agent_count, AGENT_BATCH_SIZE):
        indexes = range(start, min(start + AGENT_BATCH_SIZE, agent_count))
        items = [{"name": f"idle-{index}"} for index in indexes]
        results = node.call_api("/v1/batch/agents", {"items": items})["items"]
        assert all("ok" in result for result in results), results[0]
    node.wait_until_ready(200)


def measure_upgrade(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, object]:
    cluster.select_release("0.3")
    hubs = cluster.start_hubs(arguments.hubs)
    nodes = [cluster.start_node(f"node-{index}", hub) for index, hub in enumerate(hubs)]
    for node in nodes:
        node.create_agent("app")
    # The late operators cosign for the large hub.
    late_hubs = cluster.list_cosigners(hubs[0])[: arguments.late]
    late_nodes = [nodes[hubs.index(hub)] for hub in late_hubs]
    punctual = [process for process in hubs + nodes if process not in late_hubs + late_nodes]
    install_release(punctual, cluster.binary)
    create_idle_agents(nodes[0], arguments.agents)
    recipients = {node: list({nodes[0], *random.sample(nodes, 3)}) for node in nodes}
    traffic = Traffic(recipients, interval=0.25)

    report = schedule_upgrade(hubs[0], time.time() + 86400)
    switch_time = time.time() + 10
    for process in punctual:
        set_switch_time(process, switch_time + random.uniform(0, arguments.skew))
    wait_for_release(punctual, "0.4")
    flows = [
        (source.name, target.name)
        for source, targets in recipients.items()
        for target in targets
        if source in punctual and target in punctual
    ]
    start_time = time.time()
    wait_until(lambda: traffic.has_arrivals(flows, start_time), "mail flows again", 90)
    time.sleep(10)
    gaps = [traffic.measure_longest_gap(flow, switch_time - 2) for flow in flows]
    for process in late_hubs + late_nodes:
        process.stop()
        process.start()
    wrong_run_counts = traffic.finish()
    return {
        "median_gap_s": round(statistics.median(gaps), 1),
        "longest_gap_s": round(max(gaps), 1),
        "large_hub_rehearsal": report,
        "message_count": len(traffic.sent_texts),
        "not_run_once_count": len(wrong_run_counts),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hubs", type=int, default=25)
    parser.add_argument("--late", type=int, default=2, help="operators who miss the time")
    parser.add_argument("--agents", type=int, default=100_000, help="idle agents at the first hub")
    parser.add_argument("--skew", type=float, default=4, help="seconds between the switch times")
    parser.add_argument("--directory", type=Path, help="keeps the logs; it must be empty")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(arguments.directory or Path(directory))
        try:
            print(json.dumps(measure_upgrade(cluster, arguments)))
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
