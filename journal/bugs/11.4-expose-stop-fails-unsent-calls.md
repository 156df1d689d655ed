# 11.4 A clean stop of `a2a expose` fails calls that never reached the agent

State: fixed

## Found by

An independent model that tested the libraries and gateways.

## Symptom

With the agent down, a stop failed all waiting calls as `outcome_unknown`, and canceled the task of a waiting follow-up message.

## Cause

The stop aborted calls that were still trying to connect.

## Fix

After the stop signal, a call that cannot connect, or still waits for the card, releases its request with `Task::release_request`.

## Tests

In `clients/conformance/test_a2a_faults.py`: `test_stopping_exposer_releases_the_calls_that_wait_for_its_agent`.

## Cost

None.
