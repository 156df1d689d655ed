# Making random faults find deep bugs

The counterexamples of the protocol's model take up to six specific steps, some of them within a millisecond of a
frame. We measure the driver by how many of the 24 rule removals it finds.

## Speed

A seed is 10 to 60 actions and about a minute of virtual time. Eight cores run 190 to 320 seeds a second, depending on the
processor. The hottest functions in a profile are Ed25519 and X25519. A fake signature scheme would be faster, but the forged
envelopes and forks would then test the fake. We kept the real code.

The driver seemed to hang before its first sweep. We never reproduced that: with `--profile sim` the first 1,000 seeds took
5 s. A run now fails after 400,000 events, and that limit found one real livelock.

## What raised the score

| Driver | Search | Result |
|---|---|---|
| Each seed enables a random subset of the faults; a wait may end at a chosen kind of frame | 4,000 seeds | 17 of 24, but three were stalls or alerts that need not come from the removal |
| Count only broken promises. Add narrow subsets, restores to the start of a recent action, a profile for the dishonest hub, and checks of cosignature counts and of falling fences | 4,000 | 16 |
| The same, for four of the missing rules | 20,000 | `RecordHoldsFence` 4 times, `StateVersionIncludesEpoch` once, two never |
| Actions wait for a frame while others go on; restores can be undone; a profile for diverging states of one node | 40,000 | All but `ClearCopyNeverFollowsAnother` and `LoginMarkerReplicatesWithLog`. `RecordHoldsFence` twice in 1,713. |
| "Give up on a slow link" as an action of its own | 14,029 | `ClearCopyNeverFollowsAnother` 3 times, up from 0 in 40,000 |
| Hubs drop all bulletins in some runs | 50,000 | `LoginMarkerReplicatesWithLog` twice, up from 0 in 40,000 |

We chose these changes after seeing which removals were missed, so the score overstates what the driver would find among
unknown bugs. No change names a rule or scripts a sequence. The last two did also find real bugs that about 200,000
earlier seeds had missed (simulator-bugs.md).

Narrow subsets have a cost: `HomeHubRechecksTip` and `ColdStartNumberNeverRepeats` were found in the first 2,000 seeds
before that change, and not in 4,000 after it.

## Reaching the catch-up per agent

After [that change](catch-up-per-agent.md), no seed exposed the removal of `AgentReadNeedsQuorum`, and `LoginMarkerReplicatesWithLog`
took 184,973 seeds. A simulated hub has few agents, so its pulls end about when it could first serve one. A fault that drops group
requests, and a profile for it, made hubs read outdated records, but still no seed failed in 8,000.

We first blamed idle agents, which do not log in before the hub is current. The larger obstacle is that an outdated record is usually
harmless: without a final version the verdict is `unconfirmed`, and the node recovers. A wrong attach needs a record with a final
version, or none at all, at both the restored hub and the first cosigner that answers.

The rows add up. Each figure counts the failing seeds when only the profile concerned is drawn.

| Change | `AgentReadNeedsQuorum` | `LoginMarkerReplicatesWithLog` |
|---|---|---|
| Stalled pulls, a lagging cosigner, dropped log reads and dropped bulletins overlap; each had replaced the other's filter. A node is restored together with its hub. A profile for cold starts. | 0 of 300 | 1 of 400 |
| The cosigner can lag from before the agents exist, and the hub's backup can be older than the node's, or empty. | 1 of 300 | Not measured |
| These faults are active from the first action, the lagging cosigner always answers reads, and they are drawn again less often. | 16 of 500 | 1 of 600 |
| The cold-start profile redraws the dropped log reads often again. | Unchanged | 6 of 1,000 |

Node faults made no clear difference to the second rule: 8 of 1,000 with partitions only, and 7 with none. Among all profiles, the first
failing seeds were then 441 and 2,726. With all rules in place, 4,000 seeds passed.

As before, we tuned the driver while we knew the removals. The other profiles now get 81% of the seeds instead of 96%, so the test
runs 1,200 seeds instead of 1,000.

## Masked removals

| Removal | Masked by | What we did |
|---|---|---|
| `HomeHubSignsLast` | Catch-up. A current hub holds every event that it has signed, so it has no old tip to sign. Nothing in 4,000 seeds. | The checker rejects a served notice with too few cosignatures. |
| `DetachedRotationIsRecovery` | A node signs only after an attach or `r` current cosigners have shown no later event, so a restored node learns of the lost rotation first. The scripted counterexample was safe too. | The switch removes that wait as well. |
| `EpochsNeverRepeat` | The hub also continues from the last recorded epoch, whatever its own start number. | Both mechanisms serve this one rule, so the switch removes both. |
| `LoginMarkerReplicatesWithLog` | Mostly the broadcast, which delivers the event before the round does. | Some runs drop bulletins. |

## Seeds in CI

The plan was to commit one failing seed per removal. But any new frame or timer shifts every later random draw, and the
rarest removals need tens of thousands of seeds to be found again. Such a list would break on most commits.

| Option | Result |
|---|---|
| Commit the seeds | Stale after each change |
| Search for all 24 in CI | Many minutes, and a second build profile |
| Search for the 11 frequent ones, and script all 24 | Chosen. Each script runs with and without its rule, so it cannot pass by accident. |

## Speed with failover

A profile of a sweep is flat, apart from Ed25519 verification at 23%, allocation at 6% and `memmove` at 5%. A temporary copy that
remembered valid signatures, built with thin link-time optimization and without incremental compilation, ran 110 seeds a second on 8 cores,
against 69. We did not measure the two changes separately, and kept neither: the cache would sit inside the product's only signature check, and
the build takes two minutes after each edit. Restricting the runs to views, crashes and moves found nothing in 14,000 seeds, while the
invariants found five cases in 28,000 ordinary ones.
