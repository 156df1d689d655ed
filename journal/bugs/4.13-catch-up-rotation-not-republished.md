# 4.13 A rotation from a catch-up is never republished

State: fixed

## Found by

The project's own list of next steps.

## Symptom

Restores could erase a rotation from the broadcast although its group still stored it.

## Cause

A recovering hub assumed that another member had published whatever it learned.

## Fix

It stores the obligation, and publishes the event if no bulletin covers it once the hub is synchronized. Of a wholly new log it takes only a tip that
is not routine, so that an empty disk does not use up its shares.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `rotation_from_a_catch_up_is_published_…`.

## Cost

A restored hub publishes the rotations between its backup and the retention once more.
