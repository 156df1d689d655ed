# 96.2 A hub that crashes just after its restore counts as restored again

State: open

## Found by

The simulator, with seed 20854 at `f4839dca`.

## Symptom

One of two hubs was rolled back in place, installed the other's session log, and was killed. Just after its next start the other hub was emptied.
The group discarded the intact log, and an agent whose node had only crashed recovered.

## Cause

The hub installed that log before it had compared its own rollback counter. The next start compares it, and marks every log that this process has not installed (`views/rollback_guard.rs`).
Both members then count as restored.

## Fix

None yet. That disk equals a backup that was taken after the install, and the hub must distrust such a backup. It could refuse to install a log before its own group has answered, but then one group's outage would stall others.

## Tests

Expected to fail, in `crates/sim/tests/scripted/rollbacks.rs`: `log_that_a_restored_hub_has_installed_outlasts_a_crash_before_its_counter_check`. The checker has no exemption for it.
