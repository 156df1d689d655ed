# Splitting the node's identity

## Problem

`Identity` had 18 fields and `impl` blocks in 16 files. It owned the links, the logins, the logs and the API's requests, and
any file could change any field. An agent had ten booleans. One of them, `may_sign`, is all that keeps a restored node from
forking its log, and it was assigned in 11 places. Failover adds views, standby links and a session log to this code.

## Options

| Option | Result |
|---|---|
| Keys and sessions call each other through events | Rejected on paper. Events are dispatched after the input, so "verify later events, detach, delay the next login" would run the detach last and cancel the delay. |
| Sessions own the keys | Rejected: it is the old type without its commands. |
| Two parts that do not know each other's state, and a planner above them | Built. `keys` sends no frame, and `sessions` signs no event. |
| One enum for phase and session together | Rejected: 5 phases times 5 session states, of which recovery needs four. Two enums with one invariant ("only an active agent is attached") are smaller. |
| `links` and the API's commands as components of their own | Built. Commands learn of progress only through events, so nothing in `identity` knows a request's waiter. |

`SigningPermit` replaces `may_sign`. It names a group and a tip, so the three resets after a new event, a later log and a
finished move disappeared: the permit no longer matches. It cannot be cloned, and signing takes it by value.

The stored row did not change: postcard encodes `(struct, enum)` like the struct with that enum as its last field.

## Result

All 287 scripted tests and 1,200 seeds passed unchanged at the first run. The code did not shrink: accessors between the
parts cost what the shared primitives saved.

One seed of 20,000 failed, for an older reason. An ordinary move whose old hub was away for 30 s became a recovery, and
failed waiting mail although nobody had passed `--without-old-hub`. The checker was right, so the move now waits.

## A key that its own node had revoked

A node pinned its own agents like any peer, and advanced those pins only when its hub pushed the event back. In between,
its other agents accepted the old key. The pin now advances in the rotation's commit, and a new pin of a local agent is
completed from the stored log. Rejecting local senders by a separate comparison would have missed the check at the claim.

The simulator, the lab and the audit all had such traffic, but counted only `pin_advanced` as having seen a key: they used the product's own blind
spot as their oracle. With `rotation` counted too, the fixed 1,200 seeds fail without the fix.

## Keyring writes

The keyring's sync ran on the machine's thread, and now runs on a worker. The new hazard is an agent that signs an ordinary
event while the journal entry for the same sequence number is in flight. So the planner skips an agent with a running
write, and a write starts only once the agent holds a permit.
