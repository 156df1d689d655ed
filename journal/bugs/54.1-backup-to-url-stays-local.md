# 54.1 A backup to a URL stays on the machine

State: fixed

## Found by

An independent model that compared the runbooks with the practice of similar systems.

## Symptom

`node backup DIR s3://bucket/key` printed "Wrote s3://bucket/key", and created the local directories `s3:/bucket/key`. `-` became a directory too.
`node export-secret DIR - --remove` left the only copy of the secret in a file named `-`.

## Cause

Each path argument went to the file system unchecked, where all of these are valid relative paths.

## Fix

One check covers every `PathBuf` argument of every command, including later ones (`cli/src/paths.rs`). It refuses a first component that is `-` or `~`, or ends with a colon.
A colon elsewhere stays valid, since backups are often named after a time. So `REMOTE:bucket/key`, the form of rclone, is still a local path.

## Tests

`path_that_is_not_local_is_refused_and_creates_nothing` in `crates/cli/tests/cli/backup.rs`.

## Cost

A local path of such a name needs the prefix `./`.
