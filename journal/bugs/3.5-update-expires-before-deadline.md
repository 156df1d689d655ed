# 3.5 A cancellation or a result expires before its task

State: fixed

## Found by

An independent model that tested the node's HTTP API.

## Symptom

With a timeout beyond `message_ttl`, a canceled task ran and a completed one failed.

## Cause

The request lived until the deadline, but an update for at most `message_ttl`.

## Fix

An update expires at its task's deadline.

## Tests

In `crates/sim/tests/scripted/messaging/task_outcomes.rs`: `update_lives_until_a_deadline_beyond_the_default_lifetime`.

## Cost

Unread updates of a long task take space for longer.
