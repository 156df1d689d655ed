# 86.2 A node that reaches only its primary misses a rule from before the upgrade

State: fixed

## Symptom

Under 0.3 a node sets a rule while its home hub is away. After the upgrade and a restore, the node reaches only that hub, and runs without the rule.

## Cause

Such entries are outside the log. Release 0.3 read them from a majority through the primary, and the change to the log had removed that relay.

## Fix

While the log lacks its completion marker, the node again waits for a majority's entries, which the primary relays.

## Tests

`node_that_reaches_only_its_primary_regains_a_rule_that_only_other_members_have` in `crates/sim/tests/scripted/access_lists.rs`. The simulator cannot run 0.3, so a filter empties the primary's own answers.
