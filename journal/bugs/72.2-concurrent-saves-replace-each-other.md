# 72.2 Concurrent saves to one path replace each other

State: fixed

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

Eight messages with different content were saved to one path from Python. All eight calls succeeded, and seven contents were lost. In TypeScript five succeeded.

## Cause

Both libraries checked the target, and then renamed the temporary file over it.

## Fix

They create a hard link, which fails if the target exists. A file system without hard links therefore needs `overwrite`.

## Tests

In `clients/conformance/test_handler_state.py`: `test_one_of_concurrent_saves_to_a_path_succeeds` and `test_one_of_concurrent_saves_in_typescript_succeeds`.
