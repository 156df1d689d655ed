# 86.5 A task's result and a dead letter show a file to a client of 0.3

State: open

## Symptom

A worker completes a task with a file. A requester that uses the Python library of 0.3 gets `KeyError('json')` from that task, and its other tasks continue.
A dead letter that is a file has the same form, and the Rust library of 0.3 refuses unknown fields, so it loses that whole page.

## Cause

`accept_files` covers only polls. `GET /tasks/{id}` and `GET /inbox/dead-letters` do not know what their caller decodes.

## Remaining

Both calls need the parameter, and every library and gateway must send it. Without it, a task could show `failed` with `no_consumer`, and a dead letter an empty payload with `payload_damaged`.
Showing the file's description as JSON is no fix, since a program would take it for the result.

## Tests

Expected to fail: both tests in `tests/regressions/test_files_for_earlier_clients.py`.
