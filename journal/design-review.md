# Design review

The crates were written in parallel, so we expected logic that exists twice, dead code, and a specification that had
drifted from the code. A model read `protocol`, `hub`, `node`, `client`, `gateway` and `runtime` against the protocol
pages. It only searched `keri`, `cli`, `sim`, `lab`, `bench`, the Python and TypeScript code, and the tests.
No behaviour, wire format or store format changed.

## How each method did

| Method | Found |
|---|---|
| A scan for six or more repeated lines, over 733 files | 138 pairs, 120 of them boilerplate. None of the other 18 was merged. |
| Reading | Every duplicate below. Each copy was too short, or written too differently, for the scan. |
| A search for public names that occur once | One method. It misses common names such as `version`. |
| Making the components' modules private | Two more methods, through the `dead_code` lint |
| Comparing each manifest with its sources | Four unused dependencies |

We had expected the scan to find the duplicates, and it found none of those that we merged.

## Changed

| Was | Is |
|---|---|
| A hub's name, or its key if unlisted: 6 copies | `Federation::format_hub_name` |
| A rotation's claimed reason: 4 | `KeyEvent::claims_reason` |
| The error for an unknown agent name: 4 | `Identity::require_agent` |
| Splitting transfers into frames: 2, besides the general function | `RelayFrame::batch_transfers` |
| Bearer tokens, lists of JSON files, the offset between two clocks, port reservation in Python: 2 each | One helper each |
| An event that no component handled, five event fields and one result that nothing read | Deleted |
| `relay/mod.rs`, `inbox/poll.rs`, `identity/commands.rs` and `messaging/services.rs` had two or three jobs | `transfers.rs`, `claims.rs`, `status.rs`, `paged_scan.rs`, `usage.rs` |
| Two functions named `load_federation`; `queue`, `submit`, `resolve` | `load_latest_federation`, `queue_transmission`, `submit_message`, `resolve_peer` |

## The specification

The rules matched the code, except that directory frames were on the wrong lane and the `Broadcast` query was missing.
But a second implementation could not have encoded a frame: for variant indexes and field order the pages pointed to the
Rust source. They also lacked the invitation's format and the derivation of a message id from an idempotency key.

[The frame reference](../docs/protocol/frames.md) now has the whole grammar. It repeats the types, so it could drift. A
test therefore parses the page and decodes every wire snapshot with it. Swapping two variants in the page, and removing
a field, each made the test fail. It does not notice a swap of two fields of one type.

## Left as it is

- **Hub and node have the same `Machine` and `Context` skeleton.** A generic version would need a trait with a borrowed
  context type, and would be about as long as the two copies.
- **`Identity` is one struct whose methods are spread over a dozen files.** The files have one job each, but all can
  reach every field. Separating their state changes the recovery path, and needs a full simulator sweep.
- **`mutation::is_removed` appears in the protocol logic.** It lets the simulator show that each rule is needed, and a
  release build contains none of it.
- **The lab, the simulator and the audit each have a checker, and the audit its own harness.** They are meant to fail
  independently. The command line and the lab also each reserve ports and copy directories, with different needs.
- **`StrangerClient` and `FederationClient`** each have a receive loop and similar errors, and could be one client.
- **Store tables are numbered by hand in each module.** A registry would make a collision a compile error.
- **Some methods are a single verb** where the type supplies the noun, such as `Timers::set` and `Agent::save`.
