# 7.12 Messages and tasks fail on a starved machine

State: fixed

## Found by

A [lab run beside compilers](../view-change-time.md).

## Symptom

At a median latency of 47 s, 52,544 messages ended as `outcome_unknown`, 5 tasks failed without a fault, and one outlived its
deadline.

## Cause

Slow syncs reproduce the failed messages on release 0.2. The node held a settlement's answer for its sync, and the lease of the consumer that awaited the answer ran meanwhile.
Its other claims then failed together. The lab's consumer renews its lease of 5 s only with its polls and settlements. This is [3.15](3.15-live-lease-expires.md).
It is a sufficient cause, but we cannot show that it was the only one in the original run, where the consumer itself was starved too.
A lost lease also fails the tasks whose requests the consumer holds. We did not reproduce the task that stayed open; the lab allows it 2 s, and latencies were 47 s.

## Fix

That of 3.15: a lease does not run while answers wait for the disk.

## Tests

`test_syncs_that_outlast_the_lease_fail_no_message` in `tests/regressions/test_suspensions.py` delays each sync by 8 s under a lease of 3 s. It fails on 0.2 with `outcome_unknown`, and passes now.

## Cost

None so far.

## Failed attempts and wrong guesses

We suspended a node 8 times for 3 to 25 s beside a live Python consumer. In a second run we suspended it 16 times, and then all
four hubs 8 times, for 0.9 to 8 s with 2 ms between. All 40 messages were delivered in both runs, on release 0.2 too, so these
runs do not show that the bug is gone.

Suspending the consumer alone for longer than its lease failed the task and 16 of 19 messages as `outcome_unknown`. That is the documented
end of a lease, so the test omits it. The lab's lease is 5 s, which makes this a likely cause, but not a proven one.


## Replaced tests

`test_suspensions_fail_no_message_or_task` was the expected failure, but never failed. It is now a plain test, which resumes the consumer before the nodes.
