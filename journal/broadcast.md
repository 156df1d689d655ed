# Broadcast: a tree, direct fan-out, or both

Every hub must learn of every rotation. The time that takes is `revocation_ms`. An idle hub's links may grow only with
the logarithm of the hub count, and a hub may receive each body at most twice on average.

## Three designs

| Design | Commit | Rule |
|---|---|---|
| Tree | `6b62176` | A base-4 spanning tree per origin, over the neighbor links |
| Direct | `da22d2c` | The origin sends to every hub, and dials if it must |
| Combined (kept) | `e6024d4` | The origin sends urgent bulletins over the links that are open anyway, and the tree reaches the rest |

In all three, neighbors offer each other ids and fetch what is missing.

`crates/sim/examples/broadcast.rs` runs the real hub code in virtual time, with 70 to 80 ms per hop. The node's hop to
its hub is included, so 150 ms is the minimum. Each cell is the p99 in ms until a hub has the rotation, over five
origins. An idle origin has only its persistent links; a busy one has a link to every hub. A killed hub closes its links,
and a silent one has lost power.

| Hubs | Failed | Tree | Direct, idle | Direct, busy | Combined, idle | Combined, busy |
|---|---|---|---|---|---|---|
| 40 | none | 315 | 313 | 160 | 309 | 158 |
| 40 | a tenth, killed | 382 | 311 | 161 | 401 | 161 |
| 40 | a tenth, silent | 415 | 314 | 160 | 414 | 159 |
| 200 | none | 392 | 313 | 161 | 388 | 160 |
| 200 | a tenth, killed | 458 | 314 | 159 | 450 | 161 |
| 200 | a tenth, silent | 496 | 316 | 161 | 488 | 160 |
| 1,000 | none | 466 | 315 | 160 | 463 | 157 |
| 1,000 | a tenth, killed | 552 | 315 | 161 | 549 | 161 |
| 1,000 | a tenth, silent | 628 | 316 | 159 | 630 | 160 |

| 1,000 hubs, none failed | Tree | Direct, idle | Direct, busy | Combined, idle | Combined, busy |
|---|---|---|---|---|---|
| Links that one rotation opens | 0 | 972 | 0 | 0 | 0 |
| Bodies per hub | 1.56 | 1.33 | 1.00 | 1.58 | 1.00 |
| Bodies from the busiest sender | 40 | 1,012 | 999 | 40 | 999 |

Direct fan-out is fastest, and dead hubs do not affect it. But one rotation per hub connects all pairs of an idle
federation, and a hub that rotates 100,000 agents would upload each of them 999 times. Its idle times are also too good:
a simulated dial takes one round trip, and a real one two. The combined design is as fast as direct fan-out wherever
there is traffic, and traffic is what makes a node pin an agent. A byte rate hands mass rotations to the tree. It costs a
bitmap of up to 125 bytes per copy, without which every hub would get a second copy.

On 40 machines with round trips of up to 300 ms it gave `revocation_ms.p99` = 278 ms.

## The offers cost more than the bodies

We had watched the bodies, because the target names them. Then 1,000 real hub processes shared 32 cores, and ten
rotations a second raised `revocation_ms.p99` from 18 ms (at 200 hubs) to 1,300 ms. The simulator had shown one cause
all along: 21 frames per hub and rotation, of which 20 were offers of an id that the receiver already had. Each frame
wakes a process, and a wake-up costs more than the bulletin's signature check.

Now only a hub's four most distant neighbors offer at once, and the others once a second. A subtree is a contiguous part
of the ring, so the near neighbors are the ones that miss a bulletin together with the hub.

| 1,000 hubs | Before | After |
|---|---|---|
| Simulated, idle: bodies per hub | 1.58 | 1.28 |
| Simulated, idle: p99 with none failed, a tenth killed, a tenth silent | 463, 549, 630 ms | 463, 631, 712 ms |
| Simulated, busy: p99 | 157 to 161 ms | 160 to 161 ms |
| Real processes on 32 cores: `revocation_ms.p99` | 1,300 ms | 920 ms |

That gained less than we expected. Our next guess was the sync that follows each stored bulletin, 10,000 a second on one
disk. It was wrong, at least at 250 hubs on 8 cores: with all data in memory, `revocation_ms.p99` only fell from 74 to
63 ms. What remains is that every rotation wakes every hub, and here 31 hubs share each core.

That explanation was incomplete. Counting wake-ups at ten rotations a second gave 10 for the bodies, still 36 for offers,
and three for each sync. Distant neighbors now offer at most twice a second, and near ones after 5 s, or after 1 s if they
had to fetch. With 1,000 hubs on 8 cores, 1.5 rotations a second then took 1.2 cores instead of 2.4. We also let writes
that no output waits for stay unsynced for 1 s instead of 100 ms. The next run took 2.0 cores, so single runs vary widely.
