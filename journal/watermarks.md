# Watermarks

## Problem

An entry kept 32,768 claims and one `horizon`, the latest expiry of any dropped claim. After a restore, every waiting message that expired by then failed.
In `limits/hot-agent-backlog-restore` that was 17,081 messages that nobody had claimed. The lab accepted them, since any `outcome_unknown` after a restore counted as explained.

## Options

| Option | Result |
|---|---|
| A larger entry | Only moves the threshold, and an entry must fit into a frame. Not built. |
| A counter for each stream | A restored sender would reuse its values. Not built. |
| A timestamp for each send, and a watermark for each stream | Chosen. A stream is claimed in order, so its dropped claims form a prefix. |
| Watermarks in their own table and field | Not built. As a third kind of claim they share the rows, the expiry, the accounts, the copies and the imports. |

## Where the first design was wrong

- **A timestamp does not cover a repetition.** A restored sender can accept a key again without `retry`. The recipient answers that copy from its record and logs nothing, if it expires no later.
  The horizon covered it, and a watermark would have run the handler again. So a watermark also has its claims' fence, and covers a keyed send with another one.
  `watermark_covers_a_shorter_lived_repetition_without_retry` shows it.
- **Markers need not raise the horizon.** The design dropped them last, into the horizon, so 32,768 cancellations would still have failed inbox mail. They get positions too, and the outbox's share one stream.
- **Dropping rows is not deterministic.** Followers merge several batches into one row, so members dropped different claims. The limits are now a function of the set of claims, which each read applies.
  A member rewrites the entry after 16,384 further claims. That costs two writes of each claim more, and replaces the deletion of one row for each 256.
- **A missing predecessor is not skipped by a watermark.** The design put the predecessor's timestamp and number into each copy for that. It matters only if a stream stalls for 32,768 claims, its next message
  is still at a hub, and its sender is offline. The message then waits for the sender, as before.

## Result

`limits/hot-agent-backlog-restore` passes: 9 of 85,104 messages end as `outcome_unknown`, and none of the backlog.

## Cost

A claim grows from 22 to about 41 bytes, and costs one more hash. A send's identity grows by 3 bytes, or 7 with a named queue, in each copy and row.
Deliveries first shared the claim's type, which more than doubled the memory for them, and failed the steady-state test.
