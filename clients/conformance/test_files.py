"""Files through each library, the command line and plain HTTP, with crashes and restores."""

import hashlib
import json
import os
import pty
import random
import subprocess
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import pytest

import zoweave
from driver import Driver
from federation import EXECUTABLE, REPOSITORY, TIMEOUT, Node, reserve_port, run_zoweave, wait_until
from slow_links import Hub, SlowLink, run_slow_federation, run_slow_proxy

PART_BYTES = 256 << 10
# Exceeds a payload, and two chunks of an upload.
FILE_BYTES = (20 << 20) + 1
# No file of that size passes before a test has noticed its start.
SLOW_RATE = 1_000_000
FAST_RATE = 1_000_000_000

TYPESCRIPT_PROGRAM = """
import assert from "node:assert/strict";
const [library, taskId] = process.argv.slice(1);
const client = new (await import(library)).Client();
const [alice, bob] = [await client.openAgent("alice"), await client.openAgent("bob")];
assert.equal((await (await alice.resumeTask(taskId)).waitForResult()).payload.name, "source");
assert.equal((await bob.listDeadLetters())[0].message.payload.name, "source");
await client.close();
"""

StartDriver = Callable[..., Driver]
only_rust = pytest.mark.parametrize("start_driver", ["rust"], indirect=True)


def create_file(path: Path, size_bytes: int = FILE_BYTES) -> Path:
    path.write_bytes(random.Random(path.name).randbytes(size_bytes))
    return path


def get_stored_bytes(node: Node) -> int:
    return sum(file["stored_bytes"] for file in node.call_api("GET", "/v1/files")["items"])


def start_recipient(start_driver: StartDriver, node: Node, path: Path, **options: Any) -> Driver:
    """Its handler saves each file in the directory path."""
    path.mkdir(exist_ok=True)
    driver = start_driver("bob", node.environment | {"OUTPUT_DIRECTORY": str(path)})
    driver.start_server(**options)
    return driver


def assert_saved_once(recipient: Driver, source: Path) -> None:
    [record] = recipient.wait_for_records("saved", 1)
    assert record["name"] == source.name
    assert Path(record["path"]).read_bytes() == source.read_bytes()
    assert len(list(Path(record["path"]).parent.iterdir())) == 1


class Transfer:
    """A file from alice to bob, whose node has a part of it. The link stays slow until finish."""

    def __init__(
        self, link: SlowLink, hubs: list[Hub], nodes: list[Node], start: StartDriver, path: Path
    ) -> None:
        self.link, self.hubs, self.nodes = link, hubs, nodes
        self.source = create_file(path / "source.bin")
        self.alice = start("alice", nodes[0].environment)
        self.bob = start_recipient(start, nodes[1], path / "output", lease_ms=1000)
        nodes[0].copy_data_to(path / "alice-backup")
        self.alice.start_command("send_file", to=self.bob.address, path=str(self.source), key="key")
        wait_until(lambda: get_stored_bytes(nodes[1]) >= 4 * PART_BYTES)

    def finish(self) -> Any:
        assert get_stored_bytes(self.nodes[1]) < FILE_BYTES
        self.link.bytes_per_second = FAST_RATE
        return self.alice.take_result()


@pytest.fixture
def transfer(start_driver: StartDriver, tmp_path: Path) -> Iterator[Transfer]:
    link = SlowLink(SLOW_RATE)
    with run_slow_federation(tmp_path, link) as (hubs, nodes):
        yield Transfer(link, hubs, nodes, start_driver, tmp_path)


def test_files_of_each_size_arrive_and_return_as_replies(
    alice: Driver, bob_node: Node, start_driver: StartDriver, tmp_path: Path
) -> None:
    bob = start_recipient(start_driver, bob_node, tmp_path / "output")
    for index, size_bytes in enumerate([0, 1, PART_BYTES + 1, 8 << 20, FILE_BYTES]):
        source = create_file(tmp_path / f"Übersicht {index} (報告).BIN", size_bytes)
        assert alice.run_command("send_file", to=bob.address, path=str(source)) == "delivered"
        record = bob.wait_for_records("saved", 2 * index + 1)[-1]
        assert record["name"] == source.name
        assert Path(record["path"]).read_bytes() == source.read_bytes()

        reply_path = tmp_path / f"reply-{index}"
        paths = {"path": str(source), "output_path": str(reply_path)}
        assert alice.run_command("request_file", to=bob.address, **paths) is None
        assert reply_path.read_bytes() == source.read_bytes()


def test_libraries_get_the_files_of_read_results_and_dead_letters(
    alice_node: Node, tmp_path: Path
) -> None:
    def reject_message(message: zoweave.Message) -> None:
        raise ValueError(message.payload)

    source = create_file(tmp_path / "source", 100)
    with zoweave.Client(url=alice_node.url, token=alice_node.token) as client:
        alice, bob = client.open_agent("alice"), client.open_agent("bob")
        file = bob.upload_file(source)
        bob.serve(reject_message, on_task=lambda *_: file)
        task = alice.open_task(bob.address, "")
        assert task.wait_for_result().payload == file
        with pytest.raises(zoweave.DeliveryError):
            alice.send(bob.address, file)
        path = f"/v1/agents/alice/tasks/{task.id}"
        wait_until(lambda: alice_node.call_api("GET", path)["read_index"] == 1)

        assert alice.resume_task(task.id).wait_for_result().payload == file
        assert [letter.message.payload for letter in bob.list_dead_letters()] == [file]
    library = REPOSITORY / "clients/typescript/dist/index.js"
    program = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM, str(library), task.id]
    subprocess.run(program, env=alice_node.environment, timeout=TIMEOUT, check=True)


def test_saving_replaces_no_other_file(
    alice: Driver, bob_node: Node, start_driver: StartDriver, tmp_path: Path
) -> None:
    bob = start_recipient(start_driver, bob_node, tmp_path / "output")
    source, other = create_file(tmp_path / "source", 100), create_file(tmp_path / "other", 100)
    content, request = other.read_bytes(), {"to": bob.address, "path": str(source)}
    result = alice.run_command("request_file", **request, output_path=str(other))
    assert "exists with other content" in result["error"]
    assert other.read_bytes() == content
    assert alice.run_command("request_file", **request, output_path=str(source)) is None
    assert list(tmp_path.glob(".*")) == []


def test_unusable_path_is_refused(alice: Driver, alice_node: Node, tmp_path: Path) -> None:
    os.mkfifo(tmp_path / "pipe")
    for path in [tmp_path / "absent", tmp_path, tmp_path / "pipe"]:
        assert path.name in alice.run_command("send_file", to="alice", path=str(path))["error"]
    result = alice.run_command("send_file", to="alice", path=str(create_file(tmp_path / "a\nb", 1)))
    assert result != "delivered"
    assert alice_node.call_api("GET", "/v1/outbox/messages")["items"] == []


def test_quota_of_either_node_refuses_a_file(
    alice: Driver, bob: Driver, alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    for node, quota in [(alice_node, "16 MiB"), (bob_node, "1 MiB")]:
        node.kill()
        with (node.directory / "node.toml").open("a") as config:
            config.write(f'file_quota = "{quota}"\n')
        node.start()
    results = [
        alice.run_command("send_file", to=bob.address, path=str(create_file(tmp_path / "a", size)))
        for size in [FILE_BYTES, 2 << 20]
    ]
    failure = {"reason": "too_large", "may_have_been_processed": False}
    assert results == [{"code": "too_large"}, failure]


@pytest.mark.parametrize("fault", ["application", "node", "restore"])
def test_upload_resumes(
    fault: str, alice_node: Node, bob_node: Node, start_driver: StartDriver, tmp_path: Path
) -> None:
    source, link = create_file(tmp_path / "source", 40 << 20), SlowLink(10 * SLOW_RATE)
    bob = start_recipient(start_driver, bob_node, tmp_path / "output")
    command = {"to": bob.address, "path": str(source), "key": "key"}
    with run_slow_proxy(alice_node.port, link) as url:
        environment = alice_node.environment | {"ZOWEAVE_URL": url}
        alice = start_driver("alice", environment)
        alice_node.copy_data_to(tmp_path / "backup")
        alice.start_command("send_file", **command)
        wait_until(lambda: get_stored_bytes(alice_node) >= 24 << 20)
        link.bytes_per_second = SLOW_RATE
        if fault == "application":
            alice.kill()
            alice = start_driver("alice", environment)
            alice.start_command("send_file", **command)
        elif fault == "node":
            alice_node.kill()
            alice_node.start()
        else:
            alice_node.restore_data_from(tmp_path / "backup")
        link.bytes_per_second = FAST_RATE
        assert alice.take_result() == "delivered"
    assert_saved_once(bob, source)
    assert (link.byte_count < 60 << 20) == (fault != "restore")


def test_transfer_resumes_after_a_crash_of_each_process(transfer: Transfer) -> None:
    processes: list[Hub | Node] = [*transfer.nodes, *transfer.hubs[:2]]
    for process in processes:
        stored_bytes = get_stored_bytes(transfer.nodes[1])
        process.kill()
        process.start()
        assert get_stored_bytes(transfer.nodes[1]) >= stored_bytes
    assert transfer.finish() == "delivered"
    assert_saved_once(transfer.bob, transfer.source)


def test_transfer_needs_neither_application(
    transfer: Transfer, start_driver: StartDriver, tmp_path: Path
) -> None:
    transfer.alice.kill()
    transfer.bob.kill()
    transfer.link.bytes_per_second = FAST_RATE
    wait_until(lambda: get_stored_bytes(transfer.nodes[1]) == FILE_BYTES)
    bob = start_recipient(start_driver, transfer.nodes[1], tmp_path / "output")
    alice = start_driver("alice", transfer.nodes[0].environment)
    command = {"to": bob.address, "path": str(transfer.source), "key": "key"}
    assert alice.run_command("send_file", **command) == "delivered"
    assert_saved_once(bob, transfer.source)
    assert transfer.link.byte_count < 1.5 * FILE_BYTES


def test_small_message_passes_a_file_between_the_same_agents(transfer: Transfer) -> None:
    assert transfer.alice.send_texts(transfer.bob.address, ["small"]) == ["delivered"]
    assert transfer.finish() == "delivered"


@only_rust
def test_transfer_survives_rotations_and_a_restore_of_its_recipient(
    transfer: Transfer, tmp_path: Path
) -> None:
    alice_node, bob_node = transfer.nodes
    run_zoweave("node", "backup", bob_node.directory, tmp_path / "backup")
    alice_node.run_command("agent", "rotate", "alice")
    bob_node.run_command("agent", "rotate", "bob")
    bob_node.kill()
    run_zoweave("node", "restore", bob_node.directory, tmp_path / "backup")
    bob_node.start()
    assert get_stored_bytes(bob_node) >= 4 * PART_BYTES
    assert transfer.finish() == "delivered"
    assert_saved_once(transfer.bob, transfer.source)


@only_rust
@pytest.mark.parametrize("index", [0, 1])
def test_standby_continues_a_transfer(index: int, transfer: Transfer, tmp_path: Path) -> None:
    """The standby has the parts from its copy of the store and from later commits."""
    node, directory = transfer.nodes[index], tmp_path / "standby"
    with reserve_port() as port, reserve_port() as address, reserve_port() as own_address:
        run_zoweave(
            *("node", "replica", "add", node.directory, directory, "--name=second"),
            *(f"--address=127.0.0.1:{address}", f"--own-address=127.0.0.1:{own_address}"),
            f"--listen=127.0.0.1:{port}",
        )
        command = [str(EXECUTABLE), "node", "run", str(directory), "--stop-on-stdin-close"]
        with subprocess.Popen(command, stdin=subprocess.PIPE):
            run_zoweave("node", "replica", "list", directory, "--wait")
            wait_until(lambda: get_stored_bytes(transfer.nodes[1]) > FILE_BYTES / 3)
            assert get_stored_bytes(transfer.nodes[1]) < FILE_BYTES
            node.kill()
            transfer.link.bytes_per_second = FAST_RATE
            if index == 1:
                transfer.bob.kill()
                node.environment["ZOWEAVE_URL"] = f"{node.url},http://127.0.0.1:{port}"
                transfer.bob = start_recipient(partial(Driver, "rust"), node, tmp_path / "output")
            assert_saved_once(transfer.bob, transfer.source)
            transfer.bob.close()
    assert transfer.link.byte_count < 1.25 * FILE_BYTES


def test_restore_of_the_sender_ends_the_transfer(transfer: Transfer, tmp_path: Path) -> None:
    transfer.nodes[0].restore_data_from(tmp_path / "alice-backup")
    assert transfer.finish() == {"reason": "sender_restored", "may_have_been_processed": True}
    wait_until(lambda: get_stored_bytes(transfer.nodes[1]) == 0)
    assert transfer.bob.records["saved"] == []


def test_download_resumes_after_a_crash_of_the_node_and_of_the_application(
    alice: Driver, bob_node: Node, start_driver: StartDriver, tmp_path: Path
) -> None:
    source, link, output = (
        create_file(tmp_path / "source"),
        SlowLink(SLOW_RATE),
        tmp_path / "output",
    )
    options = {"lease_ms": 1000, "redeliver": True}
    with run_slow_proxy(bob_node.port, link) as url:
        bob_node.environment["ZOWEAVE_URL"] = url
        bob = start_recipient(start_driver, bob_node, output, **options)
        alice.start_command("send_file", to=bob.address, path=str(source))
        wait_until(lambda: link.byte_count > 1 << 20)
        bob.kill()
        [partial_file] = output.iterdir()
        assert partial_file.suffix == ".partial"
        partial_file.unlink()

        bob = start_recipient(start_driver, bob_node, output, lease_ms=60_000)
        wait_until(lambda: list(output.iterdir()))
        bob_node.kill()
        bob_node.start()
        link.bytes_per_second = FAST_RATE
        assert alice.take_result() == "delivered"
    assert_saved_once(bob, source)


def test_http_routes_resume_and_check_their_input(alice_node: Node, tmp_path: Path) -> None:
    content = create_file(tmp_path / "source", 3 * PART_BYTES + 5).read_bytes()
    sha256, size_bytes = hashlib.sha256(content).hexdigest(), len(content)
    alice_node.create_agent("alice")
    alice_node.create_agent("carol")
    token = run_zoweave("node", "token", alice_node.directory, "--create=carol", "--agent=carol")
    client = httpx.Client(
        base_url=f"{alice_node.url}/v1/agents/alice/",
        headers={"Authorization": f"Bearer {alice_node.token}"},
        trust_env=False,
        timeout=TIMEOUT,
    )
    path = f"files/{sha256}/content"

    def upload(body: bytes, offset: int = 0) -> Any:
        parameters = {"offset": offset, "size_bytes": size_bytes}
        result = client.put(path, content=body, params=parameters).json()
        return result["error"]["code"] if "error" in result else result["stored_bytes"]

    def send(name: str) -> Any:
        payload = {"file": {"name": name, "size_bytes": size_bytes, "sha256": sha256}}
        result = client.post("messages", json={"to": "carol", "payload": payload}).json()
        return result["error"]["code"] if "error" in result else result["state"]

    with client:
        assert upload(content[:-1] + b"?") == "invalid_request"
        assert upload(content[:100]) == "invalid_request"
        assert upload(content[:PART_BYTES]) == PART_BYTES
        assert upload(content[2 * PART_BYTES :], 2 * PART_BYTES) == "invalid_state"
        assert (send("a"), client.get(path).status_code) == ("needs_upload", 404)
        assert upload(content[100:], 100) == size_bytes

        assert client.get(path).content == content
        response = client.get(path, headers={"Range": f"bytes=7-{PART_BYTES + 7}"})
        assert (response.status_code, response.content) == (206, content[7 : PART_BYTES + 8])
        assert client.get(path, headers={"Range": f"bytes={size_bytes}-"}).status_code == 416
        assert client.get(path, params={"offset": size_bytes}).content == b""
        other_token = {"Authorization": f"Bearer {token.strip()}"}
        for method, target in [("GET", path), ("PUT", path), ("DELETE", f"files/{sha256}")]:
            assert client.request(method, target, headers=other_token).status_code == 403
        assert client.get(f"{alice_node.url}/v1/files", headers=other_token).json()["items"] == []

        assert [send(name) for name in ["../a", "a\x1b", ""]] == ["invalid_request"] * 3
        assert send("a") == "pending"
        assert client.delete(f"files/{sha256}").status_code == 409


def test_command_line_sends_and_saves_with_progress_bars(tmp_path: Path) -> None:
    source, output, link = create_file(tmp_path / "source"), tmp_path / "out", SlowLink(SLOW_RATE)
    with run_slow_federation(tmp_path, link) as (_, (alice_node, bob_node)):
        alice_node.create_agent("alice")
        send = [
            "send",
            "--from=alice",
            bob_node.create_agent("bob"),
            "--file",
            str(source),
            "--wait",
        ]
        receive = ["receive", "bob", "--output-file", str(output)]
        processes = []
        for node, arguments, phase in [
            (alice_node, send, "sending"),
            (bob_node, receive, "receiving"),
        ]:
            terminal, stderr = pty.openpty()
            environment = node.environment | {"TERM": "xterm"}
            processes.append(
                subprocess.Popen([EXECUTABLE, *arguments], env=environment, stderr=stderr)
            )
            os.close(stderr)
            text = b""
            while phase.encode() not in text or b"/20.00 MiB" not in text:
                text += os.read(terminal, 1000)
        link.bytes_per_second = FAST_RATE
        assert [process.wait(TIMEOUT) for process in processes] == [0, 0]
    assert output.read_bytes() == source.read_bytes()


def test_command_line_loses_no_file_without_an_output_file(
    alice_node: Node, tmp_path: Path
) -> None:
    def run(*arguments: str, content: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        return subprocess.run(
            [EXECUTABLE, *arguments], input=content, env=alice_node.environment, capture_output=True
        )

    alice_node.create_agent("alice")
    for content, options in [(b"small", ["--as-file"]), (bytes(FILE_BYTES), [])]:
        sent = run("send", "--from=alice", "alice", "--file=-", *options, content=content)
        assert sent.returncode == 0, sent.stderr
        assert b"--output-file" in run("receive", "alice").stderr
        output = tmp_path / f"output-{len(content)}"
        message = json.loads(run("receive", "alice", "--json", f"--output-file={output}").stdout)
        assert (message["payload"]["file"]["name"], output.read_bytes()) == ("stdin", content)
