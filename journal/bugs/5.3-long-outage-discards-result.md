# 5.3 A long outage discards a handler's result

State: fixed

## Found by

An independent model that tested the libraries.

## Symptom

After five minutes without the node or its hubs, finished work became `handler_error` or `rejected`. After ten, the task
stayed open.

## Cause

A result had the retry timeout of an ordinary send, and its failure counted as the handler's. The request was
acknowledged even if no last update was stored.

## Fix

A reply is repeated for its request's lifetime, and a worker's updates until the task's deadline. Both durations come
from the message's timestamps, so the client's wall clock does not matter. A message whose reply times out is
acknowledged. A request whose task could not be ended is rejected, so that the node fails the task.

## Tests

In `clients/conformance/test_outages.py`: `test_results_survive_a_long_outage_of_the_node`, which advances the worker's
clock by 20 minutes.

## Cost

Closing a worker with an unsent result waits for the node until the deadline. Backpressure occupies a handler's slot for
as long.
