//! Runs each file of `scenarios/small` on real processes.

use crate::support::{build_run_command, get_scenario_directory, run_lab};

fn assert_scenario_passes(test_name: &str) {
    let file_name = format!("small/{}.toml", test_name.replace('_', "-"));
    let result = run_lab(&mut build_run_command(&get_scenario_directory().join(file_name)));
    assert_eq!(result.exit_code, Some(0), "{}", result.output);
}

macro_rules! define_scenario_tests {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            assert_scenario_passes(stringify!($name));
        }
    )*};
}

define_scenario_tests!(
    all_actions,
    broken_paths,
    cloned_identity,
    clones,
    emergency_rotations,
    expiring_notices,
    federation_restart,
    hub_restore,
    node_restore,
    partitioned_restore,
    replica_loss,
    site_crash,
    slow_members,
    three_areas,
    repeated_keys,
    shared_stream,
    worker_pool,
    rolling_restart
);
