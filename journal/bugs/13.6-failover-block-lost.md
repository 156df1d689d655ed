# 13.6 A block from a failover does not hold after a restore

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

The home hub returned while the node was stopped, and so lacked the rule. The restored node delivered the blocked sender's mail
just before a cosigner returned the rule.

## Cause

The node waited only for the primary's access list.

## Fix

The primary forwards each write to all members of its group (`WriteGroup`). After every start the node reads the list from a majority through
its primary (`contacts/group_reads.rs`, `hub/src/access_relay.rs`), with no timeout. A delivery needs a majority too, so the wait ends with it.

The node also joins every member, and waits for each one's list or failure for at most 1.5 s, or 3 s after a known restore. That finds a change
which reached only a standby hub.

## Tests

`tests/regressions/test_restored_nodes.py`: `test_block_from_a_failover_survives_a_restore`. `crates/sim/tests/scripted/access_lists.rs`:
`rule_from_a_failover_returns_from_a_member_that_the_node_never_joined`.

## Cost

A page has 256 entries. With 6,000 rules and a delay of 50 ms, the first message after a start took 3.7 s instead of 1.4 s (one run, a debug against a release build).
With 88,000 rules, debug builds on an overloaded machine did not witness an emergency rotation within two minutes, since each hub also stores the forwarded copy.

Six frames. Every member stores the list, once per hub that has forwarded it, and each new link to a primary carries the whole list.
A node that starts while its group has no majority creates no agent until it has one.
Each start dials all members. A silent one delays the first message by 1.5 s, or by 3 s after a known restore.

## Replaced tests

`test_directory_from_before_a_move_revives_no_token` kept a revocation at one hub by giving the node no other address. That hub now forwards it, so
the test cuts off both and then stops the hub. Its assertions are unchanged.

## Failed attempts and wrong guesses

A wait of 3 s at every start failed two simulator tests, one of which bounds a restart during a failover by 2 s.

The first fix only waited for the members, and a slow one's rule applied late. A quorum over the node's own links was not built: it would stop a node that
reaches only its home hub.
