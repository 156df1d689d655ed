//! A node with many finished messages deletes their records without an expiry index.

use zoweave_protocol::Settings;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_sim::StopKind;

use super::*;

const MESSAGE_TTL: Duration = Duration::from_mins(16);
/// More than two pages of the scan.
const MESSAGE_COUNT: usize = 600;
/// Each node with the numbers of its table of records and of its expiry index.
const TABLES: [(Host, [u8; 2]); 2] = [(ALICE_NODE, [72, 73]), (BOB_NODE, [82, 83])];

fn start_pair_with_records() -> (Simulation, Agent, Agent) {
    let overrides = SettingOverrides { message_ttl: Some(MESSAGE_TTL), ..Default::default() };
    let mut simulation = Simulation::new(Options {
        settings: Settings::new(overrides).unwrap(),
        ..Options::default()
    });
    (0..2).for_each(|node| simulation.node_config_mut(node).max_indexed_record_count = 0);
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    for message in send_numbered(&mut simulation, &alice, &bob, MESSAGE_COUNT) {
        simulation.assert_delivered(message);
    }
    (simulation, alice, bob)
}

/// Returns the count of each node's records and index entries.
fn count_rows(simulation: &mut Simulation) -> [[usize; 2]; 2] {
    TABLES.map(|(host, tables)| {
        let backup = simulation.take_backup(host);
        tables.map(|table| backup.snapshot.rows().keys().filter(|key| key[0] == table).count())
    })
}

#[test]
fn records_without_index_entries_last_for_their_lifetime_and_at_most_a_quarter_more() {
    let (mut simulation, alice, bob) = start_pair_with_records();
    let later = send_with_ttl(&mut simulation, &alice, &bob, 2 * MESSAGE_TTL);
    simulation.assert_delivered(later);

    simulation.run_for(MESSAGE_TTL - Duration::from_secs(30));
    assert_eq!(count_rows(&mut simulation), [[MESSAGE_COUNT + 1, 0]; 2]);
    simulation
        .run_for(MESSAGE_TTL / 4 + Duration::from_secs(30) + simulation.settings().max_clock_skew);
    assert_eq!(count_rows(&mut simulation), [[1, 0]; 2]);
    simulation.run_for(MESSAGE_TTL);
    assert_eq!(count_rows(&mut simulation), [[0, 0]; 2]);
}

#[test]
fn scan_completes_although_no_process_runs_for_a_whole_pass() {
    let (mut simulation, alice, bob) = start_pair_with_records();
    simulation.run_for(MESSAGE_TTL - Duration::from_secs(30));
    for _ in 0..40 {
        simulation.run_for(Duration::from_secs(20));
        // Only a commit stores the run time.
        let message = simulation.send_message(&alice, &bob, "later");
        simulation.assert_delivered(message);
        TABLES.iter().for_each(|(host, _)| simulation.restart_host(*host, StopKind::PowerLoss));
    }
    assert_eq!(count_rows(&mut simulation), [[40, 0]; 2]);
}

#[test]
fn forward_clock_step_deletes_no_record() {
    let (mut simulation, ..) = start_pair_with_records();
    simulation
        .hosts()
        .for_each(|host| simulation.set_clock_offset(host, 2 * MESSAGE_TTL.as_millis() as i64));
    simulation.run_for(MESSAGE_TTL / 2);
    assert_eq!(count_rows(&mut simulation), [[MESSAGE_COUNT, 0]; 2]);
}
