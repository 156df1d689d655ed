# Endorsements

## Problem

A restored sender's waiting mail became [unverified dead letters](superseded-mail.md). The recipient had every body, but only under a revoked key, and the sender knew nothing of those messages.

## Options

| Option | Result |
|---|---|
| Accept the old key for mail from before the restore | A thief can claim any time. Not built. |
| A MAC in each message, which the recipient shows to the restored sender | It needs no state, but costs prompt mail, and the sender learns no outcome while the recipient is offline. Not built. |
| Store the bodies in the session log | Six more copies of a backlog. Not built. |
| A record with the body's hash in the session log, for mail that waits | Chosen. An imported record is a pending message, so order, cancellation, expiry and outcomes need no second path. |

## Where the first design was wrong

- **Pages need no rows or confirmations.** Each attach resends everything, so it can record everything again. That also covers a rotation, a move and a lost entry.
- **"Only the key that this recovery replaced" was too narrow.** A routine rotation before the restore, or a second restore, lost the mail. The records' key is in no backup, so
  a thief of one cannot write a record. Only an emergency rotation or a clone ends the endorsing.
- **One answer does not show that a body is gone.** A large body takes the background lane, and its endorsement overtakes it. So the sender probes the hubs first.
- **Nor does a probe.** While the hub with the mailbox is down, its backup answers that the message is missing. Three of 250 seeds failed a message for that, or ran it after a later one.
  So a stream first waits for 60 s. Waiting until the expiry would block its new mail for a day after a real loss.
- **A page needs an urgent report.** The primary had not copied a page 230 ms after it arrived, and was then restored with the node.
- **An endorsement needs its own kind.** A hub keeps one copy of a message, and would have replaced the body.
- **Deletions cannot have their own reports.** Each report advances the state version, which made a backup stale after its mail had finished, and so caused recoveries.
- **A new message must wait for the adoption.** Otherwise it precedes the lost ones in its stream.
- **Mail beyond the limit gets no record and raises no alert.** Its recipient gets a dead letter, as before.

## Queries during a recovery

The first full test run after this feature failed in two ways, and the simulator had shown neither.

- **`pending` for a message without a record.** The lab and the libraries ask once after a `gap`, and then wait for an event. None followed if the message had no record, so three small scenarios never drained. Such a query now waits for the import, for at most 1.5 s.
- **`sender_restored`, and later `delivered`.** The audit's `check_outcome_finality` found 92 cases. The simulator's check of waiting mail even required that change.

A node that cannot reach its group knows neither whether the message has a record nor when it expires.

| Option | Cost |
|---|---|
| Answer `pending` until the agent has recovered | An expired message is not final within 2 s. |
| Endorse nothing after such an answer | Each recovery of over 1.5 s loses the waiting mail. |
| Endorse, and keep reporting `sender_restored` | Chosen. It says `may_have_been_processed`, so it is true. The sender needs a `retry` to learn more. |

The node stores one mark per agent, since a row per queried id would have no bound. So one such answer affects all of that agent's lost messages.

## Cost

One run each on 8 cores of a busy machine. "Before" also lacks that day's other changes, including the [watermarks](watermarks.md).

| | Before | After |
|---|--:|--:|
| `limits/backlog-drain`, 997,187 messages: the longest latency, of which up to 88 s is the outage | 116 s | 121 s |
| Its hubs' CPU time and largest disk use | 267 s, 230 MiB | 330 s, 597 MiB |
| Its nodes' CPU time | 318 s | 325 s |
| `limits/hot-hub-overload` with 33,000 agents and bursts of 10 s: deliveries per second in each burst | 20,100; 23,700 | 16,300; 20,600 |

With urgent reports, the same drain took 118 s, and 310 s of the hubs' CPU time. That backlog has 13 messages for each pair, seconds apart, so each record takes its own page at six hubs. Prompt mail causes no page, which `prompt_mail_gets_no_record_and_finished_mail_loses_it` checks.

## Tests

`crates/sim/tests/scripted/messaging/endorsements.rs`, `tests/regressions/test_restored_senders.py`, and the simulator's seeds from 1,500,000,000,000.
Without the records, 10 of 12 of those seeds fail. They also found a row of a compacted entry that a later claim replaced.
