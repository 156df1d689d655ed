"""An operator's command changes only the dead letters that it names, and loses none."""


def reject_orders(cluster, sender_names):
    """Return a node whose agent has one dead letter from each sender, all with the same id."""
    node = cluster.start_node("node", cluster.start_hubs(2)[0])
    address = node.create_agent("shop")["address"]
    for name in sender_names:
        node.create_agent(name)
        sent = node.send_message(name, address, name, idempotency_key="order")
        node.settle_messages(node.poll_inbox(wait_ms=30_000)["messages"], settlement="reject")
        assert node.get_outcome(sent, 30_000)["state"] == "failed"
    return node


def list_dead_letters(node):
    return [item["message"] for item in node.call_api("/v1/inbox/dead-letters")["items"]]


def test_id_that_two_senders_use_needs_a_sender(cluster):
    node = reject_orders(cluster, ["alice", "bob"])
    first, second = list_dead_letters(node)
    command = ("message", "dead-letters", "delete", first["id"])

    assert node.run_command(*command, check=False).returncode != 0
    assert list_dead_letters(node) == [first, second]

    node.run_command(*command, "--sender", first["sender"])
    assert list_dead_letters(node) == [second]


def test_retry_keeps_the_dead_letter_of_a_retired_agent(cluster):
    node = reject_orders(cluster, ["alice"])
    expected = list_dead_letters(node)
    node.call_api("/v1/agents/shop/retirements", {})

    command = ("message", "dead-letters", "retry")
    assert "retired" in node.run_command(*command, "--all").stderr
    assert node.run_command(*command, expected[0]["id"], check=False).returncode != 0

    assert list_dead_letters(node) == expected
