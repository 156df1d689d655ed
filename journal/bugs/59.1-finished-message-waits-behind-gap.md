# 59.1 A restored inbox counts a finished message that it never offers

State: fixed

## Found by

The simulator's property `NoSilentLoss`, about once in 10,000 quorum seeds.

## Symptom

After a recipient's restore, its queue had a `waiting_count` above 0 and offered nothing, until those messages expired. No mail was lost: the erased state had delivered them.

## Cause

The backup held a message whose predecessor had not arrived. The erased state then failed the predecessor and finished the message, so the sender had nothing left to resend.
A failed predecessor is logged as out of order, which closes no gap. The message's own claim was imported too, but the inbox compared imports only at an arrival or a claim.

## Fix

A message that still awaits its predecessor after a search is compared with the imports, and ends as it would at a claim. A recovery repeats the search for each such message, as a start already did.

## Tests

In `crates/sim/tests/scripted/messaging/missing_predecessors.rs`: `restored_inbox_does_not_count_a_finished_message_behind_a_gap` and
`inbox_that_recovers_without_a_restart_does_not_count_a_finished_message_behind_a_gap`.

## Cost

One lookup in the imports for each repeated search that finds a gap. A recovery iterates over the pairs of agents that have a gap.
