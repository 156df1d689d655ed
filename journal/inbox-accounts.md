# Inbox accounts per sender

The [security review](security-review.md) found that one sender could fill an inbox for seven days. There were four ways.

| What a sender could do | Fix |
|---|---|
| Get ahead of a slow consumer. The inbox paused for everyone until 16,384 messages had drained. | A full inbox still takes mail from senders with under 2% of its capacity, up to twice the capacity. The hub already paused only the refused queue. |
| Send to a queue without a consumer, until the agent's limit rejected every sender. | A sender gets half of that limit, and its hub three quarters. |
| Repeat that for each agent, until the node's disk was full. | Both accounts cover all agents, and shrink with the free space like the [hub's quotas](floods.md). |
| Make the node store pins and deduplication records although it was blocked. | Blocked senders share a budget of rows. |

## Senders are free

An account per sender alone stops nobody, since one invitation creates thousands. The account per hub does, but it also
rejects that hub's honest senders. So the first message of a stream is exempt from all limits while its consumer has nothing
else to claim. That also removes a deadlock: successors could fill the limit, which then rejected their lost predecessor.

## Blocked senders

| Option | Result |
|---|---|
| Discard their envelopes | Not built. With an allow list, an honest stranger would wait a day for `expired`. |
| A refusal through the hubs | Not built. It is not authenticated, so it cannot be an outcome. |
| Verify the log without pinning it | Not built. It needs a second path through lookups and receipts, and the record remains. |
| Answer within a budget, and discard the rest unchecked | Chosen. After 4,096 rows, one a second is 600,000 in a week. A discarded message is answered when a later resend finds budget. |

## Finished messages

At first they counted towards no account, so a peer whose messages were all rejected filled the disk with dead letters.

| Option | Result |
|---|---|
| Drop dead letters beyond a quota | Not built. They are the operator's only copy. |
| One account per sender for everything | Not built. The exemption above would let one message at a time through for ever. |
| A second account for dead letters and deduplication records, with no exemption | Chosen. The sender stops at half of the disk, and others continue. |

A block used to apply only on arrival, so the application still got 2,998 of a flooder's 3,000 queued messages. Each claim now checks the
rules, and a sweep frees the rest.
