# 41.3 A stored claim overtakes its predecessor after a rotation

State: fixed

## Found by

The simulator, with seed 410011944 at `d19ebc0c`.

## Symptom

A node claimed two messages and crashed before it offered them. Their sender rotated and sealed both again, and a hub corrupted the first one's
new copy. The consumer got the second message before the first, which violates P4.

## Cause

A claim that its consumer may have seen is never released, only withheld while its key is revoked. The second message's new copy made its key valid and
moved it to the new key's stream, behind a gap. Only a claim checks for gaps, not an offer, and the first message was still in the old key's stream.

## Fix

Such a claim stays withheld until its gap closes. A cancellation is exempt, as at its claim, and so is a closing consumer, which runs no handler.

## Tests

`stored_claim_with_a_new_copy_waits_for_the_new_copy_of_its_predecessor` in `crates/sim/tests/scripted/messaging/sender_checks.rs`.

## Cost

The claim waits for its predecessor's new copy or expiry, as an unclaimed message does.
