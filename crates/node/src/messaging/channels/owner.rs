//! Orders the posts of an owned channel, and publishes a change once the hub has confirmed it.
//!
//! A store that lacks a published change is therefore always found stale. Its recovery raises the
//! fence, which suspends the channel until an epoch with that number starts.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use zoweave_client::types::{ChannelHistory, CreateChannelRequest, DEFAULT_RETENTION_MS};
use zoweave_protocol::channel::{
    ChannelEntry, MemberFrame, OwnerFrame, Position, PostAnswer, SignedPost, compute_epoch,
};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::{EnvelopeHeader, Instant, RotationReason, StateVersion, Timestamp, codec};
use zoweave_runtime::scheduling::Cost;
use zoweave_runtime::{Store, Table};

use super::fan_out::Subscribers;
use super::log::Log;
use super::membership::{Admission, Membership, RuleChanges};
use super::{JOB, Runtime, Task};
use crate::identity::Agent;
use crate::table_ids;

/// For how long after the start of an epoch a post may repeat a call of the previous one.
const RETRY_PERIOD: Duration = Duration::from_hours(1);
/// Readers delete ids at different times, so only some would take a much older post for a duplicate.
const MAX_POST_AGE: Duration = Duration::from_hours(1);
/// A resumption waits until no upload has arrived for this long.
pub const COLLECTION_TIME: Duration = Duration::from_secs(3);

/// By log number.
const SETTINGS: Table<u64, Settings> = Table::new(table_ids::CHANNEL_SETTINGS);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Settings {
    epoch: u32,
    epoch_started_at: Timestamp,
    pub history: ChannelHistory,
}

pub struct Owner {
    /// `None` until the channel starts.
    pub settings: Option<Settings>,
    pub membership: Membership,
    pub subscribers: Subscribers,
    /// Counts the changes. Revision 1 is the state that the process has loaded.
    pub revision: u64,
    requested_revision: u64,
    pub confirmed_revision: u64,
    awaited: VecDeque<(StateVersion, u64, Position)>,
    pub last_upload_at: Instant,
}

/// What became of a post.
pub enum Submission {
    /// The post is unconfirmed, or its author must repeat it.
    Pending,
    Answered(PostAnswer),
}

impl Owner {
    pub fn load(store: &Store, log: &Log) -> Self {
        Self {
            settings: store.get(&SETTINGS, &log.row.number),
            membership: Membership::load(store, log.row.number),
            subscribers: Subscribers::load(store, log.row.number),
            revision: 1,
            requested_revision: 0,
            confirmed_revision: 0,
            awaited: VecDeque::new(),
            last_upload_at: Instant::default(),
        }
    }

    pub fn is_suspended(&self, runtime: &Runtime, log: &Log) -> bool {
        let fence = runtime.services.get_fence(log.key.owner);
        self.settings.is_none_or(|settings| settings.epoch != fence)
    }

    /// Whether the entry that started the present epoch is confirmed.
    pub fn is_serving(&self, log: &Log) -> bool {
        self.confirmed_revision > 0
            && self
                .settings
                .is_some_and(|settings| log.row.confirmed.epoch() == u64::from(settings.epoch))
    }

    /// A report may have been lost with the agent's link.
    pub fn handle_attach(&mut self) {
        self.awaited.clear();
        self.requested_revision = self.confirmed_revision;
    }

    /// A recovery shows that another process may have given their indexes to other entries.
    fn discard_unconfirmed_entries(&mut self, runtime: &mut Runtime, log: &mut Log) {
        if log.row.head != log.row.confirmed && self.is_suspended(runtime, log) {
            log.delete_unconfirmed_entries(runtime.services.store_mut());
            self.handle_attach();
        }
    }

    /// Requests and applies the confirmations of changes.
    pub fn advance_confirmation(&mut self, runtime: &mut Runtime, log: &mut Log) {
        self.discard_unconfirmed_entries(runtime, log);
        let (services, agent) = (&mut *runtime.services, log.key.owner);
        if self.requested_revision < self.revision && services.is_attached(agent) {
            let version = services.identity.request_confirmation(services.context, agent);
            self.awaited.push_back((version, self.revision, log.row.head));
            self.requested_revision = self.revision;
        }
        let version = services.identity.get_agent(agent).map(Agent::confirmed_version);
        let previous_revision = self.confirmed_revision;
        while let Some((_, revision, head)) =
            self.awaited.pop_front_if(|(awaited, ..)| Some(*awaited) <= version)
        {
            self.confirmed_revision = revision;
            if head.index > log.row.confirmed.index {
                log.set_confirmed(services.store_mut(), head);
            }
        }
        if self.confirmed_revision > previous_revision {
            self.subscribers.schedule_all(runtime, log);
        }
        if self.confirmed_revision < self.revision {
            runtime.wait_for_agent(agent, Task::Log(log.key.clone()));
        }
    }

    /// Starts or resumes the channel. The owner is attached.
    pub fn start_epoch(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        (request, rules): (&CreateChannelRequest, &RuleChanges),
    ) {
        let epoch = runtime.services.get_fence(log.key.owner);
        let epoch_started_at = match self.settings {
            Some(settings) if settings.epoch == epoch => settings.epoch_started_at,
            _ => runtime.services.now().wall,
        };
        let settings = Settings { epoch, epoch_started_at, history: request.history };
        let store = runtime.services.store_mut();
        store.put(&SETTINGS, &log.row.number, &settings);
        self.settings = Some(settings);
        self.membership.retain_rules(store, Some(rules));
        log.row.retention_ms = request.retention_ms.unwrap_or(DEFAULT_RETENTION_MS);
        log.row.is_deleted = false;
        self.change_rules(runtime, log, rules);
        self.append_entry(runtime, log, None);
    }

    pub fn change_rules(&mut self, runtime: &mut Runtime, log: &Log, changes: &RuleChanges) {
        self.membership.apply_changes(runtime.services.store_mut(), changes, log.row.head.index);
        self.subscribers.invite_members(runtime, log, changes);
        self.revision += 1;
    }

    pub fn delete_channel(&mut self, store: &mut Store, log: &mut Log) {
        self.membership.retain_rules(store, None);
        log.mark_deleted(store);
        self.revision += 1;
    }

    /// For a channel whose owner is retired or removed.
    pub fn delete_rows(&mut self, store: &mut Store, log: &Log) {
        self.membership.retain_rules(store, None);
        self.subscribers.remove_all(store, log);
        store.delete(&SETTINGS, &log.row.number);
    }

    pub fn handle_frame(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        header: &EnvelopeHeader,
        frame: MemberFrame,
    ) {
        self.discard_unconfirmed_entries(runtime, log);
        let is_suspended = self.is_suspended(runtime, log) && !log.row.is_deleted;
        let answer = match frame {
            MemberFrame::Upload(entries) => {
                if !(is_suspended && self.append_upload(runtime, log, entries)) {
                    return;
                }
                OwnerFrame::Suspended { last_index: log.row.head.index }
            }
            _ if is_suspended => OwnerFrame::Suspended { last_index: log.row.head.index },
            MemberFrame::Sync { last_index, is_request, chain } => {
                let member = (header.sender, chain.as_ref());
                match self.membership.check_admission(runtime.services, log.key.owner, member) {
                    Admission::Refused => {
                        self.subscribers.remove(runtime, log, header.sender);
                        OwnerFrame::Refused
                    }
                    // The member repeats its request.
                    Admission::Pending if !self.subscribers.may_add_unverified(header.sender) => {
                        return;
                    }
                    _ => {
                        let sync = (last_index, is_request, chain);
                        return self.subscribers.handle_sync(runtime, log, header, sync);
                    }
                }
            }
            MemberFrame::Submit { post, may_repeat, chain } => {
                let id = post.header.id;
                match self.handle_submission(runtime, log, header, (*post, may_repeat), chain) {
                    Submission::Answered(answer) => OwnerFrame::Answer { id, answer },
                    Submission::Pending => return,
                }
            }
        };
        runtime.answer_member(header, &log.key.name, answer);
    }

    fn handle_submission(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        header: &EnvelopeHeader,
        (post, may_repeat): (SignedPost, bool),
        chain: Option<DelegationChain>,
    ) -> Submission {
        let may_be_lost = may_repeat && self.may_have_lost_posts(runtime, log);
        let services = &mut *runtime.services;
        // The envelope has shown that this tip is current.
        let signing_key = (services.pins.get_peer(services.context, header.sender))
            .filter(|peer| (post.header.author, post.header.tip) == (header.sender, peer.tip))
            // Readers look the author up there.
            .filter(|peer| post.header.home_hub == peer.home)
            .map(|peer| peer.signing_key);
        let Some(signing_key) = signing_key else { return Submission::Pending };
        if let Some(submission) = Self::find_submission(services.store(), log, &post) {
            return submission;
        }
        let member = (header.sender, chain.as_ref());
        match self.membership.check_admission(services, log.key.owner, member) {
            Admission::Refused if may_be_lost => {
                return Submission::Answered(PostAnswer::OutcomeUnknown);
            }
            Admission::Refused => return Submission::Answered(PostAnswer::NotMember),
            Admission::Pending => return Submission::Pending,
            Admission::Member { .. } => {}
        }
        services.context.io.budget.charge(JOB, Cost::of_signatures(2));
        match post.verify_signature(&log.key.to_channel(), signing_key) {
            true => self.append_post(runtime, log, post, may_repeat),
            false => Submission::Pending,
        }
    }

    /// Whether a repeated post may have had an index in an earlier epoch.
    fn may_have_lost_posts(&self, runtime: &Runtime, log: &Log) -> bool {
        let now = runtime.services.now().wall;
        self.is_suspended(runtime, log)
            || (self.settings).is_some_and(|settings| {
                settings.epoch > 0 && now < settings.epoch_started_at + RETRY_PERIOD
            })
    }

    /// Returns `None` unless the log has a post with the same author and id.
    fn find_submission(store: &Store, log: &Log, post: &SignedPost) -> Option<Submission> {
        let (index, body_digest) = log.find_post(store, post.header.author, post.header.id)?;
        Some(match index <= log.row.confirmed.index {
            true => Submission::Answered(PostAnswer::Exists { index, body_digest }),
            false => Submission::Pending,
        })
    }

    /// Appends a verified post of a member, whose id is not in the log. The owner is attached.
    pub fn append_post(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        post: SignedPost,
        may_repeat: bool,
    ) -> Submission {
        let store = runtime.services.store();
        if may_repeat && self.may_have_lost_posts(runtime, log) {
            return Submission::Answered(PostAnswer::OutcomeUnknown);
        }
        if log.check_space(store, post.body.payload.bytes.len()).is_err() {
            return Submission::Answered(PostAnswer::DiskFull);
        }
        // Members would take another head for a fork by this owner.
        if post.is_valid_at(log.row.head.index + 1)
            && !log.is_forgotten(&post)
            && runtime.services.now().wall.duration_since(post.header.created_at) < MAX_POST_AGE
            && log.has_position(store, post.header.head) == Some(true)
        {
            self.append_entry(runtime, log, Some(post));
        }
        Submission::Pending
    }

    fn append_entry(&mut self, runtime: &mut Runtime, log: &mut Log, post: Option<SignedPost>) {
        let (io, identity) = (&mut *runtime.services.context.io, &*runtime.services.identity);
        let attached = identity.get_attached(log.key.owner).expect("the owner is attached");
        let (channel, previous) = (log.key.to_channel(), (log.row.head, attached.fence));
        let signer = (attached.tip, attached.signing_key);
        let (entry, digest) = ChannelEntry::sign(&channel, previous, io.now.wall, post, signer);
        log.append_entry(&mut io.store, entry, digest, io.now.wall);
        self.revision += 1;
    }

    /// Appends the owner's own entries that continue its restored log. Returns whether there was one.
    fn append_upload(
        &mut self,
        runtime: &mut Runtime,
        log: &mut Log,
        entries: Vec<ChannelEntry>,
    ) -> bool {
        let (services, channel) = (&mut *runtime.services, log.key.to_channel());
        let (previous_head, fence) = (log.row.head, services.get_fence(channel.owner));
        let mut signer = None;
        for entry in entries.into_iter().filter(|entry| entry.index > previous_head.index) {
            let (store, number) = (services.store(), entry.owner_sequence_number);
            if signer.is_none_or(|(signer_number, _)| signer_number != number) {
                let events = services.identity.read_log(store, channel.owner, number, usize::MAX);
                let is_revoked = events
                    .iter()
                    .skip(1)
                    .any(|event| event.claims_reason(RotationReason::Emergency));
                signer = events
                    .first()
                    .filter(|_| !is_revoked)
                    .map(|event| (number, event.signing_key()));
            }
            let digest = entry.compute_digest(&channel);
            let is_valid = signer.is_some_and(|(_, key)| entry.verify_signature(digest, key))
                && entry.index > log.row.head.index
                && compute_epoch(entry.index) < fence.into()
                // Otherwise one member could cut off the entries that others still upload.
                && (entry.previous.index <= log.row.head.index || !log.has_entries())
                && log.is_consistent(store, &entry, digest)
                && log.check_space(store, codec::compute_encoded_size(&entry)).is_ok();
            if !is_valid {
                break;
            }
            services.context.io.budget.charge(JOB, Cost::of_signatures(1));
            let now = services.now().wall;
            log.append_entry(services.store_mut(), entry, digest, now);
            // A member has it, so it was published.
            log.set_confirmed(services.store_mut(), log.row.head);
            self.revision += 1;
            self.last_upload_at = services.now().monotonic;
        }
        log.row.head != previous_head
    }
}
