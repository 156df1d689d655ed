# 13.2 A restored hub in the majority delivers nothing

State: fixed

## Found by

An independent model that tested the fixes of revocation and access.

## Symptom

With 3 of 12 hubs down, a restored hub became the primary and delivered no message.

## Cause

The fix of 1.12 waits for two thirds of the neighbors or a majority of the federation, but the hub compared only with its
neighbors, which form no majority of a large federation.

## Fix

If over a third of its neighbors are unreachable, or after 5 s, the hub compares with all other hubs until it is synchronized.

## Tests

`crates/sim/tests/scripted/keys/missed_revocations.rs`: `restored_hub_in_a_majority_synchronizes_without_most_of_its_neighbors`.

## Cost

Such a hub dials every unconnected hub every 5 s while it waits.
