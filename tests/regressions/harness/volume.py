"""A small file system for one process's data directory."""

import errno
import os
from pathlib import Path

MOUNT_SCRIPT = (
    'cd "$0" && mount -t tmpfs -o size={size_mib}m tmpfs "$0" && cp ./* "$0" && exec "$@"'
)


class Volume:
    """Restarts process on a tmpfs in its own mount namespace. The data lasts until it exits."""

    def __init__(self, process, size_mib):
        process.stop()
        directory, script = process.directory / "data", MOUNT_SCRIPT.format(size_mib=size_mib)
        process.launcher = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory]
        process.start().wait_until_ready()
        self.path = Path(f"/proc/{process.child.pid}/root{directory}")

    def limit_free_space(self, free_mib):
        space = os.statvfs(self.path)
        byte_count = max(0, space.f_bavail * space.f_frsize - (free_mib << 20))
        try:
            with (self.path / "filler").open("ab", buffering=0) as filler:
                filler.write(bytes(byte_count))
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
