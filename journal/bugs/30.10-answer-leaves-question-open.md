# 30.10 An answer goes to an obsolete question, and the task keeps showing the open one

State: partly fixed

## Found by

An independent model that tested the clients and connectors.

## Symptom

A consumer had received an `auth_required` update, which the worker resolved itself by setting `working`. A later question was
read from the task and answered without `reply_to`, as 0.2 documented. The answer named the `auth_required` update, and the
question stayed open. Release 0.2 closes it.

## Cause

Any state supersedes a question, `working` too, and a superseded question that a consumer has received takes precedence over the
open one for as long as the task lasts.

## Fix

An update's `read_range` says which entries of the transcript its sender has read, and the node takes the last question among them. The libraries pass it.

For an update with neither that nor `reply_to`, two designs were rejected on reading, since each brings back the swapped answers of 21.2. Dropping the
superseded questions at `working` also drops the question of a dead attempt when the next one starts, and an update does not tell
the requester's node its attempt. Dropping them once `GET` has returned a later question lets any observer of the task redirect
another process's answer.

No fix exists, even with the attempt in the worker's updates. A consumer receives Q1, the worker sets `working` and asks Q2, some process
reads the task, and an answer without `reply_to` follows. In one history the reader of the task answers Q2. In the other that reader is a
monitor, and the consumer answers Q1. The node gets the same calls. Closing Q2, which the first history needs, gives the worker the
answer to Q1 as the answer to Q2 in the second. Refusing the update leaves Q2 open too, and withholds the answer.

## Tests

`answer_belongs_to_the_last_question_of_its_read_range` in `crates/sim/tests/scripted/messaging/transcripts.rs`.
In `tests/regressions/test_question_binding.py`, expected to fail: `test_answer_closes_the_question_of_the_task`.

## Cost

None.

## Remaining

If a consumer received a question that the worker then withdrew, and the requester reads the next one only from the task and answers
it without `reply_to` or `read_range`, the worker gets the answer but the task keeps showing the question as open.
