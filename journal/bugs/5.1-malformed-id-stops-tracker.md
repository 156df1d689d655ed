# 5.1 One malformed id disables an agent handle

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

After one `wait_for_outcome` with a malformed id, each Python or TypeScript send was reported as not applied, and was
delivered.

## Cause

The node refused the batched query that contained the id, and the tracker kept that error as the answer to every later
wait.

## Fix

The libraries check and normalize the id first. In all three, a tracker's error fails only its current waiters, is not
remembered as an ending, and the next waiter starts the tracker again. See also 11.5.

## Tests

In `clients/conformance/test_outages.py`: `test_malformed_message_id_fails_only_its_call`.

## Cost

None.
