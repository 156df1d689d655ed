# 39.2 A message from another backup arrives after later ones

State: open

## Found by

An independent model that reviewed the documents.

## Symptom

An offline node accepted `earlier`, and was backed up. It was restored to an older backup and sent `later`, and then to the newer backup.
The consumer got `later` before `earlier`, although one sender's messages must be offered in the order sent.

## Cause

A message names its predecessor in its own outbox. Neither outbox held both messages, so neither names the other.
By reading, the same holds for a clone's message, and for a copy at a hub whose restored sender has no record of it and reports `sender_restored`.

## Fix

None delivers both messages in order. In history A, the node is restored and sends `later`. In B, it had also accepted `earlier`, which only
an unused backup holds. All running processes have the same disks. They must deliver `later` in A, and so they do in B.

Once that backup is restored, `earlier` can only arrive late or fail. Failing it would break the promise that a restore fails no unclaimed message,
and was not tried. It needs a recovered sender to fail each stored message that no recipient has recorded.

## Tests

Expected to fail, in `tests/regressions/test_documented_limits.py`: `test_message_of_another_backup_does_not_follow_a_later_one`.

## Cost

None.

## Remaining

A message that only a clone, another backup or a hub holds can arrive after its sender's later messages, even if it was reported as `sender_restored`.
