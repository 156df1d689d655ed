# Missed targets, and what to build next

The checks are recorded in [independent-audit.md](independent-audit.md), [security-review.md](security-review.md),
[walkthrough.md](walkthrough.md), [design-review.md](design-review.md) and [simulator-bugs.md](simulator-bugs.md).
`docs/performance.md` has the figures. This is what remains, most important first.

| Miss | What we know | Next step |
|---|---|---|
| 3 of 120,000 simulator seeds fail. | A fact is lost if one signer leaves the group and the others are restored ([simulator-bugs.md](simulator-bugs.md)). | Catch up from a leaving cosigner until the group has settled. Model the rest in the checker, with a second reader. |
| The simulator's frame faults cancel each other, and its lagging cosigner always drops `Confirm`. | They share one frame filter, so some combinations are never tried. | Compose the filters, and drop `Confirm` at random. |
| No run of the design target has passed. | With 3 cores per two hubs, 1,207 messages expired behind broken tunnels. With one core per hub, the burst saturated the machines: 4,938 expired, and 92 expiries were observed late ([fleet-runs.md](fleet-runs.md)). | Find out whether the nodes or the lab were late; `fleet/uneven` on throttled cores sometimes shows it too. Then use 500 machines with at least 3 cores, and leave out those that fail the probe of all pairs. |
| Some runs on separate machines predate the last changes. | They are the soak, `fleet/uneven`, `fleet/machine-faults` and the hub counts on 32 cores. The last `hub-restore` on 40 machines had too little setup time. | Repeat them. Make the soak longer, since resident memory still rose by 2% in its last ten minutes. |
| A dishonest home hub can keep its agents' emergency rotations out of the broadcast, and block their moves, by flooding. | It can invent agents, so no share protects the real ones. [security-review.md](security-review.md) has these and five smaller findings. | Let peers that pin an agent ask its cosigners. Exempt moves from the group's quota. |
| Unaffected traffic misses the required 100 ms on ordinary virtual machines, and most recovery rows reach their goals only on a steady one. | A lone message costs 3 to 4 ms of node CPU, mostly for waking up. Each remedy that we found gains 2 to 10% ([message-path.md](message-path.md)). | Acknowledge within the next poll. Send receipts without acknowledgements per hop. Optimize packages with a profile. |
| Shared links take 1.6 s against a goal of 0.5 s, and the large hub 6.1 s against 5 s. Its idle agents wait for over 13 s. | One thread merges, stores and relays, and gets a third of a core on the shared machine ([catch-up-per-agent.md](catch-up-per-agent.md)). | Separate threads for the relay and the witness. |
| Three figures became worse. | Busy hubs use twice the baseline's memory. Unaffected traffic has a higher p99 than the baseline's in two scenarios. Rotating 100,000 agents of one node takes 14 s, and took 9 s before the hub granted rotations. | Profile the hubs' heap. For the p99, look at the first seconds of a run, where the setup's checkpoints meet the first contacts. |
| On one machine, the p99 of recovery grows with the hub count. | 125 hubs share a core, and every rotation wakes each. | Compare equal scenarios on separate machines. |
| At 833 messages a second, the p99 is twice that of NATS. | Seven one-way trips instead of three, and a third of the messages are first contacts. | Unknown: each trip serves a promise. |
| Small messages wait 100 to 450 ms beside 16 MiB payloads. | The node seals and opens on its one thread ([large-payloads.md](large-payloads.md)). | Do that on workers. |
| TypeScript and blocking Python add over 1 ms to a lone message. | Four HTTP calls per message ([clients.md](clients.md)). | Use the streaming events, as the Rust client does. |
