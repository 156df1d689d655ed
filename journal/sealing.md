# Sealing: per message, or amortized

## Problem

A delivered message is two envelopes, the message and its receipt. The first version gave each one an
HPKE encapsulation and a signature: 170 µs to seal and open, so 340 µs per message. That alone caps 8
cores at 23,000 messages a second, and the measured highest rate was 6,200.

Whatever replaces it must survive restores: no stored counter, no ratchet, no envelope that needs an
earlier one, and no forgery by a holder of the recipient's keys.

## Options

| Option | Public-key work | Security cost | Result |
|---|---|---|---|
| A. HPKE and a signature per envelope (the parent of `233f94d`) | 4 operations per envelope | None | Built |
| B. A MAC under a static Diffie-Hellman key per pair | None after the first | A thief of the recipient's key forges any sender | Ruled out by the protocol |
| C. A session per pair, set up by a signed handshake | None after the handshake | The same forgery. A restored or restarted side loses the session while mail for it is queued. | Ruled out |
| D. A reused transport key, wrapped in every envelope | The signature, and HPKE once per recipient and 15 minutes | A thief of the sender's memory reads up to 15 minutes of its past traffic | Built |
| E. D, and one signature over a Merkle tree of an agent's batch | One signature per agent and step | None beyond D | Not built: with Zipf senders, a step rarely holds two envelopes of one agent for one node |
| F. D, and one signature by a process key to which each agent delegates | One signature per step, and a delegation once per agent and 15 minutes | Recipients can link agents of one node. The process key forges them all, but it lives in the same memory as their keys. | Built and chosen |

## Measurements

`cargo run --release -p zoweave-protocol --example sealing_cost` seals 50,000 envelopes of 1 KiB from
1,250 Zipf senders to 5,000 Zipf recipients on four nodes, from empty caches. CPU µs per envelope for
both sides, in two runs on an 8-core virtual machine:

| Design | Batch | µs | Bytes added |
|---|---|---|---|
| A | any | 124 to 173 | 112 |
| D alone | 1 | 84, 87 | 192 |
| F | 4 | 45, 66 | 356 |
| F | 16 | 30, 42 | 422 |
| F | 50 | 23, 33 | 488 |

`two-hubs.toml`, one run each, with no other change between the two builds:

| Rate | A: p99 ms | F: p99 ms | A: node µs | F: node µs |
|---|---|---|---|---|
| 833 | 12.3 | 17.7 (15.2 in a second run) | 3,066 | 3,129 |
| 8,000 | 238 | 125 | 726 | 582 |
| 16,000 | 31,100 | 220 | overloaded | 333 |

## Wrong guesses

- We expected a lower latency at 833 a second. The saving is 170 µs of 3,000, and the runs show
  none. The gain is all in throughput.
- A key that outlives a rotation would defeat an emergency rotation: the new signing key would
  delegate to a process key that the thief has. The node therefore discards its process keys whenever
  an agent gets a new key. A node that creates agents continuously falls back to the cost of A.
- A random nonce looked safe with a fresh key per process. A memory snapshot that resumes twice has
  the same key and the same generator, so the nonce is derived from the signature instead.
