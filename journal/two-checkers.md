# Why the simulator and the lab keep their own checkers

The design review asked for one checker of the promises. At `03241f55` the simulator's has 1,708 lines, and the lab's about 1,700
without its metrics. We compared them rule by rule. We built none of the options below, so their costs are estimates.

## What they share

| Rule | Simulator | Lab |
|---|---|---|
| No notice behind a signed tip | Every notice frame that a hub sends, and every tip that it stores | A sampled lookup against the observations that ended before it began, less the clock error |
| Matching, fresh notice | Decodes the notice and verifies its signatures | Compares two recorded tips and two times |
| No revoked key | The exact claims that the node held when its pin advanced | Two times on the node's clock, with that clock's steps as the uncertainty |
| A restore is detected | Opens the backup's store, and compares the fence of each attach frame | Infers a lost effect from times, and awaits a recovery event |
| At most once, and true outcomes | A set of handled messages, unless the model of the hubs' logs excuses it | A message's records, unless a history has a gap |
| Order | The index of a message's creation | Calls that did not overlap, or the items of one call |
| Final within 2 s | Exact | Plus 1 s of observation, outside the intervals in which the node did not run |
| Failures and alerts have a cause | A model of which disk holds which entry | Bounds on how long after a fault an entry can be missing |

The statements agree, but each is one comparison. Nearly all the code decides what the operands are and when a documented limit applies.
There the simulator has a total order and sees inside every process. The lab has intervals from clocks that differ, records that a power loss
erased, and only one host's agents at a time. A search for repeated code found one pair of places between the two directories, even at a minimum
of three lines: four lines of struct fields.

## Options

| Option | Why not |
|---|---|
| The simulator writes the lab's records. | It loses the rules that read frames, stores and the log's model. Keeping those beside the lab's rules deletes only parts of `messages.rs` and `senders.rs`, about 100 lines, and needs a longer translation. The exact bounds would gain a second. |
| The lab writes the simulator's records. | It cannot observe them, and sorting several hosts' records by time invents orders that never happened. |
| A shared crate of predicates | About eight functions such as `age <= notice_ttl`, each called with the same exemptions as today. It adds more lines than it removes. |

## What the comparison changed

Two checkers can drift apart, and they had. The simulator demands a cause for each failure's reason, and that a failed plain message was
claimed. The lab excused every failure of an agent after any restore of its node or any crash of its host. In the soak that soon covered every
message. It now accepts a plain message's failure only as `outcome_unknown`, with a rollback of the recipient between the send and the outcome.
A host's crash excuses only one thing, which the stricter check found in 1 of 24 test runs on two cores: an emergency rotation of an agent that has
not attached yet is a recovery, and ends its tasks although the disk is intact. That is a documented limit.

It also excused an undetected restore for all plain sends while the home hub was away. Now a possible primary must have failed between the send
and a second after its handler.
