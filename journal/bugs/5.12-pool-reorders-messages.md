# 5.12 Messages are reordered after a crash, a release or a cancellation

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After a node's crash, a pool got a stream's second message first. After a release, an owner got its task's inputs as 1, 3, 2. A withdrawn message arrived after its successor.

## Cause

Stored claims counted as offered. An owner's claim from the stream ignored an earlier update that was reserved for it. A withdrawn message's original copy counted as a new message.

## Fix

A stored claim holds back its stream until it is offered again or ends. An update behind a reserved one is reserved too. The identity of each send prevents the third case.

## Tests

In `crates/sim/tests/scripted/messaging/leases.rs`: `pool_keeps_the_order_after_a_crash_before_the_first_offer`. In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `released_input_keeps_the_order_of_a_reserved_one`.

## Cost

If a consumer dies with its node, the streams of its claims wait for its lease.
