# 71.6 A token command confirms a change that a takeover has dropped

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

`node token --create` printed a token that no replica had. `--revoke`, `--reset`, `export-secret --remove` and `replica add` confirm their changes in the same way.

## Cause

The command repeats its request for 30 s. Meanwhile the replica became a standby, got the other's `secrets/`, and became active again.

## Fix

The command fails unless the confirmation has the term in which it began.

## Tests

`change_of_the_secrets_is_not_confirmed_in_a_later_term` in `crates/cli/tests/cli/replicas.rs`.
