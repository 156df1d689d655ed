# 93.3 A dishonest hub misuses aggregation

State: partly fixed

## Found by

A model's [review](../scale-review.md#aggregation).

## Symptom

One hub's false events make all others use an aggregator. It can then have 1.4 GiB stored per retention under other hubs' names, beside its own 1 GiB.
In its own turns it can hold a revocation for a second, and then leave it to offers. Release 0.3 had neither.

## Cause

An aggregator cannot verify what it publishes, and a submitter cannot tell a slow aggregator from a dishonest one.

## Fix

Only a federation of more than 129 hubs aggregates, instead of one of 16. So the 40 hubs that 0.3 aimed at have its bounds again, and nothing changes at 1,000.

## Cost

Up to 129 hubs, a rotation costs what it did in 0.3. [At 128 hubs](../aggregation.md#results) and 208 rotations a second, that was 136 to 150 µs per hub instead of 35 to 39 µs, or about 2% of a core more.
A revocation there takes a third of the time. Neither was measured again.

## Remaining

Both bounds hold among more than 129 hubs.

| Rejected option | Why |
|---|---|
| A shorter timeout | The honest p99 at 1,000 hubs is 0.56 to 0.82 s, and each expiry costs every hub a bulletin. |
| Two aggregators at once | It doubles the bulletins, and each hub stores every rotation twice. |
| Emergency rotations bypass the aggregator | They are the load for which it exists. |
| A lower rate per submitter | It must fall to 3 KiB a second to fit beside an honest origin's pools. Each hub with over seven rotations a second would then publish alone. |
| Signed submissions | Their verification is the cost that aggregation removes. |

## Tests

In `crates/sim/tests/scripted/keys/aggregation.rs`: `dishonest_hub_delays_no_revocation_and_stores_nothing_in_a_busy_federation_of_24`.
`dishonest_aggregator_delays_no_revocation_beyond_a_second` and `hub_that_has_used_its_quota_has_nothing_stored_by_an_aggregator` are expected to fail.
