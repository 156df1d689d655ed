//! The hub's relay. The tests play hub 5, and watch what hub 1 transmits to bob's node.

use std::cell::RefCell;
use std::mem::discriminant;
use std::rc::Rc;
use std::time::Duration;

use zoweave_hub::Quotas;
use zoweave_protocol::limits::MAX_ENVELOPE_BYTES;
use zoweave_protocol::wire::relay::{Credit, Refusal, RelayFrame, Transfer, TransferAnswer};
use zoweave_protocol::{
    AgentId, Digest, Envelope, EnvelopeHeader, EnvelopeKind, Frame, HubId, MessageId, Timestamp,
    Tip,
};
use zoweave_runtime::LinkId;
use zoweave_sim::{Agent, FrameAction, Host, Options, Simulation, StopKind};

const HUB: Host = Host::Hub(1);
const NODE: Host = Host::Node(1);
const PEER_INDEX: usize = 5;

struct Fixture {
    simulation: Simulation,
    bob: Agent,
    link: LinkId,
    deliveries: Rc<RefCell<Vec<Transfer>>>,
}

impl Fixture {
    fn start(quotas: Quotas) -> Self {
        Self::start_with_options(quotas, Options::default())
    }

    fn start_with_options(quotas: Quotas, options: Options) -> Self {
        let mut simulation = Simulation::new(options);
        simulation.hub_config_mut(1).quotas = quotas;
        simulation.start_stopped_hosts();
        let bob = simulation.create_agent(1, "bob");
        let mut fixture = Self { simulation, bob, link: LinkId(0), deliveries: Rc::default() };
        fixture.record_deliveries(FrameAction::Deliver);
        fixture.reconnect();
        fixture
    }

    fn start_with_offline_recipient(quotas: Quotas) -> Self {
        let mut fixture = Self::start(quotas);
        fixture.simulation.stop_host(NODE, StopKind::Graceful);
        fixture
    }

    fn record_deliveries(&mut self, action: FrameAction) {
        let deliveries = self.deliveries.clone();
        self.simulation.set_frame_filter(move |_, receiver, frame| match frame {
            Frame::Relay(
                RelayFrame::Transfer(transfers) | RelayFrame::BackgroundTransfer(transfers),
            ) if receiver == NODE => {
                deliveries.borrow_mut().extend(transfers.clone());
                action
            }
            _ => FrameAction::Deliver,
        });
    }

    fn reconnect(&mut self) {
        self.link =
            self.simulation.connect(1, Some(self.simulation.hub_id(PEER_INDEX).public_key()));
        self.simulation
            .wait_for_frame(self.link, |frame| matches!(frame, Frame::Hello(_)).then_some(()));
    }

    fn build_envelope(&self, sender: u8, message_number: u16) -> Envelope {
        let header = EnvelopeHeader {
            kind: EnvelopeKind::Message,
            sender: AgentId([sender; 32]),
            sender_hub: self.simulation.hub_id(PEER_INDEX),
            sender_tip: Tip { sequence_number: 0, digest: Digest::MIN },
            recipient: self.bob.id,
            recipient_hub: self.simulation.hub_id(1),
            encryption_sequence_number: 0,
            message_id: MessageId(u128::from(message_number).to_le_bytes()),
            expires_at: self.simulation.wall_time() + Duration::from_mins(10),
        };
        Envelope { header, credentials: Default::default(), sealed: vec![0; 1024].into() }
    }

    fn send_envelope(&mut self, envelope: &Envelope) -> Result<(), Refusal> {
        let transfer = Transfer::new(0, envelope.clone());
        self.simulation.send_frame(self.link, RelayFrame::Transfer(vec![transfer]));
        match self.wait_for_answer() {
            TransferAnswer::Refused(refusal) => Err(refusal),
            _ => Ok(()),
        }
    }

    fn wait_for_answer(&mut self) -> TransferAnswer {
        self.simulation.wait_for_frame(self.link, |frame| match frame {
            Frame::Relay(RelayFrame::Acknowledge(acks)) => Some(acks[0].answer),
            _ => None,
        })
    }

    fn drain_mailbox(&mut self) -> Vec<Envelope> {
        self.simulation.start_stopped_hosts();
        self.simulation.run_for(Duration::from_secs(5));
        assert_eq!(self.simulation.get_hub_status(1).backlog.total.envelope_count, 0);
        self.deliveries.take().into_iter().map(|transfer| transfer.envelope).collect()
    }
}

#[test]
fn invalid_envelopes_are_refused_and_not_stored() {
    type Edit = fn(&mut Envelope);
    let invalid_expiry = Refusal::InvalidExpiry { hub_time: Timestamp(0) };
    let cases: [(Edit, Refusal); 5] = [
        (|envelope| envelope.header.recipient_hub = HubId::MAX, Refusal::UnknownHub),
        (|envelope| envelope.header.recipient = AgentId::MAX, Refusal::UnknownRecipient),
        (|envelope| envelope.sealed = vec![0; MAX_ENVELOPE_BYTES].into(), Refusal::TooLarge),
        (|envelope| envelope.header.expires_at = Timestamp(0), invalid_expiry),
        (|envelope| envelope.header.expires_at = Timestamp(u64::MAX), invalid_expiry),
    ];
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    for (edit_envelope, expected) in cases {
        let mut envelope = fixture.build_envelope(1, 1);
        edit_envelope(&mut envelope);
        let refusal = fixture.send_envelope(&envelope).unwrap_err();
        assert_eq!(discriminant(&refusal), discriminant(&expected), "{refusal}");
    }
    assert_eq!(fixture.drain_mailbox(), []);
}

#[test]
fn unauthenticated_client_that_sends_an_envelope_is_disconnected_with_an_error() {
    let mut fixture = Fixture::start(Quotas::default());
    let transfer = Transfer::new(0, fixture.build_envelope(1, 1));
    let link = fixture.simulation.connect(1, None);
    fixture.simulation.send_frame(link, RelayFrame::Transfer(vec![transfer]));
    fixture.simulation.wait_for_frame(link, |frame| matches!(frame, Frame::Error(_)).then_some(()));
    assert_eq!(fixture.drain_mailbox(), []);
    assert!(fixture.simulation.get_link(link).is_closed);
}

#[test]
fn only_a_member_of_the_senders_or_the_recipients_group_may_pass_an_envelope() {
    const HUB_COUNT: usize = 14;
    let options = Options { hub_count: HUB_COUNT, ..Options::default() };
    let mut fixture = Fixture::start_with_options(Quotas::default(), options);
    let (envelope, federation) =
        (fixture.build_envelope(1, 1), fixture.simulation.federation().clone());
    let groups = [envelope.header.sender_hub, envelope.header.recipient_hub]
        .map(|home| federation.get_group(home).unwrap());
    for peer_index in 2..HUB_COUNT {
        let peer = fixture.simulation.hub_id(peer_index);
        fixture.link = fixture.simulation.connect(1, Some(peer.public_key()));
        let is_member = groups.iter().any(|group| group.contains(peer));
        let expected = if is_member { Ok(()) } else { Err(Refusal::SenderNotAuthorized) };
        assert_eq!(fixture.send_envelope(&envelope), expected, "peer_index={peer_index}");
    }
}

#[test]
fn envelope_for_a_responsive_node_is_not_stored() {
    let mut fixture = Fixture::start(Quotas::default());
    let envelope = fixture.build_envelope(1, 1);
    fixture.send_envelope(&envelope).unwrap();
    assert_eq!(fixture.drain_mailbox(), [envelope]);
    assert_eq!(fixture.simulation.get_hub_status(1).relay.stored_count, 0);
}

#[test]
fn congestion_is_reported_for_a_slow_node_but_not_for_a_fast_or_absent_one() {
    for (is_attached, delay_ms, expected) in [
        (true, 0, Credit::Available),
        (true, 150, Credit::Available),
        (true, 350, Credit::Scarce),
        (false, 350, Credit::Available),
    ] {
        let start_fixture =
            if is_attached { Fixture::start } else { Fixture::start_with_offline_recipient };
        let mut fixture = start_fixture(Quotas::default());
        let build_transfer = |number: u16| {
            let envelope =
                Envelope { sealed: vec![0; 32 << 10].into(), ..fixture.build_envelope(1, number) };
            Transfer::new(number.into(), envelope)
        };
        let frame = RelayFrame::Transfer((0..100).map(build_transfer).collect());
        let delay = Duration::from_millis(delay_ms);
        fixture.simulation.timing_mut().bulk_delay = delay..=delay;
        fixture.simulation.send_frame(fixture.link, frame);
        assert_eq!(fixture.wait_for_answer(), TransferAnswer::Accepted(expected));
    }
}

#[test]
fn acknowledged_envelope_survives_a_power_loss() {
    for is_recipient_attached in [false, true] {
        let start_fixture = if is_recipient_attached {
            Fixture::start
        } else {
            Fixture::start_with_offline_recipient
        };
        let mut fixture = start_fixture(Quotas::default());
        fixture.record_deliveries(FrameAction::Drop);
        let envelope = fixture.build_envelope(1, 1);
        fixture.send_envelope(&envelope).unwrap();
        fixture.simulation.stop_host(HUB, StopKind::PowerLoss);
        fixture.simulation.cut_links(HUB, NODE);
        fixture.deliveries.take();
        fixture.record_deliveries(FrameAction::Deliver);
        assert_eq!(fixture.drain_mailbox(), [envelope]);
    }
}

#[test]
fn later_copy_takes_the_position_of_a_queued_copy() {
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    let (first, second) = (fixture.build_envelope(1, 1), fixture.build_envelope(1, 2));
    let later_copy = Envelope { sealed: vec![1].into(), ..first.clone() };
    for envelope in [&first, &second, &later_copy] {
        fixture.send_envelope(envelope).unwrap();
    }
    assert_eq!(fixture.drain_mailbox(), [later_copy, second]);
}

#[test]
fn quotas_refuse_without_evicting_and_hold_across_a_restart() {
    let defaults = Quotas::default();
    for (quotas, refusal, is_other_sender_accepted) in [
        (Quotas { sender_messages: 2, ..defaults }, Refusal::SenderQuota, true),
        (Quotas { sender_bytes: "3KiB".parse().unwrap(), ..defaults }, Refusal::SenderQuota, true),
        (Quotas { peer_messages: 2, ..defaults }, Refusal::PeerQuota, false),
        (Quotas { mailbox_messages: 2, ..defaults }, Refusal::MailboxQuota, false),
        (Quotas { peer_bytes: "3KiB".parse().unwrap(), ..defaults }, Refusal::PeerQuota, false),
        (
            Quotas { mailbox_bytes: "3KiB".parse().unwrap(), ..defaults },
            Refusal::MailboxQuota,
            false,
        ),
    ] {
        let mut fixture = Fixture::start_with_offline_recipient(quotas);
        let [first, second, third] = [1, 2, 3].map(|number| fixture.build_envelope(1, number));
        for envelope in [&first, &second, &second] {
            fixture.send_envelope(envelope).unwrap();
        }
        fixture.simulation.restart_host(HUB, StopKind::Kill);
        fixture.reconnect();
        assert_eq!(fixture.send_envelope(&third), Err(refusal));
        assert_eq!(
            fixture.send_envelope(&fixture.build_envelope(2, 1)).is_ok(),
            is_other_sender_accepted
        );
        assert_eq!(fixture.drain_mailbox().len(), 2 + usize::from(is_other_sender_accepted));
    }
}

#[test]
fn full_disk_refuses_until_space_is_freed() {
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    let envelope = fixture.build_envelope(1, 1);
    fixture.simulation.set_disk_full(HUB, true);
    assert_eq!(fixture.send_envelope(&envelope), Err(Refusal::DiskFull));
    fixture.simulation.set_disk_full(HUB, false);
    fixture.send_envelope(&envelope).unwrap();
    assert_eq!(fixture.drain_mailbox(), [envelope]);
}

#[test]
fn abandoned_mailbox_is_emptied_at_expiry() {
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    fixture.send_envelope(&fixture.build_envelope(1, 1)).unwrap();
    fixture.simulation.run_for(Duration::from_mins(10));
    let reply = fixture.simulation.call_hub(1, zoweave_hub::Command::ListMailboxes { after: None });
    assert!(matches!(reply, zoweave_hub::Reply::Mailboxes(rows) if rows[0].0 == fixture.bob.id));
    fixture.simulation.run_for(Duration::from_mins(6));
    assert_eq!(fixture.simulation.get_hub_status(1).backlog, Default::default());
}

#[test]
fn queued_flood_does_not_stand_in_front_of_another_sender() {
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    for number in 0..1000 {
        fixture.send_envelope(&fixture.build_envelope(1, number)).unwrap();
    }
    let other = fixture.build_envelope(2, 0);
    fixture.send_envelope(&other).unwrap();
    let deliveries = fixture.drain_mailbox();
    assert_eq!(deliveries.len(), 1001);
    assert!(deliveries[..200].contains(&other));
}

#[test]
fn queued_flood_from_many_senders_of_one_hub_delays_no_sender_of_another_hub() {
    let mut fixture = Fixture::start_with_offline_recipient(Quotas::default());
    let sealed = vec![0; 64 << 10].into();
    let template = Envelope { sealed, ..fixture.build_envelope(0, 0) };
    for number in 0..640 {
        let mut header = fixture.build_envelope(number as u8, number).header;
        if number >= 512 {
            header.kind = EnvelopeKind::Receipt;
        }
        fixture.send_envelope(&Envelope { header, ..template.clone() }).unwrap();
    }
    for peer_index in [0, 2, 3, 4] {
        let hub = fixture.simulation.hub_id(peer_index);
        fixture.link = fixture.simulation.connect(1, Some(hub.public_key()));
        for number in 0..17 {
            let mut envelope = fixture.build_envelope(number as u8, number);
            envelope.header.sender_hub = hub;
            if number == 16 {
                envelope.header.kind = EnvelopeKind::Receipt;
            }
            fixture.send_envelope(&envelope).unwrap();
        }
    }

    let is_flood = |envelope: &Envelope| envelope.sealed == template.sealed;
    let deliveries = fixture.drain_mailbox();
    let overtaken_count = deliveries.iter().rev().take_while(|item| is_flood(item)).count();
    assert_eq!(deliveries.len(), 640 + 4 * 17);
    // Each of the flood's 17 queues gets at most one turn of 4 envelopes first.
    assert!(overtaken_count >= 640 - 17 * 4, "{overtaken_count}");
}

#[test]
fn sender_resends_at_once_what_a_restored_hub_lost() {
    let Fixture { mut simulation, bob, .. } =
        Fixture::start_with_offline_recipient(Quotas::default());
    let alice = simulation.create_agent(0, "alice");
    let backup = simulation.take_backup(HUB);
    let messages = ["first", "second"].map(|text| simulation.send_message(&alice, &bob, text));
    // By now the resend timer has backed off far beyond the wait below.
    simulation.run_for(Duration::from_secs(200));
    simulation.restore_host(HUB, &backup);
    simulation.start_host(NODE);
    simulation.run_for(Duration::from_secs(2));
    for message in messages {
        assert!(simulation.get_result(message).is_some());
        simulation.assert_delivered(message);
    }
}

#[test]
fn paused_peer_does_not_delay_other_peers() {
    assert_delivery_despite_paused_peer(false, Duration::from_millis(300));
}

/// The pause precedes the send by 300 ms, and the suspicion timeout is 1 s.
#[test]
fn paused_backup_delays_other_peers_by_one_suspicion_timeout() {
    assert_delivery_despite_paused_peer(true, Duration::from_secs(1));
}

fn assert_delivery_despite_paused_peer(is_backup: bool, timeout: Duration) {
    let Fixture { mut simulation, bob, .. } = Fixture::start(Quotas::default());
    let (alice, carol) = (simulation.create_agent(0, "alice"), simulation.create_agent(2, "carol"));
    crate::session_log::select_backup(&mut simulation, 0, 1, is_backup);
    for recipient in [&bob, &carol] {
        let message = simulation.send_message(&alice, recipient, "first contact");
        simulation.assert_delivered(message);
    }
    simulation.pause_host(HUB);
    let stalled: Vec<_> =
        (0..48).map(|_| simulation.send_message(&alice, &bob, vec![0u8; 1 << 20])).collect();
    simulation.run_for(Duration::from_millis(300));
    let unaffected = simulation.send_message(&alice, &carol, "unaffected");
    simulation.run_for(timeout);
    assert!(simulation.get_result(unaffected).is_some());
    simulation.resume_host(HUB);
    stalled
        .into_iter()
        .chain([unaffected])
        .for_each(|message| simulation.assert_delivered(message));
}
