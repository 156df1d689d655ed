# 96.10 A brief link does not restart a hub's outage

State: open

## Found by

The simulator, with seed 7000097011083, once its checker required a third of `notice_ttl`.

## Symptom

A hub stopped 0.2 s after its node's start. The node raised `move_required` a third of `notice_ttl` after its own start, not after that stop.

## Cause

The node samples its links at most 5 s apart (`agents/hub_loss.rs`). A link that begins and ends between two samples does not restart the outage.

## Fix

None yet. Each new link to the home hub should clear the suspicion.

## Tests

Expected to fail, in `crates/sim/tests/scripted/identity/evacuations.rs`: `link_between_two_inspections_restarts_the_outage`. The checker has no exemption for it.
