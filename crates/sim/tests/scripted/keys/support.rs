//! Builds the events, envelopes and bulletins that honest processes never send.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::SeedableRng;
use zoweave_client::types::{EventData, RotateRequest};
use zoweave_hub::limits::Limit;
use zoweave_protocol::bulletin::{Bulletin, BulletinContent};
use zoweave_protocol::content::MessageContent;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::wire::lookup::AnswerStatus;
use zoweave_protocol::wire::relay::Transfer;
use zoweave_protocol::wire::{BroadcastFrame, RelayFrame, SessionFrame};
use zoweave_protocol::{
    Credentials, Digest, Envelope, EnvelopeHeader, EnvelopeKind, Evidence, Frame, HubId,
    Invitation, KeyEvent, KeyState, MessageId, Notice, RotationReason, RotationSecret, SigningKey,
    Statement, codec,
};
use zoweave_runtime::LinkId;
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

pub const SECOND: Duration = Duration::from_secs(1);
pub const HUB_COUNT: usize = 12;
/// The cosigners of this hub are hubs 1 to 5.
pub const ALICE_HUB: usize = 0;
pub const BOB_HUB: usize = 6;
/// A hub outside Alice's group that has no node.
pub const OTHER_HUB: usize = 9;

/// An agent's signing key, with the log and the notice that an envelope would carry.
#[derive(Clone)]
pub struct SenderKeys {
    pub log: Vec<KeyEvent>,
    pub notice: Notice,
    pub signing_key: SigningKey,
}

/// Returns a federation with Alice on node 0 and Bob on node 1, who have never met.
pub fn start_federation() -> (Simulation, Agent, Agent) {
    start_federation_with(Options::default())
}

pub fn start_federation_with(options: Options) -> (Simulation, Agent, Agent) {
    let node_hubs = vec![ALICE_HUB, BOB_HUB];
    let mut simulation = Simulation::start(Options { hub_count: HUB_COUNT, node_hubs, ..options });
    let (alice, bob) = (simulation.create_agent(0, "alice"), simulation.create_agent(1, "bob"));
    (simulation, alice, bob)
}

pub fn set_rotation_quota(simulation: &mut Simulation, quota_bytes: u64) {
    for hub in 0..HUB_COUNT {
        simulation.hub_config_mut(hub).rotation_quota_bytes = quota_bytes;
        simulation.restart_host(Host::Hub(hub), StopKind::Graceful);
        simulation.run_for(SECOND / 2);
    }
}

pub fn count_refusals(simulation: &mut Simulation, hub: usize, limit: Limit) -> u64 {
    simulation.get_hub_status(hub).refusal_counts.get(&limit).copied().unwrap_or(0)
}

/// Returns a hub without a node that `cosigner` cosigns for.
pub fn find_cosigned_hub(simulation: &Simulation, cosigner: usize) -> usize {
    let mut hubs = (0..HUB_COUNT).filter(|hub| ![ALICE_HUB, BOB_HUB].contains(hub));
    let has_cosigner = |hub: &usize| {
        let group = simulation.federation().get_group(simulation.hub_id(*hub)).unwrap();
        group.cosigners.contains(&simulation.hub_id(cosigner))
    };
    hubs.find(has_cosigner).unwrap()
}

/// Makes each agent's node pin the other agent.
pub fn exchange_message(simulation: &mut Simulation, sender: &Agent, recipient: &Agent) {
    let message = simulation.send_message(sender, recipient, "hello");
    simulation.assert_delivered(message);
}

pub fn rotate_for_emergency(simulation: &mut Simulation, agent: &Agent) {
    simulation.rotate_agent(agent, RotateRequest::emergency(false));
}

pub fn get_secret(simulation: &Simulation, agent: &Agent) -> RotationSecret {
    simulation.keyring(agent.node).clone().take_secrets().remove(0)
}

pub fn copy_keys(simulation: &mut Simulation, agent: &Agent, home: usize) -> SenderKeys {
    let answer = simulation.query_hub(home, agent.id);
    let AnswerStatus::Noticed(notice) = answer.status else { panic!("no notice in {answer:?}") };
    let keys = get_secret(simulation, agent).derive_keys(&agent.name, notice.tip.sequence_number);
    SenderKeys { log: answer.events, notice, signing_key: keys.signing_key }
}

pub fn query_inception(simulation: &mut Simulation, agent: &Agent, home: usize) -> KeyEvent {
    copy_keys(simulation, agent, home).log.remove(0)
}

/// Signs an event after `prior` with the agent's rotation secret.
pub fn build_rotation(
    simulation: &Simulation,
    agent: &Agent,
    prior: &KeyEvent,
    kind: RotationKind,
) -> KeyEvent {
    let statement = Statement { fence: 0, reason: RotationReason::Emergency };
    let state = KeyState::from_verified_event(prior);
    get_secret(simulation, agent).build_rotation(&agent.name, &state, kind, statement).unwrap()
}

/// Signs a valid event after `prior` that differs from the node's ordinary rotation.
pub fn build_fork(simulation: &Simulation, agent: &Agent, prior: &KeyEvent) -> KeyEvent {
    let other_secret = RotationSecret::from_bytes([7; 32]);
    build_rotation(simulation, agent, prior, RotationKind::ReplaceSecret(&other_secret))
}

/// Forks an identity that names `home`, but that no hub holds. `seed` selects the identity.
pub fn build_foreign_evidence(home: HubId, seed: u8) -> Evidence {
    build_evidence_with_prefix(home, seed, 1)
}

/// As [`build_foreign_evidence`], for a fork after `prefix_length` events.
pub fn build_evidence_with_prefix(home: HubId, seed: u8, prefix_length: usize) -> Evidence {
    let secret = RotationSecret::from_bytes([seed; 32]);
    let statement = Statement { fence: 0, reason: RotationReason::Routine };
    let build_successor = |prior: &KeyEvent, kind| {
        secret.build_rotation("forked", &KeyState::from_verified_event(prior), kind, statement).ok()
    };
    let log = std::iter::successors(Some(secret.build_inception("forked", home)), |prior| {
        build_successor(prior, RotationKind::Ordinary)
    });
    let prefix = Vec::from_iter(log.take(prefix_length));
    let events = [RotationKind::Ordinary, RotationKind::Retire]
        .map(|kind| build_successor(&prefix[prefix_length - 1], kind).unwrap());
    Evidence::new(&prefix, events.each_ref())
}

/// Returns an event with the agent and the tip of `event`, and another signing key.
pub fn corrupt_event(event: &KeyEvent, variant: u8) -> KeyEvent {
    let mut bytes = codec::encode(event);
    let offset = bytes.windows(32).position(|window| window == event.signing_key().0).unwrap();
    bytes[offset] ^= variant;
    codec::decode(&bytes).unwrap()
}

/// Seals a message to Bob. `number` selects its id.
pub fn seal_envelope(
    simulation: &mut Simulation,
    keys: &SenderKeys,
    bob: &Agent,
    number: u8,
) -> Envelope {
    seal_content(simulation, keys, bob, number, &MessageContent::default())
}

pub fn seal_content(
    simulation: &mut Simulation,
    keys: &SenderKeys,
    bob: &Agent,
    number: u8,
    content: &MessageContent,
) -> Envelope {
    let recipient_event = simulation.query_log(BOB_HUB, BOB_HUB, bob.id).events.pop().unwrap();
    let header = EnvelopeHeader {
        kind: EnvelopeKind::Message,
        sender: keys.notice.agent,
        sender_hub: simulation.hub_id(ALICE_HUB),
        sender_tip: keys.log.last().map_or(keys.notice.tip, KeyEvent::tip),
        recipient: bob.id,
        recipient_hub: simulation.hub_id(BOB_HUB),
        encryption_sequence_number: recipient_event.sequence_number(),
        message_id: MessageId([number; 16]),
        expires_at: simulation.wall_time() + 600 * SECOND,
    };
    let request = SealRequest {
        header,
        credentials: Credentials::encode(&keys.notice, &keys.log),
        content: codec::encode(content).into(),
        signing_key: &keys.signing_key,
        encryption_key: recipient_event.encryption_key(),
    };
    let mut rng = rand_chacha::ChaCha20Rng::from_seed(Digest::hash_bytes(&[number]).0);
    Sealer::default().seal_batch(simulation.now(), &mut rng, vec![request]).remove(0).unwrap()
}

/// Acts as Alice's home hub, and sends `envelope` to Bob's.
pub fn transfer_envelope(simulation: &mut Simulation, envelope: Envelope) {
    let link = connect_as_hub(simulation, ALICE_HUB, BOB_HUB);
    let transfer = Transfer::new(0, envelope);
    simulation.send_frame(link, RelayFrame::Transfer(vec![transfer]));
}

/// Runs until Bob's consumer has the message `number`, or his node has rejected it with a reason.
pub fn wait_for_verdict(
    simulation: &mut Simulation,
    bob: &Agent,
    number: u8,
) -> Result<(), String> {
    let expected_id = MessageId([number; 16]);
    let find_verdict = |simulation: &Simulation| {
        let history = simulation.history();
        if history.list_handled_messages(bob.node).iter().any(|message| message.id == expected_id) {
            return Some(Ok(()));
        }
        history.list_events(bob.node).into_iter().find_map(|event| match event {
            EventData::EnvelopeRejected { id, reason, .. } if *id == expected_id => {
                Some(Err(reason.clone()))
            }
            _ => None,
        })
    };
    simulation.wait_until(|simulation| find_verdict(simulation).is_some());
    find_verdict(simulation).unwrap()
}

/// Sends Bob the message `number` under `keys`, and returns his node's verdict.
pub fn send_with_keys(
    simulation: &mut Simulation,
    keys: &SenderKeys,
    bob: &Agent,
    number: u8,
) -> Result<(), String> {
    let envelope = seal_envelope(simulation, keys, bob, number);
    transfer_envelope(simulation, envelope);
    wait_for_verdict(simulation, bob, number)
}

#[track_caller]
pub fn assert_rejected(verdict: Result<(), String>, expected_text: &str) {
    assert!(verdict.as_ref().is_err_and(|reason| reason.contains(expected_text)), "{verdict:?}");
}

pub fn connect_as_hub(simulation: &mut Simulation, own_hub: usize, hub: usize) -> LinkId {
    simulation.connect(hub, Some(simulation.hub_id(own_hub).public_key()))
}

/// Acts as a node of Alice's hub. Returns the link, or the hub's reason for closing it.
pub fn join_hub(simulation: &mut Simulation, invitation: Invitation) -> Result<LinkId, String> {
    let link = simulation.connect(ALICE_HUB, None);
    let process = simulation.prove_process(link);
    simulation.send_frame(
        link,
        SessionFrame::Join { invitation, process, capabilities: Default::default() },
    );
    simulation.wait_for_frame(link, |frame| match frame {
        Frame::Session(SessionFrame::Joined) => Some(Ok(link)),
        Frame::Error(error) => Some(Err(error.to_string())),
        _ => None,
    })
}

/// Acts as `origin`, and gives one bulletin to `hub` alone.
pub fn publish_bulletin(
    simulation: &mut Simulation,
    origin: usize,
    hub: usize,
    content: BulletinContent,
) -> LinkId {
    let bulletin = Bulletin::sign(&content, simulation.wall_time(), simulation.hub_key(origin));
    let link = connect_as_hub(simulation, origin, hub);
    simulation.send_frame(link, BroadcastFrame::Publish(vec![bulletin.into()]));
    link
}

/// Whether `node` has told its applications that `agent` rotated to `sequence_number`.
pub fn has_pin(simulation: &Simulation, node: usize, agent: &Agent, sequence_number: u32) -> bool {
    simulation.history().list_events(node).into_iter().any(|event| {
        matches!(event, EventData::PinAdvanced { peer, tip, .. }
            if *peer == agent.id && tip.sequence_number == sequence_number)
    })
}

/// Returns the running sum of `measure` over all frames.
pub fn sum_frames(
    simulation: &mut Simulation,
    measure: impl Fn(Host, &Frame) -> usize + 'static,
) -> Rc<Cell<usize>> {
    let sum = Rc::new(Cell::new(0));
    let shared_sum = sum.clone();
    simulation.set_frame_filter(move |_, receiver, frame| {
        shared_sum.update(|sum| sum + measure(receiver, frame));
        FrameAction::Deliver
    });
    sum
}
