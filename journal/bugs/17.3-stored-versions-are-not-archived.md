# 17.3 Earlier and regained federation versions are not archived

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

Hubs of release 0.2 applied versions 2 and 3, were upgraded, and were then all restored to backups with version 1. A node that had
been offline stayed at version 1. The same happened to versions that the hubs had regained from their peers.

## Cause

The fix of [7.4](7.4-lost-federation-versions.md) archives a version only when `spawn_file_updates`
(`federation/file.rs`) replaces it.

## Fix

At its start a hub compares its stored versions with the archive. It archives the earlier ones that are missing or differ, and each one
that it regains later.

## Tests

In `tests/regressions/test_version_archive.py`: `test_versions_from_before_the_archive_survive_a_restore_of_all_hubs`,
`test_hub_archives_a_version_that_it_regains_from_a_peer`.

## Cost

A hub hashes each version twice at its start.
