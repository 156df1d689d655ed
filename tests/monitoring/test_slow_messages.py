"""`zoweave doctor` at the sender names the hop, the peer and the age of waiting messages."""

import re
import signal
from collections.abc import Callable

import pytest

from deployment import (
    Deployment,
    call_node,
    claim_message,
    read_metrics,
    reserve_address,
    run_doctor,
    send_text,
)
from federation import Node, wait_until


def kill_hub(deployment: Deployment, _: Node) -> None:
    deployment.hubs[1].kill()
    wait_until(lambda: "a peer is unreachable peer=lima" in deployment.hubs[0].read_log())


def pause_hub(deployment: Deployment, _: Node) -> None:
    deployment.hubs[1].process.send_signal(signal.SIGSTOP)


def cut_off_hub(deployment: Deployment, _: Node) -> None:
    """Only the sender's host knows the hub's new address, so no other hub can offer a tunnel."""
    hub, address = deployment.hubs[1], reserve_address(deployment.stack)
    hub.kill()
    hub.start("env", f"ZOWEAVE_LISTEN={address}")
    wait_until(hub.is_current)
    with (deployment.directory / "alice/node.toml").open("a") as config:
        config.write(f"peer_addresses.lima = '{address}'")


def deny_quorum(deployment: Deployment, _: Node) -> None:
    hub = deployment.hubs[1]
    hub.restart_with("clock_offset_file = 'offset'")
    hub.kill()
    (hub.directory / "offset").write_text("600000")
    hub.start()


def leave_node_down(_deployment: Deployment, _node: Node) -> None:
    pass


def start_node(_: Deployment, node: Node) -> None:
    node.start()


@pytest.mark.parametrize(
    ("inject_fault", "expected"),
    [
        (kill_hub, "sender_hub, peer lima: .* lima does not answer this host: .*refused"),
        (pause_hub, "sender_hub, peer lima: .* lima does not answer this host"),
        (cut_off_hub, "sender_hub, peer lima: waiting for a connection .* lima answers this host"),
        (deny_quorum, "recipient_hub, .* at lima, rounds fail"),
        (leave_node_down, "recipient_hub, peer BOB: waiting for the recipient's node"),
        (start_node, "recipient_node, peer BOB: waiting for a consumer"),
    ],
    ids=lambda value: getattr(value, "__name__", ""),
)
def test_doctor_names_the_obstacle(
    deployment: Deployment, inject_fault: Callable[[Deployment, Node], None], expected: str
) -> None:
    alice, _ = deployment.start_node(0, "alice")
    bob, bob_address = deployment.start_node(1, "bob")
    send_text(alice, "alice", bob_address, "first contact")
    call_node(bob, "inbox/acknowledge", claim_message(bob))
    wait_until(lambda: read_metrics(alice)['zoweave_node_queued_messages{queue="outbox"}'] == 0)
    assert run_doctor(alice, "outbox").startswith("ok")
    # With a running node, another hub would take over from the recipient's.
    bob.kill()
    inject_fault(deployment, bob)
    for _ in range(2):
        send_text(alice, "alice", bob_address, "hello")

    def wait_for_finding(pattern: str) -> None:
        pattern = r"warning: 2 at hop (?=.*the oldest, from alice, for \d).*" + pattern
        pattern = pattern.replace("BOB", bob_address.split("@")[0])
        wait_until(lambda: re.match(pattern, run_doctor(alice, "outbox")))

    wait_for_finding(expected)
    assert read_metrics(alice)['zoweave_node_peer_queued_messages{peer="lima"}'] == 2
    assert read_metrics(alice)['zoweave_node_peer_oldest_age_seconds{peer="lima"}'] >= 3
    if expected.startswith("sender_hub"):
        hub = deployment.hubs[0]
        wait_until(lambda: read_metrics(hub)['zoweave_hub_health{check="peers"}'] == 1)
        assert read_metrics(hub)['zoweave_hub_peer_queued_envelopes{peer="lima"}'] == 2
    if inject_fault is start_node:
        claim_message(bob)
        wait_for_finding("consumer, peer BOB: waiting for the acknowledgement")
        assert run_doctor(bob, "inbox").startswith("warning: bob: 1 waiting, the oldest for ")
        [queue] = bob.run_command("message", "backlog", "--agent=bob")["inbox"]
        assert (queue["waiting_count"], queue["claimed_count"]) == (1, 1)
