# 93.5 A missing body blocks its stream's new mail for 60 s

State: open

## Found by

A model's [review](../lost-machines-review.md).

## Symptom

A sender is restored, and a restore of a hub or of the recipient has erased the only body of one of its lost messages. The stream's new mail waits for 60 s, once, although all hubs run.
In 0.3 it did not wait, since the sender had forgotten that message.

## Cause

A hub that is down may hold the body, and its backup answers that the message is missing. The sender cannot tell that from a loss.

## Why it is open

Each small remedy gives up mail or order that the wait protects.

| Option | Why not |
|---|---|
| New mail passes the endorsement | The lost message then runs after later ones whenever its hub returns, as three of 250 seeds [showed](../endorsements.md). |
| Wait only while the sender or the recipient has an acting primary | The body can also be at a former acting primary, or at a hub that either agent has left. Neither node knows that this hub is down. |
| A probe's answer says whether every possible holder has been asked | It would work, but no hub records who holds mail for its agents. |

An application ends the wait by repeating the call with its idempotency key.

## Tests

`body_that_is_gone_delays_no_new_message_while_all_hubs_run` in `crates/sim/tests/scripted/messaging/endorsement_faults.rs` is expected to fail.
