# 73.4 An honest primary resumes a forged attachment

State: open

## Symptom

A dishonest acting primary writes an attachment that names a process of its own. After the failback, that process joins the home hub with any of its invitations, and resumes the
epoch without the agent's key. It then holds the mailbox and can write the agent's session log entry, until the owner logs in and recovers. It can read and sign nothing.

In 0.3 an acting primary could hold the mailbox, force a recovery and hide a restore, but only during its view. Afterwards every attach needed a signature.

## Cause

A resume trusts the attachment, and an acting primary signs that alone.

## Why it is open

A primary could refuse to resume the attachments that another acting primary wrote. But the home hub takes them into its own records at the next renewal, and the epoch does not show the writer,
since its view may be below the certified one. So `Attachment` needs a new field, with a migration, and the agents that logged in during a failover would log in again at the failback.

## Tests

`attachment_that_an_acting_primary_forged_cannot_be_resumed` in `crates/sim/tests/scripted/identity/resumes.rs`.
