# 38.1 A node that starts with a slow clock reports an expiry late

State: open

## Found by

An independent model that reviewed the documents.

## Symptom

A message with a lifetime of 15 s expired while its node was stopped. The node started with its clock 60 s behind, within
`max_clock_skew`, and reported the expiry 16 s after it was ready, although its hub had the right time. P4 allows 2 s.

## Cause

Only the node's wall clock measures its downtime. Since the fix of 3.16 a hub can withhold a jump of the time, but never advances it
beyond the node's own clock. So the message expires by run time.

## Fix

None is possible with the time of the node's hub alone. Take two histories in which the node stops at time 0:

1. It starts at 61 s, with its clock 60 s behind. The hub's clock is right.
2. It starts at 1 s, with the right clock. The hub's clock is 60 s ahead.

In both, the disk is the same, the node's clock reads 1 s and the hub's 61 s. In the first the node must report the expiry at once.
In the second the message has 14 s left, and that report would let one hub's clock expire mail early.

The argument does not cover a vote among the clocks of several hubs. There was no time to attempt that.

## Tests

In `tests/regressions/test_slow_clock.py`, expected to fail: `test_expiry_is_reported_after_a_start_with_a_slow_clock`.

## Cost

None.

## Remaining

A node that starts with a slow clock reports an expiry late, by up to the smaller of its downtime and the clock's error.
