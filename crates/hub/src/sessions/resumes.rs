//! Continues an epoch on a new link or at a new primary, without a signature or a round.
//!
//! The join has proved the process, and the group stores which process has the latest epoch. So a
//! resume writes nothing. Any case that needs more than that comparison is left to a login.
//! journal/node-sessions.md has the measurements.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::session::{LoginReply, Resume, Verdict};
use zoweave_protocol::{AgentId, Attachment, InvitationId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, FairQueue, Job};

use super::Sessions;
use super::epochs::{Session, SessionState};
use super::limits::Charge;
use super::nodes::NodeLink;
use super::reports::BatchWaiter;
use super::verdict::{Freshness, PresentedState, check_freshness};
use crate::Context;
use crate::views::Views;
use crate::witness::Witness;

pub(super) const RESUMING: Job = Job("resumes");

#[derive(Default)]
pub(super) struct PendingResumes {
    queue: FairQueue<InvitationId, PendingResume>,
    /// These wait for the view, or for the catch-up on their agent.
    waiting: HashMap<AgentId, PendingResume>,
    /// Former values of `waiting`, none of them empty.
    woken: Vec<HashMap<AgentId, PendingResume>>,
}

struct PendingResume {
    resume: Resume,
    link: LinkId,
    account: InvitationId,
    _charge: Charge,
}

impl PendingResumes {
    pub fn has_due_resumes(&self) -> bool {
        !self.queue.is_empty() || !self.woken.is_empty()
    }

    pub fn wake_agent(&mut self, agent: AgentId) {
        if let Some(pending) = self.waiting.swap_remove(&agent) {
            self.queue.push(pending.account, pending);
        }
    }

    pub fn wake_all(&mut self) {
        if !self.waiting.is_empty() {
            self.woken.push(std::mem::take(&mut self.waiting));
        }
    }

    fn pop_due(&mut self) -> Option<PendingResume> {
        let Some(resumes) = self.woken.last_mut() else { return Some(self.queue.pop()?.1) };
        let (_, pending) = resumes.pop()?;
        self.woken.pop_if(|resumes| resumes.is_empty());
        Some(pending)
    }
}

impl Sessions {
    pub(super) fn enqueue_resumes(
        &mut self,
        context: &mut Context,
        link: LinkId,
        resumes: Vec<Resume>,
    ) {
        for resume in resumes {
            let Some(charge) = self.charge_link(context, link, 1) else { return };
            let account = self.nodes[&link].invitation;
            self.resumes
                .queue
                .push(account, PendingResume { resume, link, account, _charge: charge });
        }
    }

    pub(super) fn decide_resumes(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
    ) {
        while self.resumes.has_due_resumes()
            && context.io.budget.try_charge(RESUMING, Cost::of_rows(3))
            && let Some(pending) = self.resumes.pop_due()
        {
            let PendingResume { resume, link, .. } = pending;
            let Some(node) = self.nodes.get(&link).filter(|node| !node.is_leaving()) else {
                continue;
            };
            if !witness.poll_agent_current(node.home, resume.agent)
                || views.get_serving_view(node.home).is_none()
            {
                if let Some(replaced) = self.resumes.waiting.insert(resume.agent, pending) {
                    self.refuse_resume(replaced.link, replaced.resume);
                }
            } else if let Some(attachment) =
                self.check_resume(context, witness, views, link, resume)
            {
                self.start_resumed_session(context, views, link, resume, attachment);
            } else {
                self.refuse_resume(link, resume);
            }
        }
    }

    /// Returns the attachment that continues, if a login would get `Attached` and change no record.
    fn check_resume(
        &self,
        context: &Context,
        witness: &Witness,
        views: &Views,
        link: LinkId,
        Resume { number, agent, tip, state }: Resume,
    ) -> Option<Attachment> {
        let NodeLink { home, process_id, .. } = self.nodes[&link];
        let entry = witness.get_hosted_agent(context, home, agent)?;
        let last = entry.get_verified_attachment(context.hub_id)?;
        let summary = views.get_entry_summary(home, agent)?;
        let is_latest_epoch = (last.process_id, Some(last.epoch))
            == (process_id, state.attached_epoch)
            || mutation::is_removed(Rule::ResumeNeedsLatestEpoch);
        let presented =
            PresentedState { process_id, sequence_number: tip.sequence_number, node: state };
        let is_resumable = is_latest_epoch
            // A restored majority can have lost a later epoch, which only a new one outranks.
            && last.epoch.view_number >= views.get_min_trusted_number(home)
            && (entry.key_state.tip, last.sequence_number, last.fence, summary.mail_fence)
                == (tip, tip.sequence_number, state.fence, state.mail_fence)
            && last.final_version.is_none()
            && entry.is_resident_at(home)
            && check_freshness(presented, Some(last), Some(summary)) == Freshness::Current
            && self.get_session(agent).is_none_or(|session| session.is_recorded)
            && !self.is_outdated_login(agent, process_id, number)
            && !self.is_reserved_for_other_link(agent, link)
            && witness.can_serve_notice(context, home, &entry);
        is_resumable.then_some(last)
    }

    /// The reply waits for a later batch, which shows that no other primary has served the agent.
    fn start_resumed_session(
        &mut self,
        context: &mut Context,
        views: &mut Views,
        link: LinkId,
        Resume { number, agent, tip, .. }: Resume,
        attachment: Attachment,
    ) {
        let NodeLink { home, generation, .. } = self.nodes[&link];
        // An epoch that this primary has served all along needs no majority, as if its link had stayed open.
        let is_moving = self.sessions.get(&agent).is_some_and(|session| {
            (session.home, session.generation, session.attachment.epoch, session.state)
                == (home, generation, attachment.epoch, SessionState::Attached)
        });
        let session = Session {
            home,
            attachment,
            tip,
            link,
            generation,
            state: SessionState::Resuming,
            login_number: number,
            follows_other_process: false,
            is_recorded: true,
        };
        self.insert_session(agent, session);
        if !is_moving
            && !mutation::is_removed(Rule::ResumeAwaitsConfirmation)
            && let Some(batch) =
                views.require_confirmed_read(context.io.now.monotonic, (home, agent), false)
        {
            self.groups[&home].add_waiter(batch, BatchWaiter::Resume { agent, link, number });
        } else {
            self.complete_resume(context, views, agent, (link, number));
        }
    }

    pub(super) fn complete_resume(
        &mut self,
        context: &mut Context,
        views: &Views,
        agent: AgentId,
        (link, number): (LinkId, u64),
    ) {
        if let Some(session) = self.get_session(agent)
            && (session.state, session.link, session.login_number)
                == (SessionState::Resuming, link, number)
            && let Some(summary) = views.get_entry_summary(session.home, agent)
        {
            self.mark_attached(
                context,
                agent,
                Verdict::Resumed { logged_version: summary.version },
            );
        }
        self.wake_logins(agent);
    }

    fn refuse_resume(&mut self, link: LinkId, Resume { number, agent, .. }: Resume) {
        self.outgoing.replies.push(link, LoginReply { number, agent, verdict: Verdict::NeedLogin });
    }
}
