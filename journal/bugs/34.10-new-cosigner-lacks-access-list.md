# 34.10 A new cosigner lacks the access list of a stopped node

State: partly fixed

## Found by

An independent model that tested the runbooks under faults.

## Symptom

While a node was stopped, the only cosigner of its hub was replaced. After a restore of the home hub and of the node's directory,
a blocked sender reached the handler.

## Cause

Only a node writes its list to a group (`hub/src/access_lists.rs`). A new cosigner's catch-up omits the lists, and `publish` does
not wait for them.

## Fix

After a change of its group, the home hub forwards the entries that nodes have written there to all its cosigners, one acknowledged
page at a time (`hub/src/access_backfill.rs`). It starts again after a restart until all have stored the last page.

## Tests

`test_new_cosigner_returns_the_access_list_of_a_stopped_node` in `tests/regressions/test_hub_removal.py`, and
`backfill_covers_each_entry_of_a_node_once_and_no_forwarded_entry` in `hub/src/access_lists.rs`.

## Cost

Each change sends all lists to each cosigner. Rows name no group, so that includes the lists that the hub holds as another
group's backup, and nothing deletes those copies.

## Remaining

Restoring a stopped node's directory and its home hub can still lift blocks if that hub was down while most of its cosigners were
replaced. Cosigners cannot forward a list, since its rows name no group, and `publish` does not wait for the home hub's transfer.
There was no time to attempt that.

`test_cosigners_replaced_without_the_home_hub_return_the_access_list` in `tests/regressions/test_hub_removal.py` shows it with all
five cosigners replaced. That case is expected to fail.
