# 24.2 The simulator refuses `--lost-rotations` after a restore of two of three hubs

State: fixed

## Found by

Simulator seed 1000000000064, at `58dcc534`.

## Symptom

"agent0 needs --lost-rotations without a restore of its node and its group". The node, its home hub and one of two cosigners had been restored.

## Cause

The checker was wrong. It counted only `t` restored cosigners as a group restore. The home hub and `r` cosigners are
[one too](../../docs/protocol/recovery.md#group-restore), since they can have been all signers of a later federation version that they have lost
(`majority_with_an_old_federation_file_revives_no_key_in_any_start_order`). The check of alerts already had both conditions.

## Fix

Both checks use one condition for the group. The condition for the node is narrower: a restore, a clone or a fork. Before, any cause
for a recovery sufficed, such as the `unconfirmed` alert that most group restores raise.

## Tests

`node_and_checker_agree_on_the_restores_that_need_a_bound`

## Failed attempts and wrong guesses

The bound for new agents of bug 4.4 was suspected first. It plays no part: the agent had attached before.
