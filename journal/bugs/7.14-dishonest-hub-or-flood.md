# 7.14 One dishonest hub or one flood can hide facts and block work

State: open

## Found by

A model's [security review](../security-review.md).

## Symptom

One dishonest hub, or one invitation's flood, can hide rotations, evidence or a restore, block moves and emergency rotations, stop
a group's views, lock out a node with many pins, or make a member store 24 GB.

## Cause

Broadcast shares and quotas are per invitation or group, so an agent shares them with the flooder. Views and the session log trust
their voters. A node learns of rotations only from its own hub. Tunnels and tickets were never reviewed.

## Fix

Not attempted yet. Reserve a few broadcast events per agent for emergency rotations and evidence, let nodes watch at a second hub,
and bound a session log by bytes. Views that tolerate a dishonest voter need another protocol.

## Tests

Expected to fail. In `crates/sim/tests/scripted/keys/broadcast_shares.rs`:
`emergency_rotation_is_broadcast_after_a_flood_from_its_invitation`. The other attacks have no such test.

## Cost

None so far.

## Remaining

After a flood from an agent's own invitation, peers miss its emergency rotation and accept the old key until its last notice
expires; a dishonest hub can do [more](../../docs/guarantees.md#limits).
