# 96.8 A body that follows its failed endorsement is dropped

State: fixed

## Found by

The simulator, with seed 96414190. No release has endorsements.

## Symptom

A restored sender's endorsement overtook its body, and reached a recipient that had recovered without an entry. The message failed, and neither node kept its content.

## Cause

The endorsement failed as `outcome_unknown` at the mail fence, with no body for a dead letter. The body then arrived under the old key, and counted as a duplicate of that record.

## Fix

Such a record does not stand for a superseded copy unless it has a verified dead letter. So the body becomes an unverified one.

## Tests

In `crates/sim/tests/scripted/messaging/endorsements.rs`: `body_that_follows_its_failed_endorsement_becomes_a_dead_letter`.

## Cost

A late copy under a restored sender's old key can bring back, as unverified, a dead letter that the operator has deleted.
