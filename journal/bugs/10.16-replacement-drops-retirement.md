# 10.16 A replacement of the secret discards a pending retirement or move

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A retirement timed out with "the node keeps trying". After `--replace-secret`, the agent attached again.

## Cause

An agent had one pending change, which the replacement overwrote.

## Fix

The move or retirement now waits, and follows the replacement. The timeout's message also says that the node keeps trying
only until it restarts, except for a revocation, which is in its journal.

## Tests

In `crates/sim/tests/scripted/identity`: `pending_retirement_follows_a_replacement_of_the_secret`.

## Cost

None.
