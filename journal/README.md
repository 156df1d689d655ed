# Journal

Each entry records one decision or check: the problem, the options with their measurements, and what failed. Its figures
are from the time of writing. [Performance](../docs/performance.md) has the current ones.

| Entry | Subject |
|---|---|
| [next-steps](next-steps.md) | Missed targets, and what to build next |
| [bugs](bugs/README.md) | Every bug of release 0.2 and later, by state |
| [reproducer-verdicts](reproducer-verdicts.md) | Five reproducers that ended with an error on 0.3 |
| [cost-of-the-fixes](cost-of-the-fixes.md) | Latency and CPU time of 0.3 against 0.2 |
| [figures-of-0.1](figures-of-0.1.md) | All measurements from before failover, with the runs of 1,000 hubs |
| [figures-of-0.2](figures-of-0.2.md) | Workloads that were last measured on 0.2 |
| [promises-against-0.3](promises-against-0.3.md) | Each guarantee that reads differently than in 0.3, and why |
| [checker-review](checker-review.md) | Whether each changed checker and test is as strict as in 0.3 |
| [baseline](baseline.md) | The untuned version against which gains are measured |

## Structure

| Entry | Subject |
|---|---|
| [state-machines](state-machines.md) | One state machine without I/O per process |
| [identity-split](identity-split.md) | Splitting the node's identity into keys, sessions and a planner |
| [inbox-split](inbox-split.md) | Splitting the inbox into parts that own their state |
| [storage](storage.md) | SQLite, a segment log, or sorted runs |
| [store-migrations](store-migrations.md) | Migrating and creating stores |
| [disk-ledger](disk-ledger.md) | One ledger for the disk, and a budget for descriptors |
| [backup-and-restore](backup-and-restore.md) | Copying a running store, and surviving storage faults |
| [monitoring](monitoring.md) | Metrics and alerts that do not slow the message path |
| [health](health.md) | Health as whether rounds complete |
| [build-profiles](build-profiles.md) | A quick build for the first run, and one for timing work |

## Keys and restores

| Entry | Subject |
|---|---|
| [single-witness](single-witness.md) | Why a home hub needs cosigners |
| [rounds](rounds.md) | How many cosigning rounds run at once, and how large they are |
| [signed-records](signed-records.md) | Keeping a cosigner from forging attach records |
| [superseded-mail](superseded-mail.md) | Reporting the mail that a restored sender has lost |
| [endorsements](endorsements.md) | Delivering that mail |
| [catch-up](catch-up.md) | Finding what a restored hub lost, with a digest per bucket |
| [replica-machines](replica-machines.md) | Power loss and a destroyed machine, with standbys |
| [key-leak](key-leak.md) | 2,500 emergency rotations a second while their hub is restored |
| [restore-path](restore-path.md) | Where the time of a hub's restore went |
| [catch-up-per-agent](catch-up-per-agent.md) | Serving agents before the whole catch-up ends |
| [hub-starts](hub-starts.md) | Telling senders that a hub has restarted |
| [rotation-path](rotation-path.md) | The cost of a rotation, and flow control for bursts of them |
| [broadcast](broadcast.md) | Spreading rotations by a tree, direct fan-out, or both |
| [aggregation](aggregation.md) | One hub publishes the rotations of all, and what else grew with the hub count |
| [federation-changes](federation-changes.md) | Changing groups without consensus |
| [placement](placement.md) | Majorities within an area, or spread over the areas |
| [capacity](capacity.md) | Giving large groups large cosigners |
| [large-group](large-group.md) | What one group with 500,000 agents spends its time on, and why it collapsed |
| [capabilities](capabilities.md) | Extending the protocol without another wire version |
| [renewals](renewals.md) | Renewing every notice under one certificate |
| [revocations](revocations.md) | Revocations and blocks that survive a restore |
| [key-material](key-material.md) | Randomness, weak keys and damaged secrets |
| [pins-and-removed-hubs](pins-and-removed-hubs.md) | Pins after wrong clocks, full disks and removed hubs |
| [hub-clocks](hub-clocks.md) | One wrong clock reading at a hub |

## Failover

| Entry | Subject |
|---|---|
| [tunnels](tunnels.md) | Links through a third hub |
| [link-liveness](link-liveness.md) | Telling a slow link from a dead one |
| [main-job](main-job.md) | Where the time goes on 40 machines, before and after the quorum log |
| [node-sessions](node-sessions.md) | Resuming sessions without logins, and steps that grew with the agent count |
| [sessions-review](sessions-review.md) | A review of node sessions, enrollments and overload control |
| [quorum-log](quorum-log.md) | Storing each node's progress at a majority |
| [access-state](access-state.md) | Storing a node's rules and revoked tokens in the quorum log |
| [access-and-upgrade-review](access-and-upgrade-review.md) | An independent review of access lists in the log, the scheduled upgrade, and files for clients of 0.3 |
| [bucket-backups](bucket-backups.md) | Scheduled, encrypted backups to S3-compatible storage |
| [evacuation](evacuation.md) | How a node decides that its hub is lost, and how its register and its addresses follow |
| [replica-register](replica-register.md) | How a node's group decides which replica is active, and what a takeover costs |
| [session-log](session-log.md) | Its predecessor at two hubs |
| [report-cost](report-cost.md) | What that costs, in two memories and on two disks |
| [watermarks](watermarks.md) | What replaces the claims that an entry drops |
| [inbox-session-log](inbox-session-log.md) | What the inbox logs, and what a recovery fails |
| [views](views.md) | View changes and failure detection |
| [acting-primaries](acting-primaries.md) | A cosigner as the primary |
| [node-failover](node-failover.md) | How a node follows its group's primary |
| [standby-nodes](standby-nodes.md) | Replicating a node, and a fork that held outputs did not prevent |
| [replicas-review](replicas-review.md) | An independent attempt to break standby nodes |
| [view-change-time](view-change-time.md) | How long a failover takes |
| [slow-hubs](slow-hubs.md) | A failover in 0.4 s, replacing a slow primary, and draining a hub |
| [unnoticed-restore](unnoticed-restore.md) | Links and logins after a view change |
| [log-copy](log-copy.md) | Copying a large session log |
| [one-backup](one-backup.md) | One backup, or the first of two |

## Messages

| Entry | Subject |
|---|---|
| [message-path](message-path.md) | The CPU time and latency of one message |
| [inbox-cpu](inbox-cpu.md) | The recipient's work and bytes per message |
| [sealing](sealing.md) | Public-key operations per message, or amortized |
| [receipt-tokens](receipt-tokens.md) | A receipt without public-key operations |
| [node-cost](node-cost.md) | What a lone message costs its two nodes |
| [hub-wake-ups](hub-wake-ups.md) | Fewer packets and wake-ups at hubs |
| [cpu-per-message](cpu-per-message.md) | The store's rows, the allocator, and what a saturated node still spends |
| [several-cores](several-cores.md) | The machine's own thread, paced steps, and what a busy hub still spends |
| [node-throughput](node-throughput.md) | One node's highest rate: sealing and opening on workers |
| [bounded-state](bounded-state.md) | Smaller records, deletion without an index, and the soak test |
| [inline-syncs](inline-syncs.md) | What a sync costs, and which thread makes it |
| [hub-memory](hub-memory.md) | Where a hub's memory went |
| [backlog-drain](backlog-drain.md) | Draining a backlog of distinct pairs |
| [forwarding](forwarding.md) | Forwarding before, after or without the hub's sync |
| [outbox-and-inbox](outbox-and-inbox.md) | What a node keeps in memory, and what a timeout resends |
| [backpressure](backpressure.md) | Slowing senders to their recipient's rate |
| [flow-control](flow-control.md) | Credit per stream, and probes without payloads |
| [overload](overload.md) | Congestion windows, delayed replies and a cheaper backlog |
| [starved-machines](starved-machines.md) | Hubs that pause or wait for a core, their handovers, and races through tunnels |
| [lone-message-cost](lone-message-cost.md) | Each step, frame and sync of one message, and the spare follower |
| [peak-load](peak-load.md) | Every run of the peak load scenarios, and where the time goes |
| [sender-expiry](sender-expiry.md) | Many expiries at once, and wrong clocks at the sender |
| [inbox-order-and-clocks](inbox-order-and-clocks.md) | Reordered messages, and wrong clocks at the recipient |
| [send-identity](send-identity.md) | Distinguishing two sends with one idempotency key |
| [stream-order](stream-order.md) | One index for a stream's order |
| [task-ownership](task-ownership.md) | Who gets a task's messages |
| [task-transcript](task-transcript.md) | Transcripts in the node, readers as cursors, and streamed output |
| [token-streams](token-streams.md) | Where the time of 200 token streams goes |
| [workers](workers.md) | One poll for many agents, retries, suspended tasks, children, and the times of a message |
| [client-replicas](client-replicas.md) | How clients find the active replica |
| [large-payloads](large-payloads.md) | Sending 16 MiB without delaying small messages |
| [channels](channels.md) | One order for a group, without trust in its owner or in hubs |
| [delegation](delegation.md) | Chains that the key log revokes, and sub-agents that leave nothing behind |
| [organizations-review](organizations-review.md) | What a dishonest delegate, channel owner and member achieved |
| [files](files.md) | A file of any size as one message |
| [other-workloads](other-workloads.md) | Workloads other than steady 1 KiB messages |
| [sparse-links](sparse-links.md) | What 2,000 nearly idle links cost a hub |
| [round-trips](round-trips.md) | Warm links, lookups at the sender's hub, and what a failback waits for |

## Limits

| Entry | Subject |
|---|---|
| [floods](floods.md) | Fair queues and disk quotas at a hub |
| [limits](limits.md) | Limits per invitation and per group |
| [inbox-accounts](inbox-accounts.md) | Each sender's share of a node's inboxes |

## Clients and gateways

| Entry | Subject |
|---|---|
| [clients](clients.md) | How the libraries send, and the latency that they add |
| [client-order](client-order.md) | One order without one queue |
| [client-leases](client-leases.md) | Leases that survive a blocked event loop |
| [call-stream](call-stream.md) | One connection between an application and its node |
| [a2a-gateway](a2a-gateway.md) | How A2A calls are mapped, and why none is replayed |
| [mcp-gateway](mcp-gateway.md) | When a model's message counts as delivered |
| [directory](directory.md) | Where agents' cards are stored and searched |

## Checks

| Entry | Subject |
|---|---|
| [simulator-design](simulator-design.md) | Making random faults find deep bugs |
| [simulator-bugs](simulator-bugs.md) | What the simulator found |
| [simulator-invariants](simulator-invariants.md) | Invariants, resource properties, and tests that failed once |
| [rule-removals](rule-removals.md) | The seeds and the scripted tests that expose each removed rule |
| [fault-traces](fault-traces.md) | The test of each required interleaving and operating condition, and the fuzz runs |
| [simulator-exemptions](simulator-exemptions.md) | What the simulator's checker excuses, and how often |
| [lab-and-audit-exemptions](lab-and-audit-exemptions.md) | What the lab and the audit excuse |
| [concurrent-ci](concurrent-ci.md) | Running the test stages concurrently |
| [scheduled-upgrade](scheduled-upgrade.md) | Switching releases at an agreed time, without waiting for late operators |
| [store-fixtures](store-fixtures.md) | Fixtures that test an upgrade, and not a restore |
| [two-checkers](two-checkers.md) | Why the simulator and the lab keep their own checkers |
| [lab](lab.md) | Checking the promises on real processes |
| [lab-areas-and-phases](lab-areas-and-phases.md) | Areas, the table of where the time goes, and slow disks and CPUs |
| [fleet-runs](fleet-runs.md) | What runs on separate machines found |
| [scale-runs](scale-runs.md) | 1,000 hubs and a platform, on separate machines |
| [independent-audit](independent-audit.md) | A black-box check, written from the docs |
| [release-audit](release-audit.md) | The same check of release 0.4: promises, runs and findings |
| [replaced-tests](replaced-tests.md) | An independent review of the tests that failover and the quorum log replaced |
| [quorum-log-review](quorum-log-review.md) | An independent check of the quorum log |
| [files-and-workers-review](files-and-workers-review.md) | An independent test of files, retries, suspended tasks and the smaller records |
| [transcript-review](transcript-review.md) | An independent test of transcripts and of superseded mail |
| [round-trips-review](round-trips-review.md) | An independent review of popular agents, warm links, inline syncs and the changed checks |
| [scale-review](scale-review.md) | An independent attempt to break aggregation, the lookup window and the savings for starved machines |
| [lost-machines-review](lost-machines-review.md) | An independent attempt to break endorsements, watermarks, evacuations and bucket backups |
| [release-review](release-review.md) | A second reading of the reviewers' own fixes, watermarks, evacuations and the first view after an upgrade |
| [release-walkthrough](release-walkthrough.md) | The runbooks, examples and packages of 0.4, followed literally |
| [security-review](security-review.md) | Findings of the security reviews |
| [design-review](design-review.md) | Duplicated logic, dead code and specification drift |
| [walkthrough](walkthrough.md) | What a new user and an operator ran into |
