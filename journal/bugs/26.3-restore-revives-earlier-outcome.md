# 26.3 A restore gives a reused key the outcome of its earlier message

State: open

## Found by

The simulator's scenario `ReusedKeys`, in 2 of its first 60 seeds. It was not run on real processes.

## Symptom

An application used an expired idempotency key again, and awaited the outcome. Its node was restored to a backup
that held the earlier message. The new message was reported as `delivered`, and no handler got it.

## Cause

A query names only the agent and the message id, which both sends share. The earlier outcome stays readable for 10 minutes of
run time, and the restore has turned that time back.

## Fix

None. The response to a send and the query must carry the `send_id`, in the HTTP API and the three libraries. A node then answers
`sender_restored` for another one. The wall clock cannot decide, since an outcome must also outlast a long downtime.

## Tests

`reused_key_does_not_get_the_earlier_outcome_after_a_restore` is expected to fail. Random runs count the exemption `OutcomeOfEarlierSend`.

## Cost

None.

## Remaining

A client that awaits a message under a reused key gets the earlier message's outcome, even `delivered`, if its node is restored to a backup that holds that outcome.
