//! The life of a session: its attach round, its notices, and its end.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::{LoginReply, NodeState, Verdict};
use zoweave_protocol::{
    AgentId, AgentRecord, Attachment, Epoch, HubId, InvitationId, Notice, Registration, Tip,
};
use zoweave_runtime::LinkId;

use super::Sessions;
use super::intake::PendingLogin;
use super::logins::select_new_registration;
use super::verdict::PresentedState;
use crate::views::Views;
use crate::witness::{AgentEntry, Witness};
use crate::{Context, Event};

/// The service of one epoch on one link.
#[derive(Clone, Copy)]
pub(super) struct Session {
    pub home: HubId,
    pub attachment: Attachment,
    pub tip: Tip,
    pub link: LinkId,
    /// The session ends when its link closes, or its group starts another generation.
    pub generation: u64,
    pub state: SessionState,
    /// The login that started or last resumed the epoch.
    pub login_number: u64,
    pub follows_other_process: bool,
    /// Whether `t` cosigners store the record.
    pub is_recorded: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SessionState {
    /// The round that writes the record is in progress.
    Attaching,
    /// The reply to a resume waits for a batch.
    Resuming,
    /// An acting primary has recorded the epoch, but has no notice for its key. The process excludes
    /// others as an attached one does, but neither sends nor receives.
    AwaitingNotice,
    Attached,
}

impl Sessions {
    pub(super) fn get_session(&self, agent: AgentId) -> Option<&Session> {
        let session = self.sessions.get(&agent)?;
        (self.nodes.get(&session.link)?.generation == session.generation).then_some(session)
    }

    /// Moves a session of the same process and key to the login's link, if there is one.
    pub(super) fn try_move_session(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        pending: &PendingLogin,
        presented: PresentedState,
    ) -> bool {
        let (agent, link, login_number) = (pending.login.agent, pending.link, pending.login.number);
        let Some(&session) = self.get_session(agent) else { return false };
        let Attachment { epoch, process_id, fence, .. } = session.attachment;
        if (process_id, fence, session.tip)
            != (presented.process_id, presented.node.fence, pending.login.tip)
            || session.state == SessionState::Resuming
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
        }
        let (state, generation) = (SessionState::Attaching, self.nodes[&link].generation);
        self.insert_session(agent, Session { link, generation, state, login_number, ..session });
        if lacks_notice {
            self.report_missing_notice(agent);
        }
        true
    }

    /// Answers the login of a recorded epoch for which this acting primary has no notice.
    fn report_missing_notice(&mut self, agent: AgentId) {
        let session = &mut self.sessions[&agent];
        session.state = SessionState::AwaitingNotice;
        let Session { link, login_number: number, attachment, follows_other_process, .. } =
            *session;
        let verdict = Verdict::AwaitingNotice { epoch: attachment.epoch, follows_other_process };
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
        let last = entry.attachment();
        let epoch = compute_next_epoch(view_number, entry, last.map(|last| last.epoch));
        let attachment = build_attachment(epoch, presented, pending.invitation, last);

        let record = AgentRecord {
            attachment: (!mutation::is_removed(Rule::RoundWritesRecordAtAttach))
                .then_some(attachment),
            registration: select_new_registration(entry, registration),
        };
        witness.record_login(context, pending.home, agent, record);

        if self.get_session(agent).is_some_and(|previous| previous.link != pending.link) {
            self.end_session(agent);
        }
        if let Some(last) = last {
            if self.waiting_mail.remove_agent(pending.home, last.process_id, agent) {
                self.waiting_mail.add_agent(pending.home, pending.process_id, agent);
            }
            if last.invitation == pending.invitation {
                self.request_successor_proof(context, pending.link, last.process_id, agent);
            }
        }
        let session = Session {
            home: pending.home,
            attachment,
            tip,
            link: pending.link,
            generation: self.nodes[&pending.link].generation,
            state: SessionState::Attaching,
            login_number: pending.login.number,
            follows_other_process: last.is_some_and(|last| last.process_id != pending.process_id),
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
        if self.get_session(agent).is_none() {
            return;
        }
        let session = &mut self.sessions[&agent];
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
        if let Some(session) = self.get_session(agent)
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
            if let Some(&session) = self.get_session(agent)
                && session.state == SessionState::Attaching
                && session.attachment.epoch == epoch
            {
                let attaches = &mut self.groups[&session.home].unconfirmed_attaches;
                if let Some((_, held)) = attaches.get_mut(&agent) {
                    *held = Some((epoch, notice));
                    continue;
                }
                let Session { home, follows_other_process, .. } = session;
                let logged_version =
                    views.get_entry_summary(home, agent).map(|entry| entry.version);
                let verdict =
                    Verdict::Attached { epoch, notice, follows_other_process, logged_version };
                self.mark_attached(context, agent, verdict);
            }
        }
    }

    /// Answers the login or resume of the agent's session with `verdict`, and starts to serve it.
    pub(super) fn mark_attached(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        verdict: Verdict,
    ) {
        let session = &mut self.sessions[&agent];
        session.state = SessionState::Attached;
        let Session { home, attachment, link, login_number: number, .. } = *session;
        self.waiting_mail.remove_agent(home, attachment.process_id, agent);
        self.nodes[&link].attached_count += 1;
        self.outgoing.replies.push(link, LoginReply { number, agent, verdict });
        context.emit(Event::AgentAttached { agent, link });
        self.wake_logins(agent);
    }

    pub(super) fn refresh_notices(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        link: LinkId,
        agents: Vec<AgentId>,
    ) {
        let home = self.nodes[&link].home;
        for agent in agents {
            if self.get_attached_link(agent) != Some(link) {
                continue;
            } else if home == context.hub_id {
                witness.request_notice(context, home, agent);
                continue;
            }
            // An acting primary's round yields no notice, and would delay the logins behind it. While
            // the home hub is away, its nodes ask for all their agents at each check.
            witness.recover_notices(home);
            if witness.has_recent_notice(context, home, agent) {
                self.push_renewed_notice(context, witness, home, agent);
            }
        }
    }

    /// Stops serving the agent, and tells its node. The session log has its last version.
    pub(super) fn end_session(&mut self, agent: AgentId) {
        let Some(Session { link, state, login_number: number, attachment, .. }) =
            self.remove_session(agent)
        else {
            return;
        };
        match state {
            SessionState::Attaching | SessionState::Resuming => {
                self.outgoing
                    .replies
                    .push(link, LoginReply { number, agent, verdict: Verdict::Retry });
            }
            SessionState::Attached | SessionState::AwaitingNotice => {
                self.outgoing.detached.push(link, (agent, attachment.epoch))
            }
        }
        self.wake_logins(agent);
    }

    /// Replaces the agent's session with one that is not attached yet.
    pub(super) fn insert_session(&mut self, agent: AgentId, session: Session) {
        self.remove_session(agent);
        self.sessions.insert(agent, session);
    }

    fn remove_session(&mut self, agent: AgentId) -> Option<Session> {
        let session = *self.get_session(agent)?;
        self.sessions.swap_remove(&agent);
        self.nodes[&session.link].attached_count -=
            usize::from(session.state == SessionState::Attached);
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
