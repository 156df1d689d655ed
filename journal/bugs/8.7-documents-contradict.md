# 8.7 The documents contradict each other

State: fixed

## Found by

An independent model that listed the documents' promises.

## Symptom

Pages disagreed in 18 places, and the upgrade runbook had two different sections for one upgrade.

## Cause

Each fact was on several pages, and a change updated only some of them.

## Fix

| Subject | What the pages now say |
|---|---|
| Wire version | It is 3, and earlier ones are refused. |
| Access rules | They survive a restore. Aliases do not. |
| Shares of an outbox | A recipient takes half, and a stream a third. |
| A full group quota | Each agent can rotate or move four more times. |
| `invitations/` | Cosigners return the revocations. |
| `access.journal` | It is backed up with the other secrets. |
| A node's restore | The agents that acted after the backup rotate and end their tasks. |
| P1 | It covers every tip that a hub has seen. What still breaks it is a known issue. |
| `hub_restored` | It needs a lost report or key event. |
| A message's final outcome | It comes within 2 s of the expiry, or of the node's next start. |
| Handlers | They run at most once, and so exactly once for a `delivered` message, unless `redeliver` is set. |
| Dead letters | A task's message cannot be retried. |
| Stored payloads | A task's result stays until 10 minutes after the deadline. |
| Records | An acting primary writes, and can forge, those of attachments. |
| Suspensions | A pause of over 30 s is one, and one of 27 to 30 s can be. |
| Upgrades | They are independent only with a common wire version. One section covers 0.1 or 0.2 to 0.3. |
| Signature domains | The list includes `invitation-policy` and `rollback-counter`. |
| Size | The target deployment has 40 hubs, and 1,000 is a scaling goal. |

A later run of the runbooks on the binaries found that an upgrade from 0.2, like one from 0.1, needs every member of a group once
([7.11](7.11-groups-wait-for-absent-hubs.md)). The runbook now says so.

## Tests

None compares the pages' statements. `crates/cli/tests/cli/markdown_links.rs` checks their links, and `scripts/check_bug_index.py` the lists of bugs.

## Cost

None.
