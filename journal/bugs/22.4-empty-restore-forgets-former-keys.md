# 22.4 After `restore --empty`, a directory's restore revives a revoked token

State: fixed

## Found by

An independent model that tested keys and the operator's tools.

## Symptom

The secret was off the host and had been replaced. A token was revoked after `restore --empty`, and worked again in a
directory from before the replacement.

## Cause

The former access keys existed only in the store.

## Fix

The node derives them from the earlier secrets of the file, and from their announced generations.

## Tests

`test_emptied_node_writes_the_lists_of_former_secrets` in `tests/regressions/test_access_keys.py`.

## Cost

None beyond that of 12.4.
