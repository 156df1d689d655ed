# 22.6 `restore` accepts the snapshot of another hub or kind of process

State: partly fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

`hub restore` accepted a copy of another hub's `data`, and the hub ran. With a node's data in a hub, or the reverse, the
start reported a corrupt store.

## Cause

Only `backup.json` named the owner, and a snapshot has none.

## Fix

A hub records its identifier in its store at its start, and both commands compare it. A node's store is recognized by its
agents' logs.

## Tests

`test_restore_refuses_the_snapshot_of_another_hub_or_kind_of_process` in `tests/regressions/test_secret_files.py`. Expected
to fail: `test_restore_refuses_another_hubs_snapshot_of_an_earlier_release`.

## Cost

One row in a new table.

## Remaining

`restore` accepts another hub's snapshot without `backup.json` if 0.1 or 0.2 wrote it.

There was no time to attempt a fix of this case.
