# 5.7 A task's updates are lost or reordered

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

`resume_task` missed updates after a clean close. A lost response reordered them. A resumed handle got nothing more
after 20 s without its node.

## Cause

Updates were acknowledged when they were buffered. The replay of a question or result counted only unclaimed updates. An
expired lease ended the claims and the ownership.

## Fix

Unread updates stay in the node, in the task's [transcript](../task-transcript.md), and a handle is a cursor over it. Its acknowledgement is an index.

Release 0.3 had the handles hold claims, and evicted them beyond 4,096 updates or 64 MiB. `resume_task` then reported an error.

## Tests

In `clients/conformance/test_task_updates.py`: `test_resumed_task_yields_the_unread_updates`,
`test_resumed_task_survives_a_lost_connection`, `test_closing_requester_releases_a_resumed_task`,
`test_resumed_task_yields_a_large_backlog_of_updates`.
`test_close_keeps_a_large_backlog_of_unread_updates` in `tests/regressions/test_libraries.py` fails on 0.3.

## Cost

A worker's update stays pending until it is read.

## Failed attempts and wrong guesses

Keeping all claims, as a server now does (11.2), was considered and not built. A requester's replies and updates share one queue and one
stream per worker, so one handle that nobody reads would stop its other calls, and its own result, by backpressure.
