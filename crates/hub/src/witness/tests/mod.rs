//! Scripted tests of each rule, on witnesses without the hub's other components. Nothing else
//! spreads events here, so a test sees exactly what rounds and catch-up achieve.

mod catch_up;
mod cluster;
mod cold_start;
mod duplicity;
mod group_changes;
mod network;
mod rounds;

use zoweave_protocol::mutation::{self, Rule};

/// Asserts that `is_safe` holds, and that it fails without `rule`, which shows that the script
/// exercises that rule.
fn assert_rule_is_needed(rule: Rule, is_safe: impl Fn() -> bool) {
    assert!(is_safe(), "the script breaks a promise with all rules in place");
    if cfg!(debug_assertions) {
        mutation::set_removed_rule(Some(rule));
        assert!(!is_safe(), "the script is safe without {rule:?}");
        mutation::set_removed_rule(None);
    }
}
