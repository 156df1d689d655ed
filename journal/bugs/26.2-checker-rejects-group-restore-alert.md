# 26.2 The simulator's checker rejects a justified `cold_start` alert

State: fixed

## Found by

Simulator seed 710002468, at `b4361e6`.

## Symptom

A hub reported that its two cosigners were restored together, and the checker called that alert false.

## Cause

Both were restored, at 3.0 s and 5.9 s. The first caught up at 3.8 s, while its own group could not check its rollback counter.
It restarted, and found its restore only at 8.1 s. It cannot know that it caught up in between, so it must count as restored.
The checker ended the restore at the first catch-up.

## Fix

For this alert and for the wait for `--lost-rotations` (24.2), a restore also lasts from the hub's `hub_restored` to its next catch-up. No promise's exemption changed.

## Tests

`restore_that_is_detected_after_a_catch_up_justifies_a_group_restore_alert`

## Cost

None.
