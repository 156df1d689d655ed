"""Each package builds, installs outside the checkout and runs its README's examples."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

from federation import REPOSITORY, TARGET_DIRECTORY, Node

# It allows for a first build on a slow machine.
BUILD_TIMEOUT = 900


def run_program(
    directory: Path, *arguments: str | Path, environment: dict[str, str] | None = None
) -> str:
    return subprocess.check_output(
        arguments, cwd=directory, env=environment, text=True, timeout=BUILD_TIMEOUT
    )


def read_examples(package: Path, language: str) -> list[str]:
    examples = re.findall(
        f"```{language}.*?\n(.*?)```", (package / "README.md").read_text(), re.DOTALL
    )
    assert examples
    return examples


def test_python_package(alice_node: Node, tmp_path: Path) -> None:
    package = REPOSITORY / "clients/python"
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    run_program(tmp_path, *pip, "wheel", "--no-deps", package)
    run_program(tmp_path, *pip, "install", "--target=site", *tmp_path.glob("zoweave-*.whl"))
    assert (tmp_path / "site/zoweave/py.typed").exists()
    environment = alice_node.environment | {"PYTHONPATH": str(tmp_path / "site")}
    for example in read_examples(package, "python"):
        output = run_program(tmp_path, sys.executable, "-S", "-c", example, environment=environment)
        assert output == "hello, alice\n"


def test_typescript_package(alice_node: Node, tmp_path: Path) -> None:
    package = REPOSITORY / "clients/typescript"
    # Without --ignore-scripts, npm would rebuild the files that parallel tests are running.
    run_program(
        package, "npm", "pack", "--silent", "--ignore-scripts", "--pack-destination", tmp_path
    )
    (tmp_path / "package.json").write_text('{"type": "module"}')
    run_program(
        tmp_path,
        "npm",
        "install",
        "--silent",
        "--prefer-offline",
        "--no-audit",
        *tmp_path.glob("zoweave-*.tgz"),
    )
    compiler = [
        f"{package}/node_modules/.bin/tsc",
        "--module",
        "nodenext",
        "--types",
        "node",
        "--lib",
        "es2023",
    ]
    for example in read_examples(package, "js"):
        (tmp_path / "example.ts").write_text(example)
        run_program(
            tmp_path, *compiler, "--typeRoots", package / "node_modules/@types", "example.ts"
        )
        assert (
            run_program(tmp_path, "node", "example.js", environment=alice_node.environment)
            == "hello, alice\n"
        )


def test_rust_package(alice_node: Node, tmp_path: Path) -> None:
    names = ["zoweave-client", "zoweave-types"]
    options = ["--quiet", "--allow-dirty", "--no-verify", "--exclude-lockfile"]
    options += [f"--target-dir={tmp_path}", *(f"--package={name}" for name in names)]
    run_program(REPOSITORY, "cargo", "package", *options)
    manifest = """
        package = { name = "readme-example", edition = "2024" }
        bin = [{ name = "readme-example", path = "main.rs" }]
        profile.dev = { debug = false, incremental = false }
        dependencies = { tokio = { version = "1", features = ["full"] }, zoweave-client = "*" }
    """
    for name in names:
        [archive] = tmp_path.glob(f"package/{name}-*.crate")
        # The archived files have a fixed time, so without -m cargo would reuse an earlier build.
        run_program(tmp_path, "tar", "-xmf", archive)
        manifest += f"patch.crates-io.{name}.path = '{archive.stem}'\n"
    (tmp_path / "Cargo.toml").write_text(manifest)
    shutil.copy(REPOSITORY / "Cargo.lock", tmp_path)
    # The dependencies have other features than in the workspace, so its build is of no use.
    environment = alice_node.environment | {"CARGO_TARGET_DIR": f"{TARGET_DIRECTORY}/tmp/package"}
    for example in read_examples(REPOSITORY / "crates/client", "rust"):
        (tmp_path / "main.rs").write_text(example)
        output = run_program(tmp_path, "cargo", "run", "--quiet", environment=environment)
        assert output == "hello, alice\n"
    assert "aws-lc" not in run_program(tmp_path, "cargo", "tree", environment=environment)
