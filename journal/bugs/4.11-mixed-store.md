# 4.11 Old segments open with a newer redo log

State: fixed

## Found by

An independent model that tested the documented limits on real processes.

## Symptom

A backup's manifest and segments were copied over a node's, beside its own redo log. The node had old rows with a current state version, and
ran a handler twice.

## Cause

Only the generation number tied the log to the manifest, and every backup and restore starts again at generation 0.

## Fix

The manifest stores the random marker of the generation that follows it. A log with another marker is reported as damage. A manifest of an
earlier format has no marker, and gets one at its first checkpoint.

## Tests

`redo_log_of_another_copy_is_refused` in `crates/runtime/tests/runtime/disk_store`.

## Cost

Nine bytes in the manifest.
