# 5.4 A closing worker fails tasks that no handler saw

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

A rolling deployment failed tasks whose input followed their request closely.

## Cause

A closing server released the request, and then rejected the input because no handler ran.

## Fix

The server remembers the tasks that it has released, and releases their input too.

## Tests

In `clients/conformance/test_task_updates.py`: `test_closing_worker_releases_a_task_with_its_input`.

## Cost

None.
