# 28.7 A card that a full hub refused is not sent again

State: open

## Found by

An independent model that tested full disks, slow syncs and wrong clocks.

## Symptom

A card was published while its hub, one of two, had only its reserve left. The call gave `confirmed: false`, and the card was
still unlisted 25 s after space was freed.

## Cause

The hub drops the update without an answer (`hub/src/directory/mod.rs:169`), and the node repeats it only at the next attach.

## Fix

None was attempted. Repeat unconfirmed changes on a timer.

## Tests

`tests/regressions/test_resource_faults.py`: `test_card_is_listed_once_its_hub_has_space` (expected to fail).

## Cost

None.

## Remaining

A card that a full hub refused is not sent again.
