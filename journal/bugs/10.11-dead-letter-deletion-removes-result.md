# 10.11 Deleting a dead letter deletes its task's result

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

A completed task had no result after the operator deleted the dead letters.

## Cause

The dead letter owned the only copy of the body.

## Fix

The deletion passes the body to the task's results, as an acknowledgement does.

## Tests

In `crates/sim/tests/scripted/messaging/dead_letters.rs`: `deleting_a_dead_letter_keeps_the_result_of_its_task`.

## Cost

None.
