# 15.3 With one of five hubs down, one restore stops the other groups

State: fixed

## Found by

An independent model that tested the detection of restores.

## Symptom

The restored hub caught up in two of five groups. Logins and rotations at the intact hubs waited for the absent one.

## Cause

The fix of [4.6](4.6-old-federation-file.md) made a restored cosigner pull from `t` other cosigners, which among five hubs is all of them.

## Fix

An intact home hub counts as one of the `t`, since it has the federation version of every notice. In exchange a restored home hub reports an intact disk only after pulls from `t`
cosigners that are not restored, or from all of them. Otherwise it would catch up first and then count as intact.

## Tests

In `tests/regressions/test_group_restores.py`: `test_restored_hub_cosigns_while_another_of_five_is_down`.

## Cost

The rule no longer covers an event that only cosigners stored, under a federation version that the home hub has missed too. See "Remaining" in
[4.6](4.6-old-federation-file.md). The reachable hubs cannot tell that history from this bug's.

## Failed attempts and wrong guesses

The restored home hub's catch-up first waited for those pulls. The test of 4.6 then got no notice after the last holder's return.
