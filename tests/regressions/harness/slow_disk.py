"""Delays one process's syncs."""

import contextlib
import subprocess
from pathlib import Path

from .checks import wait_until


@contextlib.contextmanager
def delay_syncs(process, seconds):
    pid = process.child.pid
    options = ["-e", "trace=fdatasync", "-e", f"inject=fdatasync:delay_enter={seconds}s"]

    def is_traced():
        paths = Path(f"/proc/{pid}/task").glob("*/status")
        return all("TracerPid:\t0\n" not in path.read_text() for path in paths)

    with subprocess.Popen(["strace", "-fqq", *options, "-p", str(pid)]) as tracer:
        try:
            wait_until(is_traced, "strace attaches")
            yield
        finally:
            tracer.kill()
