# 12.1 A node that was stopped during federation changes deletes its waiting mail

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

The node started, logged that a notice names a later federation version, and emptied its mailbox. None of an offline sender's
messages was processed.

## Cause

The node attaches while it still fetches versions, and treated an unknown version as a final rejection.

## Fix

The hub keeps the envelope, as in [3.1](3.1-failed-sender-check-deletes-mail.md). The version is checked before the age, since
renewing an old notice may need a hub that the node does not know yet.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`:
`mail_survives_until_its_recipient_has_the_federation_version_of_its_notice`.

## Cost

None beyond that of 3.1.
