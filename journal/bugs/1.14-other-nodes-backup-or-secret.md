# 1.14 A node takes in another node's backup or secret

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

`node restore` accepted another node's snapshot, or its backup if its secret was off the host, and the node then consumed the
other's mail. A failed command with another node's `--secret-file` added that node's agents for good.

## Cause

The restore compared only the manifest's tags with those of the stored secrets, and passed if either had none. Discovery ran
for every supplied secret.

## Fix

- The restore also reads the tags of the backup's agents. It compares them with those of the stored secrets, of the journal,
  of the current data's agents, and of `secrets/rotation.tags`, which `export-secret --remove` now leaves. Only a directory
  with none of these accepts any node's backup.
- A node that has agents uses supplied secrets for discovery, creation or a replacement only if it already knows one of them.

## Tests

`test_restore_accepts_only_the_nodes_own_backup` in `tests/regressions/test_secret_files.py`, and
`secret_of_another_node_adds_no_agent` in `crates/sim/tests/scripted/identity`.

## Cost

If `secrets/` does not match the backup, the restore makes a temporary copy of the current data.

## Upgrade step

To restore the backup of a node with an offline secret into a directory from a new `node init`, first put back its
`secrets/`, or delete the new `secrets/rotation.secret`.
