# 23.4 A large invitation policy stalls the cosigners

State: fixed

## Found by

A model's [security review](../security-review.md#tunnels-tickets-and-views).

## Symptom

By arithmetic, a policy with two million revocations costs a cosigner with 8,000 links 16 billion lookups in one step.

## Cause

Each newly revoked id caused a scan of all links.

## Fix

One scan finds the ids that have a link or a tunnel, and only those cause another.

## Tests

None shows the stall, since the simulator does not measure processor time. `revocation_ends_a_tunnel_and_its_ticket` covers the result.

## Cost

None.
