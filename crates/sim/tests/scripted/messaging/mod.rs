//! Exactly-once messages and tasks between alice, on node 0 and hub 0, and bob, on node 1 and hub 1.

mod backpressure;
mod clock_errors;
mod consumers;
mod damaged_payloads;
mod dead_letters;
mod delegation;
mod delivery;
mod endorsement_faults;
mod endorsements;
mod expiry;
mod files;
mod final_outcomes;
mod flow_control;
mod inbox_limits;
mod inspection;
mod leases;
mod limited_disks;
mod markers;
mod missing_predecessors;
mod offline_senders;
mod order;
mod overload;
mod receipt_tokens;
mod resend;
mod resource_properties;
mod restore;
mod restored_senders;
mod retention_scan;
mod reused_keys;
mod reused_task_ids;
mod send_identity;
mod sender_checks;
mod sub_agents;
mod task_consumers;
mod task_outcomes;
mod tasks;
mod transcripts;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use zoweave_client::types::{
    ApiError, BatchResults, DeadLetter, ErrorCode, ForAgent, ListQuery, MessageInfo, Outcome, Page,
    SendRequest,
};
use zoweave_node::command::{InboxCommand, OutboxCommand};
use zoweave_protocol::wire::RelayFrame;
use zoweave_protocol::wire::relay::Transfer;
use zoweave_protocol::{AgentId, EnvelopeKind, Failure, FailureReason, Frame};
use zoweave_sim::{Agent, FrameAction, Host, MessageIndex, MessageRequest, Options, Simulation};

const ALICE_NODE: Host = Host::Node(0);
const BOB_NODE: Host = Host::Node(1);
const BOB_HUB: Host = Host::Hub(1);

/// Enough for any exchange between running processes, and shorter than the probe timeout.
const SETTLE_TIME: Duration = Duration::from_millis(500);

fn start_pair() -> (Simulation, Agent, Agent) {
    start_pair_with(Options::default())
}

fn start_pair_with(options: Options) -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::start(options);
    let alice = simulation.create_agent(0, "alice");
    let bob = simulation.create_agent(1, "bob");
    (simulation, alice, bob)
}

fn start_pair_with_inbox_capacity(inbox_capacity: u64) -> (Simulation, Agent, Agent) {
    let mut simulation = Simulation::new(Options::default());
    simulation.node_config_mut(1).inbox_capacity = inbox_capacity;
    simulation.start_stopped_hosts();
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    (simulation, alice, bob)
}

/// Sends the payloads "0", "1" and so on.
fn send_numbered(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    count: usize,
) -> Vec<MessageIndex> {
    (0..count)
        .map(|number| simulation.send_message(sender, recipient, number.to_string()))
        .collect()
}

fn send_with_ttl(
    simulation: &mut Simulation,
    sender: &Agent,
    recipient: &Agent,
    ttl: Duration,
) -> MessageIndex {
    let ttl_ms = Some(ttl.as_millis() as u64);
    let request = SendRequest { ttl_ms, ..SendRequest::new(recipient.address.clone(), "expiring") };
    simulation.send_request(sender, MessageRequest::Send(request))
}

/// Calls the node once, without the application's retries.
fn call_send(
    simulation: &mut Simulation,
    sender: &Agent,
    request: SendRequest,
) -> Result<Outcome, ApiError> {
    let command =
        OutboxCommand::Send(vec![ForAgent { agent: sender.name.clone(), request }.into()]);
    simulation.call_node::<BatchResults<Outcome>>(sender.node, command).remove(0)
}

/// Submits `count` copies of `request` in one call, and returns how many met no backpressure.
fn send_burst(
    simulation: &mut Simulation,
    sender: &Agent,
    request: &SendRequest,
    count: usize,
) -> usize {
    let items =
        vec![ForAgent { agent: sender.name.clone(), request: request.clone() }.into(); count];
    let results: BatchResults<Outcome> =
        simulation.call_node(sender.node, OutboxCommand::Send(items));
    let errors = results.into_iter().filter_map(Result::err);
    count - errors.inspect(|error| assert_eq!(error.code, ErrorCode::Backpressure)).count()
}

fn get_message_info(simulation: &mut Simulation, sender: &Agent, outcome: &Outcome) -> MessageInfo {
    simulation.call_node(sender.node, OutboxCommand::Get(outcome.key()))
}

fn list_dead_letters(simulation: &mut Simulation, node: usize) -> Vec<DeadLetter> {
    let command = InboxCommand::ListDeadLetters(ListQuery::default());
    simulation.call_node::<Page<DeadLetter>>(node, command).items
}

fn list_handled_payloads(simulation: &Simulation, node: usize) -> Vec<&str> {
    let messages = simulation.history().list_handled_messages(node).into_iter();
    messages.map(|message| message.payload.as_text().unwrap()).collect()
}

/// Checks that the messages of [`send_numbered`] are all that node 1 handles, within `timeout`.
#[track_caller]
fn assert_delivered_in_order(
    simulation: &mut Simulation,
    messages: &[MessageIndex],
    timeout: Duration,
) {
    let deadline = simulation.now() + timeout;
    for message in messages {
        assert_eq!(simulation.wait_for_outcome(*message).failure, None);
    }
    assert!(simulation.now() <= deadline, "{:?} late", simulation.now().duration_since(deadline));
    let expected: Vec<_> = (0..messages.len()).map(|number| number.to_string()).collect();
    assert_eq!(list_handled_payloads(simulation, 1), expected);
}

#[track_caller]
fn assert_failed(
    simulation: &mut Simulation,
    message: MessageIndex,
    reason: FailureReason,
    may_have_been_processed: bool,
) {
    let expected = Failure { reason, may_have_been_processed };
    assert_eq!(simulation.wait_for_outcome(message).failure, Some(expected));
}

/// Shows `visit` each transfer of `kind` that reaches `host`, with its index. Returns their count.
fn intercept_transfers(
    simulation: &mut Simulation,
    host: Host,
    kind: EnvelopeKind,
    mut visit: impl FnMut(usize, &mut Transfer) + 'static,
) -> Rc<Cell<usize>> {
    let transfer_count = Rc::new(Cell::new(0));
    let count = transfer_count.clone();
    simulation.set_frame_filter(move |_, receiver, frame| {
        if let Frame::Relay(RelayFrame::Transfer(transfers)) = frame
            && receiver == host
        {
            for transfer in
                transfers.iter_mut().filter(|transfer| transfer.envelope.header.kind == kind)
            {
                visit(count.replace(count.get() + 1), transfer);
            }
        }
        FrameAction::Deliver
    });
    transfer_count
}

/// Loses the selected transfers without a trace: the node discards an envelope whose sender does
/// not exist, and acknowledges it to the hub.
fn lose_transfers(
    simulation: &mut Simulation,
    node: Host,
    kind: EnvelopeKind,
    is_lost: impl Fn(usize) -> bool + 'static,
) {
    intercept_transfers(simulation, node, kind, move |index, transfer| {
        if is_lost(index) {
            transfer.envelope.header.sender = AgentId::MIN;
        }
    });
}

/// Holds every transfer to `host` until the frame filter is cleared.
fn hold_transfers(simulation: &mut Simulation, host: Host) {
    simulation.set_frame_filter(move |_, receiver, frame| match frame {
        Frame::Relay(RelayFrame::Transfer(_)) if receiver == host => FrameAction::Hold,
        _ => FrameAction::Deliver,
    });
}

/// Restores `recipient`'s node to before a message, so that its fence is above 0 from now on.
fn raise_fence(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) {
    let node = Host::Node(recipient.node);
    let backup = simulation.take_backup(node);
    let message = simulation.send_message(sender, recipient, "before the restore");
    simulation.assert_delivered(message);
    simulation.restore_host(node, &backup);
    simulation.wait_for_state(recipient, zoweave_client::types::AgentState::Attached);
    simulation.run_for(Duration::from_secs(5));
}
