//! Each agent's session with the hub that serves its group: its login, epoch, notice and state
//! version. Every change that can allow an action schedules the agent for the planner.

mod grants;
mod imports;
mod issued_versions;
mod login;
mod notices;
mod reattachment;
mod resumes;
mod send_records;
mod session;
mod versions;

use std::collections::VecDeque;
use std::ops::Index;
use std::time::Duration;

use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::{SessionEntry, SessionReport};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::Confirmation;
use zoweave_protocol::{AgentId, Epoch, HubId, Instant, StateVersion};
use zoweave_runtime::scheduling::{Coalescer, Job};
use zoweave_runtime::{LinkId, Timers};

use self::grants::{GrantState, LoginQueue};
use self::imports::Import;
pub use self::imports::{ADD_IMPORTED_POSITIONS, ADD_WATERMARK_HORIZONS, MAIL_FENCES};
pub use self::login::{LOGIN_RETRY_DELAY, LOGIN_TIMEOUT, LoginDraft};
use self::reattachment::Sweeps;
pub use self::session::{Attachment, SentLogin, Session};
use self::session::{Obstacle, Priority, State};
use super::keys::{Controller, Keys};
use crate::links::Links;
use crate::{Context, Event};

const TIMEOUTS: Job = Job("login timeouts");
/// Bounds a graceful stop's wait for the confirmation of its last reports. The hub has stored them well
/// before, so a timeout loses them only if that hub is also restored.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
/// After a start, this many idle agents log in without a grant. They take about 50 ms of a hub's time.
const UNGRANTED_LOGIN_COUNT: usize = 512;

#[derive(Default)]
pub struct Sessions {
    sessions: HashMap<AgentId, Session>,
    /// The agents whose next action must be planned. An agent may be in it more than once.
    scheduled_agents: VecDeque<AgentId>,
    /// The detached agents for which work has arrived since the last flush.
    prioritized_agents: HashSet<AgentId>,
    sweeps: Sweeps,
    /// By the home hub of the group.
    login_queues: HashMap<HubId, LoginQueue>,
    login_count: u64,
    /// A hub usually refuses all agents for one reason, so one line stands for each round of retries.
    refusal_log: Coalescer,
    /// The agents whose version has advanced since their last report.
    unsent_reports: HashMap<AgentId, SessionReport>,
    /// The numbers of the obsolete pages of send records, which each agent's next report deletes.
    unreported_deletions: HashMap<AgentId, Vec<u64>>,
    /// The whole entries that the session log lacks, or `None` while the inbox collects the claims.
    collected_entries: HashMap<AgentId, Option<SessionEntry>>,
    /// The agents that have recovered.
    imports: HashMap<AgentId, Import>,
    /// Whether a caller waits for the confirmation of an unreported version.
    confirmation: Confirmation,
    notice_checks: notices::NoticeChecks,
    timers: Timers<Timer>,
    is_stopping: bool,
    /// Set once a graceful stop has detached all agents: the links whose hub has yet to send `Left`.
    leaving_links: Option<HashSet<LinkId>>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Timer {
    /// Ends a delay before a login, or the wait for a verdict.
    Login(AgentId),
    RefreshNotices,
    Stop,
}

impl Sessions {
    pub fn load(context: &mut Context, keys: &Keys) -> Self {
        let mut sessions = Self { imports: imports::load_imports(context.io), ..Self::default() };
        let versions = versions::read_versions(&context.io.store);
        sessions.sessions.reserve_exact(keys.iter().len());
        for controller in keys.iter_all() {
            sessions
                .add_agent(controller, versions.get(&controller.id()).copied().unwrap_or_default());
        }
        let later_sessions = sessions.sessions.values_mut().skip(UNGRANTED_LOGIN_COUNT);
        later_sessions.for_each(|session| session.priority = Priority::Idle);
        sessions.schedule_notice_refresh(context);
        sessions
    }

    pub fn add_agent(&mut self, controller: &Controller, version: StateVersion) {
        // A new home hub may have an earlier part of the log, without the old hub's receipts.
        let is_moving = !controller.is_tip_acknowledged() && controller.key_state().move_count > 0;
        let first_login_event = is_moving.then_some(0);
        let session =
            Session { version, loaded_version: version, first_login_event, ..Session::default() };
        self.sessions.insert(controller.id(), session);
        self.schedule(controller.id());
    }

    pub fn can_remove_agents(&self) -> bool {
        self.sweeps.is_empty() && !self.notice_checks.is_running()
    }

    /// None of the agents is attached.
    pub fn remove_agents(
        &mut self,
        context: &mut Context,
        links: &mut Links,
        ids: &HashSet<AgentId>,
    ) {
        self.scheduled_agents.retain(|id| !ids.contains(id));
        self.login_queues.values_mut().for_each(|queue| queue.remove_agents(ids));
        for &id in ids {
            self.delete_import(context.io, id);
            if let Some(slot) = self.sessions.swap_remove(&id).and_then(|session| session.slot) {
                links.remove_agent(id, slot);
            }
            self.prioritized_agents.swap_remove(&id);
            self.unsent_reports.swap_remove(&id);
            self.collected_entries.swap_remove(&id);
            self.timers.cancel(&Timer::Login(id));
            versions::delete_version(&mut context.io.store, id);
        }
    }

    pub fn schedule(&mut self, id: AgentId) {
        self.scheduled_agents.push_back(id);
    }

    pub fn schedule_first(&mut self, id: AgentId) {
        self.scheduled_agents.push_front(id);
    }

    pub fn schedule_unattached_agents(&mut self) {
        let unattached = self.sessions.iter().filter(|(_, session)| session.attachment().is_none());
        self.scheduled_agents.extend(unattached.map(|(id, _)| id));
    }

    pub fn has_scheduled_agents(&self) -> bool {
        !self.is_stopping && !self.scheduled_agents.is_empty()
    }

    pub fn pop_scheduled_agent(&mut self) -> Option<AgentId> {
        let id = self.scheduled_agents.pop_front();
        if self.scheduled_agents.is_empty() {
            self.scheduled_agents.shrink_to_fit();
        }
        id
    }

    /// Returns the current epoch, if the agent is attached on `link`.
    pub fn get_epoch(&self, id: AgentId, link: LinkId) -> Option<Epoch> {
        let attachment = self.sessions.get(&id)?.attachment()?;
        (attachment.link == link).then_some(attachment.epoch)
    }

    /// Whether `epoch` is the agent's current one on `link`, with or without a notice.
    pub fn has_epoch(&self, id: AgentId, link: LinkId, epoch: Epoch) -> bool {
        match self.sessions.get(&id).and_then(|session| session.obstacle) {
            Some(Obstacle::MissingNotice { link: own_link, epoch: own_epoch }) => {
                (own_link, own_epoch) == (link, epoch)
            }
            _ => self.get_epoch(id, link) == Some(epoch),
        }
    }

    /// Returns whether another process has had the agent since this one's last attach.
    pub fn take_process_change(&mut self, id: AgentId, follows_other_process: bool) -> bool {
        self.sessions[&id].follows_other_process.take() == Some(true) || follows_other_process
    }

    /// Gives the agent a slot at the group of `home`.
    pub fn assign_slot(&mut self, context: &Context, links: &mut Links, id: AgentId, home: HubId) {
        let session = &mut self.sessions[&id];
        if let Some(slot) = session.slot.take_if(|slot| links.get_slot_hub(*slot).home != home) {
            links.remove_agent(id, slot);
            self.prioritize_attach(id);
        }
        let session = &mut self.sessions[&id];
        if session.slot.is_none() {
            session.slot = links.assign_agent(id, home, context.config.agents_per_link.get());
        }
    }

    pub fn attach(
        &mut self,
        context: &mut Context,
        controller: &Controller,
        attachment: Attachment,
        logged_version: Option<StateVersion>,
    ) {
        if !attachment.has_valid_time(context) {
            self.schedule_notice_retry(context);
        }
        let (id, is_new_mail_fence) = (controller.id(), self.has_new_mail_fence(controller));
        let session = &mut self.sessions[&id];
        // A new process cannot know which of its store's versions were confirmed.
        let required_version = session.confirmed_version.max(session.loaded_version);
        // The version must exceed that of any entry which a former group or backup keeps.
        let may_be_behind =
            session.version.epoch.move_count < attachment.epoch.move_count || is_new_mail_fence;
        session.attached_epoch = Some(attachment.epoch);
        (session.state, session.is_ended_by_rotation) = (State::Attached(attachment), false);
        (session.last_attachment, session.owner_proof_state) = (None, None);
        (session.priority, session.is_resumable) = (Priority::Urgent, false);
        (session.presigned_owner_proof, session.has_waiting_work) = (None, false);
        if may_be_behind || session.confirmed_version < session.awaited_version {
            self.request_confirmation(context, id, None, Confirmation::Immediate);
        }
        self.complete_import(&mut context.io.store, controller);
        self.collected_entries.swap_remove(&id);
        match logged_version {
            None => self.request_claims(context, id),
            Some(version)
                if version < required_version
                    && !mutation::is_removed(Rule::OutdatedEntryIsReportedAgain) =>
            {
                context.emit(Event::ClaimsRequired { agent: id })
            }
            // Nothing awaits the report of a plain send, so a former primary may have lost it.
            Some(version)
                if version < self[id].version && !self.unsent_reports.contains_key(&id) =>
            {
                self.advance_version(context, id);
            }
            Some(_) => {}
        }
    }

    /// Ends the agent's epoch, login or delay, and schedules it.
    pub fn detach(&mut self, context: &mut Context, id: AgentId) {
        self.reset_state(context, id);
        self.schedule(id);
    }

    fn reset_state(&mut self, context: &mut Context, id: AgentId) {
        if let State::Attached(attachment) = std::mem::take(&mut self.sessions[&id].state) {
            self.sessions[&id].last_attachment = Some(Box::new(attachment));
            self.unsent_reports.swap_remove(&id);
            context.emit(Event::AgentDetached { agent: id });
        }
        self.timers.cancel(&Timer::Login(id));
    }

    /// A rotation is a new attach, so it ends the epoch.
    pub fn handle_rotation(&mut self, context: &mut Context, controller: &Controller) {
        let session = &mut self.sessions[&controller.id()];
        session.is_changing_link = false;
        if session.is_cleared() {
            (session.is_ended_by_rotation, session.obstacle) = (true, None);
        }
        // The second event of a change shares the grant of the first.
        session.rotation_grant = if controller.has_pending_rotation() {
            GrantState::Granted
        } else {
            GrantState::Unrequested
        };
        self.detach(context, controller.id());
    }

    pub fn begin_stop(&mut self, context: &mut Context, links: &mut Links) {
        self.report_versions(context);
        if !std::mem::replace(&mut self.is_stopping, true) {
            links.stop_dialing();
            self.detach_all_agents(links);
            self.timers.set(Timer::Stop, context.io.now.monotonic + STOP_TIMEOUT);
        }
    }

    pub fn finish_leaving(&mut self, link: LinkId) {
        if let Some(links) = &mut self.leaving_links {
            links.swap_remove(&link);
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.leaving_links.as_ref().is_some_and(HashSet::is_empty)
    }

    pub fn flush(&mut self, context: &mut Context, links: &Links, keys: &Keys) {
        self.report_versions(context);
        self.schedule_prioritized_agents(context, keys);
        self.advance_sweeps(context, keys);
        if self.is_stopping && self.sweeps.is_empty() && self.leaving_links.is_none() {
            let leaving_links = self.leaving_links.insert(links.list_joined_links().collect());
            leaving_links.iter().for_each(|&link| context.io.send(link, SessionFrame::Leave));
        }
        self.refresh_after_clock_step(context);
        while let Some(timer) = self.timers.pop_due_within_budget(context.io, TIMEOUTS, 1) {
            match timer {
                Timer::Login(id) => self.detach(context, id),
                Timer::RefreshNotices => self.begin_notice_check(context),
                Timer::Stop => self.leaving_links = Some(HashSet::default()),
            }
        }
        self.advance_notice_check(context);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let has_work = self.has_scheduled_agents() || !self.prioritized_agents.is_empty();
        if has_work { Some(Instant::default()) } else { self.timers.next() }
    }
}

impl Index<AgentId> for Sessions {
    type Output = Session;

    fn index(&self, id: AgentId) -> &Session {
        &self.sessions[&id]
    }
}
