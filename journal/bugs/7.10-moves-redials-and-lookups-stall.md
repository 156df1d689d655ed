# 7.10 Moves, redials and lookups stall beside a working path

State: fixed

## Found by

Independent models that tested keys, descriptors and the documented limits.

## Symptom

A move left its agent detached while the node had no direct path to a cosigner. The extra links of two nodes kept their hub from
redialing a peer. A lookup stalled on one silent hub, although the node's other hub answered.

## Cause

`dial_hub` in `node/src/links` uses no tunnel. Links are limited per invitation (`hub/src/sessions/limits.rs`), and
none are reserved for hubs. A node sends all lookups on one link.

## Fix

- The links that submit key events to cosigners use the dialer of home links, with the group's other cosigners as transit hubs.
- A hub keeps 1/256 of its links, and at least two, free for handshakes. Beyond that, each new link evicts the newest one of the invitation that has the most.
- The lookup link moves to another connected hub when it stalls.

## Tests

In `tests/regressions/test_availability.py`: `test_move_needs_no_direct_path_to_a_cosigner`,
`test_extra_links_of_nodes_leave_room_for_a_peer_hub`, `test_silent_hub_does_not_stall_lookups_at_another`.

## Cost

A node with several hubs sends its watch list again when its lookup link stalls. As before, a node has no ticket for a tunnel through its home hub, so it must reach one cosigner directly.
