# The identity of a send

A message's only identity was the hash of its idempotency key. The sender's clock decided when a key was free, and the recipient's clock
decided separately whether a copy was new. Each disagreement was a false `delivered` or a second handler run (bugs 2.1 to 2.9).

| Option | Result |
|---|---|
| A random id for each send in place of the key's hash | Not built. The API promises that the key determines the id, and a restored sender's retry must find the first send's record. |
| Key every table, and the hubs' copies, by id and send | Not built. A consumer may settle by the id alone, so two unfinished sends with one id would be ambiguous. |
| One record for each id, compared by what the sender states | Chosen. Only dead letters and results, which outlast the expiry, have a longer key. |
| Treat other content under a used key as a new message | Not built. An application that rebuilds its payload for a retry would have it processed twice. |
| Compare only the sender's wall clock | Not built. A lifetime also ends in run time, so after a step back a new send would look like a timely retry. |

Hubs still keep one copy for each id. A later send replaces the earlier one's copy, which its sender no longer awaits. A receipt can likewise
replace another, so a receipt for the wrong send causes a resend.

The session log's format is unchanged. A claim's expiry distinguishes it from later sends, and other facts travel as further claims.

## Cost

- About 50 bytes for each copy and row, 9 for each sealed receipt, and 23 for each element of the expiry chain, which usually has one.
- The sender hashes each keyed payload with BLAKE3 instead of CRC-32.
- Records are kept for `max_clock_skew` longer, and pruning one updates a bucket row.
- The effect on throughput was not measured.

## Failed attempt

Pruning first wrote a second bucket for each message, as in a Bloom filter, to fail fewer late retries. The steady-state test showed the store
growing towards those 65,536 rows. One bucket for each pair, which also names the sender's fence, replaced it.
