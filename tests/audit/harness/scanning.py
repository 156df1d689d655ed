"""Searches the files of a finished run for payloads and secrets."""

from collections.abc import Iterable
from pathlib import Path

from audit.harness.process import Environment
from audit.settings import PAYLOAD_MARKER

KEY_FILE_NAMES = ("hub.key", "rotation.secret", "replica.key", "register.key")
SECRET_FILE_NAMES = (*KEY_FILE_NAMES, "admin.token", "api.token", "invitation")


def scan_files(environment: Environment) -> None:
    """Record for each log, store file and backup file whether it holds a payload or a secret."""
    directory = environment.directory
    secrets = {
        line
        for name in SECRET_FILE_NAMES
        for path in directory.glob(f"*/secrets/{name}")
        for line in path.read_bytes().split()
    }
    secrets |= {
        bytes.fromhex(line)
        for name in KEY_FILE_NAMES
        for path in directory.glob(f"*/secrets/{name}")
        for line in path.read_text().split()
    }

    def scan_category(category: str, paths: Iterable[Path]) -> None:
        for path in filter(Path.is_file, paths):
            content = path.read_bytes().rstrip(b"\0")
            environment.add_record(
                "file",
                category=category,
                path=str(path),
                has_payload=PAYLOAD_MARKER.encode() in content,
                has_secret=any(secret in content for secret in secrets),
            )

    scan_category("log", directory.glob("*.log"))
    for role in ("hub", "node"):
        scan_category(role, directory.glob(f"{role}-*/data*/**/*"))
        scan_category(role, directory.glob(f"{role}-*/backup-*/*"))
