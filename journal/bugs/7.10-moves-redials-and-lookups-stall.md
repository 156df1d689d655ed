# 7.10 Moves, redials and lookups stall beside a working path

State: open

## Found by

Independent models that tested keys, descriptors and the documented limits.

## Symptom

A move left its agent detached while the node had no direct path to a cosigner. The extra links of two nodes kept their hub from
redialing a peer. A lookup stalled on one silent hub, although the node's other hub answered.

## Cause

From reading: `dial_hub` in `node/src/links` uses no tunnel. Links are limited per invitation (`hub/src/sessions/limits.rs`), and
none are reserved for hubs. A node sends all lookups on one link.

## Fix

Not attempted yet. Dial cosigners with the tunnel fallback of home links. Reserve links for peer hubs, and close extra links
first. Repeat an unanswered lookup on another link.

## Tests

Expected to fail. In `tests/regressions/test_availability.py`: `test_move_needs_no_direct_path_to_a_cosigner`,
`test_extra_links_of_nodes_leave_room_for_a_peer_hub`, `test_silent_hub_does_not_stall_lookups_at_another`.

## Cost

None so far.

## Remaining

A move waits for direct paths to the cosigners, nodes with `agents_per_link` can take the links that their hub needs for its
peers, and one silent hub stalls the lookups of a node with several for up to 25 s.
