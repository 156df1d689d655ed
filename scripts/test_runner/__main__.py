"""Runs the test stages concurrently, as far as the cores allow. Exits with 1 unless all pass."""

import argparse
import os
import signal
import sys
from fnmatch import fnmatch

from test_runner.scheduler import Result, Scheduler
from test_runner.stages import Stage, list_stages


def select_stages(stages: list[Stage], patterns: list[str]) -> list[Stage]:
    """Returns the matching stages and their dependencies, which have none themselves."""
    names: set[str] = set()
    for pattern in patterns:
        matches = [stage for stage in stages if fnmatch(stage.name, pattern)]
        if not matches:
            known_names = ", ".join(stage.name for stage in stages)
            sys.exit(f"error: no stage matches {pattern!r}; the stages are {known_names}")
        names.update(*([stage.name, *stage.dependencies] for stage in matches))
    return [stage for stage in stages if stage.name in names]


def print_summary(stages: list[Stage], results: dict[str, Result]) -> None:
    print(f"\n{'Stage':18}{'Result':8}{'Start':>7}{'Elapsed':>9}{'CPU':>8}  Last line")
    for stage in stages:
        if result := results.get(stage.name):
            print(
                f"{stage.name:18}{'passed' if result.exit_code == 0 else 'FAILED':8}"
                f"{result.started_at_s:5.0f} s{result.elapsed_s:7.0f} s{result.cpu_time_s:6.0f} s"
                f"  {result.last_line}"
            )
        else:
            print(f"{stage.name:18}not run, because a stage that it needs failed")


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/test", description=__doc__)
    parser.add_argument(
        "patterns",
        nargs="*",
        default=["*"],
        metavar="STAGE",
        help="a name, or a glob like 'rust-*'",
    )
    parser.add_argument("--list", action="store_true", help="only print the stages' commands")
    parser.add_argument(
        "--cores",
        type=int,
        default=len(os.sched_getaffinity(0)),
        help="how many cores to plan for; 1 runs one stage at a time",
    )
    arguments = parser.parse_args()
    if arguments.cores < 1:
        parser.error(f"--cores must be at least 1, not {arguments.cores}")
    stages = select_stages(list_stages(arguments.cores), arguments.patterns)
    if arguments.list:
        print("\n".join(f"{stage.name:18}{stage.command}" for stage in stages))
        return
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results = Scheduler(stages, arguments.cores).run_stages()
    print_summary(stages, results)
    passed_count = sum(result.exit_code == 0 for result in results.values())
    print(f"{passed_count} of {len(stages)} stages passed")
    sys.exit(passed_count != len(stages))


if __name__ == "__main__":
    main()
