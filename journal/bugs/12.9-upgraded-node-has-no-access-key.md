# 12.9 A node whose secret left the host under 0.1 never replicates its revocations

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

After a directory's restore, a revoked token worked with the agent attached.

## Cause

The list's key derived only from the rotation secret.

## Fix

Without a secret or a stored key, the key derives from the first agent's stored keys. It becomes a former key once a secret is
supplied.

## Tests

`crates/sim/tests/scripted/access_lists.rs`: `node_without_a_secret_or_a_stored_key_replicates_its_rules`.

## Cost

None.
