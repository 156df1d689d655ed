# 4.4 A restore of a whole group revives a revoked key

State: partly fixed

## Found by

An independent model that reproduced the documented limits.

## Symptom

After `hub restore` of the home hub and the signers of a rotation, a login with the revoked key got a new notice. So did the login of
an owner that was restored too.

## Cause

A cold start was released by any login with the stored tip's signing key, and no member told the others of its restore.

## Fix

Summaries carry a `disk_state`. If `t` cosigners are restored, the home hub raises the replicated `restore_number`, and an attach needs a
signature by the next rotation key. The tip's own rotation key would not do: after a change of the secret it derives from the leaked one.
A node that was restored since the agent's last attach gives no such proof. `agent recover --lost-rotations N` has it sign `N + 1` ordinary
rotations, which repeat the lost ones byte for byte. [The rules](../../docs/protocol/recovery.md#group-restore).

The simulator's excuses for a shorter tip and for `unknown_recipient` no longer apply to a reported group restore, the first unless a holder
of the secret was restored too. Two noticed events at one number always need such a holder.

A forgotten name yields the same keys again. So a restored node gives no proof for a new agent either, until another agent has attached or the operator
has given a bound. It stores that bound per secret, and repeats as many rotations for each later agent (`creating_a_forgotten_agent_again_revives_no_key`).
An emptied node counts as restored as soon as its group lists one of its agents (`creating_a_forgotten_agent_on_an_empty_node_revives_no_key`).

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `revoked_key_stays_withheld_…`, `restored_owner_needs_a_bound_…` and
`supplied_secret_releases_…`. `tests/regressions/test_group_restores.py` runs the commands.

## Cost

After a group restore, a node with an offline secret or a restored store needs a command. From then on each new agent of that group takes one
more round trip. The proof shows the hub the next rotation key's public half early. `GroupCounters` has a fourth number, with two migrations.
The random driver runs the operator's command while it heals.

After `--lost-rotations N`, each new agent of that secret in a once restored group starts with `N + 1` rotations, until the secret is replaced.

## Failed attempts and wrong guesses

- The home hub first took reports only once it had caught up. After a failback it needs the reporting cosigners for that, and simulator seed 35 deadlocked.
- `CaughtUp` first also announced a checked disk. The simulator took it for a catch-up, so `DiskChecked` is a reply of its own.
- The simulator also took a view's certification for a catch-up, although a recovering cosigner signs those, and so called a true alert false.
- A repeated `--lost-rotations` first counted from the current tip, so repeating it postponed its end.
- The bound for new agents first also applied to a node without agents. A federation that starts from its secrets alone, as the lab's does, could then create none.
- A restored node first raised `unconfirmed` on `NeedOwnerProof`. It knows of its restore, and raises `restored`.

Keeping each agent's last bulletin beyond the retention was not built: after a known group restore, the proof and the bound already withhold the key.
Rollbacks in place are [4.9](4.9-key-logs-after-rollback-in-place.md).

## Replaced tests

`stores_and_backups_of_each_format_version_keep_their_contents` restored both hubs and both nodes, and expected their tasks to continue.
It now restores both nodes with either hub, in two cases, with the same assertions. A third case restores all four and runs `--lost-rotations`.

## Remaining

If a node is restored without any agent, and its restored group has forgotten all of them, creating one of those names again yields its first key, even a revoked one
(`creating_the_only_agent_of_a_forgotten_node_revives_no_key`, expected to fail).

In history A, the node and the hubs are backed up at time T, before the node's first agent, and are later restored. In B, the node also creates and rotates an agent
in between. All disks and frames are equal afterwards. In A the creation must succeed with the name's first key, and in B that key must get no notice.
Only the operator knows the difference, and a new secret avoids the case. Demanding a bound in A too was tried, as described above.
