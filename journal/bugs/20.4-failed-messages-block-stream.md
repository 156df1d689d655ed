# 20.4 Nine messages that fail on arrival block their stream

State: fixed

## Found by

An independent model that tested the message path.

## Symptom

An offline sender's next message was stored and never offered.

## Cause

Each record kept its raw link, and a search followed only eight.

## Fix

A failure on arrival stores its resolved link. A search that reaches its limit continues within the step's budget, for about 4,096 records.

## Tests

In `crates/sim/tests/scripted/messaging/missing_predecessors.rs`: `messages_that_fail_on_arrival_block_no_later_one`.

## Cost

One search for each failure on arrival.
