# 20.3 After a rotation, a stream waits for a delivered message

State: fixed

## Found by

An independent model that tested the message path.

## Symptom

A result that followed an expired message took no effect while its sender was offline.

## Cause

The expiry chain was fixed at the send and kept finished messages, which get no copy under the new key.

## Fix

Each transmission rebuilds the chain from the pending predecessor.

## Tests

In `crates/sim/tests/scripted/messaging/missing_predecessors.rs`: `delivered_message_blocks_no_later_one_after_a_rotation`.

## Cost

One read and at most one write for each transmission of a message that an earlier one outlives.
