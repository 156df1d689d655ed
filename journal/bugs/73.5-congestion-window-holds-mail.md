# 73.5 A congestion window holds mail back for one node's fault

State: partly fixed

## Symptom

These times are from the simulator. 0.3 had only the link's window of 32 MiB, which neither case fills.

| Case | Effect |
|---|---|
| A node sends 1 KiB to each of over 500 agents of a node that has just paused. | Its message to another node of that hub takes 1.15 s instead of 0.03 s. Later messages are not delayed, since the hub then stores at once. |
| A node sends 6,000 messages to a full inbox, 150 ms away. | Fixed. The last message reached the hub after 4.3 s, and now within 2 s. For an absent recipient it takes 0.6 s. |

## Cause

A window covers all recipients of a hub, and the hub answers nothing for the paused node until its timeout of 1 s. The sender does not know which agents share a node.

A hub answers `Scarce` for a full inbox. That shrank the window during the first second, and prevented a slow start for another five.

## Fix

The node reopens the window once it finds that the recipients make no progress.

## Why the first case is open

It delays other mail once, by at most a second. Each remedy that we found also opens the window to a node that is only starved, which then collapses as in 0.3 ([overload](../overload.md)):
an earlier timeout at the hub, an answer that the hub still holds the message, or a window that ignores late transfers.

## Tests

`paused_node_with_many_recipients_does_not_delay_another_node_of_its_hub` and `mail_for_a_full_inbox_reaches_a_distant_hub_before_its_sender_stops` in `crates/sim/tests/scripted/messaging/overload.rs`.
