# 87.2 A stranger's forged link delays the lookup of a delegator

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

A stranger's message named a delegator's tip with a wrong hub. At a node without that pin, an honest delegate's message then waited for a second.

## Cause

The lookup's key lacked the hub, so both chains shared the failed lookup. Whichever was checked first chose the hub for the next attempt.

## Fix

The key includes the hub.

## Tests

`crates/sim/tests/scripted/messaging/delegation/dishonest_parties.rs`: `forged_link_with_a_wrong_hub_delays_no_honest_delegate`.

## Cost

Two lookups instead of one if two links name different hubs for one tip.
