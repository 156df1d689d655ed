# 96.3 A cosigner that hides its counter makes one restore count as a majority's

State: open

## Found by

The simulator, with seed 760000588 at `d6bb1818`.

## Symptom

In a group of two, the home hub was emptied just as it sent an attach's reply, and the other hub restarted and falsified its counter. The group discarded its log, and the agent of a running node recovered.

## Cause

A running node returned a counter that no member showed, which is the evidence of a restored majority (`views/group_losses.rs`). The node with the lost reply cannot prove that it made the last attach.

## Fix

None yet. Views assume honest voters ([7.14](7.14-dishonest-hub-or-flood.md)), and such a member cannot be told from a restored one.

## Tests

Expected to fail, in `crates/sim/tests/scripted/rollbacks.rs`: `forged_counter_of_the_only_cosigner_causes_no_recovery`. The exemption `LostAttach` does not count a dishonest member.
