# Reordered messages, and wrong clocks at the recipient

## A repeated key reordered its stream

A restored sender sent 1, 2, 3, a retry of the processed message `old`, and 4. The recipient offered 1, 4, 2, 3: message 4 named `old`, whose
record said that nothing preceded it. Every workload repeated a key only directly after a lost response, when no later message existed. So the
simulator, the lab and the audit all missed it. The first two now repeat old keys among new messages, and 12 of 3,000 seeds fail without the fix.

| Option | Result |
|---|---|
| Record the duplicate's predecessor | Fixes the example. If that copy is lost, or `old` is still claimed, 4 overtakes again. |
| Name two predecessors | Not built. It changes the sealed content, and two retries in a row defeat it. |
| Also ignore a row whose last copy had a lower `sender_fence` than its successor | Chosen. The sender then resends the stream, as for any gap. |

## Two updates of one call in reverse order

The lab reported this once in 25 runs, with no fault. Reading the node's path found no way to reorder one call's items, and 14,599 such pairs in
one run were all in order. The lab, however, took two records with equal start and end times, in microseconds, for one call. Its concurrent calls start
together and are answered by one commit. Among 128,982 numbered calls, 46 pairs had an equal start and 178 an equal end. Ten pairs differed by at most
5 µs in both together, and one by 1 µs. An exact tie is therefore expected about once in a few such runs, and the order of two tied calls is arbitrary.
That run had no exact tie, so this is an inference and not a replay. The lab now numbers its calls, and a recurrence would be the product's.

## A clock that is ahead for three seconds

Pruning deleted every deduplication record, and raised `pruned_until` by up to seven days. New mail then failed as `expired` until that time.
The simulator's steps were at most 40 minutes against a lifetime of a day. The lab and the audit did not require new mail to flow after a large error.

| Option | Result |
|---|---|
| Lower `pruned_until` after the correction | Unsafe: the records are gone. |
| Prune by the lowest reading of the last hour | Any longer error has the old effect. |
| One durable clock that follows the wall clock slowly | After a restore from a month-old backup it would prune nothing for weeks. |
| Give each record a deadline in the store's run time | Chosen. Downtime prolongs only the records that existed, and a start has no backlog of due records. |

Longer retention nearly caused a wrong answer: a sender may use a key again after its expiry, and the old record would have reported the new
message as delivered. An expired record now yields to an unexpired copy.

Failing work is a different decision, because a deadline that passed during real downtime must count at once. It uses the wall clock without
forward steps younger than a minute. So a process that starts under a wrong clock still fails its open tasks, and the messages that it claims then.

The lab's clock offset was added after the check for a suspension, so it could not find what a real step does. It now passes that check.

## A start with many expired records

The outbox's outcomes still expire by the wall clock. With 2.3 million of them due at a start, and batches of 512 under the step's budget,
a message took 70 ms at the median and 150 ms at most. Ten million were not measured.
