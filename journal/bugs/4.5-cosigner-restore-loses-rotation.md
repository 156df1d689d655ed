# 4.5 A restore of three cosigners loses a rotation that the home hub missed

State: partly fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

Three cosigners acknowledged an emergency rotation while the home hub was away, and were restored. The revoked key got a notice.

## Cause

A cosigner could catch up from the home hub and any three others, although only `t` cosigners hold a fact from its absence.

## Fix

A restored cosigner needs `r` intact ones (`witness/catch_up/restores.rs`). If `t` are restored, they report a
[group restore](4.4-group-restore-revives-revoked-key.md) to the running home hub. Requiring `t + 1` holders instead would only move the loss to four restores, and would
stop emergency rotations without the home hub among three hubs.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `restore_of_the_cosigners_that_replaced_…` and `two_restored_cosigners_wait_…`.

## Cost

Restoring three of six hubs together, or two of three or four, is now a group restore for the other hubs. Two restored cosigners of five wait for an absent third.

## Replaced tests

The audit's `check_alert_causes` accepted `cold_start` only at a hub that had stopped with a majority. It now also accepts it after
restores of three of that hub's cosigners within one fault.

## Remaining

With two hubs, an emergency rotation during the home hub's absence has one holder, and a restore of that hub before the home hub or the
owner returns revives the key. `restore_of_the_only_cosigner_revives_no_key` is expected to fail.

In history A, the home hub is cut off at time T, and the other hub is later restored to T. In B, the owner also rotates at that hub in between, and
then stays offline. Both disks and all frames that the home hub gets are equal. In A it must renew the notices of its offline agents, and in B it must not.
Treating every such restore as a group restore would not end when both hubs are back: each offline agent would stay `withheld` until its owner returns, and
each node with an offline secret would need its operator. A third hub removes the case.
