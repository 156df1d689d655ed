# 13.11 An agent is created at a hub that refuses the node, and a rotation warns falsely

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

After a named move, `secrets/invitation` was replaced and the old invitation revoked. `agent create` bound the name to the old
hub and timed out. Separately, an emergency rotation reported undelivered messages on a node that had sent none.

## Cause

A link to any hub permitted a creation at the default hub. The rotation was answered before the outbox had looked for messages.

## Fix

A creation waits until the default hub has admitted the process, and otherwise fails as `unavailable` without using the name.
`agent move --all` changes the default. Replacing the file still does not, since that also renews a second hub's invitation
(7.1), so a check that expects it to still fails. An agent without pending messages has finished resealing at its
rotation.

## Tests

`tests/regressions/test_key_changes.py`: `test_no_agent_is_created_at_a_hub_that_refuses_the_node`,
`test_emergency_rotation_without_messages_reports_no_resealing`.

## Cost

None.
