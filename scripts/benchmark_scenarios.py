#!/usr/bin/env python3
"""Runs lab scenarios in turn, and prints the main figures of each in a few lines."""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any


def format_percentiles(distribution: dict[str, float | None]) -> str:
    """Returns "p50;p99;max". The report has null where failed messages make a value infinite."""
    values = (distribution[name] for name in ("p50", "p99", "max"))
    return ";".join("inf" if value is None else f"{value:g}" for value in values)


def print_report(report: dict[str, Any]) -> None:
    print(f"{report['name']}: passed {report['passed']}, findings {len(report['findings'])}")
    for name, traffic in report["traffic"].items():
        print(
            f" {name} {traffic['delivered_per_second']:.0f}/s",
            f"failed {sum(traffic['failed'].values())}",
            f"handler {format_percentiles(traffic['handler_latency_ms'])}",
            f"delivered {format_percentiles(traffic['latency_ms'])}",
        )
    for name in ("recovery_ms", "mailbox_recovery_ms", "revocation_ms"):
        if report[name]["count"]:
            print(f" {name} {format_percentiles(report[name])}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "lab", type=Path, help="the zoweave-lab program, of this or an earlier release"
    )
    parser.add_argument("scenarios", type=Path, nargs="+")
    arguments = parser.parse_args()
    for scenario in arguments.scenarios:
        with tempfile.TemporaryDirectory() as output_directory:
            report_path = Path(output_directory, "report.json")
            command = [arguments.lab, "run", scenario, "--report", report_path]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if report_path.exists():
                print_report(json.loads(report_path.read_text()))
            else:
                print(f"{scenario.stem}: no report; {result.stderr[-300:]}")


if __name__ == "__main__":
    main()
