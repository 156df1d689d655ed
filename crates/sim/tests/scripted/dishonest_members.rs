//! A cosigner of hub 0 that abuses view changes does no lasting damage.

use std::time::Duration;

use zoweave_protocol::federation::FederationChange;
use zoweave_protocol::session_log::SessionReport;
use zoweave_protocol::wire::ViewFrame;
use zoweave_protocol::wire::view::{ViewBody, ViewReply, ViewRequest};
use zoweave_protocol::{AgentId, Frame, View};
use zoweave_sim::{Host, Options, Simulation, StopKind};

use crate::federation_changes::publish_change;

const DISHONEST_HUB: usize = 5;
const SETTLE_TIME: Duration = Duration::from_secs(3);

fn call_member(simulation: &mut Simulation, member: usize, request: ViewRequest) -> ViewReply {
    let link = simulation.connect(member, Some(simulation.hub_id(DISHONEST_HUB).public_key()));
    let (home, body) = (simulation.hub_id(0), ViewBody::Request(request));
    simulation.send_frame(link, ViewFrame { home, group_version: 1, request_id: 0, body });
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::View(ViewFrame { body: ViewBody::Reply(reply), .. }) => Some(reply.clone()),
        _ => None,
    })
}

#[test]
fn group_serves_again_after_the_removal_of_a_member_that_used_all_view_numbers() {
    for number in [u64::MAX, View::compute_max_number(1)] {
        let mut simulation = Simulation::start(Options::default());
        let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
        simulation.run_for(SETTLE_TIME);
        for member in 0..DISHONEST_HUB {
            call_member(&mut simulation, member, ViewRequest::DescribeLog { number });
        }
        simulation.restart_host(Host::Hub(0), StopKind::Kill);
        simulation.run_for(SETTLE_TIME);

        simulation.stop_host(Host::Hub(DISHONEST_HUB), StopKind::Kill);
        let base = simulation.federation().file().clone();
        let change = FederationChange::RemoveHubs(vec![format!("hub{DISHONEST_HUB}")]);
        publish_change(&mut simulation, 0, &base, change);

        let message = simulation.send_message(&bob, &alice, "hello");
        simulation.assert_delivered(message);
    }
}

#[test]
fn backup_refuses_entries_beyond_the_groups_quota() {
    let mut simulation = Simulation::new(Options::default());
    simulation.hub_config_mut(1).quotas.group_bytes = "64 KiB".parse().unwrap();
    simulation.start_stopped_hosts();
    simulation.run_for(SETTLE_TIME);
    let [primary, backup] = [DISHONEST_HUB, 1].map(|hub| simulation.hub_id(hub));
    let number = View::compute_max_number(1);
    let view = View { number, primary, backup, group_version: 1 };
    let request = ViewRequest::InstallLog {
        missing_view: None,
        view,
        installed: None,
        fingerprints: Vec::new(),
    };
    assert_eq!(call_member(&mut simulation, 1, request), ViewReply::Granted);

    let build_report = |byte| SessionReport {
        agent: AgentId([byte; 32]),
        entry: Default::default(),
        is_complete: true,
    };
    let replies = [0, 1].map(|index| {
        let reports = (0..=u8::MAX).map(build_report).collect();
        call_member(
            &mut simulation,
            1,
            ViewRequest::StoreReports { missing_view: None, number, index, reports },
        )
    });
    assert!(
        matches!(replies, [ViewReply::ReportsStored { .. }, ViewReply::State(_)]),
        "{replies:?}"
    );
}
