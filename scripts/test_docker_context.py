"""Checks the Docker build's context without a Docker engine."""

import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from docker.utils.build import exclude_paths

REPOSITORY = Path(__file__).resolve().parents[1]
DOCKERFILE = REPOSITORY / "deploy/docker/Dockerfile"


def export_context(context: Path) -> None:
    lines = DOCKERFILE.with_suffix(".dockerignore").read_text().splitlines()
    patterns = [line for line in lines if line and not line.startswith("#")]
    for name in exclude_paths(str(REPOSITORY), patterns):
        if (REPOSITORY / name).is_file():
            (context / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(REPOSITORY / name, context / name)


def check_inputs(context: Path) -> None:
    """Checks that the workspace loads, and that each file that the debug build read is present."""
    command = ["cargo", "metadata", "--locked", "--no-deps", "--format-version=1"]
    subprocess.check_output(command, cwd=context)
    target = json.loads(subprocess.check_output(command, cwd=REPOSITORY))["target_directory"]
    rule = Path(target, "debug/zoweave.d").read_text().split(": ", 1)[1].strip()
    inputs = [Path(word.replace("\\ ", " ")) for word in re.split(r"(?<!\\) ", rule)]
    for path in [*inputs, *REPOSITORY.glob(".cargo/*.toml")]:
        name = path.resolve().relative_to(REPOSITORY)
        if not (context / name).exists():
            sys.exit(f"error: the Docker build's context lacks {name}")


def build_and_run_demo(context: Path) -> None:
    [command] = re.findall(r"^RUN (cargo .*)", DOCKERFILE.read_text(), re.MULTILINE)
    [executable] = re.findall(r"COPY --from=build /source/(\S+)", DOCKERFILE.read_text())
    subprocess.run(f"unset CARGO_TARGET_DIR; {command}", shell=True, cwd=context, check=True)
    subprocess.check_output([context / executable, "demo"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", action="store_true", help="run the Dockerfile's release build")
    check_context = build_and_run_demo if parser.parse_args().build else check_inputs
    with tempfile.TemporaryDirectory() as directory:
        export_context(Path(directory))
        check_context(Path(directory))


if __name__ == "__main__":
    main()
