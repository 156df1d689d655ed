# Review of standby nodes

A model that wrote none of the code listed the promises, compared the code with the model-checked rules, and then ran real processes. The replication
core held. Every loss was in a rule that the model does not have: the group's restore, the first term, and the operator's commands.

## Promises and results

| Promise | Result |
|---|---|
| While a member keeps its disk, no message, task or file is lost, fails or runs twice, no agent recovers, and `takeover` is the only alert. | Held under load, in the libraries. `zoweave send` failed ([71.7](bugs/71.7-send-command-fails-in-takeover.md)). |
| A revoked token stays revoked, a new one works, and a block stays. | Held at the active replica. Not at a former one ([71.5](bugs/71.5-former-active-stays-ready.md)), nor for a command that spans two takeovers ([71.6](bugs/71.6-token-command-confirms-lost-change.md)). |
| A former active replica releases no commit. | Broken after a group restore: a handler ran twice, without an alert ([71.1](bugs/71.1-former-active-rewrites-register.md)). |
| Only a member takes a term without an operator. | Broken by a rolled-back founder mark, which lost a message ([71.2](bugs/71.2-founder-mark-forces-term.md)). |
| `promote` is refused while a synchronized replica runs. | Broken if that one had restarted ([71.3](bugs/71.3-promotion-discards-later-store.md)). |
| Terms increase, so clients keep working. | Broken after a restore of the group and the node ([71.4](bugs/71.4-promotion-repeats-term.md)). |
| A load balancer can follow `/readyz`. | Broken while idle (71.5). |
| A copy of a replica's directory raises `clone`. | Held for the active one's copy, which also makes the standby copy again and again. A standby's copy raised nothing at the node. |
| A full disk loses nothing. | A full standby left the set within 0.5 s, and returned once it had space. A full active replica refuses sends and does not hand over. |
| The runbook works as written. | Yes, including a restore from `data/replaced`. It lacked the steps after a group restore and after the removal of one of two replicas. |

## The runs under load

Three hubs and two nodes ran as debug builds behind TCP proxies. A Python and a TypeScript application used the replicated node, and a Python one the other. Each sent about 55 messages a second,
with a task every 25th and a file of up to 3 MiB every 150th. A loop ran `zoweave send --wait`. Each recorded its calls, outcomes and handler runs, and a script outside the project's checkers required
exactly one run and a success for each, the tasks' updates in order, and the files' digests.

Before each fault came a token's creation or revocation, a block, a rotation or a new rotation secret. The faults were drawn from: kill, SIGTERM, pauses, partitions (both ways, one way, flapping), an emptied disk,
a rollback in place of data and secrets, a restore, all replicas down (also with one emptied or rolled back, and during a copy), and a hub's kill or restore.

| Code | Replicas | Faults | Takeovers | Library messages, tasks and files | Failed, lost or repeated | `zoweave send` failed |
|---|---|---|---|---|---|---|
| Before | 2 | 10 | not counted | 7,559 | 0 | 1 of 75 |
| Before | 2 | 40 | 25 | 33,848 | 0 | 2 of 292 |
| Before | 3 | 36 | 27 | 34,250 | 0 | 3 of 256 |
| After | 2 | 41 | 29 | 34,806 | 0 | 1 of 366, before the last part of 71.7 |
| After | 3 | 43 | 27 | 35,000 | 0 | 0 of 356 |
| Final | 2 | 32 | 23 | 20,802 | 0 | 0 of 219 |
| Final | 3 | 30 | 17 | 20,243 | 0 | 0 of 182 |

After the fixes, 1,500 simulator seeds with replicas and the audit's `replicas` scenario pass.

## Where the code differs from the model

| Difference | Finding |
|---|---|
| The copy has no snapshot. | No fault found. Rows and commits share one ordered stream, and the ledger's accounts are rows. |
| A removed standby returns without a copy. | No fault found. Its stream has no gap, and its old request fails on the revision. |
| A replica sets its store aside before the copy, and not after. | One flipped bit in rows that the active replica had not read ended it as soon as a restarted standby copied them, and again at each of three restarts. The standby had left the set, so nobody took over. Its intact store was in `data/replaced`. This is open ([71.8](bugs/71.8-copy-ends-damaged-active-replica.md)). |
| Secrets | No fault found in the stream. The commands were at fault (71.6). |
| Replies that do not wait | Status, lease renewals, confirmed offers and downloads. The protocol page now names them. |

Wrong guesses: a restored group does not return an old register, since it starts with an empty log. A paused replica cannot show 71.1, since it reads the takeover from its socket when it resumes.

## Seen and left

- A snapshot from before the first standby starts as a node without replicas. It is detected as a clone, and the agents rotate.
- With three hubs and one down, the agents attach after a takeover only once it returns, as after any restart.
- `node backup` at a replica that left the set succeeds, with today's date and old data.
- A removed standby raises no alert. Only the metric and `doctor` show it.

## Not checked

Separate machines and real power loss, memory snapshots, clock skew between replicas, the gateways, the Rust library beyond the command line, a real load balancer, agents at several hubs,
more than three hubs on real processes, the order of messages, redelivery and suspended tasks, stores above 250 MB, upgrades, and a thief. The model was not extended to the new rule of 71.1,
and the scripts of these runs are not in the repository.
