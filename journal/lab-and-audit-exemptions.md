# What the lab and the audit excuse

## The problem

An independent model read both checkers and found exemptions that were far wider than any documented limit. One paused host, one planned
kill of a consumer, or restores of a group's majority at any times excused every later failure of the agents concerned.

## Changes

| Exemption or gap | Now |
|---|---|
| A paused or crashed host, or a killed consumer, excused every failure for the rest of a run, the kill even before it happened. | They excuse tasks, and `outcome_unknown` at the recipient. A pause must overlap the message, and a kill must precede its end. |
| A node's restore excused every later task. | The task must start before the agent's recovery, or be retried across its sender's downtime. |
| Restores of a group's majority needed no overlap. | They must leave no time to catch up. |
| A planned fork excused earlier failures. | Only later ones. |
| Nothing showed how often the lab excused a failure. | Its report counts them by cause. |
| The audit called an agent stale only if its backup lacked a handler run. | A lost send or a lost rotation counts too. |
| CI left out eight of the audit's faults. | A second run injects them, in two minutes. The first keeps its workload. `--overload` stays out, since it needs idle cores. |
| A debug build survived a panic in a task. | Every build aborts, and a regression test fails if a log shows a panic. |
| Three assertions of the multi-host tests were deleted after they failed. | They are back. |

## Not narrowed yet

In the lab: a clone or a corruption still excuses every later failure of its agents; any number of restore alerts follow one restore; a standing
partition suspends the deadline for evidence; the clock error is the worst of any host; and gaps in a history have no threshold.
In the audit: failures need a cause only in two phases; a recovered agent's `retry` may always fail; and `unverifiable` is always accepted.
Neither counts these.
