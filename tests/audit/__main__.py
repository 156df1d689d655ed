"""Runs the audit, and exits with 0 only if every check held, was exercised and can fail."""

import argparse
import asyncio
import gc
import shutil
import signal
import sys
import tempfile
import traceback
from pathlib import Path

from audit.checks.report import report_checks
from audit.harness.process import HISTORY_FILE
from audit.history import read_history
from audit.scenario import ALL_FAULTS, DEFAULT_SCENARIOS, SCENARIOS, Options, record_run


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/test-audit", description=__doc__)
    add_option = parser.add_argument
    add_option("--binary", type=Path, default=Path("target/debug/zoweave"))
    add_option("--seed", type=int, default=1, help="selects the faults' order and targets")
    add_option("--duration", type=float, default=0, help="inject faults for at least these seconds")
    add_option("--rate", type=float, default=25, help="messages per second")
    add_option("--long-faults", action="store_true", help="add long outages and clock steps")
    add_option("--overload", action="store_true", help="add backpressure; needs idle cores")
    add_option("--scenario", choices=SCENARIOS, help="run only this scenario")
    fault_names = sorted({fault.__name__ for fault in ALL_FAULTS})
    add_option(
        "--faults",
        nargs="+",
        default=[],
        choices=fault_names,
        metavar="NAME",
        help="inject only these",
    )
    add_option("--keep", action="store_true", help="keep the directory of a successful run")
    add_option("--check", type=Path, metavar="DIRECTORY", help="only check a kept run again")
    return parser.parse_args()


def check_run(directory: Path) -> bool:
    # The history has no reference cycles, and each collection would traverse all of it.
    gc.disable()
    paths = sorted(directory.glob(f"*/{HISTORY_FILE}"))
    if not paths:
        sys.exit(f"no subdirectory of {directory} has a {HISTORY_FILE}")
    return report_checks([read_history(path) for path in paths])


def run_audit(options: Options, keep_directory: bool) -> bool:
    directory = Path(tempfile.mkdtemp(prefix=f"zoweave-audit-{options.seed}-"))
    print(f"Seed {options.seed}, in {directory}", flush=True)
    is_complete = True
    try:
        asyncio.run(record_run(options, directory))
    except Exception:
        # The partial history is still checked, since a violation may explain the error.
        traceback.print_exc()
        is_complete = False
    has_passed = check_run(directory) and is_complete
    if has_passed and not keep_directory:
        shutil.rmtree(directory)
    print("PASSED" if has_passed else f"FAILED: the history and the logs are in {directory}")
    return has_passed


def main() -> None:
    arguments = parse_arguments()
    # SIGTERM unwinds like SIGINT, which kills the hubs and nodes.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if arguments.check:
        has_passed = check_run(arguments.check)
    else:
        options = Options(
            binary=arguments.binary.resolve(),
            seed=arguments.seed,
            duration_s=arguments.duration,
            message_rate=arguments.rate,
            has_long_faults=arguments.long_faults,
            has_overload=arguments.overload,
            scenarios=(arguments.scenario,) if arguments.scenario else DEFAULT_SCENARIOS,
            fault_names=tuple(arguments.faults),
        )
        has_passed = run_audit(options, arguments.keep)
    sys.exit(0 if has_passed else 1)


if __name__ == "__main__":
    main()
