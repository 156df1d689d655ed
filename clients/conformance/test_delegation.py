"""Delegations and sub-agents through each interface. The node `alice_node` belongs to acme."""

import asyncio
import gc
import json
import subprocess
import weakref
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import httpx
import pytest

import zoweave
from a2a_deployment import Deployment, build_message
from federation import EXECUTABLE, REPOSITORY, TIMEOUT, Node, run_zoweave, wait_until
from test_mcp import run_model

pytestmark = pytest.mark.anyio

TYPESCRIPT_PROGRAM = """
import assert from "node:assert/strict";
const [library, url, token] = process.argv.slice(1);
const { Client } = await import(library);
const [client, bobClient] = [new Client(), new Client({ url, token })];
const [acme, bob] = [await client.openAgent("acme"), await bobClient.openAgent("bob")];
const carol = await bobClient.openAgent("carol");
bob.serve({ onMessage: (message) => message.delegators });
const { chain } = await client.issueDelegation("acme", carol.address, { ttlMs: 600_000 });
assert.deepEqual((await bobClient.setChain("carol", chain)).delegators, [acme.id]);
const [first, second] = await bobClient.createSubAgents("carol", { count: 2, ttlMs: 600_000 });
assert.deepEqual((await first.request(bob.address, "")).payload, [carol.id, acme.id]);
await first.close();
await client.revokeDelegation("acme", carol.address);
await assert.rejects(
  async () => { for (;;) await second.send(bob.address, ""); },
  { reason: "invalid_delegation" },
);
await Promise.all([client.close(), bobClient.close()]);
"""


async def echo_payload(message: zoweave.Message) -> object:
    return message.payload


def get_id(address: str) -> str:
    return address.partition("@")[0]


def post_with_token(node: Node, token: str, path: str, body: object) -> httpx.Response:
    headers = {"Authorization": f"Bearer {token}"}
    return httpx.post(node.url + path, json=body, headers=headers, timeout=TIMEOUT, trust_env=False)


def create_agent_token(node: Node, agent: str, name: str, *options: str) -> str:
    options = (f"--create={name}", f"--agent={agent}", *options)
    return run_zoweave("node", "token", node.directory, *options).strip()


def list_agent_names(node: Node) -> list[str]:
    return [agent["name"] for agent in node.call_api("GET", "/v1/agents")["items"]]


def test_blocking_client_delegates_across_nodes(alice_node: Node, bob_node: Node) -> None:
    with (
        zoweave.Client(url=alice_node.url, token=alice_node.token) as client,
        zoweave.Client(url=bob_node.url, token=bob_node.token) as bob_client,
    ):
        acme, carol = client.open_agent("acme"), bob_client.open_agent("carol")
        alice = client.open_agent("alice")
        alice.serve(lambda message: message.delegators)
        assert carol.request(alice.address, "").payload == []
        chain = client.issue_delegation("acme", carol.address, ttl=600).chain
        assert bob_client.set_chain("carol", chain).delegators == [acme.id]
        with bob_client.create_sub_agents("carol")[0] as sub_agent:
            assert sub_agent.request(alice.address, "").payload == [carol.id, acme.id]
        client.revoke_delegation("acme", carol.address)
        with pytest.raises(zoweave.DeliveryError) as error:
            carol.send(alice.address, "")
        assert error.value.reason == "invalid_delegation"
        bob_client.set_chain("carol", None)
        assert carol.request(alice.address, "").payload == []


def test_typescript_client_delegates_across_nodes(alice_node: Node, bob_node: Node) -> None:
    library = REPOSITORY / "clients/typescript/dist/index.js"
    program = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM]
    arguments = [str(library), bob_node.url, bob_node.token]
    subprocess.run(program + arguments, env=alice_node.environment, timeout=TIMEOUT, check=True)


async def test_sub_agents_leave_nothing_in_the_client_or_in_lists(alice_node: Node) -> None:
    async with zoweave.AsyncClient(url=alice_node.url, token=alice_node.token) as client:
        parent = await client.open_agent("parent")
        [closed] = await client.create_sub_agents("parent")
        closed.serve(echo_payload)
        assert (await parent.request(closed.address, "text")).payload == "text"
        await closed.close()
        [expired] = await client.create_sub_agents("parent", ttl=2)
        expired.serve(echo_payload)
        references = [weakref.ref(agent._sender) for agent in (closed, expired)]
        del closed, expired

        def is_released() -> bool:
            gc.collect()
            return not any(reference() for reference in references)

        await asyncio.to_thread(wait_until, is_released)
        await asyncio.to_thread(wait_until, lambda: list_agent_names(alice_node) == ["parent"])


def test_token_of_a_sub_agent_covers_only_it_and_its_descendants(alice_node: Node) -> None:
    address = alice_node.create_agent("parent")
    alice_node.create_agent("other")
    parent_token = create_agent_token(alice_node, "parent", "parent", "--max-sub-agents=4")

    def create_sub_agents(token: str, parent: str, **request: int) -> httpx.Response:
        return post_with_token(alice_node, token, f"/v1/agents/{parent}/sub-agents", request)

    def send_message(token: str, sender: str) -> int:
        message = {"to": address, "payload": {"text": ""}}
        path = f"/v1/agents/{sender}/messages"
        return post_with_token(alice_node, token, path, message).status_code

    assert create_sub_agents(parent_token, "other").status_code == 403
    for request in [{"count": 0}, {"count": 10_001}, {"ttl_ms": 0}, {"ttl_ms": 2**63}]:
        assert create_sub_agents(parent_token, "parent", **request).status_code == 400
    child, sibling = create_sub_agents(parent_token, "parent", count=2).json()["items"]
    [grandchild] = create_sub_agents(child["token"], child["name"], ttl_ms=10**8).json()["items"]
    assert grandchild["expires_at"] == child["expires_at"]
    names = ["parent", child["name"], sibling["name"], grandchild["name"]]
    assert [send_message(parent_token, name) for name in names] == [200, 200, 200, 200]
    assert [send_message(child["token"], name) for name in names] == [403, 200, 403, 200]
    assert [send_message(grandchild["token"], name) for name in names] == [403, 403, 403, 200]
    delegation_path = f"/v1/agents/{child['name']}/delegations"
    response = post_with_token(alice_node, child["token"], delegation_path, {"delegate": address})
    assert response.status_code == 403
    forged_token = child["token"].replace(child["name"], sibling["name"])
    assert send_message(forged_token, sibling["name"]) == 401

    [expiring] = create_sub_agents(parent_token, "parent", ttl_ms=2000).json()["items"]
    wait_until(lambda: send_message(expiring["token"], "other") == 401)
    run_zoweave("node", "token", alice_node.directory, "--revoke=parent")
    wait_until(lambda: send_message(grandchild["token"], grandchild["name"]) == 401)


def test_agent_token_creates_no_sub_agent_by_default(alice_node: Node) -> None:
    alice_node.create_agent("parent")
    token = create_agent_token(alice_node, "parent", "parent")
    child = alice_node.run_command("agent", "spawn", "parent")

    for client_token, parent in [(token, "parent"), (child["token"], child["name"])]:
        with zoweave.Client(url=alice_node.url, token=client_token) as client:
            with pytest.raises(zoweave.ApiError, match="--max-sub-agents") as error:
                client.create_sub_agents(parent)
            assert error.value.code == "forbidden"
    environment = alice_node.environment | {"ZOWEAVE_TOKEN": token}
    for arguments in [("agent", "spawn", "parent"), ("mcp", "parent", "--sub-agent-ttl=10m")]:
        result = subprocess.run(
            [EXECUTABLE, *arguments],
            env=environment,
            input="",
            capture_output=True,
            text=True,
            timeout=TIMEOUT,
            check=False,
        )
        assert result.returncode != 0
        assert "--max-sub-agents" in result.stderr
    assert set(list_agent_names(alice_node)) == {"parent", child["name"]}


def test_max_sub_agents_counts_descendants_and_retired_ones(alice_node: Node) -> None:
    alice_node.create_agent("parent")
    token = create_agent_token(alice_node, "parent", "first", "--max-sub-agents=3")

    def create_sub_agents(token: str, parent: str, count: int) -> httpx.Response:
        path = f"/v1/agents/{parent}/sub-agents"
        return post_with_token(alice_node, token, path, {"count": count})

    assert create_sub_agents(token, "parent", 4).status_code == 403
    child, sibling = create_sub_agents(token, "parent", 2).json()["items"]
    assert create_sub_agents(child["token"], child["name"], 2).status_code == 403
    assert create_sub_agents(child["token"], child["name"], 1).status_code == 200
    alice_node.call_api("DELETE", f"/v1/sub-agents/{sibling['name']}")
    wait_until(lambda: sibling["name"] not in list_agent_names(alice_node))
    alice_node.kill()
    alice_node.start()

    # A starting node refuses named tokens until it has reached its hubs.
    wait_until(lambda: create_sub_agents(token, "parent", 1).status_code != 503)
    assert "has created 3 of at most 3" in create_sub_agents(token, "parent", 1).text
    assert create_sub_agents(child["token"], child["name"], 1).status_code == 403
    second_token = create_agent_token(alice_node, "parent", "second", "--max-sub-agents=1")
    assert create_sub_agents(second_token, "parent", 1).status_code == 200


def test_command_line_allows_an_organization(
    alice_node: Node, bob_node: Node, tmp_path: Path
) -> None:
    acme, bob = alice_node.create_agent("acme"), bob_node.create_agent("bob")
    alice = alice_node.create_agent("alice")
    chain_path = tmp_path / "chain"
    chain_path.write_text(alice_node.run_command("delegation", "issue", "acme", alice)["chain"])
    alice_node.run_command("delegation", "import", "alice", str(chain_path))
    sub_agent = alice_node.run_command("agent", "spawn", "alice", "--ttl=10m")
    run_zoweave("contact", "block", "--all", "--node", bob_node.directory)
    run_zoweave("contact", "allow", acme, "--delegates", "--node", bob_node.directory)
    alice_node.run_command("send", "--from", sub_agent["name"], bob, "text")
    assert bob_node.run_command("receive", "bob")["delegators"] == [get_id(alice), get_id(acme)]


async def test_model_acts_as_a_sub_agent_and_sees_delegators(alice_node: Node) -> None:
    async with run_model(alice_node, "--sub-agent-ttl=10m", max_sub_agents=1) as model:
        identity = await model.call_tool("get_own_identity")
        assert identity["delegators"] == [get_id(model.address)]
        await model.call_tool("send_message", to=identity["address"], text="text")
        [message] = await model.read_messages(1)
        assert get_id(model.address) in json.dumps(message["verified_delegators"])
        await model.call_tool("acknowledge_messages", handles=[message["handle"]])
    await asyncio.to_thread(wait_until, lambda: list_agent_names(alice_node) == ["alice"])


def test_a2a_gateway_passes_only_verified_delegators(alice_node: Node, bob_node: Node) -> None:
    with ExitStack() as stack:
        deployment = Deployment(stack, alice_node, bob_node)
        deployment.start_connector()

        def get_received_header() -> Any:
            forged_headers = {"Zoweave-Delegators": "forged"}
            deployment.call_method("SendMessage", build_message("COMPLETED"), forged_headers)
            return deployment.agent.last_headers.get("zoweave-delegators")

        assert not get_received_header()
        acme = alice_node.create_agent("acme")
        alice_node.run_command("delegation", "issue", "acme", alice_node.create_agent("alice"))
        assert get_received_header() == get_id(acme)


def test_sub_agent_accepts_only_the_senders_of_its_parent(alice_node: Node, bob_node: Node) -> None:
    alice_node.create_agent("parent")
    token = create_agent_token(alice_node, "parent", "parent", "--max-sub-agents=1")
    with zoweave.Client(url=bob_node.url, token=bob_node.token) as client:
        supplier, stranger = client.open_agent("supplier"), client.open_agent("stranger")
        for sender, access in [(None, "block"), (supplier.address, "allow")]:
            rule = {"agent": "parent", "sender": sender, "access": access}
            response = post_with_token(alice_node, alice_node.token, "/v1/access-rules", rule)
            assert response.is_success
        with zoweave.Client(url=alice_node.url, token=token) as parent_client:
            [child] = parent_client.create_sub_agents("parent")
            child.serve(lambda message: message.payload)
            assert supplier.request(child.address, "text").payload == "text"
            with pytest.raises(zoweave.DeliveryError) as error:
                stranger.send(child.address, "text")
            assert error.value.reason == "blocked"
