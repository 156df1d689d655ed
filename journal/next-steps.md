# Missed targets, and what to build next

`docs/performance.md` has the figures. This is what remains, most important first.

## Failing seeds

At `d4bbb304`, 18 of 200,000 seeds failed. A seed replays only on that commit.

| Seeds | Violation | What we know |
|---|---|---|
| 70102759 | Order | **A product fault, not fixed.** Plain messages overtake an earlier one. We suspect that released claims lose their chain at a predecessor that has expired. |
| 70168719 | Order | Fixed since: a task's request overtook a claim that waited for a slot. |
| 70160195 | False `restored` | Fixed since, without a test of its own: a backup that was still copying kept an entry from an earlier view. |
| 70197587 | P1 | Both signers of the newer tip and the node were restored together, and the group then changed. That looks like a stated limit which the checker misses; nobody has confirmed it. |
| 70435580 | Order | A handler ran again after a node and two hubs were restored together. The check for that excused it, and the order check did not. |
| 70184467 | Order | A request overtook another task's update while consumers died. Not traced. |
| 70125255, 70160872, 70107282, 70418205 | Early `expired` | In the first two, a message that was sent under a fast clock failed at the correction. |
| 70169617, 70138185, 70421825 | False `sender_restored` | In the first, the sender started with its clock 25 days ahead, and no longer knew a delivered message. |
| 70092490, 70110523, 70143905, 70419189 | False `unconfirmed` | Not traced. Earlier ones were gaps in the checker's model of the log, and one fault of the product. |
| 70029853 | Progress | Not traced |

After those two fixes, 5 of 50,000 further seeds failed, and none was traced: 80120287 and 80262050 (order), 80117475 and 80269579 (false `unconfirmed`),
and 80273899 (progress).

## Other misses

| Miss | What we know | Next step |
|---|---|---|
| Hubs use 1.8 times the CPU of 0.1 per lone message, and nodes 1.1 times. The scenarios with 40 hubs now saturate 8 cores, so unaffected traffic and revocations are slower than in 0.1. | Each claim adds frames and two syncs. The profile is flat ([report-cost.md](report-cost.md)). | Reports that double as heartbeats, counters to a majority only, and receipts under the message's transport key |
| Beside two other federations on one machine, `hub-outage` takes 9 to 18 s, and a paused hub takes 4.9 s alone. | Not traced. An early build without link-time optimization once took 44 s. | Keep the hubs' logs of such a run, and time each step of the view change. |
| Across three regions, a paused hub adds 4.2 to 5.7 s, against 4 s. | A view change has five sequential rounds to a distant voter ([fleet-runs.md](fleet-runs.md)). | Overlap each `RepeatVote` with the next step. |
| `hub-restore` recovers in 9.7 s across regions. | Nodes with a link per agent redial twice, at the failover and at the failback. | Share one link at an acting primary. |
| `cloned-identity` can miss its 99.5%: once in five runs on 8 cores, and with nodes 300 ms from their hub. | Every claimed message whose receipt is in transit fails, so the loss grows with the latency. | Log outcomes, not only claims. |
| `fleet/uneven` fails, and passed with 0.1. | With two members dead, a restored backup cannot catch up, and claims stop. | Let it catch up from a running primary and the two others. |
| `fleet` and `node-restore` runs on several hosts can report a false alert. | The lab drops an alert's agent if that host never derived its identifier. | Record the identifier. |
| In 1 of 9 long runs of the audit, mail that a restore had lost was resent after 35 s instead of at once. | Two cosigners were down (`--seed 200 --scenario general`). | Check that the sender's hub repeats `WatchHub`. |
| A saturated hub had four view changes in 30 s, against one. | | Judge a peer by its last frame of any kind. |
| Hub, node and runtime grew from 38,388 lines to 57,537, and from 489 constants to 634, tests included. The goal was fewer lines and half the constants. | Views, the session log, tunnels, the ledger and task ownership are new, and the shared primitives replaced little. | Merge the checkers of simulator and lab, and the hub's and the node's transmitters. |
| Random runs do not find about half of the new rules' removals, nor that of `AgentReadNeedsQuorum`, within a few thousand seeds. | Each has a scripted test. | Aim faults at a vote in progress. |
| No run of the design target has passed, and none was made with failover. Neither was a soak. | | Rehearse with 100 hubs. |
| One backup was not compared with the first of two. | | |
| The security review and the walkthrough predate failover. | Only the black-box audit was repeated. | |
| Small messages wait over 100 ms beside 16 MiB payloads. | Sealing on workers did not help. | |
| A node that only receives notices a broken path after up to 5.6 s. Pins are never evicted. A stream without credit has no fallback retry. | | |
