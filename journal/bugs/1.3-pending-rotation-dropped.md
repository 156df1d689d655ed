# 1.3 An emergency rotation that timed out is dropped

State: fixed

## Found by

An independent model that tested key logs, revocations, clones and moves.

## Symptom

The command said that the node keeps trying. A restart dropped the rotation, and with `--secret-file` the reply did. The
leaked key stayed valid, and `doctor` passed.

## Cause

The pending rotation existed only in memory, and it needed a secret that is erased with the reply.

## Fix

- The node appends what is revoked to `secrets/revocation.journal`, and answers only after that write. It signs without
  waiting for it. The planner rotates any agent whose latest verified key or secret is revoked, after any start or restore.
- A detached node does not know where the log ends. It revokes every key, and records the sequence number once it has signed.
- Before it erases a supplied secret, the node signs the remaining events of each pending rotation and keeps them in memory
  (`identity/keys/presigning.rs`). Each still needs a permit to be stored or sent.
- After a restart without the secret, an agent with a revoked key enters `needs_secret`, and `agent recover` finishes the
  rotation. An unfinished routine replacement shows as `rotation_secret_error`.

## Tests

In `crates/sim/tests/scripted/identity`: `timed_out_revocation_resumes_after_a_restart_or_a_restore_and_only_once`,
`timed_out_revocation_finishes_without_its_supplied_secret`,
`revocation_that_lacks_its_secret_after_a_restart_is_reported_until_a_recovery` and
`journal_revokes_a_key_again_that_the_group_and_the_data_have_lost`.
`copy_with_a_finished_revocation_in_its_journal_does_not_take_over` guards against a new bug.

## Cost

A new file in `secrets/`, which grows by one or two lines of 100 bytes per agent and `--keep-secret` rotation. The reply
waits for its sync, and is an error if the write fails. A crash just after a detached rotation can cause one more rotation.

## Replaced tests

`conditions::peer_brings_back_a_rotation_that_the_group_and_the_node_have_lost` asserted that the node uses its revoked key
again after its data and all hubs were restored. The journal now prevents that. The test restores the node's `secrets/` too,
and keeps all its assertions. The last of the four tests above covers its former set-up.
