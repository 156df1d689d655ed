# The independent audit

The simulator and the lab were written with the implementation in view, so they can share its assumptions.
[`tests/audit`](../tests/audit/README.md) was written from the README, the docs and the protocol's design alone.

## What it found

No run processed a message twice, reported an unprocessed one as delivered, showed a notice for an old tip, continued a
task after a restore, or missed a fork. The faults lay in the promises around those.

| Finding | Seeds | Result |
|---|---|---|
| Once a recipient had recovered, a mere restart of a sender failed its untransmitted messages as `outcome_unknown`, and ended their tasks. | 7, 102 | Fixed in `a9a45b4`, except for a first contact. |
| During a graceful hub restart a task update got 503. The documented repeat with `retry` then ended the task, if both agents had recovered earlier. | 7 | Fixed. |
| A released message was overtaken by its successor, which was claimed but not yet offered. | 10, 11, 103 | Fixed. |
| Such a claim was also first offered after the node had reported its key as revoked. | 11, 12, 14, 15 | Fixed. |
| An agent moved to a hub, which was restored to before the move and cut off. Lookups failed with "the hub's answer does not verify" instead of `withheld`. | 104 | Fixed in `0d60107`. |
| A clone with a revoked key and no secret raised `restored` but not `clone`. | 6 | Fixed. |
| A send or task open with `retry` can fail for a day after the sender's own recovery. | 8 | Stated as a limit. |
| A cut-off node reports a message as not processed while its clone delivers it. | Scripted | First stated as a limit, then fixed. The check no longer exempts it. |
| A message that only a clone or another backup holds arrives after later ones, even after `sender_restored`. | 4, 5, 6 | Stated as a limit. |

The seeds belong to earlier versions of the scenario, and timing is not seeded, so they do not replay.

## What made the difference

- **The order of the phases.** The first version injected the lossless faults first, and three checked seeds showed no
  lost message or task. With the lossy phase first, so that agents have a fence, every completed run failed until the fix.
  A test of "a crash costs only time" needs a system with a past.
- **Consumers that use the whole API.** Releasing 3% of the batches exposed both claim faults.
- **The bound for revocation.** I first assumed that only a new consumer gives a safe lower bound on a claim's time. That
  check had one case per run and passed. Measured from the poll of the first offer, it has about 140 cases per run, and
  8 to 10 of them failed before the fix.
- **Longer runs.** The lookup fault needs a move before a restore, which only `--duration` produces.

## Mistakes in the audit

| Mistake | Correction |
|---|---|
| The order check compared the messages of a node and of its clone. | It compares messages that were in one outbox. |
| It expected `clone` for an agent that was detached by a rotation. A time margin then exempted every case, which the mutation test reported. | Random rotations pause during that fault, and nothing is exempt. |
| The forked node had the rotation secret, and cloned the original's other agents. | The secret is deleted once the branch is signed. |
| A cancelled call was not recorded, so its message looked unsent. | Every call is recorded. |

A fork cannot be made by partitioning a clone, because a node signs only with a quorum. Signing an event in Python would
need a client for the hubs' TLS links. A disconnected copy of all hubs needs only documented commands.

## Runs

All used the debug build on one machine with 8 cores, at a load average of 28 to 87 from other work. A default run took
88 to 397 s there; it was not timed on a quiet machine.

| Code | Runs | Result |
|---|---|---|
| All fixes but the lookup's | Seeds 16 to 21; seed 1 on 2 cores; `--seed 106 --duration 360`; `--seed 107 --duration 240 --rate 120 --long-faults` | 9 of 9 passed |
| `0d60107`, with all fixes | Seeds 22, 23, 30 and 31; `--seed 104 --duration 400` | 5 of 5 passed |
| `59e2f26` | Seeds 1 and 40 | 2 of 2 passed |

A scripted move, restore and cut-off gave the lookup error before its fix, and `withheld` and then `unverifiable` after it.

## Next

The mutations falsify the history, not the product. Only the checks behind the findings above have been seen to fail
against a faulty binary. The scenario lacks federation changes, clock skew and disk faults, and no hub is dishonest.
