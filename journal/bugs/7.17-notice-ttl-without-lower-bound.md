# 7.17 `notice_ttl` has no lower bound

State: fixed

## Found by

An independent model that read the code.

## Symptom

A process started with `notice_ttl = "6ms"`, a slip for `"6m"`. It reported that it was ready, and delivered no mail.

## Cause

Only zero was refused. The default `max_clock_skew` is a sixth of `notice_ttl`, and cosigners refuse a round that is older than
that.

## Fix

A value below 6 s, which leaves a round 1 s, is refused at the start.

## Tests

A case of the invalid values in `crates/runtime/tests/runtime/config.rs`.

## Cost

None.

## Upgrade step

Raise a `notice_ttl` below `"6s"`.
