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

None. These arguments are not model-checked.

- Three restarts: safety rules out a fix. In history A, the three hubs crash at time T. In B, they sign a rotation with the fourth while the other two are cut
  off, and are rolled back to T. The five running hubs have equal disks, and in B only the absent one has the rotation.
- A rotation in a failover: a recipient relies on the home hub's signature even if the cosigners are dishonest or rolled back. In history A, the home hub is down, and three cosigners vouch for a new tip.
  In B, the home hub has since stored the emergency rotation that revokes that tip, and three such cosigners vouch for it anyway. A recipient that reaches neither the home hub nor the bulletin gets the same bytes.
  It must refuse them in B, and so in A. The hub cannot sign in advance, since the tip does not exist yet. Only a weaker trust model would allow a fix, and none was built. `agent move` ends the wait.
- Three hubs: one dishonest hub rules out a fix. In history A, cosigner Y is down, and the honest home hub asks cosigner X to sign for a new agent. In B, X
  and Y are cut off from each other, and a dishonest home hub has had Y sign that agent's creation and its emergency rotation. X has the same disk and gets the same frames.
  If one cosignature sufficed, X would vouch for the revoked key in B.
- Two hubs: in A, one hub is down and the other restarts. In B, both have signed a rotation, and the second is then rolled back in place. It has the same disk in both.

## Tests

Expected to fail. In `tests/regressions/test_availability.py`: `test_three_restarted_hubs_serve_while_a_fourth_is_down`,
`test_agent_gets_mail_after_an_emergency_rotation_in_a_failover`, `test_agent_is_created_while_one_of_three_hubs_is_down`.

## Cost

None so far.

## Remaining

Mail waits for an absent hub, and can expire, if three other hubs of its group restart together, if its agent rotates or recovers,
or if an agent must log in among two or three hubs.

A model that reviewed the documents named four more waits. The two tests are in `tests/regressions/test_documented_limits.py`, and are expected to fail.

- All agents stop once their notices expire, after 5 to 6 h without their home hub (`test_failover_outlasts_the_notices`). The argument for a rotation in a failover
  applies to a renewal too. A notice that the hub signed in advance would vouch for a key that it may have revoked since. A node with a fallback invitation and its secret now [moves them first](../evacuation.md).
- Among five hubs, two cosigners that restart together wait for a third that is down, and the group signs nothing meanwhile (`test_restarted_cosigners_sign_while_one_of_five_hubs_is_down`).
  In history A, the two crash at time T. In B, they sign an emergency rotation with the third while the other two hubs are cut off, and are rolled back in place to T.
  The four running hubs have equal disks, and in B only the absent one has the rotation.
- If most of a group restarts before a change of its cosigners is settled, it waits for the former cosigner. The same histories apply, with that hub as the absent signer. This has no expected failure.
- A node without a ticket for the acting primary, such as a new or an emptied one, waits for its home hub. No fix was tried, and it has no expected failure. A fix needs tickets in the invitation, or
  cosigners that verify an invitation without learning it.
