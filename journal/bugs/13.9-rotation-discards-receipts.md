# 13.9 A rotation and a clean stop discard receipts

State: open

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

A recipient acknowledged a message while its sender was offline, rotated, and stayed stopped. The message ended as `expired`
with `may_have_been_processed`.

## Cause

The rotation revokes the key of the receipt in the sender's mailbox. The fix of 10.3 seals only messages again.

## Fix

None is in the code. Commit `72717209` seals the receipts of unexpired deliveries again at each rotation, and makes the rotation's reply and a graceful
stop wait for that. No hub tells a node whether a receipt has arrived, so it repeats up to 4,096. The test below passed with it.

It was withdrawn, because three scripts in `counterexamples.rs` then no longer failed without their rules: `RecordHoldsFence`,
`LogAdoptedInRecoveryCommit` and `DetachedRotationIsRecovery`. Probably the repeated receipts advance the state version, which exposes those restores
by itself. Either such a receipt must advance no version, or the scripts need a recipient without unexpired records.
The same build, which had five other fixes too, raised a false `restored` alert in seed 1463. That was not traced.

## Tests

`tests/regressions/test_key_changes.py`: `test_receipt_survives_a_rotation_and_a_stop` (expected to fail).

## Cost

None.

## Remaining

A sender that was offline gets `expired` with `may_have_been_processed` for a processed message, if the recipient rotates after
its acknowledgement and then stays stopped until the expiry.
