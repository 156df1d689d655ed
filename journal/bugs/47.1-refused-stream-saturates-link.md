# 47.1 A refused stream saturates a slow link

State: partly fixed

## Found by

`resource_properties_hold` failed at a commit that changed only timing. Its variant with 196 more seeds is ignored by default, and failed
on 14 of them at 8e19ad32.

## Symptom

A recipient's mailbox is full. Eight messages of another pair on the same link take up to 73 s instead of 0.6 s.

## Cause

After a refusal, a stream asked for its next grant as soon as it had transmitted the previous one. The sender's hub often answers that probe itself,
while it is the recipient's hub that refuses. So the grant doubled six times within 100 ms, before the first copy had an answer, and again after each refusal.

## Fix

The request waits until the hub has answered every copy of the previous grant, or until the stream's probe timeout.

| Seed | Duplicate copies before | After | The other pair's time before | After | Without the stuck stream |
|---|---|---|---|---|---|
| 36 | 2,950 | 151 | 73 s | 0.70 s | 0.62 s |
| 58 | 5,166 | 372 | 30 s | 0.43 s | 0.37 s |
| 121 | 4,195 | 749 | 10 s | 0.41 s | 0.35 s |
| 127 | 7,110 | 552 | 37 s | 12 s | 2.4 s |

### A grant that outgrows a slow link

Seed 127 passed for a while after [congestion windows](../overload.md), by chance. Its recipient takes every message, but the link between the hubs
carries only about 38 a second. The grant doubled to 128, which occupied that link for 3.4 s. The sender's hub timed out, could store only 100, and refused the others,
so the grant started again at 1. The congestion window did not help: it returns to its initial size after 5 s without congestion.

A grant now stays the same if a `Scarce` answer arrives a second or more after it. `Scarce` alone is no signal, since a hub
also gives it at once for a message that it stores for a busy consumer. With the parameters of seed 127 and 60 simulation seeds:

| | Failures | The other pair's longest time (2.4 s alone) | Mean duplicate copies |
|---|---|---|---|
| Before | 27 | 6.4 s | 395 |
| After | 0 | 4.4 s | 139 |

## Tests

`refused_stream_does_not_saturate_a_slow_link` in `crates/sim/tests/scripted/messaging/resource_properties.rs`.
`stuck_stream_of_tiny_messages_delays_no_other` in the same file runs the parameters of seed 127 with 12 simulation seeds, of which 6 failed before.

## Cost

Each doubling of a grant takes two round trips instead of one. Each answer to a message looks up its stream.

## Remaining

With slow links and disks of a few MiB, a stuck stream can delay another by seconds, or drain at a few messages a minute.

All 196 seeds pass, but seed 127 can still add 2 s. Before congestion windows, one other seed had a delay of 0.4 s, and one drained that slowly. Their causes are unknown, so
the changed timing may only hide them. One other seed drained that slowly just before the first fix, and none at 8e19ad32.
