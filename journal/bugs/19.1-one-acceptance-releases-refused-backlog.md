# 19.1 One acceptance makes a hub retransmit a whole refused backlog

State: fixed

## Found by

The simulator's resource properties, at seed 3, in some runs only. Runs of one binary first differ in whether the recipient's hub,
which uses the real store, accepts an envelope at its quota. The source of that nondeterminism is unknown.

## Symptom

A stream at the next hub's quota raised the delivery time of another stream on the same slow link from 0.2 s to 31 s.

## Cause

After a refusal a hub retried one envelope of the queue, and lifted that limit at the first acceptance. Since the fix of
[3.10](3.10-quota-evicts-acknowledged-mail.md) it also keeps envelopes that a quota refused. When the quota had capacity for a
few of them, the hub transmitted about 3,800. Nearly all were refused again, and other streams waited behind them on the link.

## Fix

A queue that another hub refused uses slow start until it is empty: each acceptance releases two envelopes, and each refusal resets the limit
to one. This applies to every kind of refusal. A node limits its mailbox streams itself, with credit.

## Tests

`crates/sim/tests/scripted/messaging/flow_control.rs`: `one_acceptance_does_not_release_a_refused_backlog`. The hub transmits
3 distinct messages, and 191 without the fix.

## Cost

After a refusal, a queue needs about log2(N) round trips to have N envelopes in flight. Each stored queue has one more counter in memory.

## Failed attempts and wrong guesses

With slow start for mailboxes too, `inbox_drains_after_an_outage_of_the_consumer` failed: every message arrived, but after 3 minutes
only 47% of the node's disk space was free again, where the test requires 50%. The cause was not investigated.
