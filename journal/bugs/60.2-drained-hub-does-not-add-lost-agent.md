# 60.2 A drained hub does not add an agent that its group has lost

State: fixed

## Found by

An independent model, with random drains.

## Symptom

After a group restore, an agent that the backups lacked stayed in `attaching` until the drain ended.

## Cause

The acting primary holds such a login for the home hub. The node enrolled no acknowledged tip, and ignored `NeedEvents` in reply to an enrollment.

## Fix

The enrollments of [60.1](60.1-cold-start-during-drain-withholds-notices.md) include agents whose login is unanswered. After `NeedEvents` the node repeats the enrollment with those events.

## Tests

In `crates/sim/tests/scripted/identity/enrollments.rs`: `running_node_enrolls_an_agent_that_the_group_has_lost` and `enrollment_supplies_the_events_that_the_group_has_lost`.

## Cost

None.
