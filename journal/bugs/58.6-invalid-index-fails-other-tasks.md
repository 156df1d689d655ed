# 58.6 One invalid index fails the reads of all tasks

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

After `resume_task` with `index` -1 in Python or TypeScript, the reads of the agent's other tasks failed with `invalid_request`.

## Cause

All reads of an agent share one poll, and the node refuses a whole request that it cannot decode.

## Fix

`resume_task` checks `index`.

## Tests

`test_invalid_index_fails_no_other_task` in `clients/conformance/test_transcripts.py`.
