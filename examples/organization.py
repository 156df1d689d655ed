"""Agents that act for a company. Usage: organization.py [SUPPLIER_ADDRESS]

Without an argument, it serves quotes that name the requester's company.
With one, a buyer and its short-lived sub-agents ask for quotes in the name of Acme.
"""

import asyncio
import sys

import zoweave


async def quote_price(request: zoweave.Message) -> str:
    # The node has verified each link, so the last delegator identifies the company.
    company = request.delegators[-1] if request.delegators else "no company"
    return f"{request.payload} for {company}: {len(request.payload)} euros"


async def ask_for_quotes(client: zoweave.AsyncClient, supplier: str) -> None:
    acme, buyer = await client.open_agent("acme"), await client.open_agent("buyer")
    print("Acme is", acme.id)
    await client.issue_delegation("acme", buyer.address, ttl=86_400)
    parts = ["bolts", "washers", "springs"]
    sub_agents = await client.create_sub_agents("buyer", len(parts), ttl=60)
    for sub_agent, part in zip(sub_agents, parts, strict=True):
        print((await sub_agent.request(supplier, part)).payload)

    await client.revoke_delegation("acme", buyer.address)
    # The revocation reaches the supplier's node within a second.
    await asyncio.sleep(1)
    try:
        await sub_agents[0].request(supplier, "nuts")
    except zoweave.DeliveryError as error:
        print("After the revocation:", error.reason)


async def main() -> None:
    async with zoweave.AsyncClient() as client:
        if len(sys.argv) > 1:
            return await ask_for_quotes(client, sys.argv[1])
        supplier = await client.open_agent("supplier")
        print(supplier.address, flush=True)
        await supplier.serve(on_message=quote_price).wait_closed()


asyncio.run(main())
