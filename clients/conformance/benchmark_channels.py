"""Times posts against messages, with the members on four nodes and the owner on a fifth.

Each case runs three times, and then three times while a sixth node with ten members is paused.
"""

import json
import os
import signal
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

from federation import BUILD_DIRECTORY, Node, run_federation, run_node

NODE_COUNT = 6
# Members, posts a second, posts and payload bytes.
CASES = [(20, 40, 160, 200), (20, 10, 20, 60_000), (1000, 2, 8, 200)]


def measure_case(nodes: list[Node], case: tuple[int, int, int, int]) -> None:
    setting = ",".join(f"{node.url}={node.token}" for node in nodes)
    with subprocess.Popen(
        [BUILD_DIRECTORY / "examples/measure_channel", *map(str, case)],
        env=os.environ | {"ZOWEAVE_NODES": setting},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stdin and process.stdout and process.stdout.readline()
        for is_paused in [False] * 3 + [True] * 3:
            nodes[-1].process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)
            print(file=process.stdin, flush=True)
            cells = [format_latencies(each) for each in json.loads(process.stdout.readline())]
            print("", *case[:2], case[3], is_paused, *cells, "", sep=" | ", flush=True)
        nodes[-1].process.send_signal(signal.SIGCONT)


def format_latencies(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    return " / ".join(f"{1000 * ordered[int(share * len(ordered))]:.1f}" for share in (0.5, 0.99))


def main() -> None:
    print("Milliseconds, p50 / p99\n")
    print("| Members | Rate | Bytes | Paused | Message | Post | Post at its last reader |")
    print("|---" * 7 + "|")
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        federation = stack.enter_context(run_federation(directory / "federation"))
        nodes = [
            stack.enter_context(run_node(federation, index % 3, directory / f"node-{index}"))
            for index in range(NODE_COUNT)
        ]
        for case in CASES:
            measure_case(nodes, case)


if __name__ == "__main__":
    main()
