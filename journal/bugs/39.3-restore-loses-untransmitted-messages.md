# 39.3 A restore loses untransmitted messages and contacts without an alert

State: open

## Found by

An independent model that reviewed the documents.

## Symptom

An offline node accepted a message as durable, and was restored to an earlier backup. The message was never sent. Its agent attached without a recovery
or an alert, and only a query for the message's id reported `sender_restored`. A restore must fail no unclaimed message.

## Cause

A send is answered once the node's own disk has it. A hub learns of it only with the [report](../../docs/protocol/session-log.md#reports) of its
first transmission. A contact's alias never leaves the data directory.

## Fix

None exists while a node accepts calls offline. In history A, a node is backed up, cut off and restored. In B, it also accepts a message and a contact
while it is cut off. No byte leaves it, so after the restore all disks are equal. No process can send that message, or know that one is missing.

For a connected node, no fix was tried. It needs each send to wait until a hub has stored the message, and aliases to be stored like
[access rules](../../docs/protocol/access-lists.md).

## Tests

Expected to fail, in `tests/regressions/test_documented_limits.py`: `test_accepted_untransmitted_message_is_delivered`.
Lost contacts and task requests have no such test.

## Cost

None.

## Remaining

A node's restore loses the contacts, untransmitted messages and untransmitted task requests since its backup, and raises no alert if it lost nothing else.
