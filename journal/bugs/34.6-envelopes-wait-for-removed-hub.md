# 34.6 Envelopes wait for a removed hub, and block their holder's removal

State: open

## Found by

An independent model that tested the runbooks under faults.

## Symptom

A hub that stored an offline sender's message was down while the recipient moved and its former hub was removed. The message then
stayed there. One receipt for a removed hub also made `publish` refuse the removal of its holder, with the advice to start the
removed hub.

## Cause

Only the old group's primary forwards mail after a move. `has_mail_in_transit` (`hub/src/relay/quota.rs:144`) counts the queues of
hubs that have left the federation.

## Fix

None was attempted. The report could omit those queues. For delivery, the holder would have to get the recipient's log from the
former cosigners.

## Tests

Expected to fail: `test_stored_mail_follows_a_move_from_a_removed_hub` and `test_receipt_for_a_removed_hub_blocks_no_removal` in
`tests/regressions/test_hub_removal.py`.

## Remaining

Mail that a hub stores for a removed hub reaches a moved recipient only if its sender returns, and until it expires, removing its
holder needs `--abandon-mail`.
