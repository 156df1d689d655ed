# 54.5 A lost receipt delays an outcome for minutes

State: fixed

## Found by

An independent model that ran stress tests. After a failover under overload, 1 of about 550,000 messages had no outcome 100 s after its send, on an almost idle federation.

## Symptom

A message stays `pending` for up to 5 minutes although every process is idle and connected.

## Cause

The run left no trace, so which of these hit it is unknown. Reading every path that drops a receipt gave three, and the simulator shows each. All need a
stream whose probe timeout has doubled during a long wait.

| Cause | Wait in the test |
|---|--:|
| A receipt reset the stream's backoff, but not its timer. Another message of the stream, whose receipt was lost, waited for the old timeout. | 71 s |
| A probe that found a loss kept the backoff of the wait before it. So a second loss cost a whole further timeout. | 339 s for both |
| At a failback, a node drops the receipts that it has probably forwarded, since `HubRestarted` makes the senders resend. The acting primary recorded only the senders of mail for its peers, and so never told its own nodes. | 62 s |

## Fix

A receipt and a found loss both advance the timer. After a loss only the timeouts that found one count, so a persistent loss still backs off. A hub records its nodes as senders
for every other group, including those that it serves.

A lower `MAX_PROBE_TIMEOUT` was rejected. It would hide all three, and multiply the probes for absent recipients and under overload.

## Tests

In `crates/sim/tests/scripted/messaging/resend.rs`: `receipt_ends_the_probe_backoff_for_the_rest_of_its_stream`, `probe_that_finds_a_loss_ends_the_backoff_of_the_earlier_wait` and
`failback_makes_the_acting_primarys_own_nodes_resend`. They now take under 10 s, 10 s after the second loss, and 5 s.

## Cost

Four bytes per stream. The acting primary's own nodes resend at a failback, as all others do.
A receipt that an overloaded node or a full mailbox drops, with no later receipt in its stream, still waits for the next probe. That comes within about the time that the message has already waited.
