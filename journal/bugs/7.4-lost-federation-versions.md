# 7.4 Restores lose federation versions, and an installed file is ignored

State: fixed

## Found by

An independent model that tested the runbooks.

## Symptom

After every hub had been restored, a node that was offline during two versions never attached again, and `federation fetch` exited
with 0 on an outdated file. A process that had joined after version 1 ignored a new version 1 that its operator installed.

## Cause

A restored hub had its backup's versions and its file's, and never regained those between. A different history was noticed only if
the store had the very version of the configured file.

## Fix

- A hub archives each replaced file in `federation.json.history/`. That covers a restore of all hubs at once.
- A hub asks its peers for missing versions, which covers a lost host. It accepts one that follows a stored version, or that
  precedes one and is signed by that one's maintainers.
- The configured file is compared with the first stored version at or after it: by digest, as its predecessor, or else by date.
- `federation fetch` fails if most reachable hubs have a version that it could not reach.

## Tests

In `tests/regressions/test_federation_changes.py`: `test_offline_node_gets_every_version_from_restored_hubs`,
`test_installed_file_replaces_the_history_of_a_node_that_joined_later`.

## Cost

A hub keeps each version twice, and reads all of them at its start. A new hub fetches the versions from before it joined. A
version of which every hub has lost both copies is still gone, and a node that needs it needs the current file by hand.
