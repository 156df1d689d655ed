# 4.1 Restored hubs vouch for a restored node

State: fixed

## Found by

An independent model that tested the documented limits on real processes.

## Symptom

A node and both of two hubs were restored with their `restore` commands, from backups taken while the node was stopped. A handler ran
twice and a task continued.

## Cause

The commands left no trace in the store. The hubs discarded their session logs, because their directories had new creation times, but
trusted the attachment's final version, although a later attach had been erased. Without creation times they noticed nothing at all.

## Fix

- `restore` writes a durable `RestoreMark`, and so does the first start in a copied directory. A file system without creation times gets a warning.
- Members show the mark in their catch-up answers. One that finds a marked majority stores and spreads `min_trusted_number`. A new process
  without an entry recovers if its attachment is from a lower view.
- The same mistake existed without marks: a node whose version has a later epoch than the group's attachment proves that the group has lost
  an attach, and was attached anyway. It now recovers too.

## Tests

In `crates/sim/tests/scripted/rollbacks.rs`: `final_version_that_only_restored_hubs_store_is_not_trusted` and
`node_with_a_later_epoch_than_its_group_recovers`.

## Cost

After a restore or a file-by-file copy of a majority of a group, the agents of every node that was not running throughout rotate, and their
tasks and waiting mail fail. That includes a node with an intact disk, since no hub can show that it is intact. Move hubs to new disks one at a time.
