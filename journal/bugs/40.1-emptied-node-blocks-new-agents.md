# 40.1 An emptied node blocks new agents after any earlier restore of its group

State: open

## Found by

An independent model that tested the fix of [4.4](4.4-group-restore-revives-revoked-key.md).

## Symptom

The group was restored, and the intact node attached again. Its only agent then retired or moved, and the node was restored empty.
A new agent stayed in `attaching` and asked for `--lost-rotations`. Before `c9453bde` it attached.

## Cause

A listed agent sets `UNCHECKED_RESTORE` (`node/src/identity/mod.rs`). Only an attach at the default hub or the operator's bound deletes it.

## Fix

None was attempted.

## Tests

In `tests/regressions/test_emptied_node_creation.py`: `test_emptied_node_creates_an_agent_after_an_earlier_group_restore`.

## Remaining

If its group was restored at any earlier time, an emptied node whose agents have all retired or moved attaches no new agent until the operator gives `--lost-rotations`.
