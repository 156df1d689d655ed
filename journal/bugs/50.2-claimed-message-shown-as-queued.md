# 50.2 `message list` shows a claimed message as waiting for a consumer

State: fixed

## Found by

An independent model that wrote an approval workflow.

## Symptom

Two tasks were running at one worker. `message list` showed the second one's request as waiting for "a consumer".

## Cause

A stream kept one diagnosis, that of its first message. If that was claimed, all later ones were shown as queued.

## Fix

After a probe finds a message claimed, the stream probes for the next one, and remembers where the claimed ones end.

## Tests

`each_claimed_message_of_a_stream_is_shown_as_claimed` in `crates/sim/tests/scripted/messaging/inspection.rs`.

## Cost

32 bytes per stream, and two probes per claimed message of a stream that has had no receipt for 2 s.

## Remaining

The probes take one round trip per claimed message. A claim behind an unclaimed message, such as a task's update that has overtaken it, is still shown as queued.
