# A review of access lists in the log, and of the scheduled upgrade

A model that had written none of it reviewed [access state](access-state.md), the [scheduled upgrade](scheduled-upgrade.md) and four smaller changes, for 45 minutes.

## Access lists

All three cases that were weaker than 0.3 were real. Each was reproduced in the simulator. That 0.3 withstood them is from its source and documents, since the simulator cannot run it.

| Case | What 0.3 did | Bug |
|---|---|---|
| A dishonest primary deletes an entry | The node also wrote to two cosigners. An acting primary could not change those copies, but the home hub could, by issuing the invitation again. | [86.1](bugs/86.1-primary-deletes-access-entries.md) |
| A node reaches only its primary, just after the upgrade | The primary relayed reads from a majority. | [86.2](bugs/86.2-node-misses-rule-behind-primary.md) |
| A thief writes to the group that the node has left | It applied no rule of a former list. | [86.3](bugs/86.3-former-group-lifts-block.md) |

Authorized deletions were the first idea for 86.1. They do not help against a primary that confirms a write and never stores it, so the direct copies returned instead.

Their first version failed `replaced_secret_lifts_no_block_at_hubs_that_missed_the_replacement`. A member answered before the log, with a thief's `KeyGeneration` entry and without the secret's revocation,
and the node followed it. Such entries now wait for the log.

What remains weaker than 0.3:

- After 86.3, a thief with the node's invitation still gains if no login names the new group within 30 s of the first read, or if that group lacks the revocation too.
- A restored node of 0.3 joined all members, and so refreshed each one's copy. Now only the standby members get one.

The status 202 of `POST /v1/access-rules` breaks nothing of 0.3. Its three libraries accept any status below 300, and its documents name none for this call. Its command line set a rule at a node whose hubs were down, and exited with 0.

### Exemptions

Both were wider than their reasons. Neither required a restore of the rule's node, so a node could have dropped a rule from its own store unnoticed. `RuleLostByMajority` also counted hubs that had been removed before the rule.
Both are corrected. `RuleLostByMajority` still counts the hubs of any group, which matters only with over six hubs. `RuleLostByUnnoticedRollback` still ignores whether the change of the key preceded the read.

### Checks

Seeds 0 to 1,999 pass with the narrower exemptions; 7 use `RuleLostByMajority`, and none the other. Of 200 seeds in each of seven other profiles, two failed in checks of drains and delegations, in ways that had been seen before this change.
The time of a start was not measured again, and the figures in [access state](access-state.md#measurements) precede the member copies.

The new frames shifted the timing of two unrelated tests. One waited for too few forks. The other exposed a cycle in channels: with every third envelope lost, a probe, a request and a lost answer repeated for ever.

## The scheduled upgrade

No restore, crash or failover was found that runs a handler twice or revives a key. These cases were traced in the source only:

| Case | Why it is safe |
|---|---|
| The primary is rolled back while it is down at the switch | It has no predecessor, and states its position only after it has compared its rollback counter. A low counter drops the inherited log. |
| The same, by less than the counter's second | The proposer would take that log for the backup's equal. But the nodes stop 15 s earlier, so only a late node has reports in that second, and it must then be restored too. |
| An old directory returns with its schedule | After the time it runs no predecessor. Before it, 0.3 cannot catch up without its peers, and so passes on nothing. |
| A late hub switches with a predecessor | It resembles a running hub after a partition. Its inherited log counts only for the majority's last view. |
| A crash between the snapshot and the removal of the schedule | The next start repeats both. |

The forwarding of commands let the service's user run a program as root ([86.4](bugs/86.4-root-runs-services-binary.md)).

Deleting `upgrade` does not cancel the switch of a running process, which keeps the last time that it has read. Only `upgrade postpone` does. The service units and containers were not run.

## Smaller changes

| Change | Result |
|---|---|
| Successor proofs, resumable attachments | Read only; no fault found. A proof is bound to the process, and a tie of ranks includes the process id. |
| A restored hub in a group that it joins later | Read only. Each later restore clears the rows. A hub that returns to a group which it left before the file's `former_groups` counts as intact if its backup precedes that membership; 0.3 counted it as restored. It then resembles a new member. |
| `accept_files` | With the Python library of 0.3 on real processes, a file in an intermediate update fails the task as `no_consumer`. The guess that it would be skipped silently was wrong. A file as the result raises `KeyError` ([86.5](bugs/86.5-task-result-shows-file-to-old-client.md)). |
| A standby's copy meets a damaged row | Read only; no fault found. The standby never becomes synchronized. |

## The test of paced logins

At 077428df it allowed fewer than 1,875 attached agents 2 s after a slowdown. Its replacement was less strict: it passed a run in which 1,588 had attached after 250 ms, and 52 more followed every 195 ms.
The slowdown began at a status query's answer, by which time 584 to 1,024 agents had attached. The bounds of 587 and 1,112 fitted a few seeds: a run that kept the window and the pace had 607 logins in the first 250 ms.

The slowdown now begins at the first answer to a granted login. The bound of 1,875 is back, for 2.25 s. The window of 512 is checked at each grant, from the frames, and the bound of 600 paced logins stays.
