# Monitoring that costs nothing while nobody looks

## Problem

Operators had one status call. Metrics, live charts and a webhook had to fit three constraints: the machines are
deterministic and do no I/O, the message path may gain only counter increments, and an idle process must not grow with
agents or hubs. The status call already broke the last one: reading it showed that it scanned every mailbox's row in one
step, and `/readyz` ran it without a token.

Unless a number is given, the options below were weighed by argument, and only the chosen one was built.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where counters live | Plain integers in the machine. A scrape copies them and builds a `prometheus-client` registry. | A permanent registry: its histograms take a lock per value, and the console would need a second path to the same numbers. |
| Labels | Fixed sets, and later the [peers for which mail waits](health.md#slow-messages). Agents are in the admin API, in pages. | A series per peer: 1,000 hubs would export a million series per metric between them. |
| Token for `/metrics` | None, since it has only totals. | The existing tokens: Prometheus would hold one that can rotate keys or revoke invitations. |
| Chart history | The browser subtracts successive totals. Charts start empty. | A ring buffer in the hub: memory and a timer in every hub, for a page that is rarely open. |
| Largest mailboxes | 1,024 rows per step, on request. | An index by size: one more write per stored envelope. |
| Webhook queue | The durable alert log and one stored cursor. | A channel: it is either unbounded or lossy, and a crash empties it, though alerts cluster around crashes. |
| Front end | ES modules with JSDoc types, compiled into the binary. Trusted Types forbid parsing strings as HTML. | A framework: `cargo install` would need Node.js, or the repository a generated bundle. |

The alert rules use the time of the last alert, not `increase()` of the counter. A restored node raises its alert at
its first hub contact, before the first scrape, so Prometheus may never see the counter at 0.

## Response sizes

One hub's responses, in bytes. The host was overloaded and the build unoptimized, so no times are given.

| Federation | `/metrics` | Series | `/v1/status` | `/v1/peers` | `/v1/agents` |
|---|---|---|---|---|---|
| 2 hubs, 100,001 attached agents | 8,775 | 119 | 2,047 | 232 | 12,015 |
| 1,001 hubs listed, 2 running, no agents | 8,728 | 119 | 9,689 | 238,443 | 24 |

Only the Peers view requests `/v1/peers`. A status call still counts the attached agents with one pass over memory.

## Wrong guesses

- The browser test needed a fork. I expected to get one by restoring a node, cutting it off and replacing its secret.
  The node signed nothing: it first shows its tip to its group. The test now uses the example `fork_key_log`.
- `zoweave message show` named the state `attaching` when the home hub was down, though the node knew the cause. It now
  prints the cause.
- On a narrow window the peer map first scrolled sideways, which put the hub at the edge. It now shrinks and drops its labels.
- conda-forge's `prometheus` has no promtool. `scripts/setup` extracts it from Debian's package without installing the server.
