# 57.1 Closed links of unauthenticated clients keep their buffers

State: fixed

## Found by

An independent model that reviewed the larger frame limit for unauthenticated links.

## Symptom

256 clients each sent an oversized frame, and kept their connections open. The hub's peak memory grew by 534 MiB. All unauthenticated links together may buffer 128 MiB.

## Cause

A rejected link waits up to 10 s for its peer to close. It no longer counts towards the shared limit then, but kept its incomplete frames.
Up to 1,024 links can wait, each with a frame in three lanes. That allowed 1.5 GiB in 0.3, and 6 GiB with frames of 2 MiB.

## Fix

A link frees its incomplete frames when it starts to close.

## Tests

`rejected_clients_that_stay_connected_hold_no_buffers` in `crates/cli/tests/cli/hostile_input.rs`.

## Cost

None. A closing link's unsent replies are still outside the shared limit. The lookup limits admit about 320 MiB of them in 10 s.
