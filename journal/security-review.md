# Security reviews

Two reviews read the code, the second after the changes that followed commit `8357f52`. [Not fixed](#not-fixed) covers both.

## First review

A model that had written none of the code read the protocol, runtime, hub, node and gateway crates, most of the KERI
crate, and the CLI's handling of secrets and output. It did not read the store's file formats or the three client
libraries. [docs/security.md](../docs/security.md) is the resulting threat model.

The signatures and the sealing construction held. Most findings had one of two causes: a limit that only the honest
sender enforced, and an unsigned value that was stored or passed on without a bound.

### Fixed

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

### Choices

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

### Checked and found sound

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

Its open findings about the broadcast, a group's logs, an invitation's requests and inboxes led to [limits.md](limits.md)
and [inbox-accounts.md](inbox-accounts.md).

## Second review

Another model read the diff of the product crates since `8357f52`, the hub's witness and broadcast in full, and the older
code for logins, pins, recovery and moves. It did not read the Python and TypeScript clients.

It found no way to a notice for an old tip or to a second processing. The findings were in the new limits, and came from
two questions: which other path reaches the limited resource, and who else can spend this party's budget?

### Fixed

Each test was seen to fail without its fix.

| Party | Finding | Fix | Test in |
|---|---|---|---|
| Sender | Only a first copy was checked against the inbox shares. A million empty messages could each be replaced by 16 MiB. An exempt message could be moved to an unread queue, without bound. | A copy that is larger, changes its queue or adds a predecessor is checked too. | `keys/untrusted_input.rs` |
| Invited node | A share was checked before the charge. Evidence takes up to 14.4 MiB and the pool for reports holds 10.7 MiB, so one report ended all reports at that hub for ever. | The check counts the new content. | `keys/broadcast_shares.rs` |
| Any agent | A report beyond the share was dropped, so the forked agent kept getting notices. A peer could use up that share by showing the node forks of its own. This broke P5. | The hub shows both events to the agent's group. | The same |
| Any hub | A former home hub copied the new hub's attachment with its invitation. The new hub could name a victim's, move the agent back, and use up the victim's share for emergency rotations. | The invitation is not copied. | `witness/tests/group_changes.rs` |
| Any hub | Each false event cost a watching invitation 8 reads, up to 513 per pin. With 20,000 such pins its nodes used half of the burst, and further links were refused. | A pin costs at most 9. | `keys/invitation_limits.rs` |
| Invited node | Grants went to links in turn, and an unused one lasts 250 ms. One frame on each of 32,768 links would delay every routine rotation by an hour. | Invitations take turns. | The same |
| Cosigner | A reply could hold any number of updates, and their proofs were verified before any limit or budget. | 8,192 updates and events per frame, checked first. | `keys/untrusted_input.rs` |
| None | An agent read stopped at a full reply that repeated another cosigner's, and its remaining agents waited for the pulls. | It continues. | `witness/tests/agent_reads.rs` |

A first copy of a message takes the same path as before, and a later one three more comparisons. A grant costs a few map
lookups more. None of this was benchmarked.

The lower price of a watch entry is a trade. An invitation can now make its hub decode 16 bulletins for the price of one.
But it can be revoked and could already slow the hub with logins, whereas the hub that caused the lockout cannot be refused.

### A home hub's flood

A dishonest home hub can keep its agents' emergency rotations out of the broadcast. It decides which agents and
invitations exist, so a cosigner cannot tell its victim from an agent that it invented. None of these was built:

| Option | Problem |
|---|---|
| A reserve per agent | The hub invents agents. Its quota admits a million per GiB, and every hub of the federation would store their rotations. |
| A reserve for old or attached agents, or for events shown directly | The hub can make its own agents meet each condition. |
| Proof of work | It favors the party with more processors, and a node must be able to revoke 100,000 keys at once. |
| The node also shows the event to its peers' hubs | It misses first contacts and offline peers, and lets strangers push unverified events to nodes. |
| A group that is over its share says so, and recipients' hubs then ask its cosigners about each sender | Sound, but a second revocation protocol on the message path. |

So [the guarantees](../docs/guarantees.md#limits) state the limit. P2 still holds: the cosigners store the rotation, and
the last notice expires.

### Checked and found sound

| Subject | Result |
|---|---|
| Records and counters | Two new labels. The key names the group, and a leaf its agent and least log length. All values merge by maximum, so a replay is an omission. |
| Agent reads | They need `max(t, r)` cosigners, each current on the link that answers. Request ids end with their link. A group change or a cold start discards the reads and the open rounds. |
| Group quota | A cosigner that refuses events also refuses proposals, and a catch-up with a dropped reply never completes. |
| Third lane | A background frame never passes an earlier bulk frame, both share the receiver's queue, and a flow stays in the background until its latest transfer is answered. |
| Envelopes before the hello | The order of links needs the receiver to number them as they were dialed. It does so before the TLS handshake. |
| Restart watchers | One entry per pair of hubs. Only a cosigner's list is dialed, and only listed hubs. |
| Caches | A Merkle path is reused only for equal children, and a statement's result only among copies of one event. Evicted pins stay in the store. |
| Lazy syncs | They delay only writes that no output waits for. |
| Text | Alerts for limits hold only ids and the federation file's hub names. Streamed events hold no raw JSON, so no peer can insert a line break. |

### Fixed later

| Finding | Fix |
|---|---|
| An invitation could fill its group's quota, and the cosigners then refused every shown event. | Four events per agent beyond its last attach are always stored. |
| A cosigner could add any number of logs to a home hub that was catching up. | A home hub requires its own proof in every state. Only a cosigner has to fear invalid proofs. |
| Another hub's bulletins and evidence cost signature checks without a limit. | Hubs take turns within the step's budget. |
| An invitation's logins cost signature checks without a limit, ahead of other invitations' logins. | Invitations take turns within the step's budget. |
| Cards counted towards no quota. | They have an account in the ledger. |

## Not fixed

These were found by reading, and the figures are computed.

| Finding | What a fix needs |
|---|---|
| A dishonest home hub can keep its agents' rotations and evidence out of the broadcast. | The last option [above](#a-home-hubs-flood). |
| A hub that fills its group's quota at the cosigners can keep its agents from moving. Each has a reserve of four events, but false verdicts make a node sign 64. | A notice in the verdict `Available`. |
| A cosigner can add logs to another cosigner that is catching up, until the group's quota there is full. | Cosigners that verify the proofs in each proposal, so that a catch-up can require them. |
| A hub can publish 64 false events per agent, half of them under an unlisted origin. A page of 1,024 pins fits into the 256 MiB that a link may queue, but 10,000 pins that are used at once ahead of their page do not. | Flow control for those entries. |
| Envelopes that a hub sends before the receiver has handled the opening of the link wait in the strangers' queue, and the link's control frames behind them. | Authenticating hubs in the link's task. |
| An allowed sender's key log and deduplication records count towards no [inbox account](inbox-accounts.md). | Durable counters per sender, and deletion of pins. |

The API reads a token file on each request. That stays: it is why a revocation needs no signal and survives a restore,
and a token's name cannot leave its directory.

## Views, the session log and tunnels

We read the hub's side of these for what one dishonest member or node can make another store or do. The reader was one of the authors.

| Finding | Result |
|---|---|
| One member could have every other promise the number `u64::MAX`. No view could follow, even after that member's removal. | Numbers have a limit that rises with the group's version. A limit from the clock would have let a wrong clock stop a group. |
| A member could make itself the primary at another, and create any number of entries in its memory. | `group_bytes` bounds them. |
| Each entry keeps 512 claims whatever the disk's share, so the quota's two million entries can take 24 GB. | Fixed: that minimum ends at `group_bytes`. |

## Receipt tokens, deliveries and single votes

A model that wrote none of these changes read them for a false `delivered`, and for what a hub learns.

| Subject | Result |
|---|---|
| An entry's `deliveries` | **A hole.** A delivery was equal to its claim. A dishonest primary could force a recovery and copy `claims` into `deliveries`, and the node then signed `Finished(Ok)` for an unacknowledged message. `primary_cannot_present_a_claim_as_a_delivery` reproduced it. |
| Receipt tokens | No hole for a hub, a revoked key, a clone, a retry, a restore or a snapshot. A thief of the sender's memory can decrypt recent tokens, and forge those receipts with a hub's help. That is new, and now stated. |
| A token's header | `encryption_sequence_number` is unauthenticated. A hub that alters it makes the node omit key events from its credentials, which costs the peer a lookup. Not fixed. |
| What hubs learn | Both hubs see whether a receipt reports a delivery, and the primary sees each acknowledgement. The docs said that no hub sees an outcome. |
| Transfers on dialed links | No hole. The dialer has pinned the peer's key, admission and quotas treat both directions alike, and a hub's removal closes both. |
| Votes without `RepeatVote` | No hole. A restored voter reads from one other member of each majority. That member has voted, or its catch-up count has changed since before the request. |

Options for the deliveries:

| Option | Verdict |
|---|---|
| A second digest under the agent's name | Hubs can guess names, and cards publish them. |
| A signature | It costs each message what the token saved. |
| A MAC under any retained decryption key | A key that was revoked a week ago would forge deliveries. |
| **A MAC under the key that the recovery replaces** | Chosen: one BLAKE3 key derivation per acknowledgement, and no new field. A restored node derives that key when it adopts its log. Deliveries from before an earlier rotation end as `outcome_unknown`. |

The simulator missed the hole because no fault altered an imported entry. `tamper_with_records` now does.

## Tunnels, tickets and views

A model that wrote none of it read the transit hub's code, the splice, tickets, invitation policies and direct revocations, the hub's access
lists, `RequestEvents`, the node's standby links, and the hub's views except most of `roles.rs` and the failure detector. It did not read the relay's new frames.

| Id | Party | Finding |
|---|---|---|
| [23.1](bugs/23.1-replies-exhaust-memory.md) | Any hub or invitation | Small requests for large replies exhaust a hub's memory within one step. |
| [23.2](bugs/23.2-removed-hub-keeps-tunnels.md) | A removed hub | It keeps its tunnels, and the links that its tickets opened. |
| [23.3](bugs/23.3-unbounded-view-state.md) | A member | Removed entries, listed agents and installed logs have no bound. A false loss or missing view lasts for ever. |
| [23.4](bugs/23.4-policy-stalls-cosigner.md) | A home hub | A policy with millions of revocations stalls its cosigners. |

All four are fixed. These were found sound:

| Subject | Result |
|---|---|
| Tickets | The signature covers the home hub, the invitation and the member. The member checks its membership and both kinds of revocation. An invalid ticket ends its link, so it costs one check per handshake. |
| Tunnel targets | The address comes from the federation file or the configuration, never from the client. A ticket reaches only its group. |
| Direct revocations | They need the home hub's signature, and are limited to 4,096 per group. |
| Panics | `group_serves_after_requests_with_extreme_values` sends 720 view requests with extreme numbers and unlisted hubs. None panicked, and the group served afterwards. Replies were only read. |

Not fixed, and found by reading: at another member, a group's invitations share 16 accounts and one byte rate for tunnels, so one can slow another there.
