# 7.12 Messages and tasks fail on a starved machine

State: open

## Found by

A [lab run beside compilers](../view-change-time.md).

## Symptom

At a median latency of 47 s, 52,544 messages ended as `outcome_unknown`, 5 tasks failed without a fault, and one outlived its
deadline.

## Cause

Never traced. The failures began before any view change, so the suspects are the leases of the starved consumers:
[3.15](3.15-live-lease-expires.md) and [10.12](10.12-short-pause-counts-against-lease.md), which are fixed, and
[7.6](7.6-slow-links.md).

## Fix

Not attempted yet. Repeat that scenario under a CPU quota, and compare each expired lease with its consumer's last call.

## Tests

`tests/regressions/test_suspensions.py` has the mark, but we have not seen it fail. Beside 19 messages and a task, it suspends the nodes, the hubs,
and all of them with the consumer, twice each for 4 s under a lease of 3 s.

## Cost

None so far.

## Failed attempts and wrong guesses

We suspended a node 8 times for 3 to 25 s beside a live Python consumer. In a second run we suspended it 16 times, and then all
four hubs 8 times, for 0.9 to 8 s with 2 ms between. All 40 messages were delivered in both runs, on release 0.2 too, so these
runs do not show that the bug is gone.

Suspending the consumer alone for longer than its lease failed the task and 16 of 19 messages as `outcome_unknown`. That is the documented
end of a lease, so the test omits it. The lab's lease is 5 s, which makes this a likely cause, but not a proven one.

## Remaining

On a machine so overloaded that latencies reach tens of seconds, messages may end as `outcome_unknown` and tasks may fail without
any other fault.
