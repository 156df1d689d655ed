# Review of the removed round trips, the inline syncs and the changed checks

A model that wrote none of these changes tried to break them, and compared them with the promises of 0.3 (`8e19ad32`). The verdicts are model-labelled.
It found [57.1](bugs/57.1-closed-links-keep-buffers.md), [57.2](bugs/57.2-first-message-sealed-for-revoked-key.md) and
[57.3](bugs/57.3-cosigners-restore-fails-crashed-nodes-mail.md). The last two are cases in which 0.3 did better. The other trials were throwaway tests.

## Popular agents

96 simulations crossed an emergency rotation with a silent or one-way link, and with a crashed, paused or deposed home hub. They ran with and without warm links,
the broadcast and a listed recipient. Every message was delivered after the faults ended, and the checker found nothing. Only a silent link changed the key of the first copy.

Among 12 hubs that lasted under 50 ms, because the broadcast takes another path. Among 40 hubs with the whole group cut off, it lasted for 50 to 65 s.
A first attempt at that case with 12 hubs showed nothing, probably because the partition also stopped the sender's group.

An entry now needs a recent frame on its link. The table has the mean handler latency in ms from `crates/sim/examples/areas.rs`, with one value per seed.

| Longest silence | Before the faults | After the kill | Exposure after a partition |
|---|---|---|---|
| 0 s, which disables the list | 157 | 137 | None |
| 1 s | 149 | 129 | 1 s |
| **5 s** | **141, 139** | **121, 120** | **5 s** |
| Any | 139, 137 | 117, 116 | A minute |

The p99 was 474 or 475 in each row. With 1,000 hubs most links are silent for longer, so more of the gain is lost; that is not measured.
Keepalives every 5 s would keep it, at up to 200 a second per hub.

By reading the code: the cache holds at most 8,192 entries of 12 KiB, and no entry keeps its frame's buffer. Replacing a link's route also discards the entries.
Seeds 3771 and 13419 at `ec8c4fc0` reported a missed withdrawal. Both listed a notice that was signed after the whole group had lost later tips, which P1's own check judges.
No trial restored the recipient behind a silent link, so `outcome_unknown` and `peer_restored` from a stale entry are untested. They are those of a stale pin.

## Views and warm links

| Trial | Result |
|---|---|
| One cosigner, or two outsiders, report a false view | No delay |
| Two cosigners or the home hub report an old view | 30 ms and 0.5 s |
| They report the highest view number | The group's mail stops. That takes two dishonest cosigners or a dishonest home hub, and 0.3 also took unasked reports. |
| The home hub is killed or stopped, and restarts beside a paused hub | Mail waits for at most 56 ms. |
| The acting primary dies 0.2 s after that restart | At most 0.36 s |
| A hello with a hub's key and another process id, while a hub is dead | Four hellos in ten minutes |
| The home hub loses power and is back within 0.1 s | Up to 5 s. No failover occurs, and an idle node notices the dead link at its next keepalive. Not compared with 0.3. |

## Mailbox barriers and credentials

A canceled request was offered equally often with `is_mailbox_empty` and with that flag cleared: 36 cases of 12 seeds each, with the worker's node, its hub, the path or the sender down,
the sender's clock off by 20 s either way, and 500 KB before the cancellation. The only offers had their cancellation in transit, as in [5.2](bugs/5.2-canceled-task-starts.md).

A log of 16 emergency events adds 7,247 bytes to an envelope, 79 more than the window reserves. A payload of 16 MiB arrived with it, and so did 3,000 simultaneous first contacts.

## Inline syncs

`strace` injected faults into `fdatasync` on the main thread alone, at a sending node, a hub and a receiving node: a stall of 12 s, the same with `SIGTERM` or `SIGKILL`, `EIO`, `ENOSPC` and `EINTR`.
In all 18 cases each accepted message arrived once, and no agent recovered. The sending node accepted nothing during its stall or after `EIO`, and `/healthz` answered within 2 ms during a stall.
`EIO` ends the process with 1. `SIGTERM` takes effect when the sync returns. No power was lost, so the receiving side's durability rests on the simulator.

## Changed checks

| Change | Verdict |
|---|---|
| The exemption for a lost entry needs a majority's rollback, instead of the primary's or the backup's | Narrower overall, but it newly covers 57.3. It also does not require that the primary restarts, as the guarantees do. |
| The exemption for a hidden rollback needs the primary and a majority, instead of the primary and the backup | As in the limit that 0.3 stated. |
| The guarantees let any member whose log a new primary reads hide a restore, instead of the primary and the backup | A weaker promise, which follows from the quorum log. |
| `has_suspected_quorum` also counts a later, smaller group | It explains an alert, and excuses no loss. |
| `c9e18bfc`, `726f0710` | As strict, and stricter. |
| `ec8c4fc0` | It narrows a check that 0.3 did not have. |
| An eighth scenario shared the 420 seeds | Weaker, and since raised to 480. |
| `message_cost.rs` | It no longer asserts that the number of prompt followers returns to three, or that a silent member is left out. The rollback counter now goes to all members. |
| `timeout_grows_with_a_starved_hubs_delays_and_shrinks_afterwards` | It isolates the hub instead of pausing it, and starts at 250 ms instead of 700. Such pauses now cause a failover, by design. |
| The tests of skipped, evicted and expired updates | They assert the transcripts' new behavior. |
| The audit's checks and the scenarios' expectations | Unchanged |

## Two failing seeds

Seed 1000000000658 at `52086196` is [33.6](bugs/33.6-expired-import-fails-retry.md): a recovered sender's `retry` reuses an expired key, and the restored recipient has only the imported claim.
The checker has no exemption for it, so sweeps can still report it.

Seed 530554 at `0d1640c5` was the driver's mistake. After all stores had lost the agent, the driver moved the empty node to another hub, and later created the name there.
An identifier depends on its first hub. The driver now moves the node back first, and still requires the original identifier. With that change the seed passes at its commit.
