# 4.9 A node and a majority of its group are rolled back in place (session log)

State: partly fixed

## Found by

An independent model that tested the documented limits on real processes.

## Symptom

A node returned to a snapshot together with both of two hubs, or four of six. A handler ran twice and a task continued, although the sender's
node had kept running.

## Cause

Only the group's members held the rollback counters, and all that had the latest one were rolled back.

## Fix

Nodes hold them too. A primary sends its nodes the signed counters of all its groups, and they return them when they rejoin. A catch-up without
`t` current members waits 1.5 s for that. A returned counter above the group's proves the loss, which is then handled as in 4.1. A dishonest node cannot
forge one, and after crashes alone no counter exceeds the hub's own.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `running_node_reveals_a_rollback_of_both_hubs` and `running_node_reveals_a_rollback_of_a_majority`,
which also requires that the rollback stays undetected without the counters.
`rollback_of_both_hubs_is_detected_without_a_running_node` and `rollback_of_every_host_is_detected` are expected to fail.

## Cost

A cold start takes 1.5 s longer. A busy hub sends each node one more small frame a second.

## Failed attempts and wrong guesses

Nodes stored their counters on disk. A restarted sender then revealed the rollback, and the first expected failure passed. But a counter of the lost history also outlived
the restore, when its node started after the hubs. At the next power loss of all hosts, with intact disks, the hubs took it for a new rollback and discarded
their logs. An agent that was created after the restore had to recover (`counter_from_before_a_restore_causes_no_recovery_after_a_later_power_loss`). The change was withdrawn.

A hub could raise its counter to each one that arrives late. That would not cover a node that first returns at the later power loss, for which counters would need a signed date. Neither was built.

## Replaced tests

Two scripted tests now drop the new frame, which had removed their trigger: `running_node_repairs_the_log_after_a_restore_of_every_hub` and
`delayed_login_of_a_dead_process_causes_no_conflict`. Their assertions are unchanged. For the same reason, the expected failure
`rollback_of_all_signers_that_leaves_no_evidence_is_detected` now restarts the surviving node.

## Remaining

A handler can run twice, and a task continue, if a node is restored while a majority of its group is rolled back in place, and no running node
of any member returns a later counter within 1.5 s of the last hub's start.

Without a survivor no fix exists. In history A, every process loses power at time T and starts later. In history B, the disks are
snapshotted at T, a handler runs, and the snapshots come back. Every process starts with the same bytes. A must process the waiting
message, and B must not. `node restore` does not separate them: in A the node can be restored from a backup taken at T, and its unclaimed mail must still be processed.

A survivor that is stopped or cut off changes nothing: give both histories a sender that never returns, and the others still have the same bytes and frames. So every wait for it must end,
and a longer one than 1.5 s would only narrow the case.

The proof does not cover a reachable survivor whose evidence is not used: a sender that has restarted, for which the attempt above failed, and one whose hub is outside the group,
for which there was no time. A counter also reaches the nodes up to a second after its confirmation.
