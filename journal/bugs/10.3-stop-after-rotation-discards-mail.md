# 10.3 A rotation and then a clean stop discard mail that a hub had acknowledged

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

6,000 messages waited in an offline recipient's mailbox. The sender rotated, and was stopped once the command had returned.
The recipient got about 240.

## Cause

A rotation revokes the key of the copies at the hubs. Neither its reply nor the stop waited for the new copies, or mentioned
them.

## Fix

The outbox tracks whether the hub has answered a new copy of each transmitted message (`outbox/resealing.rs`). A routine
rotation or a move is answered only after that, after 5 s without progress, or at its timeout. An emergency rotation does not
wait. While copies remain, the agent's `wait_reason` and the command say that the node must keep running, and a graceful stop
continues to resend for up to 7 s. What a node that stops anyway has not resent stays in its outbox.

## Tests

`crates/sim/tests/scripted/identity/resealing.rs`.

## Cost

The reply to a routine rotation or a move of an agent with undelivered messages takes as long as resending them, rounded up
to 50 ms.
