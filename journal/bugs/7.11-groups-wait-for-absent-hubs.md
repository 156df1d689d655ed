# 7.11 Groups wait for an absent hub

State: open

## Found by

An independent model that reproduced the documented limits.

## Symptom

With one of six hubs down, three that restart together wait for it. An agent that rotates or recovers gets no mail while its home
hub is away. Two or three hubs need each other for logins and rotations.

## Cause

A restarted cosigner cannot tell a crash from a rollback in place, so it needs `r` current cosigners or every member. Only the
home hub signs notices. A group of two or three has no spare cosigner. See [acting primaries](../acting-primaries.md).

## Fix

Not attempted yet. Safety may require these waits, which has not been shown. The first would need evidence that a disk is current,
and the others a notice with fewer signers.

## Tests

Expected to fail. In `tests/regressions/test_availability.py`: `test_three_restarted_hubs_serve_while_a_fourth_is_down`,
`test_agent_gets_mail_after_an_emergency_rotation_in_a_failover`, `test_agent_is_created_while_one_of_three_hubs_is_down`.

## Cost

None so far.

## Remaining

Mail waits for an absent hub, and can expire, if three other hubs of its group restart together, if its agent rotates or recovers,
or if an agent must log in among two or three hubs.
