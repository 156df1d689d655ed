# Missed targets, and what to build next

The checks are recorded in [independent-audit.md](independent-audit.md), [security-review.md](security-review.md),
[walkthrough.md](walkthrough.md), [design-review.md](design-review.md) and [simulator-bugs.md](simulator-bugs.md).
`docs/performance.md` has the figures. This is what remains, most important first.

| Miss | What we know | Next step |
|---|---|---|
| Unaffected traffic misses the required 100 ms, and the restore, revocation and clone rows miss their goals. | All have one cause: a node spends about 4 ms of CPU on a lone message, so ordinary traffic takes most of the machine. Without it the restore takes 1 s and a revocation 20 ms. Removing wake-ups one at a time gained under 10% each ([message-path.md](message-path.md)). | Fewer HTTP calls per message: acknowledge within the next poll, and return outcomes on the send call. Then profile-guided optimization, since the cost is cold code. |
| A hub with 100,000 agents recovers in 5.7 to 7.4 s, and is current for all agents after 18 to 20 s. Under half of its rotations complete before the restore. | The machine is saturated, and the hub's main thread runs for a third of the time ([catch-up-per-agent.md](catch-up-per-agent.md)). | Cheaper first contacts. Separate threads for the relay and the witness. |
| On 894 saturated machines with one core, 92 expiries were observed later than P4 allows. | Not traced to the node or the lab ([fleet-runs.md](fleet-runs.md)). | Record the node's time of each outcome, and repeat with 2 cores a machine. |
| 1,207 and 4,938 of 5,380,844 messages expired in the two largest runs. | Some machines could not reach some others. Envelopes have one path. | Forward through a cosigner when the direct link fails. |
| TypeScript and blocking Python add over 1 ms to a lone message. | Four HTTP calls per message ([clients.md](clients.md)). | The same API change as above. |

The recovery table, the messages, the memory and the simulator counts were measured at or within a few commits of
`0f1fee7`. The tails, the other workloads, the clients, the fleet runs and the fuzzing are from earlier commits.
