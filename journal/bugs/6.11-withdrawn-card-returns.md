# 6.11 A withdrawn card returns, and a search depends on letter case

State: fixed

## Found by

An independent model that tested the A2A and MCP gateways and discovery.

## Symptom

A withdrawal during a failover was confirmed, and the home hub kept the card. A restored node listed a withdrawn card again, and
replaced a newer one. `ΛΟΓΙΣ` did not find `ΛΟΓΙΣΤΗΣ`.

## Cause

Any serving hub confirmed a withdrawal, although searches ask the home hub. Updates had no order. `str::to_lowercase` maps a sigma
by its position in the word.

## Fix

Only the home hub confirms a change, as was already so for a publication. Each change has a time, the hub keeps that of a
withdrawal, and it answers an older repeated update with its own entry. The node adopts a card only if its own key signed it and
no emergency rotation followed, so neither a hub nor a thief can get a card signed. Case is folded per character.

## Tests

In `crates/sim/tests/scripted/keys/directory.rs`: `withdrawal_is_confirmed_only_by_the_home_hub`,
`restored_node_adopts_the_later_change`, `restored_node_does_not_sign_a_card_that_the_hub_edited`. In `card.rs`:
`letter_case_is_folded_beyond_ascii`.

## Cost

During a failover a withdrawal is unconfirmed, and takes effect when the agent next attaches at its home hub. The directory frames
changed. There are three new tables, and the migration `fold_card_words`.
