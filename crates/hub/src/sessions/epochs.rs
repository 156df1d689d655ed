//! The life of one epoch: its attach round, its versions and notices, and its detach round.

use std::time::Duration;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::{LoginReply, NodeState, Predecessor, Verdict};
use zoweave_protocol::{
    AgentId, AgentRecord, Attachment, Epoch, HubId, InvitationId, Notice, Registration,
    StateVersion, Tip,
};
use zoweave_runtime::LinkId;

use super::intake::PendingLogin;
use super::logins::select_new_registration;
use super::verdict::PresentedState;
use super::{Sessions, Timer};
use crate::views::Views;
use crate::witness::{AgentEntry, Witness};
use crate::{Context, Event};

/// How long the same process can resume its epoch without a round. It covers a redial on a nearby
/// network.
const RESUME_WINDOW: Duration = Duration::from_millis(250);

pub(super) struct Session {
    pub home: HubId,
    /// The epoch's record, without a final version.
    pub attachment: Attachment,
    pub tip: Tip,
    pub link: LinkId,
    pub state: SessionState,
    /// The login that started or last resumed the epoch.
    pub login_number: u64,
    last_version: StateVersion,
    predecessor: Predecessor,
    /// Whether `t` cosigners store the record.
    is_recorded: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    /// The round that writes the record is in progress.
    Attaching,
    /// An acting primary has recorded the epoch, but has no notice for its key. The process excludes
    /// others as an attached one does, but neither sends nor receives.
    AwaitingNotice,
    Attached,
    /// The link closed or the key is revoked, and the detach is not yet proposed.
    Suspended,
}

impl Session {
    fn to_final_attachment(&self) -> Attachment {
        Attachment { final_version: Some(self.last_version), ..self.attachment }
    }
}

impl Sessions {
    /// Returns the agent's last epoch, with its last reported version if that is known.
    pub(super) fn get_last_attachment(&self, entry: &AgentEntry) -> Option<Attachment> {
        let served = self.sessions.get(&entry.key_state.agent).map(Session::to_final_attachment);
        entry.attachment().into_iter().chain(served).max_by_key(|attachment| attachment.epoch)
    }

    /// Continues the epoch of the same process and key on the login's link, if there is one.
    pub(super) fn try_resume_session(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        pending: &PendingLogin,
        presented: PresentedState,
    ) -> bool {
        let (agent, link, login_number) = (pending.login.agent, pending.link, pending.login.number);
        let Some(session) = self.sessions.get(&agent) else { return false };
        let Attachment { epoch, process_id, fence, .. } = session.attachment;
        if (process_id, fence, session.tip)
            != (presented.process_id, presented.node.fence, pending.login.tip)
        {
            return false;
        }
        let mut lacks_notice = false;
        if session.is_recorded {
            match witness.get_notice(context, pending.home, agent) {
                Some(notice) => self.witnessed_attaches.push((epoch, notice)),
                None if pending.home != context.hub_id => lacks_notice = true,
                None => return false,
            }
        } else if session.state != SessionState::Attaching {
            return false;
        }
        if let Some(session) = self.remove_session(agent) {
            let last_version = session.last_version.max(presented.node.version);
            let state = SessionState::Attaching;
            self.insert_session(
                agent,
                Session { link, state, login_number, last_version, ..session },
            );
        }
        if lacks_notice {
            self.report_missing_notice(agent);
        }
        true
    }

    /// Answers the login of a recorded epoch for which this acting primary has no notice.
    fn report_missing_notice(&mut self, agent: AgentId) {
        let session = &mut self.sessions[&agent];
        session.state = SessionState::AwaitingNotice;
        let Session { link, login_number: number, attachment, predecessor, .. } = *session;
        let verdict = Verdict::AwaitingNotice { epoch: attachment.epoch, predecessor };
        self.outgoing.replies.push(link, LoginReply { number, agent, verdict });
        self.wake_logins(agent);
    }

    /// Starts a new epoch. The reply waits until `t` cosigners store its record.
    pub(super) fn start_session(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        view_number: u64,
        (pending, entry): (&PendingLogin, &AgentEntry),
        presented: PresentedState,
        registration: &Registration,
    ) {
        let (agent, tip) = (pending.login.agent, pending.login.tip);
        let last = self.get_last_attachment(entry);
        let epoch = compute_next_epoch(view_number, entry, last.map(|last| last.epoch));
        let attachment = build_attachment(epoch, presented, pending.invitation, last);
        let last_version = match mutation::is_removed(Rule::FirstVersionIsPresentedVersion) {
            true => StateVersion { epoch, counter: 0 },
            false => presented.node.version,
        };

        let record = AgentRecord {
            attachment: (!mutation::is_removed(Rule::RoundWritesRecordAtAttach))
                .then_some(attachment),
            registration: select_new_registration(entry, registration),
        };
        witness.record_login(context, pending.home, agent, record);

        if self.sessions.get(&agent).is_some_and(|previous| previous.link != pending.link) {
            self.notify_node(agent);
        }
        self.remove_session(agent);
        if let Some(last) = last {
            self.waiting_mail.remove_agent(pending.home, last.process_id, agent);
        }
        let predecessor = match last.filter(|last| last.process_id != pending.process_id) {
            None => Predecessor::Same,
            Some(Attachment { final_version: Some(version), .. }) if version <= last_version => {
                Predecessor::Compared
            }
            Some(_) => Predecessor::Uncompared,
        };
        let session = Session {
            home: pending.home,
            attachment,
            tip,
            link: pending.link,
            state: SessionState::Attaching,
            login_number: pending.login.number,
            last_version,
            predecessor,
            is_recorded: false,
        };
        self.insert_session(agent, session);
    }

    pub(super) fn handle_witnessed_epoch(
        &mut self,
        context: &Context,
        agent: AgentId,
        attachment: Option<Attachment>,
        notice: Option<&Notice>,
    ) {
        let Some(session) = self.sessions.get_mut(&agent) else { return };
        let notice = notice.filter(|notice| notice.tip == session.tip);
        if notice.is_none() && session.home == context.hub_id {
            return;
        }
        let is_recorded = attachment
            .is_some_and(|written| written.epoch >= session.attachment.epoch)
            || mutation::is_removed(Rule::RoundWritesRecordAtAttach);
        session.is_recorded |= is_recorded;
        match (session.state, notice) {
            (SessionState::Attaching, None) if is_recorded => self.report_missing_notice(agent),
            (SessionState::Attaching, Some(notice)) if is_recorded => {
                self.witnessed_attaches.push((session.attachment.epoch, notice.clone()));
            }
            (SessionState::Attached, Some(notice)) => {
                self.outgoing.notices.push(session.link, notice.clone());
            }
            _ => {}
        }
    }

    pub(super) fn push_renewed_notice(
        &mut self,
        context: &Context,
        witness: &Witness,
        home: HubId,
        agent: AgentId,
    ) {
        if let Some(session) = self.sessions.get(&agent)
            && session.home == home
            && matches!(session.state, SessionState::Attached | SessionState::AwaitingNotice)
            && let Some(notice) = witness.get_notice(context, home, agent)
        {
            self.outgoing.notices.push(session.link, notice);
        }
    }

    pub(super) fn complete_attaches(&mut self, context: &mut Context, views: &Views) {
        for (epoch, notice) in std::mem::take(&mut self.witnessed_attaches) {
            let agent = notice.agent;
            if let Some(session) = self.sessions.get_mut(&agent)
                && session.state == SessionState::Attaching
                && session.attachment.epoch == epoch
            {
                let attaches = &mut self.groups[&session.home].unconfirmed_attaches;
                if let Some((_, held)) = attaches.get_mut(&agent) {
                    *held = Some((epoch, notice));
                    continue;
                }
                session.state = SessionState::Attached;
                let Session { home, login_number: number, predecessor, .. } = *session;
                let logged_version =
                    views.get_entry_summary(home, agent).map(|entry| entry.version);
                let verdict = Verdict::Attached { epoch, notice, predecessor, logged_version };
                self.outgoing.replies.push(session.link, LoginReply { number, agent, verdict });
                context.emit(Event::AgentAttached { agent, link: session.link });
                self.wake_logins(agent);
            }
        }
    }

    /// Returns whether `agent` is attached on `link`.
    pub(super) fn record_version(
        &mut self,
        link: LinkId,
        agent: AgentId,
        version: StateVersion,
    ) -> bool {
        let Some(session) = self.get_attached_session(agent, link) else { return false };
        session.last_version = session.last_version.max(version);
        true
    }

    pub(super) fn refresh_notices(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        link: LinkId,
        agents: Vec<AgentId>,
    ) {
        for agent in agents {
            if let Some(session) = self.get_attached_session(agent, link) {
                witness.request_notice(context, session.home, agent);
            }
        }
    }

    /// Stops serving the epoch, tells the node, and schedules the detach round.
    pub(super) fn suspend_session(&mut self, context: &Context, agent: AgentId) {
        self.notify_node(agent);
        let Some(session) = self.sessions.get_mut(&agent) else { return };
        session.state = SessionState::Suspended;
        self.timers.set_if_earlier(Timer::Detach(agent), context.io.now.monotonic + RESUME_WINDOW);
        self.wake_logins(agent);
    }

    /// Proposes the epoch's final version. Nothing is confirmed in the epoch afterwards.
    pub(super) fn end_session(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        agent: AgentId,
    ) {
        if let Some(session) = self.remove_session(agent) {
            witness.propose_record(
                context,
                session.home,
                agent,
                session.to_final_attachment().into(),
            );
            self.wake_logins(agent);
        }
    }

    fn get_attached_session(&mut self, agent: AgentId, link: LinkId) -> Option<&mut Session> {
        self.sessions
            .get_mut(&agent)
            .filter(|session| (session.link, session.state) == (link, SessionState::Attached))
    }

    /// Tells the agent's node that its session ends.
    pub(super) fn notify_node(&mut self, agent: AgentId) {
        let Some(&Session { link, state, login_number: number, attachment, .. }) =
            self.sessions.get(&agent)
        else {
            return;
        };
        match state {
            _ if !self.nodes.contains_key(&link) => {}
            SessionState::Attaching => {
                self.outgoing
                    .replies
                    .push(link, LoginReply { number, agent, verdict: Verdict::Retry });
            }
            SessionState::Attached | SessionState::AwaitingNotice => {
                self.outgoing.detached.push(link, (agent, attachment.epoch))
            }
            SessionState::Suspended => {}
        }
    }

    fn insert_session(&mut self, agent: AgentId, session: Session) {
        self.nodes[&session.link].agents.insert(agent);
        self.sessions.insert(agent, session);
    }

    pub(super) fn remove_session(&mut self, agent: AgentId) -> Option<Session> {
        let session = self.sessions.swap_remove(&agent)?;
        self.timers.cancel(&Timer::Detach(agent));
        if let Some(node) = self.nodes.get_mut(&session.link) {
            node.agents.swap_remove(&agent);
        }
        Some(session)
    }
}

fn compute_next_epoch(view_number: u64, entry: &AgentEntry, last_epoch: Option<Epoch>) -> Epoch {
    let view_number = if mutation::is_removed(Rule::EpochsNeverRepeat) { 0 } else { view_number };
    let first_epoch = Epoch { move_count: entry.key_state.move_count, view_number, counter: 0 };
    let next_epoch =
        last_epoch.map(|last| Epoch { counter: last.counter.saturating_add(1), ..last });
    first_epoch.max(next_epoch.unwrap_or_default())
}

fn build_attachment(
    epoch: Epoch,
    presented: PresentedState,
    login_invitation: InvitationId,
    last: Option<Attachment>,
) -> Attachment {
    let PresentedState { process_id, sequence_number, node: NodeState { fence, .. } } = presented;
    // The thief of a signing key must not move the agent to an invitation that has used its share of
    // the broadcast.
    let invitation = (last.filter(|last| last.sequence_number == sequence_number))
        .map_or(login_invitation, |last| last.invitation);
    let mut attachment =
        Attachment { epoch, process_id, sequence_number, fence, final_version: None, invitation };
    if mutation::is_removed(Rule::RecordHoldsFence) {
        attachment.fence = 0;
    }
    if mutation::is_removed(Rule::RotationIsNewAttach)
        && let Some(last) = last.filter(|last| (last.process_id, last.fence) == (process_id, fence))
    {
        attachment.sequence_number = last.sequence_number;
    }
    attachment
}
