"""Times the creation of sub-agents through each interface, a chain's cost, and a revocation."""

import asyncio
import contextlib
import statistics
import subprocess
import time
from collections.abc import Awaitable, Callable

import zoweave
from federation import REPOSITORY, Node, run_node_pair, run_zoweave

SUB_AGENT_COUNT = 1000
REQUEST_COUNT = 500
REVOCATION_COUNT = 20
TYPESCRIPT_PROGRAM = f"""
const {{ Client }} = await import(process.argv[1]);
await new Client().createSubAgents("parent", {{ count: {SUB_AGENT_COUNT} }});
"""


async def echo_payload(message: zoweave.Message) -> object:
    return message.payload


async def measure_median_ms(call: Callable[[], Awaitable[object]], count: int) -> float:
    durations = []
    for _ in range(count):
        start_time = time.perf_counter()
        await call()
        durations.append(1000 * (time.perf_counter() - start_time))
    return statistics.median(durations)


async def measure_creations(node: Node, client: zoweave.AsyncClient) -> None:
    await client.open_agent("parent")
    path = "/v1/agents/parent/sub-agents"
    library = REPOSITORY / "clients/typescript/dist/index.js"
    program = ["node", "--input-type=module", "--eval", TYPESCRIPT_PROGRAM, str(library)]
    spawn = ["agent", "spawn", "parent", f"--count={SUB_AGENT_COUNT}", f"--node={node.directory}"]
    calls: dict[str, Callable[[], Awaitable[object]]] = {
        "HTTP": lambda: asyncio.to_thread(node.call_api, "POST", path, {"count": SUB_AGENT_COUNT}),
        "Python": lambda: client.create_sub_agents("parent", SUB_AGENT_COUNT),
        "a TypeScript process": lambda: asyncio.to_thread(
            subprocess.check_call, program, env=node.environment
        ),
        "the command line, on the Rust library": lambda: asyncio.to_thread(run_zoweave, *spawn),
    }
    for name, call in calls.items():
        print(f"| {SUB_AGENT_COUNT} sub-agents, {name} | {await measure_median_ms(call, 3):.0f} |")
    duration = await measure_median_ms(lambda: client.create_sub_agents("parent"), 50)
    print(f"| 1 sub-agent, Python | {duration:.1f} |")


async def measure_chains(client: zoweave.AsyncClient, recipient: str) -> None:
    senders = [await client.open_agent("root")]
    for _ in range(4):
        senders += await client.create_sub_agents(senders[-1].name)
    for link_count in (0, 1, 4):

        async def send_request(sender: zoweave.AsyncAgent = senders[link_count]) -> None:
            await sender.request(recipient, "x")

        await send_request()
        duration = await measure_median_ms(send_request, REQUEST_COUNT)
        print(f"| Request with {link_count} links | {duration:.2f} |")


async def measure_revocations(client: zoweave.AsyncClient, recipient: str) -> None:
    await client.open_agent("organization")
    delegate, durations = await client.open_agent("delegate"), []

    async def send_until_refused() -> None:
        with contextlib.suppress(zoweave.DeliveryError):
            while True:
                await delegate.send(recipient, "x")

    async def revoke_delegation() -> None:
        revocation = client.revoke_delegation("organization", delegate.address)
        await asyncio.gather(revocation, send_until_refused())

    for _ in range(REVOCATION_COUNT):
        await client.issue_delegation("organization", delegate.address)
        await delegate.send(recipient, "x")
        await asyncio.sleep(0.5)
        durations.append(await measure_median_ms(revoke_delegation, 1))
    print(
        f"| Revocation, until the sender learns of a refusal | {statistics.median(durations):.1f} |"
    )


async def main() -> None:
    print("| Operation | Median, ms |\n|---|---|")
    with run_node_pair() as (node, recipient_node):
        async with (
            zoweave.AsyncClient(node.url, node.token) as client,
            zoweave.AsyncClient(recipient_node.url, recipient_node.token) as recipient_client,
        ):
            recipient = await recipient_client.open_agent("recipient")
            recipient.serve(echo_payload)
            await measure_chains(client, recipient.address)
            await measure_revocations(client, recipient.address)
            await measure_creations(node, client)


if __name__ == "__main__":
    asyncio.run(main())
