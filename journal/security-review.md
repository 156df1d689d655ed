# Security review

A model that had written none of the code read the protocol, runtime, hub, node and gateway crates, most of the KERI
crate, and the CLI's handling of secrets and output. It did not read the store's file formats or the three client
libraries. [docs/security.md](../docs/security.md) is the resulting threat model.

The signatures and the sealing construction held. Most findings had one of two causes: a limit that only the honest
sender enforced, and an unsigned value that was stored or passed on without a bound.

## Fixed

"Seen" means that the regression test was run first and failed. The others were found by reading, and their tests were
written with the fix. Most tests are in `crates/sim/tests/scripted/keys/untrusted_input.rs`.

| Party | Finding | Seen | Fix |
|---|---|---|---|
| Thief of a node's memory | The machine's ChaCha generator was seeded once. Its state gave all past and future process keys, and the secret that an emergency rotation would create. | No | The driver reseeds it each second. |
| Any hub on the path | A replayed receipt finished a later message with the same idempotency key: `delivered`, with the recipient offline. This broke P4. | Yes | A receipt for an expired, earlier copy is ignored. |
| Home hub | False `stale` verdicts caused 1,299 rotations in 20 simulated seconds. At that rate the log is full in 17 minutes, and the agent can never rotate or move again. | Yes | 64 such rotations at once, then one in ten minutes. |
| Cosigner | One record with numbers at their maximum outranked every later one, so epochs repeated or the agent was stale for ever. | The first | Numbers are bounded by the log and by 2^62 plus the clock. |
| Sender | Only the sending API limited the content type and the task deadline. A 16 MiB content type counted towards no inbox, poll or MCP limit, and a task could stay open for ever. | The first | The recipient checks the same limits. |
| Any hub | Start announcements under invented keys had no quota, stayed in memory and spread to other hubs. | Yes | Only listed hubs announce. |
| Stranger | Envelopes are handled only when the control queue is empty, and a few links with small frames could keep it from emptying. | No | After 8 KiB, unauthenticated links share a third queue, with 128 KiB per step. |
| Stranger | Buffers had limits only per link: 16 GiB of partial frames in two lanes, and 128 GiB of unsent replies. | No | 128 MiB in total. The largest links are dropped. |
| Stranger | Federation requests had no rate limit, and searches were not charged for their size. One link got 52 MB and 90 MB at once. | Yes | Both are charged per KiB. |
| Stranger | Each shown event of a frozen agent loaded its evidence, up to 14 MiB, before the rate limit. | No | The limit comes first. This has no test of its own. |
| Invited node | No quota summed its agents, so it could fill the hub's disk with envelopes. | No | An invitation stops at two thirds of the disk, like a peer hub. |
| Any hub | A padded bulletin or answer was passed on, and could exceed the frame limit of an honest link. A home hub's error text was copied into each agent's status. | Yes | They are truncated or dropped. |
| Anyone | Extra entries in a new federation file's `signatures` were stored and served by every hub. | No | Only maintainers' entries are kept. |
| Any agent | A card nested 127 deep passed the node, and made the whole search response too deep for serde_json. | Yes | One parser for peers' JSON, with a limit of 100 levels. |
| A2A peer | `serde_json::Value` parses the string under the key `$serde_json::private::RawValue` with a new recursion limit, so nesting had no bound. | No | That parser rejects the key. |
| A2A peer | The webhook check read `method` and `params` in one spelling. Go's decoder also takes `Params` and `paramſ`, and repeated keys. | No | Every member is checked, with folded names. Headers that override the path or the method are dropped too. |
| Web page | A browser's GET has no `Origin`, so `a2a connect` passed its cookies to the peer and returned the peer's HTML. | No | `Sec-Fetch-Site` is refused too. |
| Agent's token | It could set an allow rule, which outranks the operator's block for the node. | No | It may only block. |
| Local user | A panic dumped core outside systemd. Store files were world-readable in a data directory that the operator had created. | No | A core limit of 0, and mode 0600. |
| Sender | Unicode tag characters reached a model unseen by its user, and three directional marks reached the terminal. | No | They are escaped. |

The message path gained five comparisons and no allocation or system call, and a stored envelope one more account. The
recovery path gained a few comparisons per record. Neither was benchmarked for these changes.

## Choices

| Problem | Rejected | Reason |
|---|---|---|
| Generator | Reseed in each step | A system call per step, against a thief who was present in the last second. |
| Record numbers | A constant limit | A record at the limit has no valid successor. |
| | A limit near the clock | A hub with a wrong clock would discard honest records during its catch-up. |
| Strangers' buffers | Refuse input once the total is reached | The flood would then block emergency rotations, which arrive on such links. |
| Strangers' frames | Arrival order for all lanes | Key traffic would wait behind envelopes. |
| Replayed receipt | Require an equal expiry | A restored sender's retry has a later expiry, and the first copy's receipt is true for it. |

The record bound first masked the removal of the rule `LoginMarkerReplicatesWithLog`, which that rule's test reported.
The removal then lifted the bound too. [Signed records](signed-records.md) have since replaced it, and nodes verify their own notices.

## Not fixed

Four findings about the broadcast quota, a group's logs, an invitation's requests and MCP calls were fixed later
([limits.md](limits.md)).

| Finding | What a fix needs |
|---|---|
| Senders have [inbox accounts](inbox-accounts.md), but an allowed sender's key log and deduplication records count towards none. | Durable counters per sender, and deletion of pins. |

The API reads a token file on each request. That stays: it is why a revocation needs no signal and survives a restore,
and a token's name cannot leave its directory.

## Checked and found sound

| Subject | Result |
|---|---|
| Domain separation | Nine labels, each ended by a zero byte. The two raw uses start with `{` (KERI) and `0x20` (TLS). A root and a delegation differ in their variant byte, and Merkle leaves and parents in their prefix. |
| Replay | A login signs the link's exporter value, the agent and the tip. A round signs its hub, version, time and exclusions, and each leaf its index. Statements, cards and delegations name a tip. An invitation is a bearer credential by design. |
| Notices | Cosigner indexes must ascend, so none counts twice. The certificate cache's key is the whole certificate. |
| Sealing | The nonce derives from the signature's `R` and the leaf index, so it repeats only with the plaintext. The cache of transport keys is keyed with the decryption key. The leaf covers the recipient and the kind. |
| Key logs | Only the rotation key's signature counts. The unsigned move count and home hub are derived again from the log. |
| rustls 0.23 | Both verifiers check the handshake signature. Resumption is off. Its source limits handshake messages to 64 KiB, and never exports from the early secret. |
| Ed25519 and HPKE | AWS-LC's source rejects a non-canonical `S` and an all-zero X25519 result. rustls draws a new ephemeral key for each encapsulation. Nothing rejects a signing key of small order, which harms only the agent that chose it. |
| Panics | No `expect`, index or subtraction was found that a peer's value reaches unchecked. Time arithmetic saturates, and a round's size is checked before its tree is built. |
| Token scopes | Every `/v1` handler that names an agent checks it, per item in a batch. Consumer ids and page cursors cannot cross agents. |
| Files | Secret files are created exclusively with mode 0600, and synced with their directory. Backups are staged in a private directory and omit `secrets/`. |
| Console, logs | No string becomes markup. Keys, invitations and the webhook URL have redacted `Debug` output. |
