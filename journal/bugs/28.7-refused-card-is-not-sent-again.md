# 28.7 A card that a full hub refused is not sent again

State: fixed

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A card was published while its hub, one of two, had only its reserve left. The call gave `confirmed: false`, and the card was
still unlisted 25 s after space was freed.

## Cause

The hub drops the update without an answer (`hub/src/directory/mod.rs:169`), and the node repeats it only at the next attach.

## Fix

The node repeats each update every 10 s until the hub confirms it. That includes the update of an attach, which a restored hub
with a full disk refuses too.

## Tests

`tests/regressions/test_resource_faults.py`: `test_card_is_listed_once_its_hub_has_space`.

## Cost

An acting primary confirms nothing, so during a failover a node signs and sends up to 50 cards a second.
