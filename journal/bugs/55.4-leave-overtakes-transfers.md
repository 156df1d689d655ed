# 55.4 A stopping node's `Leave` overtakes its last transfers

State: fixed

## Found by

`receipts_at_the_hub_survive_a_rotation_and_a_stop`, whose result depended on a random delay.

## Symptom

A node rotated and stopped at once. Its hub refused 363 of the 500 receipts that it had sealed again, so their sender got no outcome.

## Cause

`Leave` used the control lane, and detached the agents before their transfers arrived on the bulk lane.

## Fix

`Leave` uses the bulk lane.

## Cost

Behind over 2 s of transfers, the node stops without `Left`. The hub then stores the final versions when the link closes.
