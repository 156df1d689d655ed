# 85.3 An old notice makes a restarted node declare its hub lost

State: fixed

## Found by

A random run.

## Symptom

A node raised `move_required` 10 s after its last notice, at a `notice_ttl` of 60 s. With a fallback invitation it would have moved its agents.

## Cause

The acting primary had been restored, and had only old notices. The node ignored the stored time of its last notice.

## Fix

Old notices count only if that stored time is old too.

## Tests

`old_notices_of_an_acting_primary_move_no_agent_of_a_restarted_node`
