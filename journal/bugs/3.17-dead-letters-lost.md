# 3.17 Dead letters are not stored, lost or hidden

State: fixed

## Found by

Independent models that tested faults, the HTTP API, damaged disks and the runbooks.

## Symptom

A restore stored no dead letter for a claim that was newer than the backup. A retry lost a retired agent's. `delete ID`
deleted other senders'. A damaged payload truncated the list.

## Cause

A first copy that failed kept no body. The retry queued mail that no consumer can claim. The command matched the id
alone. A page with a skipped row looked like the last.

## Fix

A copy that fails as `outcome_unknown` on arrival becomes a dead letter. The node refuses a retry for an agent that
cannot attach, and `retry --all` reports and keeps a retired agent's. An ambiguous id is refused until `--sender` or
`--send-id` selects one. A damaged dead letter is listed with `payload_damaged`.

## Tests

In `crates/sim/tests/scripted/messaging/dead_letters.rs`: `claim_that_is_newer_than_the_backup_becomes_a_dead_letter`,
`damaged_payload_hides_no_dead_letter`. Also `tests/regressions/test_dead_letters.py`.

## Cost

Mail that fails in a recovery takes disk space, within its sender's share.
