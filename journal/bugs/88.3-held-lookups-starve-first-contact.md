# 88.3 Held lookups starve a first contact with another agent

State: fixed

## Found by

A model's [review](../scale-review.md).

## Symptom

A node had mail for 700 agents that had rotated while their home hub was down. Its first message to an agent of that hub with a valid notice did not arrive within 10 minutes.

## Cause

The window of lookups took held queries for an overload, and fell to 8 a second. A waiting lookup times out after 15 s, and its repetition joins the end of the queue.

## Fix

A full window sends a probe, which the hub does not hold. Its answer releases the earlier queries, and shrinks the window only if it is late.

## Tests

`crates/sim/tests/scripted/identity/failover.rs`: `held_lookups_do_not_delay_a_first_contact_with_another_agent_of_their_hub`, seen to fail without the fix. The message now takes under 0.5 s.

## Cost

One more query per full window that is 250 ms old. `scenarios/limits/cold-overload.toml` was not run again.
