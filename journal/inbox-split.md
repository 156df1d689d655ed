# Splitting the inbox

`Inbox` had 27 fields, and methods in 24 files. Any of them could write any field, so the rule that a message's row and
its indexes change together was a convention. Watermarks, endorsements and transcripts would each have added more.

## The parts

| Part | Owns | Uses the backlog |
|---|---|---|
| `Backlog` | The unfinished rows and their indexes: `Accounts`, `Gaps`, `Streams`, `TaskRoutes` and others, each with private fields | |
| `Admission` | Withheld credit, and the budget for the disk's reserve | To read |
| `Recorder` | Nothing. It borrows the parts that one arrival involves. | To add and replace messages |
| `Dispatcher` | Settlements, mailbox barriers and the confirmation timer. Only its module sees a `Consumer`'s fields. | To claim and finish |
| `Pruner`, `Sweeps` | `pruned_until`, and the sweeps' cursors | To fail messages |

`Backlog::set_state` and the indexes' insertions are private to `backlog/`, so the compiler enforces the rule.

## What was not split further

- **Ordering, outcomes and task ownership stay in one `Backlog`.** They are mutually recursive: finishing a request releases its
  task, which returns or fails the reserved updates. Separating them needs a queue of events, which changes the order of effects.
- **`Consumers` is a field of the backlog**, since it indexes the claimed rows. As a parameter it would appear in almost every method.

## What shards would share

Every index is keyed by the recipient first, and the counters for positions and bodies need to be unique only per shard.
Three things span recipients: the accounts of a sender and of its hub, `pruned_until`, and a consumer that subscribes to several agents.

## Check

602 simulator seeds, 201 of them scenarios, print the same trace before and after, with every frame, command and time.
A first comparison showed 40 of 302 as different. The trace's first line has the addresses of functions.
