# Checking the promises from outside

The simulator replaces the disk, the network and the clock with models, so it cannot show that the shipped binary keeps P1
to P5. Users also need a check that does not trust the product's own bookkeeping. All figures here are from VMs with 8
AMD EPYC cores and 32 GiB.

## Design

- **Record first, check later.** A restore erases whatever a process knew, so the evidence lives in a history outside
  the data directories. Checking afterwards takes no CPU from the run, and every finding below was diagnosed by
  filtering a history for one agent. The cost is that the checker holds a whole history in memory.
- **A minimal consumer.** The SDKs remember message ids, which would hide a node that offers a message twice. The lab's
  consumer forgets an id as early as the contract allows.
- **A cut holds bytes and closes nothing.** Closing the sockets would be simpler, but would tell both sides about the
  partition at once. The first finding below exists only with a silent cut.
- **Cleanup through a pipe.** No handler runs after a SIGKILL of the lab. A shell process waits for a pipe to close, and
  then kills one process group and removes the directory.
- **Each check has a planted violation**, and most have a nearly equal history that must pass.

## Setup time

Seconds for `hub-restore.toml`: 200,000 agents, and then their key histories.

| Version | Processes | Agents | Key histories |
|---|---|---|---|
| Baseline, median of 3 | 7.8 | 57 | 152 |
| `29b4805`, which has the redo log | 7.9 | 38 | 131 |
| 8,000 agents in flight instead of 16 nodes (`eeec7ca`) | 7.1 | 34 | 78 |
| Sorted runs instead of SQLite, among other commits | 5.8 | 26 | 48 |

History lengths follow a Zipf distribution, so a node soon rotates one agent per call. With 16 nodes at a time on 40
hubs, most of these calls had a round and a broadcast of their own. Counting agents lets all nodes' short calls share
rounds. What remains has a flat profile with under 2% idle time; the largest entries are Ed25519, `malloc` and page
faults. Writing the data directories directly would be faster, but the run would then start from a state that the
product did not produce.

## What the lab found in the product

**Mail behind a silent link was failed.** `partitioned-restore.toml` delivered 95.0% of its messages, against a bound
of 98%. 469 of 9,916 ended as `outcome_unknown`, evenly over the whole partition, although only one had been processed.
The hubs kept writing to the dead link until its 20 s timeout, and each of those envelopes got the `redelivered` flag.

| Option | Result |
|---|---|
| Shorten the link timeout | Not built. It needs more keepalives on every idle link, and closes links during short pauses. |
| Stop when a transfer is unanswered for too long | The first guess, and wrong: a node holds one answer while it looks up a sender, which would stop all its mail. |
| The same, with one envelope as a probe now and then | Not built. Each probe loses a message. |
| Stop after 1.5 s without any answer, and probe with an empty transfer (`3bd3688`) | 30 `outcome_unknown`, 99.4% delivered. A link that answers sends nothing extra. |

**Order around a fenced message.** In `all-actions.toml` with seed 25, a recovered recipient failed a message as
`outcome_unknown` and forgot its predecessor, so its successor overtook an earlier message that was waiting. The
simulator found the same bug; `0d68c65` fixes it.

**Exported logs lacked receipts.** This was the end-to-end test with keripy. A peer that followed a referral never
fetched the move's receipt from the new hub, and a restored hub never made a retired agent's receipts again. The first
guess, that retirements get no receipt at all, was wrong.

## What was wrong in the lab

Of 25 seeds of `all-actions.toml`, 4 failed at first. Apart from the order above, the lab was at fault:

| Seed | Finding | Cause |
|---|---|---|
| 11 | P3: undetected restore | A move to the agent's own hub signs nothing, but was recorded as a rotation that the backup lacked. |
| 1 | P3: undetected restore | An emergency rotation of a detached agent is a recovery without an alert. P3 now reads the recovery event. |
| 1, 8 | False `unconfirmed` | The agent was moving, and the checker looked for the joint failure only at its new hub. |
| 25 | P4 and P5: wrong sender | After a repair the lab created the agents by name, which the runbook does not do. A frozen agent whose hub had been wiped got a new identity. |

Those four seeds pass now. So did 65 of 66 runs of variants with 480 agents: as written, with 3 hubs, with clock steps of
90 s, with pauses of 35 s, and with long cuts but no restores. The failure came from the last fix above. The repaired
node now lacked the frozen agent and refused every poll that named it, so the lab's consumer starved the other agents. It
showed only because the senders' clocks had stepped back, which kept the messages from expiring before the drain ended.

Two scenarios were wrong too. `old-backup.toml` claimed that the hubs had dropped the missed rotations after 24 s, but
they keep them for at least 10 minutes; it now runs for 11. The small `cloned-identity.toml` required 90% delivered,
which failed in 4 of 8 runs on two busy cores, at 84% to 89%. The histories showed only messages in transit at the kill
and at the takeover, whose number follows the latency. That bound asserted speed, so it was replaced by three that do
not. The full-size file keeps its 99.5%.

## When `unconfirmed` is no false alert

The checker assumed that every agent has reattached 5 s after its hub's start. A large restored hub takes up to 18 s for its
idle agents, and a node that crashes meanwhile rightly reports `unconfirmed`. The lab now reads a node's status just before
each planned fault.

The first version allowed 30 s for any node that was not ready. A second reader found that too wide: one unattached agent
excused all of its node's, at a hub of any size. Now the alerts may not outnumber the agents that were attaching, and the
time grows by 1 ms per agent of the hub. A third reader found that a further restart ended the count, which is fixed.
Both judge the rule justified by the protocol, but it is wider than the old one: a count does not say which agents were attaching.

## Fuzzing and the wire format

Strategies written per frame type would have gone stale with each change of a frame. A serde deserializer that invents
values covers every variant instead, and fails if it misses one. Its snapshots seed the fuzzers.

Random bytes never pass a cipher or a checksum, so `plaintext` encrypts its input and `redo_record` adds valid
checksums. The targets assert more than the absence of a panic: no accepted event or envelope that was not signed, and
no wrong row from a damaged store. They found no bug.
