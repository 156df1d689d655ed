# One hub publishes for all

## Problem

With 1,000 hubs, 208 emergency rotations a second came from hundreds of origins, each alone in its bulletin. On separate machines that cost every hub 0.21 ms
and 4.6 packets per rotation, and doubled the federation's packets. From 40 to 1,000 hubs, a hub's CPU time per message may grow by a quarter, and a revocation may take 1 s.

The limit is the work per event that any design has: 400 bytes received and passed on, a hash, a share of a row and an index entry. We estimate 5 µs.
Everything else was paid per bulletin: a frame, its acknowledgement, a signature check of 40 µs, two rows, and an id in the offers of 20 neighbors.

## Options

Only the last was built. The others' figures are arithmetic, for 1,000 hubs.

| Option | Frames received per hub and second | Verdict |
|---|---|---|
| Direct copies, as before | 208, and their acknowledgements | One crossing between areas. |
| Batches per neighbor along each origin's tree | about 43 | The upper levels' links carry too little to batch, and each of five hops adds its wait. |
| All-gather in ticks, one neighbor per tick | 20 | Ten ticks of 50 ms come on top of ten network delays. |
| One shared tree for the origins' own bulletins | 8 | Each still needs its signature check, rows and offers. Checking lazily lets a forger use up another origin's quota. |
| **One hub signs everybody's rotations as its own bulletin** | 8 | Signatures, rows, ids and frames all shrink together, and no receiver changes. |

The last needs no new trust, because cosigners already knew when another hub's bulletin **covers** a rotation. The home hub now applies the same rule to the aggregator.
Cosigners submit too, so their timeouts did not have to grow: an aggregator ignores what it has published.

Three attacks shaped the rules. An aggregator could drop submissions, which costs the timeout of 1 s. It could publish and then exhaust its quota at other hubs, so
the submitter checked again after a minute, which [a review](scale-review.md#aggregation) has replaced. A submitter could have false events stored under another hub's name, which a byte rate and one version per event bound.
That rate lets a dishonest hub place about 1.4 GiB per retention beside its own 1 GiB.

Only federations of more than 129 hubs aggregate now ([93.3](bugs/93.3-hub-misuses-aggregation.md)). The runs below with 121 and 128 hubs precede that.

## Results

`crates/sim/examples/rotation_storm.rs` runs the hubs' code in virtual time, in three areas with round trips of 80, 230 and 300 ms and with 1% of the pairs cut.
5% of the hubs are down for 5 s and then restored. A revocation lasts until 15 random hubs have it. Each row is one run, at 208 rotations a second.
Frames are those of the broadcast between hubs, without acknowledgements.

| Hubs | Build | Bulletins/s | Frames per hub and second | Revocation p99, ms: steady | During the outage |
|---|---|---|---|---|---|
| 200, all linked | Before | 211 | 220 | 155 | 156 |
| 200 | Aggregated | 8 | 23 | 433 | 434 |
| 1,000, few links | Before | 240 | 262 | 606 | 620 |
| 1,000 | Aggregated | 9 | 20 | 563 | 564 |
| 1,000 | The same without area hints, and so with an unsorted ring | 10 | 30 | 819 | 808 |
| 1,000 | With hints, and a power loss instead of a kill | 9 | 20 | | 1,123; 50 of 1,040 over 1 s |
| 1,000 | And stalled parents are bypassed | 9 | 20 | | 1,101; 26 of 1,040 |

Where all links are open, a revocation thus takes about three times as long as before, but only while 16 groups rotate per second.
With 40 hubs and 8 rotations a second nothing changes: both builds had 17 frames and a p99 of 154 ms.

`scripts/scale/rotation_cost.py` samples real hubs outside the rotating groups: 128 hubs on 8 cores, 20 origins, two alternating runs.

| Added by 208 rotations a second | CPU per rotation, µs | Wake-ups per second |
|---|---|---|
| Before | 150, 136 | 276, 199 |
| Aggregated | 39, 35 | 111, 115 |

That is still seven times our estimate of the limit. What remains does not grow with the rate: offers, which are now most frames, a sync and a rollback counter per second.
A hub with mail pays for the last two anyway, and a federation of 40 pays for the offers. We left them, since they set the time of a repair.

## What else grew with the federation

| Finding | Change | Gain |
|---|---|---|
| A hub that started before its neighbors dialed every hub, because its disk check was still pending. | It waits for that check. | In a staggered start of 140 simulated hubs, one had 104 peers, and now none has 40. |
| All those hubs then sent it offers for as long as the links lasted. | `CancelOffers` | Up to 200 frames a second at such a hub, by arithmetic |
| A parent never bypassed a dead hub that the origin had sent a direct copy to, such as a cosigner. | It does, and a stalled one too. | The last row above |
| Every idle link woke each 5 s, and each echo cost a step. | Three ticks per keepalive, a status only when it changes, and a keepalive per 3 minutes among more than 129 hubs | 135 idle hubs with all links open, in one simultaneous run: 15.1 to 14.5 ms of CPU and 160 to 152 wake-ups per second. That would be about 5 ms with 2,000 links. |
| One hub with 100 rotations a second published 100 bulletins. | Ten a second, after a burst of ten | 128 rotations in 2.6 s take at most 38 bulletins. |

## A lagging hub

On separate machines, with 2,500 rotations a second at one hub, saturated cosigners closed their links about once a second, at the limit of unverified bulletins.
By our reading, a busy step gave verification 6 bulletins and publication 125 rotations, however long it was. The lagging hub also fetched what it had already queued, and paid for each copy.
Both jobs now have the whole budget of a step, a known copy is free, and an excess `Publish` is dropped and fetched later.

A copy of `key-leak.toml` with 48,000 agents and an outage of 3 s ran on 8 cores, twice for each build in turn. The later build also has other savings at the hub, so the gain is not this change's alone.

| | Revocation p50, ms | p99 | Mail's p99, s |
|---|---|---|---|
| Before | 620, 724 | 2,670, 2,320 | 17.4, 15.2 |
| After | 429, 466 | 1,210, **2,250** | 10.4, 13.5 |

The same budget may explain the 4.6 s in [key-leak.md](key-leak.md). We did not confirm that.

## On separate machines

With aggregation and the cheaper links, the hubs used 5.06 ms of CPU per message at 121 hubs and 6.45 ms at 1,000, in one run each and with slightly different builds. **That growth of 27% misses the target.**
The rotations added nothing measurable: 6.77 ms before them, while links were still opening. The revocation p99 was 717 ms at 121 hubs, and **22 s** at 1,000, where a starved machine collapsed.

At 121 hubs, 249 of 4,304 rotations returned unwitnessed. 212 of them were on the throttled machine, whose hubs logged that they were too slow. A hub that has handed over signs no notice,
so we attribute them to that, and the other 37 to the restores. We did not match single rotations. [That inference was wrong](scale-review.md#unwitnessed-rotations).

## Not done

- **Handshakes.** A pair of hubs still has two links, and each costs both ends about 1.5 ms once. At 1,000 hubs that is 3 s of CPU per hub in its first minutes.
- **A silent aggregator** costs each hub's first rotation of that minute 1 s. A lost parent costs its subtree up to 1.2 s until that link stalls.
- **A change of a primary** is reported by each member to every hub that has dialed it, so 51 restores cost each hub up to 600 frames.
- **The federation file and the popular agents** were only read, not measured again. We found no cost per step or per message in them.

## Wrong guesses

- **Leaving routine rotations to reconciliation** would save nothing once they share the aggregator's bulletins.
- **Syncs and counters per bulletin.** Neither existed: both were already limited to one a second.
