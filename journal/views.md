# Views and failure detection

## Problem

A restore takes an operator minutes. With a hub away for 60 s, its agents waited up to 78 s. Another member has to serve the group,
and the group has to agree on which, although any member may come back from a backup.

## A pre-vote for every proposer

The design asks the voters to probe before a takeover. We run that step for every proposal, the primary's own too. Without it, a
primary that loses its backup and its majority promises itself a higher number, and then cannot resume when only the backup
returns. A home hub that is cut off would likewise raise its number for ever, and depose the acting primary on its return. The step
costs one round trip and no sync, and its answers are the candidates for the backup.

## The link identifies the process

A vote counts only if the same process answers again. We first planned process ids in each reply. A link reaches one process, and a
suspension drops all links, so it is enough to abandon the proposal when a voter's link closes.

## Heartbeats only from a member that could take over

| Option | Idle cost per group | A paused backup is noticed |
|---|---|---|
| Heartbeats in both directions | 8 frames a second, always | Within the timeout |
| **From members that a node has joined; the primary times its reports** | The same, but none for a group without nodes | One timeout after the next report |
| Only when a node complains | None | After two timeouts, for the primary too |

The last misses the goal of 1.5 s for a paused primary. With the second, the first claim after a backup's pause waits for a second.
The primary has since come to probe a silent backup too; see [view-change-time.md](view-change-time.md).

## Failback without a turn as the backup

In the design a returned home hub becomes the backup, and then takes over. That is two view changes, and in between the group's only
complete log is on one hub. A home hub's old log is no view's source, so it can copy the acting primary's without any role. It then
proposes directly, step 2 copies what has changed since, and the acting primary becomes the backup with an equal log.

## Level-triggered flushes

A member has no timer table. Each flush derives what to do from the state, and each deadline that it tests schedules the next flush.
Requests stay in one list until they are answered or canceled, and are sent again when a link reopens. A lost frame, a refusal and a
timeout thus need no code of their own in the catch-up, the proposal, the copy or the replication.
