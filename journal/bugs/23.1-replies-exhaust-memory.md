# 23.1 Replies to one step's requests exhaust a hub's memory

State: fixed

## Found by

A model's [security review](../security-review.md#tunnels-tickets-and-views).

## Symptom

By arithmetic, any hub could make another allocate 100 GB with 4 MiB of `Fetch` frames. An invitation could allocate gigabytes with reads of its access list.

## Cause

The limits on buffers apply when a step's outputs are performed. Nothing limited the outputs themselves.

## Fix

The hub measures the frames that each input causes. Beyond 256 MiB per step for one hub or invitation, each further frame closes its link.

## Tests

`replies_to_the_requests_of_one_step_are_bounded_over_all_links_of_a_hub` in `keys/dishonest_hubs.rs` got all 441 replies without the fix.

## Cost

A few map operations per frame, and one size computation per immediate reply. Not benchmarked.
