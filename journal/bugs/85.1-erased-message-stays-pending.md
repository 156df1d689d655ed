# 85.1 An erased message stays pending after a restore

State: fixed

## Found by

Three small scenarios of the lab.

## Symptom

An application waited for ever for a message that the restore of its node had erased.

## Cause

A query without a wait got `pending` for any unknown message during the import. No event followed if the message had no send record.

## Fix

Such a query waits for the import, for at most 1.5 s after the start.

## Tests

`query_without_a_wait_calls_no_erased_message_pending`
