"""Three agents bid in one channel at the same time, and each computes the same winner.

Usage: auction.py
"""

import asyncio
import secrets

import zoweave

BIDDER_COUNT = 3


async def bid(bidder: zoweave.AsyncAgent, address: str) -> None:
    channel = await bidder.join_channel(address)
    await channel.post({"price": 100})
    bids = []
    async for post in channel.follow_posts():
        bids.append(post)
        if len(bids) == BIDDER_COUNT:
            break
    # The prices are equal, so the channel's order decides.
    winner = max(bids, key=lambda post: (post.payload["price"], -post.index))
    print(f"{bidder.name}: {winner.author} wins with post {winner.index}")


async def main() -> None:
    async with zoweave.AsyncClient() as client:
        auctioneer = await client.open_agent("auctioneer")
        bidders = [await client.open_agent(f"bidder-{number}") for number in range(BIDDER_COUNT)]
        channel = await auctioneer.create_channel(
            f"lot-{secrets.token_hex(4)}", members=[bidder.address for bidder in bidders]
        )
        await asyncio.gather(*(bid(bidder, channel.address) for bidder in bidders))

        late_channel = await bidders[0].join_channel(channel.address)
        await channel.change_members(remove=[bidders[0].address])
        try:
            await late_channel.post({"price": 200})
        except zoweave.ApiError as error:
            print(f"a removed bidder gets {error.code}")
        await channel.leave()


asyncio.run(main())
