# Token streams

## Problem

200 tasks of 50 tokens a second should be at most 100 ms late on 3 cores. [The first measurement](task-transcript.md#measurements) had a p50 of 68 to 171 ms, on cores that other programs also used.

`benchmark_streams.py` now runs all hubs, both nodes, the worker and a Python requester on 3 cores of their own. The host's load was 70 to 120, and identical runs differed by up to 20 ms at p50.

## Where the time goes

A token waits up to 50 ms for its update, which then passes two clients, two nodes, two hubs and a confirmation. At about 4,500 updates a second the 3 cores were 93% busy:
hubs 30%, the worker 19%, each node 16% and the requester 14%. No function had more than 3% of the samples. Each task sent at its own time, so each process made a step and a sync for a few updates.

## Changes

One run each, from TypeScript with 200 worker agents and six hubs:

| Change | p50; p99; max, ms | CPU of all, % of a core | Of the hubs |
|---|---|---|---|
| None, twice | 60; 102; 129 and 64; 113; 131 | 279, 282 | 81, 84 |
| Acknowledgements every 100 ms | 50; 89; 120 | 263 | 71 |
| That, and updates leave at multiples of 10 ms | 48; 102; 136 | 203 | 50 |
| At multiples of 25 ms | 63; 101; 127 | 216 | 51 |
| At multiples of 50 ms | 66; 118; 137 | 220 | 53 |
| Multiples of 10 ms, acknowledgements every 40 ms, and chunks held for 50 ms | 67; 116; 143 | 238 | 58 |
| Held for 40 ms | 55; 101; 126 | 254 | 62 |
| Held for 30 ms | 77; 139; 165 | 283 | 71 |
| Held for 70 ms | 71; 130; 156 | 236 | 65 |
| Held for 50 ms, with the stores in memory | 55; 89; 115 | 205 | 46 |

The ticks and the paced acknowledgements save 15 to 25% of the CPU time. **No change lowered the delay by more than the noise.** We kept ticks of 10 ms and acknowledgements every 50 ms.
The hold now counts from a batch's first chunk instead of the previous update, which should make a sixth fewer updates at the same longest wait; it was not measured alone.

[performance.md](../docs/performance.md#clients-and-gateways) has the result, which also includes the cheaper reports and rows of the same day.

## What stands in the way

One agent's streams meet the target at p99, and about at the maximum. With 200 agents, each update needs its own call and confirmation, and the p99 is 70 to 131 ms.
Across 80 ms the network takes 40 ms and the hold up to 50, so the p99 is 131 to 151 ms. A shorter hold saturates the cores: an update costs about 0.6 ms in all.

The next step is a call and an envelope that carry the chunks of many tasks, with one receipt. The hold could then be 10 ms.

## Wrong guess

Six hubs in two areas gave a p50 of 177 ms with 200 agents and 325 ms with one. A group of six has no majority in an area of three, so each update waited for a confirmation across the delay, and an agent has
one call in flight. The benchmark now has four hubs per area. Such a federation really is that slow, and `doctor` warns of its far majority.
