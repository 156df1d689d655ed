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

If a hub is removed before it has given its receipts, the exported log lacks them for good, and `log verify` calls it invalid, with the
count of valid witness signatures as its reason (`export_has_the_receipts_of_a_hub_that_was_removed_while_away`).

No fix exists within KERI. A move follows an ordinary event that still names the old hub as its only witness, and only that hub's key can sign its receipt.
If that hub is away from before the event until its removal, no process ever holds the receipt. Take history A, in which the hub is away, and B, in which it is running and the owner hides that event from it, and the hub is then removed in both.
The exports have the same bytes. KERI requires that B's be invalid, so A's is too. Omitting the ordinary event would let a restored node fork its
log. Accepting the log without the receipt would make `log verify` disagree with other KERI validators, and accept events that no witness has seen.
