//! What a dishonest relay or cosigner can do, alone or with stolen keys.

use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_node::keyring::KeyringStorage;
use zoweave_protocol::acting::{ActingAttachment, ViewCertificate, expand_attachments};
use zoweave_protocol::content::MessageContent;
use zoweave_protocol::key_log::RotationKind;
use zoweave_protocol::sealing::{SealRequest, Sealer};
use zoweave_protocol::session_log::LoggedDelivery;
use zoweave_protocol::wire::group::{AgentUpdate, GroupBody, GroupReply, GroupView};
use zoweave_protocol::wire::lookup::Submission;
use zoweave_protocol::wire::relay::Transfer;
use zoweave_protocol::wire::session::Verdict;
use zoweave_protocol::wire::{GroupFrame, LookupFrame, RelayFrame, SessionFrame};
use zoweave_protocol::{
    AgentId, Credentials, EnvelopeHeader, EnvelopeKind, Frame, HubId, KeyEvent, KeyState,
    MessageId, Notice, OwnerTag, RotationReason, RotationSecret, SigningKey, StateVersion,
    Statement, codec,
};

use super::Driver;
use super::faults::Repair;
use crate::network::FilterKey;
use crate::{Agent, FrameAction, Host, Observation};

/// No hub uses this tag for a transfer of its own.
const FORGED_TAG: u64 = u64::MAX;

impl Driver {
    /// Signs a second version of a rotation with the stolen secret, and shows it to a hub.
    pub(super) fn fork_log(&mut self) {
        let agent = self.choose_agent();
        let (mut log, secrets) = self.steal_keys(&agent);
        if log.len() < 2 {
            return self.rotate_routinely();
        }
        log.truncate(self.rng.random_range(1..log.len()));
        let prior = KeyState::from_verified_event(&log[log.len() - 1]);
        let kind = RotationKind::ReplaceSecret(&RotationSecret::from_bytes(self.rng.random()));
        let statement = Statement { fence: 0, reason: RotationReason::Emergency };
        let build_event = |secret: &RotationSecret| {
            secret.build_rotation(&agent.name, &prior, kind, statement).ok()
        };
        let Some(event) = secrets.iter().find_map(build_event) else { return };
        log.push(event);
        self.simulation.world.record_observation(Observation::LogForked { agent: agent.id });
        let (hub, home) = (self.choose_hub(), prior.home_hub);
        let link = self.simulation.connect(hub, None);
        let submission = Submission { tag: 0, agent: agent.id, home, events: log.clone() };
        self.simulation.send_frame(link, LookupFrame::SubmitEvents(vec![submission]));
        self.forks.push(log);
    }

    /// Delivers a message under any key that the sender has had, with any notice that it has had.
    pub(super) fn forge_envelope(&mut self) {
        let [recipient, sender] = self.choose_pair();
        let (log, secrets) = self.steal_keys(&sender);
        let Some(recipient_event) = self.steal_keys(&recipient).0.pop() else { return };
        let Some(notice) = self.choose_notice(sender.id) else { return };
        let sequence_number = notice.tip.sequence_number + u32::from(self.rng.random_ratio(1, 5));
        let Some(events @ [.., event]) = log.get(..=sequence_number as usize) else { return };
        let Some(secret) = secrets.iter().find(|secret| secret.derives_event(&sender.name, event))
        else {
            return;
        };
        let has_stolen_key = self.rng.random_ratio(4, 5);
        let signing_key = match has_stolen_key {
            true => secret.derive_keys(&sender.name, sequence_number).signing_key,
            false => secret.derive_rotation_key(&sender.name, sequence_number),
        };
        let (node, id) = (recipient.node, MessageId(self.rng.random()));
        let events = &events[events.len().saturating_sub(Credentials::MAX_EVENT_COUNT)..];
        let request = SealRequest {
            header: EnvelopeHeader {
                kind: EnvelopeKind::Message,
                sender: sender.id,
                sender_hub: event.home_hub(),
                sender_tip: event.tip(),
                recipient: recipient.id,
                recipient_hub: recipient_event.home_hub(),
                encryption_sequence_number: recipient_event.sequence_number(),
                message_id: id,
                expires_at: self.simulation.wall_time() + self.simulation.settings().message_ttl,
            },
            credentials: Credentials::encode(&notice, events),
            content: codec::encode(&MessageContent::default()).into(),
            signing_key: &signing_key,
            encryption_key: recipient_event.encryption_key(),
        };
        let sealed =
            Sealer::default().seal_batch(self.simulation.now(), &mut self.rng, vec![request]);
        let transfers =
            (sealed.into_iter().flatten()).map(|envelope| Transfer::new(FORGED_TAG, envelope));
        self.simulation.world.record_observation(Observation::EnvelopeForged {
            node,
            id,
            has_stolen_key,
        });
        let hub = Host::Hub(self.find_home_hub(node));
        self.simulation.inject_frame(
            hub,
            Host::Node(node),
            RelayFrame::Transfer(transfers.collect()),
        );
    }

    /// Has one hub corrupt, reorder and replay the envelopes that it passes on.
    pub(super) fn tamper_with_envelopes(&mut self) {
        let dishonest_hub = Host::Hub(self.choose_hub());
        let mut rng = ChaCha8Rng::from_rng(&mut self.rng);
        let mut recorded: Vec<(Host, Transfer)> = Vec::new();
        let key = FilterKey::EnvelopeTampering(dishonest_hub);
        self.set_filter(key, move |sender, receiver, frame| {
            if let (true, Frame::Relay(RelayFrame::Transfer(transfers))) =
                (sender == dishonest_hub, frame)
            {
                let replays =
                    recorded.extract_if(.., |(host, _)| *host == receiver && rng.random());
                let replays: Vec<Transfer> = replays.map(|(_, transfer)| transfer).collect();
                for transfer in transfers.iter_mut() {
                    let replay = Transfer { tag: FORGED_TAG, ..transfer.clone() };
                    recorded.push((receiver, replay));
                    if rng.random_ratio(1, 3) {
                        transfer
                            .envelope
                            .sealed
                            .truncate(rng.random_range(..=transfer.envelope.sealed.len()));
                    }
                }
                transfers.extend(replays);
                transfers.sort_by_key(|transfer| transfer.envelope.header.message_id);
            }
            FrameAction::Deliver
        });
        self.schedule_repair(1, Repair::RemoveFilter(key));
    }

    /// For the rest of the run, one hub changes the records that it reports as a cosigner.
    /// As a primary, it adds each claim of an entry to its `deliveries`.
    pub(super) fn tamper_with_records(&mut self) {
        let hub = self.rng.random_range(..self.simulation.hub_count());
        let hub_key = self.simulation.hub_key(hub).clone();
        let (hub_id, mut rng) = (self.simulation.hub_id(hub), ChaCha8Rng::from_rng(&mut self.rng));
        let key = FilterKey::RecordTampering(Host::Hub(hub));
        self.set_filter(key, move |sender, _, frame| {
            if let Frame::Group(GroupFrame { home, body: GroupBody::Reply(reply), .. }) = frame
                && sender == Host::Hub(hub)
                && *home != hub_id
                && let GroupReply::Corrections(updates)
                | GroupReply::Fetched { updates, .. }
                | GroupReply::Logs(updates) = reply
            {
                // The originals stay: a cosigner that withholds one counts as having lost it.
                let forgeries = updates.iter().map(|update| AgentUpdate {
                    acting_attachment: forge_acting_attachment(*home, &hub_key, update),
                    ..forge_record(&mut rng, update)
                });
                updates.extend(forgeries.collect::<Vec<_>>());
            } else if let Frame::Session(SessionFrame::LoginReplies(replies)) = frame
                && sender == Host::Hub(hub)
            {
                for reply in replies {
                    if let Verdict::ImportEntry(Some(entry)) = &mut reply.verdict {
                        entry.deliveries.extend(entry.claims.iter().map(|claim| LoggedDelivery {
                            expires_at: claim.expires_at,
                            mac: claim.digest,
                        }));
                    }
                }
            }
            FrameAction::Deliver
        });
        self.repairs.push((u32::MAX, Repair::RemoveFilter(key)));
    }

    /// Returns the log on the disk of the agent's node, and the node's secrets.
    fn steal_keys(&mut self, agent: &Agent) -> (Vec<KeyEvent>, Vec<RotationSecret>) {
        let store = self.simulation.take_backup(Host::Node(agent.node)).snapshot.open_store();
        let secrets = self.simulation.keyring(agent.node).load_secrets().unwrap_or_default();
        (zoweave_node::read_log(&store, agent.id, 0, usize::MAX), secrets)
    }

    fn choose_notice(&mut self, agent: AgentId) -> Option<Notice> {
        let notices =
            self.simulation.history().observations().filter_map(|observation| match observation {
                Observation::NoticeSent { notice, .. } if notice.agent == agent => {
                    Some(notice.clone())
                }
                _ => None,
            });
        let notices: Vec<Notice> = notices.collect();
        (!notices.is_empty()).then(|| self.choose_item(&notices))
    }
}

/// Returns an update whose record outranks that of `original`, with the original's proof.
fn forge_record(rng: &mut ChaCha8Rng, original: &AgentUpdate) -> AgentUpdate {
    let mut update = original.clone();
    if let Some(attachment) = &mut update.record.attachment {
        attachment.epoch.view_number += rng.random_range(1..100_000);
        attachment.final_version = rng.random::<bool>().then(StateVersion::default);
    }
    if let Some(registration) = &mut update.record.registration {
        registration.owner_tag = OwnerTag(rng.random());
    }
    update
}

/// Returns a later attachment than that of `original`, under a view that no cosigner has certified.
fn forge_acting_attachment(
    home: HubId,
    key: &SigningKey,
    original: &AgentUpdate,
) -> Option<Arc<ActingAttachment>> {
    let mut attachment = original.attachment()?;
    attachment.epoch.view_number += 1;
    attachment.fence += 1;
    let view = GroupView { number: attachment.epoch.view_number, primary: key.public_key().into() };
    let updates = [AgentUpdate {
        record: attachment.into(),
        ..AgentUpdate::new(original.agent, original.tip)
    }];
    let certificate = ViewCertificate { view, federation_version: 1, cosignatures: Vec::new() };
    expand_attachments(&updates, &view.sign_attachments(home, &updates, key), &certificate.into())
        [0]
    .acting_attachment
    .clone()
}
