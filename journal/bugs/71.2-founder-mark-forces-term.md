# 71.2 A rolled-back founder mark forces a term

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

A machine returns from a snapshot that was taken between `node replica add` and its next start. It joins as a standby, but at any later start without a running member
it takes a term on whatever store it has. Accepted messages were lost. Token commands also took it for the active replica.

## Cause

`secrets/replica.founder` permits the first term without an operator, and only a term of that replica cleared it.

## Fix

No standby joins before the mark is cleared. So a replica clears it, and requests nothing, if the register has another member.

## Tests

`rolled_back_founder_mark_forces_no_term` in `crates/cli/tests/cli/replicas.rs`.
