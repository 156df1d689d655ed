# 8.6 An exported log is invalid, and an alias of a removed hub is unreachable

State: partly fixed

## Found by

An independent model that tested key logs, revocation and moves.

## Symptom

`log verify` rejected an export from during a failover, or after a move during one. `resolve` failed for an unpinned alias whose hub was removed.

## Cause

Only a home hub has its KERI receipts, and the export did not check for them. Only sends searched all hubs.

## Fix

An export asks each hub whose receipt is missing, and fails as `unavailable` if one is away. A hub adds the receipts of an agent that has left when
it is asked. `resolve` and `log export` search all hubs as a send does.

## Tests

`crates/sim/tests/scripted/identity/log_exports.rs`.

## Cost

An export during a failover is refused.

## Remaining

If a hub is removed before it has given its receipts, the exported log lacks them for good, and `log verify` calls it invalid.
