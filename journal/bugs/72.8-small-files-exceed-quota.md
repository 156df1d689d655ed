# 72.8 Files of up to 256 KiB exceed `file_quota`

State: open

## Found by

The [review of files and workers](../files-and-workers-review.md).

## Symptom

With a quota of 1 MiB, a node held 10 MiB from one peer. Its handler acknowledged each message without saving the file, which then stays for 10 minutes.
Only the inbox's checks of the free disk bound this, and the peer's larger files wait meanwhile.

## Cause

A file of one part is stored without the quota's check, since the inbox has admitted its bytes. But the acknowledgement frees the inbox's share, and the file stays.

## Options

| Option | Cost |
|---|---|
| Refuse the message in the inbox's admission | It stops the whole stream. A later file that holds the quota can wait for the refused message. |
| Let the file wait for space, as a large one does | Later messages pass it, or it stops its stream behind any large file that waits. |
| Delete it at the acknowledgement | A reply is acknowledged before it can be saved. |

## Tests

In `crates/sim/tests/scripted/messaging/files.rs`: `small_files_respect_the_quota`, an expected failure.
