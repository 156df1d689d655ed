# Who gets a task's messages, and when they take effect

## The problem

Three faults were seen on real processes in version 0.1.

| Steps | Result | Cause |
|---|---|---|
| Three processes serve one agent, and a handler asks for input. | 8 of 12 tasks failed as `rejected`. | Any consumer could claim the answer. |
| 20 tasks are canceled before the worker starts. | All 20 handlers ran. | The worker's task began at the claim, so the cancellation found no task and queued behind the request. |
| The requester only calls `GET /tasks/{id}`, or restarts. | `deadline_exceeded`, while the worker had `completed`. | An update took effect at its claim, and any failed message failed its task. |

The simulator, the lab and the audit missed them because each played one consumer per agent that acknowledged everything.
None had a handler with state, so an answer at the wrong process looked like a delivery. The simulator did cancel tasks, but
checked only that each message ran at most once. Both now have pools and early cancellations, and check who gets a task's messages.
With one fix removed at a time, the simulator fails 10 of 3,000 seeds for ownership, 20 of 1,388 for cancellation and 5 of 1,500 for updates.

## Ownership

Routing an update to its owner is not enough. A stream is ordered, so the answer for a running task waits behind requests that no
worker takes until it has that answer. The libraries hid this by acknowledging the request as soon as a handler waited, which also
lost the task silently if the worker then died.

| Option | Result |
|---|---|
| A private queue per worker, named in its first update | Not built. A cancellation can precede that update, and a plain HTTP worker would get nothing by default. |
| A stream per task at the sender | Not built. It gives up the order between messages and tasks for every application, and multiplies streams and probes. |
| The recipient tracks that a stream has no gap, and lets an update leave it | Chosen. A message gets an ordinal once all earlier ones have arrived. It costs one index entry in memory per unfinished update. |

Wrong guess: at first an update that waited for its owner never blocked the stream. One seed in 2,000 showed why it must. The owner had
acknowledged the request and died, its successor handled a later message, and then got the update. So an update now leaves its stream only
while the owner holds the request's claim. Then the owner's death ends the task, or restarts it with `redeliver`, and nobody sees the update late.

The death of an owner that has acknowledged the request fails nothing, because a shell script with a new consumer id for each poll is
such an owner. It pays with one lease of delay, unless it sets `own_tasks` to false.

## Cancellation

Opening the worker's task on arrival would have been the shortest fix. But open tasks are in memory with a limit of 262,144, so one sender could
have used them all up with a queue that nobody reads. Instead the claim of a request looks for a cancellation in the index of updates.

## Results

| Option | Result |
|---|---|
| Apply an update on arrival | A result could overtake a lost update, which would then fail as `task_ended`. |
| Apply it when it is first in its stream | One unread message from the worker blocks every task. |
| Apply it when it gets its ordinal | Chosen. |
| Let `GET` acknowledge the updates | Not built. A program may call `GET` and then poll. Unread updates therefore wait until they expire. |

A result shares its body with the message, so a large one is written once. Keeping acknowledged results until the deadline, a day by default,
would fill a disk, so the oldest are evicted beyond 1 GiB.

Reading the rules showed a fourth fault: input that crossed the result failed as `task_ended`, and that failed the requester's task just before
the result arrived.

## Attempts

A limit alone turns one poison message into a batch of dead letters, since all claims of a dead consumer count an attempt. Offering every
redelivered message alone would serialize a pool after each ordinary crash. So only the last attempt is exclusive.

## What is left

A full queue withholds its streams' credit, which also held back the answers in them. An agent with an open task now keeps its credit up to the
inbox's limits. Beyond those, 1.5 million requests of one sender, answers wait again.
