# 72.3 An unread file is deleted, and a read one is kept

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

| Event | Result |
|---|---|
| A client read the last 22 bytes of a task's result, as a ZIP reader does | The file was deleted within 15 s. |
| A restored sender repeated a message whose parts the recipient had discarded | The file was deleted at the acknowledgement, which precedes the saving of a reply. |
| The node restarted before a result was saved | The file kept its quota until the task's deadline. |

## Cause

Any read of the last part counted as a download. A recreated file started with no unread message. Both that count and the set of settled messages were only in memory.

## Fix

A download counts once each part was read whole by a `GET`. The count is in the file's row, and the settlement in its reference's row.
The parts that were read are not stored, so a download that spans a restart leaves the file unread.

## Tests

In `clients/conformance/test_handler_state.py`: `test_partial_download_keeps_the_file` and `test_restart_keeps_a_file_until_each_result_is_saved`.
In `crates/sim/tests/scripted/messaging/files.rs`: `unread_file_is_kept_after_a_restored_sender_has_repeated_it`.
