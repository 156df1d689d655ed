# 2.7 A busy agent's restore fails its waiting mail

State: partly fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After over 32,768 claims, a restore of an agent that had never rotated failed all its waiting mail.

## Cause

The recipient sequence number 0 also marked a retry, to which the session log's horizon applies whatever its expiry.

## Fix

A retry has its own flag, `may_repeat_lost_send`. A dropped claim raises only the [watermark](../watermarks.md) of its stream.

## Tests

In `crates/sim/tests/scripted/messaging/send_identity.rs`:
`horizon_of_an_agent_that_never_rotated_fails_no_mail_that_expires_later` and `horizon_fails_no_unclaimed_mail_that_expires_earlier`.
`entry_with_too_many_streams_fails_no_unclaimed_mail` is the expected failure.

## Cost

That of the [send identity](../send-identity.md).

## Why no bounded entry suffices

An entry of fixed size has fewer values than there are sets of claimed messages. So two histories leave the same entry and the same backup, although only
one has claimed a given waiting message. Offering it would run its handler twice there, so both must fail it. A larger entry or a filter only raises the threshold.
Watermarks avoid this for one stream, whose claims form a prefix, but not for any number of streams.

## Remaining

After a restore of an agent with over 32,768 claims, waiting mail can fail as `outcome_unknown` if the dropped claims belong to over 32,768 streams, or were out of order in their stream.
So can a message with an idempotency key whose sender has recovered too, since it may repeat a dropped claim.

An entry holds 32,768 claims, and a [watermark](../../docs/protocol/session-log.md#watermarks) for the earlier ones of each stream. A restore of an agent that busy fails unclaimed mail only in these cases:

- The dropped claims belong to over 32,768 streams or to mail of 0.3, or the group's log exceeds its share of the primary's disk.
- A later message of the same stream was logged first: it overtook a file, came from a clone, another backup or a clock that was ahead, or failed among over 32,768 [markers](../../docs/protocol/session-log.md#markers).
- The message has an idempotency key, and its sender has recovered since a dropped claim of that stream. This includes a later message whose sender has not yet learned of the restore, or has lost that knowledge.
