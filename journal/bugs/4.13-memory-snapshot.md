# 4.13 A memory snapshot is not detected unless its clocks show the gap

State: partly fixed

## Found by

A review of the documented limits. It was not reproduced with a virtual machine.

## Symptom

A node that resumes from a snapshot of its memory and disk can attach without a recovery, and run a handler again.

## Cause

The process believes that it is attached until it notices that its link is dead. Meanwhile it advances its version by one for each claim, and
can reach the version that it had reported after the snapshot.

## Fix

A version's counter advances by a step from 1 to 65,536 that depends on both clocks, and the process remembers its unconfirmed versions. If an
attach names a logged version that it never issued, it returns to its last confirmed one, which the hub finds stale.

## Tests

`process_that_resumes_from_a_memory_snapshot_recovers` in `crates/sim/tests/scripted/rollbacks.rs` replaces a report with the lost history's.
Expected to fail: `memory_snapshot_with_a_confirmed_claim_runs_no_handler_twice`, which takes the snapshot from a second run of the same seed.

## Cost

About two bytes in each encoded version.

## Remaining

A message whose claim was already confirmed at the snapshot is offered again, unless a clock has advanced by over 30 s at the first step after the resumption.
We had assumed that any older snapshot is detected. But Firecracker's guest clocks continue from the snapshot, so there this applies at any age.

A snapshot that resumes after the original has continued, or twice, also encrypts other data under the same keys and nonces on its open TLS links, until the peer resets them.
Someone who records both can learn the XOR of those frames. Payloads stay secret, since they are sealed under nonces that follow from the plaintext.

No fix exists. In history A, the process is paused just before the instruction that offers the message, and resumes. In B, it is snapshotted there, offers the message, and resumes from the snapshot at the same time.
Its memory, clocks and inputs are equal. In A it must offer the message, and in B it must not. Asking the hub again before the offer would only move that point.
A history that repeats with identical clock readings is not detected either.
