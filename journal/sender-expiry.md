# Expiry at the sender: many messages at once, and wrong clocks

## Mass expiry

The outbox failed messages in a scan of its expiry index, at about 27 µs each. With 100,000 messages due together the last
outcome came after 3.6 s, and with 1,000,000 after 27 s, against a bound of 2 s. A new query already failed the messages
that it named. A request that was *waiting* did not, and neither did the libraries, which read events.

The simulator missed it because a step takes no simulated time in proportion to its work. The lab and the audit never had more than
a few thousand messages expire together.

| Option | Result |
|---|---|
| A faster scan | Not built. Any scan is linear, and the bound must hold for any count. |
| A waiting request fails its own messages when they are due | Not built. A hundred requests for 10,000 messages each are the same scan. |
| Report `expired` from the stored expiry, and write nothing | Not built. It is not final: a late receipt, or a restart with an earlier clock, makes the message `delivered` or `pending` again. |
| The same, with one row that holds the time and the highest position | Chosen. |

The position matters: with the time alone, one reading of a clock that is ahead would expire all later messages too.
Events still come from the scan. While it is behind, a `gap` every 0.5 s makes the libraries query what they await.

## A clock that was ahead

A message that was sent while the clock was a year ahead had an `expires_at` that hubs refuse. It stayed at the head of its
stream for that year. In the other direction, a step forward of a few seconds expired the whole outbox, and emptied a hub's
mailboxes. The simulator's clock steps were a few times `max_clock_skew`, far below the seven days from which hubs refuse,
and its checker allowed expiry to be off by the largest step. The lab's were as small, and the audit had none.

| Option | Result |
|---|---|
| Fail a message that a hub refuses with `InvalidExpiry` | Not built. A refusal is not authenticated, and the hub's clock may be the wrong one. |
| Lower the expiry whenever the creation time is in the future | Not built. A clock that is briefly *behind* would then shorten every message's life for good. |
| Compute the expiry anew for each copy | Not built. A later copy could outlive the recipient's deduplication record. |
| Lower it once the node's clock agrees with its hub's | Chosen at first. |

Deadlines follow a clock that ignores a forward step for up to a minute. An error that lasts longer, or that a process starts with,
still expires waiting messages early. They then fail with `may_have_been_processed`, which is true.

The first version also corrected messages that it had loaded from the store. Seed 64039502 restored the sender, which corrected one
message twice; the second expiry outlived the recipient's record, and the handler ran again. Such a message then failed as `expired`.

## Two clocks instead of a correction

Seven of 200,000 seeds still had an early `expired` or a false `sender_restored`, although the checker excused the failure above. The correction was wrong in four ways:

- A task's deadline came from the steady time and its creation time from the wall clock, so a right deadline was lowered by the step.
- A node and its hub can agree and both be *behind* (70418205). Right messages then looked as if from the future.
- It failed a loaded message after any restart, although only a restore can repeat a correction.
- Outcomes were deleted by the wall clock alone, so a start 25 days ahead deleted them all (70169617).

| Option | Result |
|---|---|
| Repair each case | Not built. No reading of a hub's clock tells "was ahead" from "is behind". |
| Log the lowered expiry as a claim, and import it after a restore | Not built. Claims with an expiry years ahead would evict all others from the entry. |
| Store each lifetime's end in run time too, and expire by whichever clock is first | Chosen. Run time never exceeds the real time, so it is never early. |

`expires_at` now stays, so every state of the node sends the same one. It is lowered only if hubs refuse it, which by default takes an error of six days.
That transmission waits for a confirmation, so a restore that loses it causes a recovery, and only then does the message fail. That much is needed
without a log of corrections: a backup from under the wrong clock does not know its message's age, nor whether the recipient still has its record.

Reading the code found a fifth fault. The steady time lags for up to a minute after a suspension, so a task opened then could be expired from its start.
Deadlines now come from the wall clock. In exchange, a worker's side of a task from a fast clock ends late by the error, unless the task ends otherwise.
The simulator's clock errors now also open and update tasks, and its checker bounds each outcome by the run time too.
