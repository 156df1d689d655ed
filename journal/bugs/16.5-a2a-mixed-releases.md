# 16.5 A 0.3 `connect` reports the streamed tasks of a 0.2 `expose` as failed

State: fixed

## Found by

An independent model that tested the fixes of the libraries and gateways.

## Symptom

A streamed task that completed was reported as failed with `outcome_unknown`, under an invented id.

## Cause

The fix of 6.1 changed a stream's frames, and `connect` took a frame that it could not parse as the task's failure.

## Fix

`connect` ends such a stream with an error that names the cause, and fails no task. Frames are read only by the process that made the
call, so none waits across its upgrade. Requests can, and their new fields are optional.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_stream_of_another_release_ends_with_an_error`.

## Cost

Streams do not work between the two releases.

## Upgrade step

Restart `a2a connect` and `a2a expose` with the new release together.
