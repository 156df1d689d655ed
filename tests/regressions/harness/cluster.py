"""The hubs and nodes of one test, and their federation file."""

import json
import os
import re
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from federation import EXECUTABLE, TARGET_DIRECTORY, reserve_port

from .checks import HarnessError, wait_until
from .network import Network
from .process import Process, start_processes

BINARY = Path(os.environ.get("TESTED_BINARY", EXECUTABLE)).resolve()
FEDERATION_FILE = "federation.json"
KEY_OPTION = ("--maintainer-key", "maintainer.key")


class Cluster:
    def __init__(self, directory):
        self.binary, self.directory, self.resources = str(BINARY), directory, ExitStack()
        self.environment = {
            key: value
            for key, value in os.environ.items()
            if not key.startswith("ZOWEAVE_") and "proxy" not in key.lower()
        }
        self.processes, self.hubs, self.settings, self.network = [], [], {}, None

    def select_release(self, release):
        """Run further processes with an earlier release. release=None changes nothing."""
        if release:
            path = TARGET_DIRECTORY / "releases" / release / "zoweave"
            if not path.exists():
                pytest.skip(f"release {release} is missing; scripts/build-releases builds it")
            self.binary = str(path)

    def allocate_port(self):
        return self.resources.enter_context(reserve_port())

    def run_command(self, *arguments, check=True):
        command = [self.binary, *map(str, arguments)]
        result = subprocess.run(
            command,
            cwd=self.directory,
            capture_output=True,
            text=True,
            timeout=330,
            stdin=subprocess.DEVNULL,
            env=self.environment,
        )
        if check and result.returncode:
            raise HarnessError(f"{command[1:]} exited with {result.returncode}: {result.stderr}")
        return result

    def create_hub(self):
        hub = Process(self, "hub", f"hub-{len(self.hubs)}")
        self.run_command(
            "hub",
            "init",
            hub.directory,
            "--name",
            hub.name,
            "--operator",
            hub.name,
            "--listen",
            f"127.0.0.1:{hub.link_port}",
            "--admin-listen",
            f"127.0.0.1:{hub.http_port}",
        )
        self.hubs.append(hub)
        return hub

    def sign_change(self, command, *arguments):
        self.run_command("federation", command, FEDERATION_FILE, *arguments)
        self.run_command("federation", "sign", FEDERATION_FILE, *KEY_OPTION)

    def publish_change(self, command, *arguments, options=()):
        self.sign_change(command, *arguments)
        return self.run_command("federation", "publish", FEDERATION_FILE, *options)

    def start_hubs(self, hub_count, has_proxies=False, **settings):
        self.settings, self.network = settings, Network() if has_proxies else None
        for _ in range(hub_count):
            self.create_hub()
        self.run_command("federation", "init", FEDERATION_FILE, *KEY_OPTION)
        self.sign_change("add-hub", *(hub.directory / "hub.json" for hub in self.hubs))
        for hub in self.hubs:
            shutil.copy(self.directory / FEDERATION_FILE, hub.directory)
            hub.write_configuration()
        start_processes(self.hubs)
        for hub in self.hubs:
            hub.wait_until_ready()
        return self.hubs

    def start_node(self, name, home_hub, **settings):
        node = Process(self, "node", name)
        self.run_command(
            "node",
            "init",
            node.directory,
            "--federation",
            FEDERATION_FILE,
            "--invitation-file",
            home_hub.create_invitation(),
            "--listen",
            f"127.0.0.1:{node.http_port}",
        )
        node.write_configuration(**settings)
        node.start().wait_until_ready()
        return node

    def copy_process(self, original, name, backup=None, hubs=None):
        """Return a stopped process with the current secrets of original and the data of backup."""
        copy = Process(self, original.role, name)
        shutil.copytree(original.directory / "secrets", copy.directory / "secrets")
        shutil.copy(original.directory / FEDERATION_FILE, copy.directory)
        copy.write_configuration(hubs)
        copy.restore_backup(backup)
        return copy

    def list_cosigners(self, hub):
        entries = json.loads((self.directory / FEDERATION_FILE).read_text())["hubs"]
        names = next(entry["cosigners"] for entry in entries if entry["name"] == hub.name)
        return [other for other in self.hubs if other.name in names]

    def get_view_hubs(self, home_hub):
        """Return the primary and the backup of the group of home_hub."""

        def find_view():
            findings = home_hub.call_api("/v1/status")["findings"]
            text = " ".join(
                finding["message"] for finding in findings if finding["check"] == "view"
            )
            return re.search(rf"primary ({home_hub.name}), backup (hub-\d+)", text)

        names = wait_until(find_view, f"{home_hub.name} is the primary of its group").groups()
        return [next(hub for hub in self.hubs if hub.name == name) for name in names]

    def set_partition(self, processes):
        """Atomically replace all blocked pairs with those between processes and all others."""
        names, all_names = (
            {process.name for process in processes},
            [process.name for process in self.processes],
        )
        pairs = {
            (source, target)
            for source in all_names
            for target in all_names
            if (source in names) != (target in names)
        }
        self.network.blocked_pairs = pairs

    def change_link_port(self, hub):
        """Move the stopped hub to a port that only the proxies dial."""
        new_port = self.network.replaced_ports[hub.link_port] = self.allocate_port()
        hub.environment["ZOWEAVE_LISTEN"] = f"127.0.0.1:{new_port}"

    def block_paths(self, sources, targets):
        for source in sources:
            for target in targets:
                self.network.blocked_pairs |= {
                    (source.name, target.name),
                    (target.name, source.name),
                }

    def unblock_paths(self):
        self.network.blocked_pairs = set()

    def resolve_address(self, address):
        """Query the hub in address without a node."""
        result = self.run_command(
            "resolve", address, "--json", "--federation", FEDERATION_FILE, check=False
        )
        return (
            json.loads(result.stdout)
            if result.stdout
            else {"status": "error", "error": result.stderr.strip()}
        )

    def close(self):
        for process in self.processes:
            process.kill()
        if self.network:
            self.network.close()
        self.resources.close()
