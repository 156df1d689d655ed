# 10.9 One wrong address fails correctly addressed messages

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After a first message that named a wrong hub, later ones with the correct address waited and failed as
`unknown_recipient`.

## Cause

A stream resolved its recipient only by its first hint.

## Fix

It asks every hub that its addresses name. The recipient is unknown only if all answer so.

## Tests

In `crates/sim/tests/scripted/messaging/final_outcomes.rs`:
`address_with_a_wrong_hub_fails_no_correctly_addressed_message`.

## Cost

One lookup for each distinct hub.
