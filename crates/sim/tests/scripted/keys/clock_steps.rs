//! A wrong reading of a clock has no effect on notices, pins and keys after its correction.

use zoweave_client::types::RotateRequest;
use zoweave_sim::{Host, Simulation};

use super::support::*;

const HOUR_MS: i64 = 3_600_000;

fn set_all_clocks(simulation: &mut Simulation, offset_ms: i64) {
    simulation.hosts().for_each(|host| simulation.set_clock_offset(host, offset_ms));
    simulation.run_for(2 * SECOND);
}

#[test]
fn known_pair_resumes_after_its_notices_were_issued_under_wrong_clocks() {
    for offset_ms in [HOUR_MS, -24 * HOUR_MS] {
        let (mut simulation, alice, bob) = start_federation();
        set_all_clocks(&mut simulation, offset_ms);
        for agent in [&alice, &bob] {
            simulation.rotate_agent(agent, RotateRequest::default());
        }
        exchange_message(&mut simulation, &alice, &bob);

        set_all_clocks(&mut simulation, 0);

        let deadline = simulation.now() + 5 * SECOND;
        exchange_message(&mut simulation, &alice, &bob);
        exchange_message(&mut simulation, &bob, &alice);
        assert!(simulation.now() < deadline, "offset_ms {offset_ms}");
    }
}

#[test]
fn clock_that_is_weeks_ahead_deletes_no_decryption_key() {
    let (mut simulation, alice, bob) = start_federation();
    let keys = copy_keys(&mut simulation, &alice, ALICE_HUB);
    let envelope = seal_envelope(&mut simulation, &keys, &bob, 1);
    simulation.rotate_agent(&bob, RotateRequest::default());
    for offset_ms in [30 * 24 * HOUR_MS, 0] {
        simulation.set_clock_offset(Host::Node(bob.node), offset_ms);
        simulation.restart_host(Host::Node(bob.node), zoweave_sim::StopKind::Graceful);
        simulation.run_for(SECOND);
    }

    transfer_envelope(&mut simulation, envelope);

    assert_eq!(wait_for_verdict(&mut simulation, &bob, 1), Ok(()));
}
