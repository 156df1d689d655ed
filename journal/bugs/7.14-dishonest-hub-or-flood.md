# 7.14 One dishonest hub or one flood can hide facts and block work

State: partly fixed

## Found by

A model's [security review](../security-review.md).

## Symptom

One dishonest hub, or one invitation's flood, can hide rotations, evidence or a restore, block moves and emergency rotations, stop
a group's views, lock out a node with many pins, or make a member store 24 GB.

## Cause

Broadcast shares and quotas are per invitation or group, so an agent shares them with the flooder. Views and the session log trust
their voters. A node learns of rotations only from its own hub. Tunnels and tickets were never reviewed.

## Fix

| Part | Change |
|---|---|
| A flood hides emergency rotations or evidence | Each pool has a reserve, divided by owner tag, with two rotations per agent at each member. |
| An invitation fills the group's quota | It has a share of the key logs. Beyond that it creates no agent, and each of its agents keeps six events a day. |
| A member is made to store 24 GB | An entry's minimum of 512 claims ends at `group_bytes`. |
| One frame uses up all view numbers | The limit rises with the clock. A wrong clock matters only after such a frame. |
| A node's hub hides a rotation | The node also watches its pins on a standby link. |
| Card updates have no rate limit | They count as reads. Logins and bulletins already took turns. |

Tunnels, tickets and views have had a [review](../security-review.md#tunnels-tickets-and-views).

## Tests

In `crates/sim/tests/scripted`, each seen to fail without its fix. The limit on card updates has no test.

- `keys/broadcast_shares.rs`: the tests `*_is_broadcast_after_a_flood_*`
- `keys/group_limits.rs`: `flooding_invitation_leaves_the_rest_of_the_groups_quota_to_the_others`
- `keys/dishonest_hubs.rs`: `node_rejects_a_revoked_key_although_its_hub_hides_the_rotation`
- `dishonest_members.rs`: `backup_without_space_keeps_no_claims_beyond_the_groups_quota`, `group_serves_again_after_a_promise_of_the_highest_admitted_number`

The first three files also have the expected failures, for the first three items below. The other items name theirs.

## Cost

A hub can publish three quarters of its quota instead of half. An invitation whose key logs exceed 256 MiB and half of the free space is slowed down, even
if it is the only one. Earlier releases' logs are not charged to it. Each stored event updates four more accounts. The backup holds its group's
watch lists, pushes their rotations, and sees the nodes' peers. None of this was benchmarked.

## Failed attempts and wrong guesses

An invitation's share was first half of the group's. Its test still filled the quota, because cosigners also store the notice of each rotation.

A test of a hidden restore raised the version in the node's logins on their way to an honest hub. That caused no second processing, since the node notices a logged version that it never issued. The test now changes the verdict too.

## Replaced tests

`invitation_that_forks_its_agents_displaces_no_other_evidence` allowed any nine pieces to be published, because cosigners learn of forks in any order. It now waits until
all members have the flood, and again requires that the next piece is not published, although every member stores it.

Three tests of a node's own hub now also saw the standby's watch list. `consecutive_bulletins_share_pushes` requires two pushes from each hub.
`only_an_urgent_rotation_goes_directly_over_an_open_link` and `pin_beyond_the_first_page_is_watched_before_its_first_use` block the standby, and keep their assertions.

## Remaining

- Peers miss an emergency rotation after a flood from many agents of the same node, from a thousand owner tags, or from the home hub.
  The test floods from the same node, which other hubs cannot tell from a home hub that invents agents under its owner tag. A hub cannot tell the victim from an invented agent. The fix is [a second revocation protocol](../security-review.md#a-home-hubs-flood).
- A group gets no notices if its home hub is dishonest, or has so much more space than its cosigners that it does not slow the flood. The daily allowances of very many agents fill the quota too, slowly.
- A node accepts a revoked key that its hub hides, until it has watched that peer at the second hub. Waiting for that hub would stop mail while it is away,
  and a dishonest hub can withhold the tickets for it.
- A handler runs twice if the primary hides its node's restore. The node would have to get each confirmation and verdict from the backup too. Not attempted (`primary_cannot_hide_the_restore_of_its_node`).
- A dishonest home hub and one dishonest cosigner get a notice for an old tip. Let cosigners A, B and the dishonest C sign a rotation. D and E cannot tell that from a history without the
  rotation in which A and B are down, and there they must sign with C, since six hubs tolerate two failures. So no fix keeps that availability (`home_hub_and_one_cosigner_get_no_notice_for_a_revoked_key`).
- A restored home hub misses a fact that a dishonest cosigner omits. It reads from C, D and E, and cannot tell the same two histories apart (`rotation_that_a_dishonest_cosigner_omits_survives_two_restores`).
- A hub with a thief of the sender's memory causes a false `delivered`. A signature on each receipt would prevent that. With the key that a recovery
  replaces, the thief has all that the lost process had, so the node cannot tell their deliveries apart. Not attempted (`primary_with_a_stolen_decryption_key_cannot_forge_a_delivery`; the first case has no test).
- A member that keeps sending promises stalls its group's views until it stops or is removed (`group_serves_while_a_member_keeps_requesting_promises`). Forwarded envelopes have no rate limit. False events can
  end the link of a node that uses over 10,000 pins at once just after it connects. Those two have no test.
- The floods of the first item also keep evidence of duplicity within the agent's group. A flood can deny lookups to unauthenticated clients, who share one rate limit. A dishonest member
  can make another store two million session log entries. A model that reviewed the documents named these three. No further fix was tried, and they have no expected failure.
