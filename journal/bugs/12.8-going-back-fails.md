# 12.8 An earlier release cannot start after "Going back"

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

After the runbook's restore, 0.1 exited with `unknown field locations`.

## Cause

A later release rewrote `federation.json`, which no backup holds, with an empty `locations`. The new `configured_invitation` entry
of `rotation.journal` was the same mistake.

## Fix

The JSON omits empty `locations`. A configured invitation is written as an indented `invitation`. A version that names locations
is signed with them, so 0.1 cannot run on it; the runbook says so.

## Tests

In `tests/regressions/test_commands.py`: `test_files_outside_the_store_have_only_fields_that_earlier_releases_accept`.
In a run that is not part of the suite, three hubs and a node went back to 0.2 and to 0.1 after a federation change, a move and an
emergency rotation, and then delivered a message.

## Cost

None.
