# 34.6 Envelopes wait for a removed hub, and block their holder's removal

State: partly fixed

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

The holder scans its queues for removed hubs, asks their last cosigners for each recipient's retained log, verifies it, and
redirects the envelopes to the home that it names (`hub/src/relay/removed_hubs.rs`). Receipts for a removed hub no longer count in
`has_mail_in_transit`. Messages still do, since removing their holder loses them.

## Tests

`test_stored_mail_follows_a_move_from_a_removed_hub` and `test_receipt_for_a_removed_hub_blocks_no_removal` in
`tests/regressions/test_hub_removal.py`.

## Cost

While a hub stores envelopes for a removed hub, it scans them about once a minute, at up to 1,600 per second.

## Remaining

If an agent moves only after `--abandon-agents` has removed its hub, the mail that other hubs store for it arrives only if its
sender returns. The former cosigners do not store that move. Until the mail expires, removing its holder needs `--abandon-mail`,
although the error advises starting the removed hub. There was no time to attempt this case.

The case `before_move` of `test_stored_mail_follows_a_move_from_a_removed_hub` shows the undelivered mail, and is expected to fail.
