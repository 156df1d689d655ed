# 94.1 A slow peer fills the window of a node's whole link

State: open

## Found by

A model's [review](../release-review.md#the-overloads-changes). Release 0.3 has no such window.

## Symptom

A node's own hub leaves a message unanswered for 1.5 s. Within the next 5 s, the node sends more to another hub or node than the link to it carries.
Its other mail then waits behind that traffic.

In the simulator, with 100 messages of 1 KiB per round and a link of 100 kB/s, a message within the node took up to 2.6 s instead of 0.03 s.
That ended after 15 to 30 rounds, about 15 to 25 s. A paused hub or node delayed one message, by at most 1 s. Without the earlier stall, none of these faults delayed any.

## Cause

All paths share the first hop's window, which starts at 128 KiB and lasts while it is full. The hub answers for a slow next hop only after up to 1 s,
so that path's messages occupy the window. It grows only with answers, until it exceeds that path's own window.

## Why it is open

No message is lost or reordered, and the window grows out of it. Admitting each path's first message would restore a floor per path,
and the sum of such floors is what [collapsed a large hub](../large-group.md#the-collapse-traced). That needs a measurement.

## Tests

In `crates/sim/tests/scripted/messaging/overload.rs`: `slow_link_to_one_hub_delays_no_mail_to_another`.
`slow_link_to_one_hub_delays_no_mail_to_another_after_a_stall_of_the_first_hop` is expected to fail.
