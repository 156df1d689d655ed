# 1.5 A stored claim is first offered under a revoked key

State: fixed

## Found by

An independent model that tested key logs and revocation.

## Symptom

A node crashed between a claim and its first offer. After the restart it reported the emergency rotation of the sender, and then
offered the message. By reading, a blocked or duplicitous sender passed too.

## Cause

An offer skipped all checks if the consumer might have seen the claim, as after any restart or lost response.

## Fix

Every offer passes the sender check. A claim that fails it and may have been seen is withheld. Its consumer can still settle it,
it occupies no slot, and a new copy under the current key is offered. Without one it becomes a dead letter after its expiry (see 20.5). Failing
it at once would lose a message to a crash and a routine rotation.

## Tests

`crates/sim/tests/scripted/messaging/sender_checks.rs`: `stored_claim_with_a_revoked_key_waits_for_a_new_copy_without_a_slot`,
`withheld_claim_can_be_acknowledged`, `stored_claim_of_a_blocked_sender_is_not_offered_and_occupies_no_slot`.

## Cost

A consumer that is still handling withheld claims can hold that many messages beyond `max_in_flight`.
