# 1.1 A revocation of all agents skips those that are newer than the backup

State: fixed

## Found by

An independent model that tested key logs, revocations, clones and moves.

## Symptom

After a restore, `rotate --all --emergency --replace-secret` omitted the agents that were created after the backup, and could
exit with 0. A copy with the leaked secret took them over. It happened when the secret was off the host, or the home hub was
down.

## Cause

`--all` meant the agents in the store at that moment. Discovery ran beside the command, needed the secret, and only the home
hub answered it. Nothing recorded that the secret was revoked.

## Fix

- The node writes each revocation to `secrets/revocation.journal` before it answers (see
  [1.3](1.3-pending-rotation-dropped.md)). `RevokedSecrets` and `RevokedUndiscoveredKeys` apply to every agent that it finds
  later.
- A command starts on the known agents at once, and takes in each agent that discovery adds (`agents/selections.rs`). If
  discovery is still incomplete after 10 s without progress, a last item of the reply is an error that says so. That also
  holds for `move --all` and `recover --all`.
- Cosigners answer discovery too (see [1.9](1.9-second-identity-after-restore.md)).
- Discovery uses the owner tags in the store and the journal, so a node without its secret knows that it lacks agents, and
  reports that as `rotation_secret_error`.

## Tests

In `crates/sim/tests/scripted/identity`: `supplied_replacement_covers_the_agents_that_the_backup_lacks`,
`revocation_of_all_takes_an_agent_that_is_discovered_later_from_a_running_copy`,
`cosigners_list_all_agents_for_a_revocation_without_the_home_hub` and
`node_without_its_secret_reports_the_agents_that_it_lacks`.

## Cost

A batch with `all` can have one more item than the node has agents. A node without its secret now also needs its hub's list
to become ready.
