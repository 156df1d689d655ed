# 73.4 An honest primary resumes a forged attachment

State: fixed

## Symptom

A dishonest acting primary writes an attachment that names a process of its own. After the failback, that process joins the home hub with any of its invitations, and resumes the
epoch without the agent's key. It then holds the mailbox and can write the agent's session log entry, until the owner logs in and recovers. It can read and sign nothing.

In 0.3 an acting primary could hold the mailbox, force a recovery and hide a restore, but only during its view. Afterwards every attach needed a signature.

## Cause

A resume trusts the attachment, and an acting primary signs that alone.

## Fix

A primary resumes only the attachments that it or the home hub wrote. We first thought that this needs a new field, which would have invalidated the signed records of 0.3.
But a view number has its proposer's index, and the home hub's is always 0. A forger can use such a number too, so the home hub erases the process of an acting attachment that has one, when it takes it into its record.

The cost is one more login, at the failback, for each agent that logged in during the failover. Agents that only resumed there resume again.

## Tests

`attachment_that_an_acting_primary_forged_cannot_be_resumed` in `crates/sim/tests/scripted/identity/resumes.rs`.
