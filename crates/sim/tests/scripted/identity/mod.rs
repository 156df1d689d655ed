//! Attaching, rotating, recovering and moving agents.

mod admission;
mod clones;
mod commands;
mod discovery;
mod enrollments;
mod evacuation_faults;
mod evacuations;
mod extra_links;
mod failover;
mod failover_clones;
mod failover_creations;
mod group_restores;
mod invitations;
mod keyring;
mod log_exports;
mod move_preparations;
pub(crate) mod moves;
mod pacing;
mod removed_hubs;
mod resealing;
mod restarts;
mod restores;
mod resumes;
mod revocations;
mod rotations;
mod waiting_mail;

use std::collections::BTreeSet;
use std::time::Duration;

use zoweave_client::types::*;
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::{AlertKind, Frame, RotationSecret};
use zoweave_sim::{Agent, Backup, FrameAction, Host, Options, Simulation, StopKind};

/// The home hub and the node of `alice`.
const HUB: Host = Host::Hub(0);
const NODE: Host = Host::Node(0);
const SECOND: Duration = Duration::from_secs(1);
const WAIT: Duration = Duration::from_secs(20);

/// Returns a federation with `alice` on node 0 and `bob` on node 1.
fn start_with_agents() -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::start(Options { node_hubs: vec![0, 1], ..Options::default() });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    simulation.run_for(SECOND);
    (simulation, alice, bob)
}

fn create_agents(simulation: &mut Simulation, agent_count: usize) -> BatchResults<AgentInfo> {
    let names = (0..agent_count).map(|index| format!("agent{index}").parse().unwrap()).collect();
    simulation.call_node(0, IdentityCommand::Create { names, wait: WAIT })
}

fn list_agents(simulation: &mut Simulation, node: usize) -> Vec<AgentInfo> {
    simulation.call_node::<Page<AgentInfo>>(node, IdentityCommand::List(ListQuery::default())).items
}

/// Runs a command for one agent.
fn call_for_agent(
    simulation: &mut Simulation,
    node: usize,
    command: IdentityCommand,
) -> Result<AgentInfo, ApiError> {
    simulation.call_node::<BatchResults<AgentInfo>>(node, command).remove(0)
}

fn build_rotation(agent: &Agent, request: RotateRequest) -> IdentityCommand {
    let request = RotateAgentsRequest { agents: vec![agent.name.clone()], all: false, request };
    IdentityCommand::Rotate { request, wait: WAIT }
}

fn build_rotation_of_all(request: RotateRequest, wait: Duration) -> IdentityCommand {
    let request = RotateAgentsRequest { agents: Vec::new(), all: true, request };
    IdentityCommand::Rotate { request, wait }
}

fn supply_secrets(secrets: &[RotationSecret], command: IdentityCommand) -> IdentityCommand {
    IdentityCommand::WithSecrets { secrets: secrets.to_vec(), command: command.into() }
}

fn build_recovery(agent: &Agent) -> IdentityCommand {
    IdentityCommand::Recover { agents: vec![agent.name.clone()], wait: WAIT }
}

/// Sends one message in each direction.
#[track_caller]
fn assert_messages_flow(simulation: &mut Simulation, first: &Agent, second: &Agent) {
    let start = simulation.now();
    let messages =
        [simulation.send_message(first, second, "a"), simulation.send_message(second, first, "b")];
    messages.into_iter().for_each(|message| simulation.assert_delivered(message));
    let elapsed = simulation.now().duration_since(start);
    assert!(elapsed < WAIT, "delivery took {elapsed:?} of virtual time");
}

fn open_task(simulation: &mut Simulation, requester: &Agent, worker: &Agent) -> TaskId {
    let (task, message) = simulation.open_task(requester, worker, "work");
    simulation.assert_delivered(message);
    simulation.run_for(SECOND);
    task
}

fn is_task_ended(simulation: &mut Simulation, agent: &Agent, task: TaskId) -> bool {
    simulation.get_task(agent, task, SECOND).expect("the task exists").state.is_terminal()
}

fn list_alert_kinds(simulation: &Simulation, host: Host) -> Vec<AlertKind> {
    let alerts = simulation.history().list_alerts().into_iter();
    let kinds = alerts.filter(|(source, _)| *source == host).map(|(_, alert)| alert.kind);
    kinds
        .filter(|kind| *kind != AlertKind::NoSpareCosigner)
        .collect::<BTreeSet<_>>()
        .into_iter()
        .collect()
}

/// Allows only a restored hub's report of its restore.
#[track_caller]
fn assert_no_alerts(simulation: &Simulation) {
    for host in simulation.hosts() {
        let was_restored = simulation.history().observations().any(|observation| {
matches!(observation, zoweave_sim::Observation::Restored { host: restored, .. } if *restored == host)
});
        let mut kinds = list_alert_kinds(simulation, host);
        kinds.retain(|kind| !(was_restored && *kind == AlertKind::HubRestored));
        assert_eq!(kinds, [], "{host:?}");
    }
}
