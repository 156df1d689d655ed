# The recipient's work per message

## Problem

A saturated recipient's main thread takes 50 to 60 µs per message of 1 KiB, with 1,250 Zipf senders and recipients. The inbox has 45% of that: recording 14,
claiming 10, offering 8 and settling 13. Opening envelopes takes 9%, and the allocator 13%. No function of the inbox has over 2%, and most of the time is cache misses.

## Method

The machine had a load of 100 to 200 on 32 cores, and no hardware counters. Totals of one binary then varied by 25%. So each change was built by itself, and judged by
its functions' share of 6,000 to 12,000 samples of the main thread, at 9,000 messages a second.

| Change | Share before | After | Kept |
|---|--:|--:|---|
| Build no selectors without access rules | 1.2% | 0.0% | Yes |
| Compare a known notice's bytes instead of hashing them. It costs up to 19 MiB in a full pin cache. | 2.6% | 0.6% | Yes |
| Check admission once, and bound the ledger's three accounts by the top one | 2.8% | 1.0% | Yes |
| Hash the contexts of claim digests once | 2.0% | 1.4% | Yes |
| Box the streams, and reuse empty ones | 2.3%, and 14.1% in the allocator | 3.2%, and 13.0% | No: the box adds a cache miss |
| Skip the lookup of a message whose sender has none unfinished | 2.6% | 2.4% | No: within the noise |

The kept changes remove about 5% of the samples. **The total does not show that.** In eight simultaneous pairs at 4,000 a second, it changed by −13%, −2.5%, −1.7%, −1.4%, −0.8%, 0%, +0.4% and +3.8%.
In six saturated pairs it changed by −16%, −3.8%, −2.8%, +6.8%, +6.9% and +7.9%, and the side with the higher rate always won. A removed cache miss probably moves to the next reader of that line.

## The finished record

A record's entry in the expiry index repeated both identifiers, since entries sort by time. An agent's distant entries within 65 s now share one time, so prefix
compression omits the identifiers. With 60,000 messages among 200 × 200 Zipf agents, a backup grew by 165 B per message instead of 193 B. Those messages came in batches with one expiry each, and
within 14 s. Sparse traffic saves less. An unfinished message is checked once more.

## What stands in the way

None of these was built, so the figures are estimates from the profile.

| Step | Gain |
|---|---|
| Keep decoded rows in memory from the claim to the settlement | Under 1%: decoding takes 1% each time, and a decoded row has twice as many cache lines |
| Write a message that is recorded and claimed in one step once | 2% |
| Store a notice once per sender instead of with each body | 1%, and 420 to 690 bytes of each body's write |
| Prune records by a periodic scan instead of an index, and drop their hub's identifier | About 70 B per record, and no random read per message once records leave the page cache |

Beyond these the inbox needs more cores, not less work. [Its split](inbox-split.md#what-shards-would-share) lists what shards would share.
