# 15.5 An agent created with an offline secret during a failover does not attach

State: open

## Found by

An independent model that tested the detection of restores.

## Symptom

After any past group restore, an agent that was created with `--secret-file` while its home hub was away stayed `attaching` after that hub's return.

## Cause

New agents of a restored group need an owner proof. Only the home hub records one, and the node erases a supplied secret when the command ends.

## Fix

None was attempted. The node could keep the proof's key until the attach, but that is the next rotation key, which an offline secret is meant to keep
out of memory. An acting primary could replicate the proof instead.

## Tests

In `tests/regressions/test_group_restores.py`: `test_agent_created_with_an_offline_secret_in_a_failover_attaches` is expected to fail.

## Cost

None.

## Remaining

In a group that was once restored, an agent created with `--secret-file` during a failover stays `attaching` until the operator runs
`agent recover --secret-file`, as its `wait_reason` says.
