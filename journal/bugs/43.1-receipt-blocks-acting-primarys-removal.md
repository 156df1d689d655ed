# 43.1 A receipt for a removed hub blocks the removal of its former acting primary

State: fixed

## Found by

An independent model that tested the fixes of hub removals and access lists.

## Symptom

A hub and its nodes were down while its group changed. Its backup took over and stored a receipt for one of its agents. After that
hub's removal, `publish` refused to remove the backup, with the advice to start the removed hub or to pass `--abandon-mail`.

## Cause

`has_mail_in_transit` (`hub/src/relay/quota.rs:186`) counts the envelopes of all guest groups, including those of removed hubs. Before
the fix of 34.8, no backup took over without a node, and the receipt stayed at the hub that first stored it.

## Fix

The check counts only the guest groups that the federation lists. Messages for a removed hub still count, since they move to its peer queue.

## Tests

`test_receipt_for_a_removed_hub_blocks_no_removal_of_its_acting_primary` in
`tests/regressions/test_former_acting_primary.py`.

## Cost

None.
