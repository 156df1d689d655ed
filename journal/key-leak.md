# A key leak at the peak

## Problem

A hub's 150,000 agents make emergency rotations at 2,500 a second, under 4,500 messages a second, and the hub is restored meanwhile (`scenarios/limits/key-leak.toml`).
Required are a `revocation_ms.p99` of 2 s, and a p99 of 5 s for its mail. Only the home hub signs notices, so an agent that rotates during the outage gets no mail until that hub returns.

## Where the time went

Rotations alone were no problem: mail had a p99 of 0.1 to 0.3 s until the restore. Afterwards four queues formed.

| Queue | How we knew |
|---|---|
| The catch-up took 7 to 9 s. | Call graphs of the restored hub's thread gave its pulls 11%. Their share of a step was fixed, and steps had become long. |
| A third of that thread verified signatures. | A step had about 30 logins, and the workers took only batches of 64. |
| 10,000 agents **recovered**, which ends their tasks. | Their logins waited over 500 ms, so their rotations went through the cosigners. That costs more, and so fed itself. |
| An agent that lacked a notice waited for the failback, and then behind 20,000 idle ones. | Every long wait ended at the same instant, 5 s after the failback. The paced enrollments skipped exactly the agents without a notice. |

## What each change gained

A scaled copy on 16 cores of a busy machine, one run each: 40,000 agents, the same rates, and an outage of 3 s in a run of 26 s.

| Build | Catch-up, s | Handler: p99; longest, s | Revocation p99, s | Recoveries |
|---|---|---|---|---|
| Before | 6.9, 9.0 | 10.1; 14.9 and 9.4; 14.8 | 2.7, 1.1 | not counted |
| Pulls get half of a busy step, workers take batches of 16, and a returning hub first signs the notices that mail waits for. | 4.8 | 4.8; 13.6 | 2.5 | 10,305 |
| And [resumed sessions](node-sessions.md), and [a thread for the machine](several-cores.md) | 5.7 | 5.7; 13.8 | 1.9 | 0 |
| And idle agents without a notice yield: 128 enrollments per node at a time, and a grant after the failback. | 4.6 | 2.3; 8.6 | 0.57 | 0 |

We did not separate the three changes of the second row.

**At full size the targets are missed.** Three runs on 32 cores had a revocation p99 of 0.54, 4.6 and 0.90 s, and their mail a p99 of 5.5, 6.9 and 6.2 s ([peak-load.md](peak-load.md)). The outage there lasts 5 s.

## Not built

- **A failback before the catch-up ends.** The recovering hub would then carry all mail too.
- **No recovery for a detached emergency rotation whose process was attached.** It looks as safe as a rotation on a link that has died silently. Resumes removed the need.
- **Notices from an acting primary.** Peers would have to trust a second signer, and P1 rests on the home hub's signing last.

## What remains

A rotation during the home hub's absence returns with `witnessed: false`, once the group stores it. That is true, and the old key is revoked by then. The lab counts it as an infinite `rotation_ms`.
A few messages still wait for the failback; we did not trace them.

## Wrong guesses

- **The pulls never converge while buckets change.** They needed only a second of CPU time, and did not get it.
- **`emergency-rotations.toml` had regressed,** with a revocation p99 of 290 and 1,980 ms. Those hosts were short of CPU. On a quiet one, 460 rotations in 55 s of that deployment had 17, 14 and 50 ms, and 0.3 in alternating runs 18, 11 and 16.
