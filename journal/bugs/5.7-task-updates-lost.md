# 5.7 A task's updates are lost or reordered

State: partly fixed

## Found by

An independent model that tested the libraries.

## Symptom

`resume_task` missed updates after a clean close. A lost response reordered them. A resumed handle got nothing more
after 20 s without its node.

## Cause

Updates were acknowledged when they were buffered. The replay of a question or result counted only unclaimed updates. An
expired lease ended the claims and the ownership.

## Fix

A handle acknowledges an update when it reads it, and a close releases the others. The reply consumer uses `redeliver`,
and handles skip repeated ids. A new owner takes over the task's claims. A replay waits until `unread_count` and the new
`claimed_count` are 0. A resumed handle becomes the owner again if the new `has_owner` is false. A closing poll claims
no update, and gives up the consumer's tasks.

Beyond its limit the reply queue settles unread updates with `evict`. The node counts them, and a resumed handle's first read fails
with `not_found` instead of omitting them silently.

## Tests

In `clients/conformance/test_task_updates.py`: `test_resumed_task_yields_the_unread_updates`,
`test_resumed_task_survives_a_lost_lease`, `test_closing_requester_releases_a_resumed_task`,
`test_resumed_task_reports_evicted_updates`.
`tests/regressions/test_libraries.py` shows what remains.

## Cost

A worker's update stays pending until it is read. A waiting reader of a resumed task queries the node every 5 s. The
unread replies of a killed process expire instead of failing as `outcome_unknown`.

## Remaining

A requester with over 4,096 unread updates or 64 MiB of them keeps those of its oldest task only in memory. `resume_task` in another
process then reports an error instead of yielding them, also if the first process had read them after all.

## Failed attempts and wrong guesses

Keeping all claims, as a server now does (11.2), was considered and not built. A requester's replies and updates share one queue and one
stream per worker, so one handle that nobody reads would stop its other calls, and its own result, by backpressure.
