//! When a group changes its view, and how many round trips that takes, for bob on node 1 and hub 1.

use zoweave_sim::StopKind;

use crate::session_log::{
    HOME, SETTLE_TIME, deliver_message, find_backup, list_other_hubs, start_pair,
};

#[test]
fn restored_backup_votes_again_while_two_cosigners_are_down() {
    let (mut simulation, _, bob) = start_pair(6);
    let backup = find_backup(&mut simulation);
    for &hub in &list_other_hubs(&[HOME, backup])[..2] {
        simulation.stop_host(hub, StopKind::Kill);
    }
    simulation.restore_host(backup, &Default::default());
    assert!(deliver_message(&mut simulation, &bob, &bob) < SETTLE_TIME);
}
