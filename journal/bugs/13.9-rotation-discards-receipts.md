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

None was attempted. The recipient would have to seal the receipts of unexpired messages again at each rotation.

## Tests

`tests/regressions/test_key_changes.py`: `test_receipt_survives_a_rotation_and_a_stop` (expected to fail).

## Cost

None.

## Remaining

A sender that was offline gets `expired` with `may_have_been_processed` for a processed message, if the recipient rotates after
its acknowledgement and then stays stopped until the expiry.
