# Design review

The crates were written in parallel, so we expected logic that exists twice, dead code, and a specification that had
drifted from the code. A model read `protocol`, `hub`, `node`, `client`, `gateway` and `runtime` against the protocol
pages. It only searched `keri`, `cli`, `sim`, `lab`, `bench`, the Python and TypeScript code, and the tests.
A [second review](#second-review) followed the next 10,000 lines. Neither changed the wire format or the store format.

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

## Second review

Limits, flow control, signed records and the catch-up per agent were again written in parallel. A model read that change
to the product, most of its changes to the simulator, the lab and their tests, and then `cli`, `keri` and the simulator's
checker and applications. The older parts of `lab`, `bench`, the simulator's driver and the tests have still only been searched.

We expected the new pacing and share mechanisms to be copies of each other. Most are not, and are listed under
[Left as it is](#left-as-it-is). The real copies were smaller and mostly older, and the line scan again led to none of them.

| Was | Is |
|---|---|
| Table numbers chosen in each module | One list for the hub and one for the node. A collision, also with the runtime's tables, does not compile. |
| A token bucket in units of time, for resends | `TokenBucket` |
| "Is this a new step?": 3 copies | `StepTracker` |
| An event's prior home hub, and a hub's dial address: 4 each | `KeyEvent::prior_home_hub`, `HubEntry::select_address` |
| Inbox usage, the wait for a hub's reply, "file or stdin": 2 each | `Accounts`, `ClientLink::receive_reply`, `read_input` |
| Six constants repeated in the simulator, and two between hub and node | Defined once |
| Removing a rotation that awaits publication: 2 | `Publisher::remove_rotation`. One copy had leaked a key per covered, contested rotation. No test covers that. |
| Seven files with two jobs | `answers.rs`, `versions.rs`, `evidence.rs`, `quota.rs`, `submissions.rs`, `grant_requests.rs`, `buffer_limits.rs` |
| Five functions of 70 to 95 lines | Split by rule |
| "Congested" for both a full local window and another hop's report | "Saturated" for the first |

Passing tests do not show that a refactoring kept the behaviour. So we ran 300 seeds with `ZOWEAVE_SIM_TRACE=1` before and after
the changes to hub and node, and compared the checksums of the traces. All were equal. That covers only the paths that those seeds take.

The protocol pages had drifted in one value, the delay of a receipt's acknowledgement. They lacked conditions for
forwarding from memory, selecting a lane, watching a hub, closing a group link and publishing a rotation. Only the frame
grammar has a test, so such rules still need a reader.

## Left as it is

- **Hub and node have the same `Machine` and `Context` skeleton.** A generic version would need a trait with a borrowed
  context type, and would be about as long as the two copies.
- **`Identity` is one struct whose methods are spread over a dozen files.** The files have one job each, but all can
  reach every field. Separating their state changes the recovery path, and needs a full simulator sweep.
- **`mutation::is_removed` appears in the protocol logic.** It lets the simulator show that each rule is needed, and a
  release build contains none of it.
- **The lab, the simulator and the audit each have a checker, and the audit its own harness.** They are meant to fail
  independently. The command line and the lab also each reserve ports and copy directories, with different needs.
- **Three kinds of account**, in the relay, the inbox and the broadcast. The first is stored per row, the second is
  rebuilt at each start, and the third expires by time. Their rules for a share differ too, so only the addition is common.
- **Login grants, the lab's backlog and MCP's call limit do not use `TokenBucket`.** A grant to an idle hub forgives
  its debt, the backlog adapts its window, and MCP promises a number in *any* minute, which a bucket's burst exceeds.
- **Rounds, bulletins, pushes and offers each compute their own spacing.** Each is two lines, from a different signal.
- **The hub's and the node's transmitter both count bytes per lane.** They share `LaneSelector`. The hub has a window
  per link; the node has one for all links, and knows an envelope's size only after sealing.
- **A rotation's request polls for its grant every 5 ms**, for at most 2 s. An event would be cleaner, but changes when
  the reply leaves.
- **Some methods are a single verb** where the type supplies the noun, such as `Timers::set` and `Agent::save`.
