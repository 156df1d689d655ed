# 72.4 A dead letter without its file is offered to a handler

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

After a restore to the middle of a transfer, the message became a dead letter that looked complete. Its retry was accepted, although the node had no content.

## Cause

An outcome removes the reference to an incomplete file, and a message without a reference counts as complete.

## Fix

The dead letter shows `payload_damaged`, and its retry is refused. The content is not fetched, since the sender serves no parts after the outcome.

## Tests

In `crates/sim/tests/scripted/messaging/files.rs`: `dead_letter_without_its_file_says_so_and_is_not_retried`.
