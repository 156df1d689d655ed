"""The stages of the test run, and what each needs. journal/concurrent-ci.md has their costs."""

import json
import subprocess
from dataclasses import dataclass

# The faults that the audit's default run leaves out.
EXTRA_AUDIT_FAULTS = (
    "restore_node_without_secret move_from_dead_hub flip_store_bit suspend_process"
    " expire_notices skew_clocks restore_node_alone kill_home_hub"
)
# Every command selects the whole workspace, since another selection has other features and is
# compiled again. With CARGO in its environment, the lab would build `zoweave` in that way.
CARGO_TEST = (
    "cargo test --workspace --locked --no-fail-fast"
    """ --config 'target."cfg(unix)".runner = "env --unset=CARGO"'"""
)
# These integration tests run on virtual time or without I/O, so a delay cannot fail them.
CPU_BOUND_TEST_TARGETS = {"conformance", "random", "scripted", "wire_format"}
# Such a stage uses only the cores that the timing-sensitive ones leave idle.
CPU_BOUND_NICENESS = 19


@dataclass(frozen=True)
class Stage:
    name: str
    command: str
    dependencies: tuple[str, ...] = ("setup", "build")
    # The stage starts once this many cores are unreserved, or no other stage runs.
    reserved_core_count: int = 1
    niceness: int = 0


def list_tested_targets(kind: str) -> list[str]:
    """Returns the names of the targets of `kind` that `cargo test --workspace` runs."""
    command = ["cargo", "metadata", "--no-deps", "--format-version=1"]
    packages = json.loads(subprocess.check_output(command))["packages"]
    targets = (target for package in packages for target in package["targets"])
    return sorted({item["name"] for item in targets if item["test"] and kind in item["kind"]})


def list_rust_stages(thread_count: int) -> list[Stage]:
    """Together they run the same tests as `cargo test --workspace`."""
    stages = []
    for name in list_tested_targets("test"):
        command = f"{CARGO_TEST} --test {name}"
        if name in CPU_BOUND_TEST_TARGETS:
            stages.append(Stage(f"rust-{name}", command, niceness=CPU_BOUND_NICENESS))
        else:
            command += f" -- --test-threads {thread_count}"
            stages.append(Stage(f"rust-{name}", command, reserved_core_count=4))
    unit_targets = ["--lib"]
    for kind in ("bin", "example", "bench"):
        unit_targets += [f"--{kind} {name}" for name in list_tested_targets(kind)]
    unit_command = f"{CARGO_TEST} {' '.join(unit_targets)} -- --test-threads {thread_count}"
    return [
        *stages,
        Stage("rust-unit", unit_command, reserved_core_count=2),
        Stage("rust-doc", f"{CARGO_TEST} --doc", niceness=CPU_BOUND_NICENESS),
    ]


def list_stages(core_count: int) -> list[Stage]:
    """Returns the stages in the order of their start."""
    # The last two stages run in turn, after most others. They write gigabytes, and a sync of
    # 400 ms removes a standby or replaces a primary in any test that runs meanwhile.
    large_core_count = core_count - core_count // 8
    return [
        Stage("build", "cargo build --workspace --bins --examples --tests --locked", ()),
        Stage("setup", "scripts/setup", ()),
        # The regression tests wait for it, so it precedes the other CPU-bound stages.
        Stage("releases", "scripts/build-releases", (), niceness=CPU_BOUND_NICENESS // 2),
        Stage("audit", "scripts/test-audit", reserved_core_count=3),
        Stage(
            "audit-extra",
            f"scripts/test-audit --long-faults --faults {EXTRA_AUDIT_FAULTS}",
            reserved_core_count=2,
        ),
        *list_rust_stages(thread_count=max(min(core_count, 2), core_count // 4)),
        Stage("monitoring", "scripts/test-monitoring", reserved_core_count=2),
        Stage("docker-context", ".venv/bin/python scripts/test_docker_context.py"),
        Stage(
            "regressions",
            f"scripts/test-regressions --numprocesses={max(8, core_count)} --durations=10",
            dependencies=("setup", "build", "releases"),
            reserved_core_count=large_core_count,
        ),
        Stage("clients", "scripts/test-clients", reserved_core_count=large_core_count),
    ]
