# 42.4 The correction of a host's slow clock expires a live request

State: open

## Found by

An independent model that tested the fixes of access lists, tasks and the MCP server.

## Symptom

The clocks of a worker's node and of its hub were 100 s behind, and were corrected at a restart. A waiting request with a timeout of
90 s failed as `expired` before its deadline.

## Cause

Since the fix of 5.15, `compute_request_deadline` in `inbox/expiry.rs` counts a step of both clocks as downtime.

## Fix

None was attempted. The node cannot tell this case from a requester's fast clock, so one of the two errors remains.

## Tests

Expected to fail: `test_correction_of_a_shared_clock_does_not_expire_a_request` in `tests/regressions/test_fix_interactions.py`.

## Remaining

If the slow clocks of a node and its hub are both corrected at the node's restart, a waiting task fails early by that correction.
