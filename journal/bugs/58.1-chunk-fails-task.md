# 58.1 A large chunk or half a surrogate pair fails its task

State: fixed

## Found by

The [review of transcripts and superseded mail](../transcript-review.md).

## Symptom

A `write` of over 16 MiB failed the task as `too_large`. In TypeScript, a text that was sliced within a surrogate pair failed it unless both halves were merged into one update, which depended on timing.

## Cause

The writers merged chunks, but took each chunk's boundaries as valid for an update.

## Fix

All three split a chunk at 1 MiB, between characters. TypeScript holds back a trailing high surrogate until the next write. If an update or bytes follow it instead, the task still fails.

## Tests

`test_chunk_of_any_size_is_split_between_characters` in `clients/conformance/test_transcripts.py`.
