# 71.5 An idle former active replica stays ready and accepts revoked tokens

State: fixed

## Found by

[The review of standby nodes](../replicas-review.md), on real processes.

## Symptom

A replica was cut off from its hubs and its standby, but not from clients. 10 s after the takeover, when the check ended, it still answered `/readyz` with 200,
and served reads for a token that its successor had revoked.

## Cause

Only a commit waits for a standby, and an idle node makes none.

## Fix

A suspicion starts a commit, which holds every later reply until the removal is confirmed. A replica whose outputs have waited for 2 s is not ready.

## Tests

`idle_former_active_replica_is_not_ready` in `crates/sim/tests/scripted/replicas.rs`.
