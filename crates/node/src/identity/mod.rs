//! The node's own agents: their keys, their attachment to their home hub, rotation and recovery.
//!
//! Frames, commands and timers only record facts on an [`Agent`] and mark it as due. The flush then
//! asks [`planner`] for each due agent's next action, and performs the actions in batches. No path
//! therefore depends on the order in which the facts arrived, and an interrupted procedure resumes
//! from the stored state. docs/protocol/sessions.md gives the rules.

mod agent;
mod commands;
mod cosigners;
mod creation;
mod departure;
mod discovery;
mod login;
mod login_queue;
mod notices;
mod planner;
mod reattachment;
mod recovery;
mod rotation;
mod secrets;
mod status;
mod tables;
mod versions;
mod waiters;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use zoweave_client::types::ApiError;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::CloneKey;
use zoweave_protocol::{AgentId, DecryptionKey, Epoch, HubId, Instant, KeyEvent, Name};
use zoweave_runtime::{LinkId, RequestId, StepTracker, Store, Timers};

pub use self::agent::{Agent, Attached};
use self::agent::{Mode, Session};
use self::cosigners::Cosigners;
use self::creation::Creation;
use self::departure::PendingMove;
use self::discovery::Discovery;
use self::login_queue::LoginQueue;
use self::secrets::Secrets;
pub use self::tables::{StoredKeys, read_log, read_stored_keys};
use self::waiters::Waiters;
use crate::keyring::JournalEntry;
use crate::links::Links;
use crate::{Context, Event};
pub use zoweave_client::types::RecoveryCause;

/// Bounds a graceful stop's wait for the detach round. The hub has stored the final versions well
/// before, so giving up loses them only if that hub is also restored.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// Old decryption keys are kept for over a week, so their deletion need not be prompt.
const KEY_DELETION_INTERVAL: Duration = Duration::from_hours(1);

pub struct Identity {
    agents: HashMap<AgentId, Agent>,
    ids_by_name: BTreeMap<Name, AgentId>,
    pub(crate) links: Links,
    /// The hub at which new agents are created.
    default_hub: HubId,
    secrets: Secrets,
    cosigners: Cosigners,
    creations: VecDeque<Creation>,
    pending_moves: Vec<PendingMove>,
    discovery: Discovery,
    waiters: Waiters,
    login_queues: HashMap<HubId, LoginQueue>,
    /// By hub, the agents that were attached when their link closed.
    reattachments: HashMap<HubId, Vec<AgentId>>,
    /// The agents whose next action must be planned. An agent may be in it more than once.
    due_agents: VecDeque<AgentId>,
    /// One batch of due agents per step lets its frames leave, and other agents' messages pass,
    /// while the next batch is signed.
    batch_steps: StepTracker,
    /// The agents whose version has advanced since their last report.
    unreported_agents: HashSet<AgentId>,
    /// Whether a caller waits for the confirmation of an unreported version.
    needs_confirmation: bool,
    timers: Timers<Timer>,
    login_count: u64,
    /// A hub usually refuses all agents for one reason, so one line stands for each round of retries.
    next_refusal_log_at: Instant,
    /// The version under which the agents were assigned to their links.
    federation_version: u32,
    /// Set by a graceful stop: the links whose hub has yet to confirm the detach.
    leaving_links: Option<HashSet<LinkId>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    /// Ends a delay before a login, or the wait for a verdict.
    Login(AgentId),
    BypassHub(AgentId),
    Departure(AgentId),
    Request(RequestId),
    Reattach(HubId),
    Discovery,
    RefreshNotices,
    DeleteOldKeys,
    Stop,
}

impl Identity {
    pub fn links(&self) -> &Links {
        &self.links
    }

    pub fn find_agent(&self, name: &str) -> Option<AgentId> {
        self.ids_by_name.get(name).copied()
    }

    /// As [`Self::find_agent`], for a name in an API request.
    pub fn require_agent(&self, name: &str) -> Result<&Agent, ApiError> {
        let id = self.find_agent(name).ok_or_else(|| ApiError::unknown_agent(name))?;
        Ok(&self.agents[&id])
    }

    pub fn get_agent(&self, agent: AgentId) -> Option<&Agent> {
        self.agents.get(&agent)
    }

    /// Returns `None` unless the agent may claim, acknowledge and transmit.
    pub fn get_attached(&self, agent: AgentId) -> Option<Attached<'_>> {
        self.agents.get(&agent)?.get_attached()
    }

    /// Returns the key that event `sequence_number` introduced, while envelopes for it can arrive.
    pub fn get_decryption_key(
        &self,
        store: &Store,
        agent: AgentId,
        sequence_number: u32,
    ) -> Option<DecryptionKey> {
        let stored = &self.agents.get(&agent)?.stored;
        if sequence_number == stored.key_state.tip.sequence_number {
            return Some(stored.keys.decryption_key.clone());
        }
        tables::read_old_key(store, agent, sequence_number)
    }

    /// Returns at most `limit` events of the agent's log, from the sequence number `first` on.
    pub fn read_log(
        &self,
        store: &Store,
        agent: AgentId,
        first: u32,
        limit: usize,
    ) -> Vec<KeyEvent> {
        tables::read_log(store, agent, first, limit)
    }

    /// Whether an event after `sequence_number` moved the agent to another hub.
    pub fn has_moved_since(&self, store: &Store, id: AgentId, sequence_number: u32) -> bool {
        let mut later_events = (sequence_number..=u32::MAX)
            .skip(1)
            .map_while(|number| tables::read_event(store, id, number));
        self.agents.get(&id).is_some_and(|agent| agent.key_state().move_count > 0)
            && later_events.any(|event| event.previous_hub().is_some())
    }

    pub(crate) fn start(context: &mut Context) -> Self {
        let mut identity = Self {
            agents: HashMap::default(),
            ids_by_name: BTreeMap::new(),
            links: Links::default(),
            default_hub: context.config.invitation.hub,
            secrets: Secrets::new(context.config.keyring.clone()),
            cosigners: Cosigners::default(),
            creations: VecDeque::new(),
            discovery: Discovery::default(),
            waiters: Waiters::default(),
            login_queues: HashMap::default(),
            reattachments: HashMap::default(),
            due_agents: VecDeque::new(),
            pending_moves: Vec::new(),
            batch_steps: StepTracker::default(),
            unreported_agents: HashSet::default(),
            needs_confirmation: false,
            timers: Timers::new(),
            login_count: 0,
            next_refusal_log_at: Instant::default(),
            federation_version: context.federation.version(),
            leaving_links: None,
        };
        identity.load(context);
        identity
    }

    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        link: LinkId,
        frame: SessionFrame,
    ) {
        match frame {
            SessionFrame::Joined => self.handle_joined(context, link),
            SessionFrame::LoginReplies(replies) => {
                self.handle_login_replies(context, link, replies)
            }
            SessionFrame::ConfirmVersions(versions) => {
                self.confirm_versions(context, link, versions)
            }
            SessionFrame::Notices(notices) => self.handle_notices(context, link, notices),
            SessionFrame::Detached(epochs) => {
                for (id, epoch) in epochs {
                    if self.is_current_epoch(id, link, epoch) {
                        self.detach_agent(context, id);
                    }
                }
            }
            SessionFrame::Probe { number } => {
                context.io.send(link, SessionFrame::ProbeReply { number });
            }
            SessionFrame::ClonesDetected(clones) => {
                for (id, epoch, key) in clones {
                    if self.is_current_epoch(id, link, epoch)
                        || (key == CloneKey::Revoked && self.agents.contains_key(&id))
                    {
                        self.handle_clone(context, id, key);
                    }
                }
            }
            SessionFrame::MailWaiting(ids) => {
                ids.into_iter().for_each(|id| self.prioritize_attach(id))
            }
            SessionFrame::Left => self.finish_leaving(link),
            SessionFrame::Registrations { owner_tag, agents, next } => {
                self.handle_registrations(context, link, owner_tag, agents, next);
            }
            SessionFrame::GrantLogins { max_count } => {
                self.handle_login_grant(context, link, max_count)
            }
            SessionFrame::Join { .. }
            | SessionFrame::RequestLogins { .. }
            | SessionFrame::Login(_)
            | SessionFrame::ReportVersions { .. }
            | SessionFrame::RefreshNotices(_)
            | SessionFrame::ProbeReply { .. }
            | SessionFrame::Leave
            | SessionFrame::ListRegistrations { .. } => context.io.close(link),
        }
    }

    pub(crate) fn handle_link_closed(
        &mut self,
        context: &mut Context,
        link: LinkId,
        reason: String,
    ) {
        self.cosigners.handle_link_closed(link, context.io.now.monotonic);
        self.discovery.handle_link_closed(link);
        self.finish_leaving(link);
        let Some(hub) = self.links.get_hub(link) else { return };
        let is_needed = hub == self.default_hub || self.discovery.is_waiting_for(hub);
        let Some(slot) = self.links.handle_link_closed(context, link, reason, is_needed) else {
            return self.fail_pending_moves(context, hub);
        };
        self.detach_slot(context, slot);
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match *event {
            Event::StopRequested => self.begin_stop(context),
            Event::LinkUp { hub, is_hub_restarted } => {
                self.start_reattachment(hub, is_hub_restarted)
            }
            Event::PeerDuplicitous { agent } if self.agents.contains_key(&agent) => {
                self.block_agent(context, agent, Mode::Duplicitous);
            }
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        self.report_versions(context);
        while let Some(timer) = self.timers.pop_due(now) {
            self.handle_timer(context, timer);
        }
        if std::mem::replace(&mut self.federation_version, context.federation.version())
            != self.federation_version
        {
            self.due_agents
                .extend(self.agents.values().filter(|agent| !agent.is_attached()).map(Agent::id));
        }
        if self.has_batch_work() && self.batch_steps.enter_step(now) {
            self.create_agents(context);
            self.run_due_agents(context);
        }
        self.request_login_grants(context);
        self.links.flush(context);
        self.cosigners.flush(context, &self.agents);
        self.secrets.unload();
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.has_batch_work().then_some(self.batch_steps.next_step_time()),
            self.timers.next(),
            self.links.next_timeout(),
            self.cosigners.next_timeout(),
        ];
        timeouts.into_iter().flatten().min()
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.leaving_links.as_ref().is_some_and(HashSet::is_empty)
    }

    fn load(&mut self, context: &mut Context) {
        let now = context.io.now.monotonic;
        for entry in self.secrets.load_journal() {
            match entry {
                JournalEntry::Invitation(invitation) => self.links.set_invitation(invitation, now),
                JournalEntry::DefaultHub(hub) => self.set_default_hub(hub),
                JournalEntry::Event { .. } => {}
            }
        }
        self.links.set_invitation(context.config.invitation.clone(), now);
        self.links.connect_to_hub(self.default_hub);
        let store = &context.io.store;
        let agents = store.scan(&tables::AGENTS, .., usize::MAX);
        let versions: HashMap<_, _> =
            store.scan(&tables::VERSIONS, .., usize::MAX).into_iter().collect();
        self.agents.reserve_exact(agents.len());
        for (id, stored) in agents {
            self.add_agent(
                context,
                Agent::new(stored, versions.get(&id).copied().unwrap_or_default()),
            );
            self.resume_rotation(context, id);
        }
        self.discover_agents(context);
        self.schedule_notice_refresh(context);
        self.timers.set(Timer::DeleteOldKeys, now);
    }

    fn add_agent(&mut self, context: &mut Context, mut agent: Agent) {
        let id = agent.id();
        if let Mode::MustRecover(cause) = agent.stored.mode {
            agent.begin_recovery(cause).is_log_complete = false;
        }
        self.ids_by_name.insert(agent.name().clone(), id);
        self.agents.insert(id, agent);
        self.assign_slot(context, id);
        self.due_agents.push_back(id);
    }

    /// Assigns the agent to a link to its login hub, unless it has one.
    fn assign_slot(&mut self, context: &Context, id: AgentId) {
        let hub = self.select_login_hub(context, id);
        let agent = &mut self.agents[&id];
        if let Some(slot) = agent.slot {
            if self.links.get_slot_hub(slot) == hub {
                return;
            }
            self.links.remove_agent(id, slot);
        }
        agent.slot = self.links.assign_agent(id, hub, context.config.agents_per_link.get());
    }

    fn handle_joined(&mut self, context: &mut Context, link: LinkId) {
        let Some(slot) = self.links.handle_joined(context, link) else { return };
        self.due_agents.extend(self.links.take_prioritized_agents(slot));
        self.due_agents.extend(self.links.list_agents(slot));
        self.start_pending_moves(context);
        self.request_registrations(context);
    }

    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        match timer {
            Timer::Login(id) => self.detach_agent(context, id),
            Timer::BypassHub(id) => self.due_agents.push_back(id),
            Timer::Departure(id) => {
                self.settle_departure(context, id, Some(RecoveryCause::DetachedRotation))
            }
            Timer::Request(request) => self.handle_request_timeout(context, request),
            Timer::Reattach(hub) => self.queue_idle_agents(hub),
            Timer::Discovery => self.discover_agents(context),
            Timer::RefreshNotices => self.refresh_notices(context),
            Timer::DeleteOldKeys => {
                let has_more =
                    tables::delete_expired_keys(&mut context.io.store, context.io.now.wall);
                let delay = if has_more { Duration::from_secs(1) } else { KEY_DELETION_INTERVAL };
                self.timers.set(timer, context.io.now.monotonic + delay);
            }
            Timer::Stop => self.leaving_links = Some(HashSet::default()),
        }
    }

    fn has_batch_work(&self) -> bool {
        self.leaving_links.is_none() && (!self.due_agents.is_empty() || self.can_create_agents())
    }

    fn is_current_epoch(&self, id: AgentId, link: LinkId, epoch: Epoch) -> bool {
        self.agents.get(&id).and_then(|agent| agent.get_epoch(link)) == Some(epoch)
    }

    /// Ends the agent's epoch, login or delay, and plans its next action.
    fn detach_agent(&mut self, context: &mut Context, id: AgentId) {
        self.release_agent(id);
        let session = std::mem::replace(&mut self.agents[&id].session, Session::Detached);
        if let Session::Attached { .. } = session {
            context.emit(Event::AgentDetached { agent: id });
        }
        self.timers.cancel(&Timer::Login(id));
        self.due_agents.push_back(id);
    }

    fn begin_stop(&mut self, context: &mut Context) {
        self.report_versions(context);
        for id in self.agents.keys().copied().collect::<Vec<_>>() {
            self.detach_agent(context, id);
        }
        self.links.stop_dialing();
        let links = self.leaving_links.insert(self.links.list_joined_links().collect());
        links.iter().for_each(|&link| context.io.send(link, SessionFrame::Leave));
        self.timers.set_if_earlier(Timer::Stop, context.io.now.monotonic + STOP_TIMEOUT);
    }

    fn finish_leaving(&mut self, link: LinkId) {
        if let Some(links) = &mut self.leaving_links {
            links.swap_remove(&link);
        }
    }
}
