# 3.6 Revoked tokens and blocked senders work again after a directory's restore

State: partly fixed

## Found by

An independent model that tested the node's API and access control.

## Symptom

They worked with a new invitation, during a failover, and before the first contact with a hub.

## Cause

Hubs stored the list per invitation, only the serving hub had it, and nothing waited for it. By reading, a failed append to the
journal was not repeated, any unparsable line was skipped, and a hub without space dropped an entry silently.

## Fix

- A hub returns a list's entries from all invitations, and the node keeps the list at its standby hubs too.
- The node accepts, offers and transmits nothing before it has applied the list. It records the token of each send until then,
  durably, and cancels those of a revoked one. The state machine checks each call's token against the store.
- After every start, a named token's other sensitive calls get `unavailable` until then. In the first 3 s they wait instead
  (`contacts/admission.rs`), and so do the default token's calls on dead letters, keys, contacts, rules and cards.
- A majority of the group [confirms each change](../access-state.md), and a command says if it has not. A node that knows of its restore accepts only blocks until it has read its list.
- Failed appends and refused writes are repeated. A revoked token's file is renamed until the journal has its entry. A damaged
  line stops the start.

## Tests

`tests/regressions/test_revoked_access.py`: `test_offline_send_of_a_revoked_token_fails_after_a_restart`,
`test_rules_return_with_a_new_invitation`, `test_failed_appends_to_the_journal_are_repeated`,
`test_only_a_truncated_line_of_the_journal_is_skipped`, `test_revoked_token_changes_no_rule_before_a_hub_contact`,
`test_valid_token_works_at_once_after_a_restart`, `test_replaced_default_token_changes_no_rule_after_a_rollback` (expected to fail
in a partition). `test_confirmed_block_survives_a_restore_of_the_directory` in `tests/regressions/test_documented_limits.py`. `crates/sim/tests/scripted/access_lists.rs`: `backup_hub_returns_the_rules_while_the_home_hub_is_away`,
`rule_that_no_hub_had_space_for_is_written_again`.

## Cost

One read per API call, and one row per send before the first contact. A migration of the hub's table, and a new frame.
A node that has reached no hub since its start refuses a valid named token's task updates, cancellations and events.

## Upgrade step

If a node names a damaged line of `secrets/access.journal` at its start, correct or delete that line.

## Remaining

Between a whole directory's restore and the first contact with its group, a revoked default token can use messages, tasks and events. If that
contact takes over 3 s, it can also read dead letters and change keys, contacts and rules.

In history A, the node stops at time T, its hub dies for good, and the operator starts it to run `agent move --without-old-hub` or an emergency
rotation. In B, the directory is copied at T, the token is reset, the copy comes back without a network, and the token's thief makes the same call. The
disk, the token and the silence are equal. Refusing both would never end in A, where the call is the only way to reach a hub again.

A node that was rolled back in place, and gets an emergency rotation while it reaches no hub, loses the rules since its backup. In history A, the later entries of its list are its own. In B, the node is intact, and a thief with a copy of
its directory wrote them, which is why the owner rotates. Its disk and the log are equal in both, and B must not apply them. The simulator exempts that as `RuleLostByUnnoticedRollback`, and no scripted test shows it.
