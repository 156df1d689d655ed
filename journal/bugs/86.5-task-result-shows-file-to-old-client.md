# 86.5 A task's result and a dead letter show a file to a client of 0.3

State: fixed

## Symptom

A worker completes a task with a file. A requester that uses the Python library of 0.3 gets `KeyError('json')` from that task, and its other tasks continue.
A dead letter that is a file has the same form, and the Rust library of 0.3 refuses unknown fields, so it loses that whole page.

## Cause

`accept_files` covers only polls. `GET /tasks/{id}` and `GET /inbox/dead-letters` do not know what their caller decodes.

## Fix

Both calls, and `POST /tasks/{id}/owner`, take `accept_files`, which the libraries set. Without it a task omits such a result or question and has `has_omitted_file`, and a dead letter has
an empty payload and `payload_damaged`.

Showing the file's description as JSON is no fix, since a program would take it for the result. Showing the task as `failed` with `no_consumer` would contradict its events and lists,
and invite a second run of finished work.

## Tests

`tests/regressions/test_files_for_earlier_clients.py`, and `test_libraries_get_the_files_of_read_results_and_dead_letters` in `clients/conformance/test_files.py`.

## Cost

A library of 0.3 reports such a task as a `TaskError` in the state `completed`, with no payload.
