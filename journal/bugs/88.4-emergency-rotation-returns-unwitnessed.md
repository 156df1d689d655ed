# 88.4 An emergency rotation returns unwitnessed although its notice is on the way

State: fixed

## Found by

A model's [review](../scale-review.md).

## Symptom

While a slow home hub followed an acting primary, every emergency rotation returned with `witnessed: false`, and the lab reported an infinite time.

## Cause

The call ended with the acting primary's verdict `AwaitingNotice`, which precedes the answer to the enrollment.

## Fix

The call waits up to 2 s while the node has a standby link to the home hub, and fewer than 128 enrollments are unanswered.

## Tests

`crates/sim/tests/scripted/slow_members.rs`: `emergency_rotation_waits_two_seconds_for_the_notice_of_a_slow_home_hub`, seen to fail without the fix.

## Cost

The call takes 2 s if that hub has a stalled disk, or is paused and its link has not yet closed. The revocation does not wait.
