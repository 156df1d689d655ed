# 54.7 Four assumptions differ from their sources

State: fixed

## Found by

An independent model that compared the code with the specifications and the libraries' sources.

## Symptom

1. A store counted as restored when `statx` stopped or started reporting its directory's creation time.
2. A power loss could remove a new backup or data directory whose parents were new too.
3. MCP answered a send of a largest payload with "Invalid request".
4. A2A ignored `context_id`, and the other original field names in an agent's responses.

## Cause

1. A missing time was compared like another time.
2. Only the last created directory was synced into its parent.
3. rmcp limits a line to 16 MiB by default.
4. Only two fields had both of their ProtoJSON names.

## Fix

1. The inode decides if only one of the two times is known. Ignoring that case was rejected, since a copy to a file system without such times would lose its mark.
2. Each level is created and synced in turn.
3. The limit is that of the HTTP API's bodies.
4. Every field of calls and tasks that the gateway reads has both names. Agent cards and numeric task states still need the usual form.

A fifth assumption, about memory snapshots, cannot be repaired: see [4.13](4.13-memory-snapshot.md).

## Tests

`inode_decides_if_only_one_start_has_a_creation_time`, `each_created_directory_is_synced_into_its_parent`, `test_largest_payload_is_sent_and_a_larger_one_is_refused` and
`fields_are_read_under_both_protojson_names`.

## Cost

One row per store. The first start after the upgrade has no stored inode, and decides as 0.3 did.
