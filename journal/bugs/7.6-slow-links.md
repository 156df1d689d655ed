# 7.6 A slow link never delivers a large message or confirms a settlement

State: fixed

## Found by

An independent model that tested disks, links and descriptors.

## Symptom

A message of 12 MB never crossed a link of 1 MB/s with pauses of 1.5 s. Beside a download at 400 kbit/s, every repetition of a
settlement was `unconfirmed`.

## Cause

The node replaces a link that is briefly silent (`runtime/src/dialer.rs`), and the hub starts the envelope again.
Each repeated settlement requests a new state version, and waits only 2 s for it (`inbox/dispatch/settle.rs`).

## Fix

A link that stalls during a large frame reports `StalledInTransfer`. Its dialer waits 1 s before the first attempt, and twice as long after each such link that it loses.
The node remembers the state version of each settlement that timed out, and a repetition waits for that version.

## Tests

In `tests/regressions/test_availability.py`: `test_large_message_crosses_a_link_with_pauses`,
`test_settlement_is_confirmed_beside_a_slow_download`.

## Cost

A path that breaks during a large frame gets its tunnel 1 s later, or up to the link's timeout later after repeated losses. The stall is still reported at once, for failovers.
A path with long pauses restarts a frame a few times: the message of 12 MB took 18 MB and 32 s.

## Replaced tests

`test_settlement_is_confirmed_beside_a_slow_download` still failed with the fix. The socket of its proxy had buffered 3.4 MB, so one round trip took 68 s of the
permitted 40. A proxy with a rate limit now also limits that buffer. The test itself is unchanged.
