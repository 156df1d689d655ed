# 7.9 An agent has no failover until it logs in after a cold start

State: fixed

## Found by

An independent model that checked clients' requests under faults.

## Symptom

After all hubs had restarted, an agent whose first login reached the acting primary stayed `awaiting_notice`, and its mail expired.

## Cause

Only the home hub's login marker ended the withholding. Its next renewal also deleted the agent's stored notice.

## Fix

A login at the acting primary releases the stored notice there, except after a group restore. A renewal that omits a withheld agent supersedes nothing.

## Tests

In `crates/sim/tests/scripted/identity/group_restores.rs`: `backup_serves_an_agent_that_…`.

## Cost

While an agent is withheld, cosigners keep up to six renewals instead of one.
