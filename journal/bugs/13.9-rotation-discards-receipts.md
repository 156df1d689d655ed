# 13.9 A rotation and a clean stop discard receipts

State: partly fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

A recipient acknowledged a message while its sender was offline, rotated, and stayed stopped. The message ended as `expired`
with `may_have_been_processed`.

## Cause

The rotation revokes the key of the receipt in the sender's mailbox. The fix of 10.3 seals only messages again.

## Fix

After a rotation, the node seals the receipts of the agent's unexpired deliveries again (`inbox/receipt_resealing.rs`). The rotation's reply and a
graceful stop wait for that, as for messages. A page is queued only once all other receipts have left.
Each page counts as progress. At first only messages did, so the wait for receipts ended after 5 s (`rotation_waits_for_receipts_over_a_slow_link`).

No hub tells a node whether a receipt has arrived. Repeating all would take 8.6 million receipts for each rotation at 100 messages a second,
so the scan ends after 4,096 records. It visits the senders round-robin. Receipts of failures are omitted, since each would add up to three entries to the
session log, where they displace claims.

## Failed attempt

In `72717209`, a repeated receipt advanced the state version. That exposed the restores of three scripts in `counterexamples.rs` even without their rules.
Such a receipt has no new effect, so it now advances no version, and those scripts are unchanged. The same build raised a false alert in seed 1463.
We suspected this fix, but the cause was [37.1](37.1-crash-undoes-end-of-restore.md).

## Tests

`test_receipt_survives_a_rotation_and_a_stop` in `tests/regressions/test_key_changes.py`, and `crates/sim/tests/scripted/identity/resealing.rs`, where
`receipts_beyond_the_resealing_limit_survive_a_rotation_and_a_stop` is the expected failure.

## Cost

Up to 4,096 receipts for each rotation, recovery or move of an agent. The effect on mass rotations was not measured.

## Remaining

An offline sender still gets `expired` with `may_have_been_processed` if its recipient rotates and then stays stopped until the expiry, and
the message had failed there, the recipient has over 4,096 records of finished messages, or its process ended before it could repeat the receipts.

The wait also ends once no page has left for 5 s. With 24,000 receipts in the simulator, that happened on a link of 80 kB/s (an expected failure), but not of 300 kB/s.
