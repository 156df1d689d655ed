# 7.6 A slow link never delivers a large message or confirms a settlement

State: open

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

A message of 12 MB never crossed a link of 1 MB/s with pauses of 1.5 s. Beside a download at 400 kbit/s, every repetition of a
settlement was `unconfirmed`.

## Cause

From reading: the node replaces a link that is briefly silent (`runtime/src/dialer.rs`), and the hub starts the envelope again.
Each repeated settlement requests a new state version, and waits only 2 s for it (`inbox/settle.rs`).

## Fix

Not attempted yet. Keep a link that has recently received part of a large frame, or lengthen the timeout after each replacement.
Let a repeated settlement wait for the first one's version.

## Tests

Expected to fail. In `tests/regressions/test_availability.py`: `test_large_message_crosses_a_link_with_pauses`,
`test_settlement_is_confirmed_beside_a_slow_download`.

## Cost

None so far.

## Remaining

On a link that pauses for over a second, a large message and its stream's later ones can expire; while a round trip takes over 2
s, settlements stay `unconfirmed`.
