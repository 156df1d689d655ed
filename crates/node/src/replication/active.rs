//! The active replica: runs the agents, sends their commits, and keeps the register's set true.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode};
use zoweave_protocol::register::{ActiveTerm, Member, MemberId, Register, RegisterChange};
use zoweave_protocol::wire::ReplicaFrame;
use zoweave_protocol::wire::replica::CommitPosition;
use zoweave_protocol::{Instant, PublicKey};
use zoweave_runtime::expiry_clock::ExpiryClock;
use zoweave_runtime::machine::{Machine, WorkerTask};
use zoweave_runtime::store::CommitNumber;
use zoweave_runtime::{Io, RequestId};

use super::follower::{Follower, Standing};
use super::membership::{Membership, POSITION};
use super::peers::{AgentLinks, PeerFrame, Peers};
use super::secret_mirror::SecretMirror;
use super::{DISK_STALL_TIMEOUT, ReplicaConfig, ReplicaList, request_replicated_commit};
use crate::machine::ActiveNode;
use crate::{NodeConfig, Reply};

/// How soon the standbys get what an operator has changed in the secrets directory by hand.
const SECRET_READ_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Active {
    pub node: ActiveNode,
    pub links: AgentLinks,
    pub term: u64,
    /// The highest term with which it has tried to rewrite a lost register, or 0.
    pub requested_term: u64,
    pub member_id: MemberId,
    /// The commit that stores `member_id`.
    pub first_commit: CommitNumber,
    followers: BTreeMap<PublicKey, Follower>,
    mirror: Arc<SecretMirror>,
    /// A running read of the secrets, and the reload requests that preceded it.
    secret_read: Option<(WorkerTask<io::Result<()>>, Vec<RequestId>)>,
    secret_read_time: Instant,
    has_read_error: bool,
    /// The reload requests that wait for the next read.
    pub unread_requests: Vec<RequestId>,
    /// Those whose read is complete.
    pub read_requests: Vec<RequestId>,
    /// A commit that an output waits for and that is not synced here, and since when.
    unsynced_commit: Option<(CommitNumber, Instant)>,
}

impl Active {
    /// Starts the agents' machine in `term`.
    pub fn start(
        io: &mut Io<Reply>,
        mut config: NodeConfig,
        replica: &ReplicaConfig,
        (term, member_id): (u64, MemberId),
    ) -> Self {
        io.clock = ExpiryClock::load(&io.store, io.now);
        Membership::Member(member_id).save(&mut io.store);
        config.active_term = Some(ActiveTerm { keys: replica.keys.clone(), term });
        let mirror = SecretMirror::install(replica.secrets.clone(), &mut config);
        let mut links = AgentLinks::default();
        Self {
            node: links.record_dials(io, |io| ActiveNode::start(config, io)),
            links,
            term,
            requested_term: 0,
            member_id,
            first_commit: io.request_sync(),
            followers: BTreeMap::new(),
            mirror,
            secret_read: None,
            secret_read_time: io.now.monotonic,
            has_read_error: false,
            unread_requests: Vec::new(),
            read_requests: Vec::new(),
            unsynced_commit: None,
        }
    }

    /// Continues in the term of a rewritten register. A restart could not rule out a restore, since the
    /// group has lost the agents' entries too.
    pub fn set_term(&mut self, term: u64) {
        self.term = term;
        self.node.set_term(term);
    }

    /// Whether `peer` has no stream, and no revision of the register can list it.
    pub fn may_join(&self, peer: PublicKey) -> bool {
        !self.followers.contains_key(&peer)
    }

    /// Lists the other replicas that a revision of the register may list.
    pub fn list_members(&self) -> impl Iterator<Item = PublicKey> {
        self.followers.iter().filter(|(_, follower)| follower.is_awaited()).map(|(key, _)| *key)
    }

    pub fn is_disk_stalled(&self, now: Instant) -> bool {
        self.unsynced_commit.is_some_and(|(_, since)| since + DISK_STALL_TIMEOUT <= now)
    }

    pub fn handle_frame(&mut self, io: &mut Io<Reply>, peers: &mut Peers, frame: PeerFrame) {
        let (PeerFrame { peer, link, frame }, now) = (frame, io.now.monotonic);
        match (frame, self.followers.get_mut(&peer)) {
            (ReplicaFrame::Join { member_id }, None) => {
                self.followers.insert(peer, Follower::new(link, member_id, now));
                self.secret_read_time = now;
            }
            (ReplicaFrame::Acknowledge { offset }, Some(follower))
                if follower.link == Some(link) =>
            {
                follower.handle_acknowledgement(now, offset)
            }
            // A former active replica may still send its stream.
            (ReplicaFrame::RecordPart(_), _) => {}
            _ => peers.close_link(io, link, "the peer answered a stream that it does not have"),
        }
    }

    pub fn extend_timeouts(&mut self, now: Instant, pause: Duration) {
        self.followers.values_mut().for_each(|follower| follower.extend_timeout(now, pause));
        self.unsynced_commit.iter_mut().for_each(|(_, since)| *since = now.min(*since + pause));
    }

    /// Decides whom the commits wait for. `register` is the confirmed value, if it names this process.
    pub fn update_followers(
        &mut self,
        io: &mut Io<Reply>,
        peers: &mut Peers,
        register: Option<&Register>,
    ) {
        for (&key, follower) in &mut self.followers {
            if let Some(link) = follower.link.filter(|_| follower.exceeds_backlog_limit()) {
                peers.close_link(io, link, "the replica is too far behind");
            }
            follower.link.take_if(|link| !peers.has_link(*link));
            let unlisted = register.filter(|register| register.get_member_id(key).is_none());
            follower.discount_own_sync(io);
            follower.update_standing(io.now.monotonic, unlisted.map(|register| register.revision));
        }
        self.followers.retain(|_, follower| follower.link.is_some() || follower.is_awaited());
        self.limit_durable_commit(io);
    }

    /// Returns the change that the register needs, if any. The caller must send it.
    pub fn build_register_update(
        &mut self,
        register: &Register,
        list: &ReplicaList,
    ) -> Option<RegisterChange> {
        let listable = || self.followers.iter().filter(|(_, follower)| follower.is_listable());
        let is_listed = |(key, follower): (&PublicKey, &Follower)| {
            register.get_member_id(*key) == Some(follower.member_id)
        };
        // A suspected replica stays awaited until no earlier request can add it.
        let has_open_removal = self.followers.values().any(|follower| {
            matches!(follower.standing, Standing::Awaited { is_suspected: true, .. })
        });
        if !has_open_removal && listable().all(is_listed) && has_same_replicas(register, list) {
            return None;
        }
        let change = register.build_update(|register| {
            let own = Member { key: register.active.key, id: self.member_id };
            let others = listable().map(|(&key, follower)| Member { key, id: follower.member_id });
            register.members = std::iter::once(own).chain(others).collect();
            register.replicas = list.list_keys();
        });
        for follower in self.followers.values_mut().filter(|follower| follower.is_listable()) {
            if let Standing::Awaited { listed_revision, .. } = &mut follower.standing {
                *listed_revision = change.register.revision.max(*listed_revision);
            }
        }
        Some(change)
    }

    /// Ends the step of the agents' machine, and sends its commit. Returns whether the secrets have changed.
    pub fn flush(&mut self, io: &mut Io<Reply>) -> bool {
        self.links.record_dials(io, |io| self.node.flush(io));
        self.advance_secret_read(io);
        // Otherwise an idle former active replica would answer reads, even for revoked tokens.
        if self.followers.values().any(|follower| follower.needs_commit(io.now.monotonic)) {
            request_replicated_commit(io);
        }
        let (updates, commit) = (self.mirror.take_updates(), io.store.last_commit() + 1);
        if io.store.has_writes() || !updates.is_empty() {
            io.store.put(&POSITION, &(), &CommitPosition { term: self.term, number: commit });
            let writes = (!self.followers.is_empty()).then(|| io.encode_commit());
            for follower in self.followers.values_mut() {
                updates.iter().for_each(|update| follower.send_secrets(io, update, commit));
                follower.send_commit(io, writes.clone().unwrap_or_default(), commit);
            }
        }
        self.followers.values_mut().for_each(|follower| follower.flush(io));
        self.limit_durable_commit(io);
        self.unsynced_commit.take_if(|(commit, _)| io.is_synced(*commit));
        if let Some(commit) = io.first_awaited_commit().filter(|commit| !io.is_synced(*commit)) {
            self.unsynced_commit.get_or_insert((commit, io.now.monotonic));
        }
        !updates.is_empty()
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let read_time = self.secret_read.is_none().then_some(self.secret_read_time);
        let timeouts = self.followers.values().filter_map(Follower::next_timeout);
        timeouts.chain(read_time).chain(self.node.next_timeout()).min()
    }

    fn limit_durable_commit(&self, io: &mut Io<Reply>) {
        let commits = self.followers.values().map(Follower::get_replicated_commit);
        io.set_replicated_commit(commits.min().unwrap_or(CommitNumber::MAX));
    }

    fn advance_secret_read(&mut self, io: &mut Io<Reply>) {
        if let Some(result) = self.secret_read.as_mut().and_then(|(task, _)| task.take_result()) {
            let requests = self.secret_read.take().into_iter().flat_map(|(_, requests)| requests);
            let had_error = std::mem::replace(&mut self.has_read_error, result.is_err());
            match result {
                Ok(()) => self.read_requests.extend(requests),
                Err(error) => {
                    let message = format!("cannot send the secrets to the standbys: {error}");
                    let error = ApiError::new(ErrorCode::Internal, &message);
                    requests.for_each(|request| io.reply_early(request, error.clone().into()));
                    if !had_error {
                        tracing::error!("{message}");
                    }
                }
            }
        }
        let is_due = self.secret_read_time <= io.now.monotonic || !self.unread_requests.is_empty();
        if is_due && self.secret_read.is_none() {
            let is_complete = self.followers.values().any(Follower::needs_secrets);
            let mirror = self.mirror.clone();
            let task = io.workers.start_blocking_call(move || mirror.queue_changes(is_complete));
            self.secret_read = Some((task, std::mem::take(&mut self.unread_requests)));
            self.secret_read_time = io.now.monotonic + SECRET_READ_INTERVAL;
        }
    }
}

pub(super) fn has_same_replicas(register: &Register, list: &ReplicaList) -> bool {
    register.replicas.iter().eq(list.replicas.iter().map(|replica| &replica.key))
}
