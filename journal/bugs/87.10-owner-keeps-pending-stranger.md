# 87.10 A channel's owner looks up a stranger's forged chain without end

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

One request with a link beyond an admitted delegator's log left a row at the owner, and a lookup every two seconds, also after the stranger had gone.

## Cause

Such a chain stays pending, and a pending subscriber got no probe, so nothing removed it.

## Fix

It is probed like any other. It gets a row only while the channel has fewer than 256.

## Tests

`crates/sim/tests/scripted/channels/dishonest/gaps.rs`: `owner_forgets_a_stranger_whose_chain_stays_pending`.

## Cost

In a larger channel, a new delegate joins only with its next request.
