# 41.2 A worker's task outlives its deadline after a power loss

State: open

## Found by

The simulator, with seed 410004911 at `d19ebc0c`.

## Symptom

The worker's node lost power at 17.2 s and started at 37.6 s, after the task's deadline at 37.0 s. It failed the task only at 58.0 s, which violates P4.
The requester's side ended on time.

## Cause

Unknown. The delay after the start, 20.4 s, is about the length of the downtime, so the node may not have counted that time.

## Remaining

A worker's task can stay open beyond its deadline after its node was down. There was no time for a diagnosis, a scripted test or an attempt.
