//! Sends logins, and acts on the hub's verdicts.

use std::time::Duration;

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{
    Intent, KeyProof, LinkBatches, Login, LoginReply, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::{AgentId, Epoch, Notice, NoticeError, SigningKey, Tip, key_log, parallel};
use zoweave_runtime::LinkId;

use super::agent::{Agent, Session};
use super::notices::verify_own_notice;
use super::{Identity, RecoveryCause, Timer};
use crate::links::JoinedLink;
use crate::{Context, Event};

/// A hub holds a login while it recovers or lacks a quorum, so the repetition is only a safeguard.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Follows a refusal, an invalid verdict, and each verdict in the state `needs_secret`.
pub(super) const LOGIN_RETRY_DELAY: Duration = Duration::from_secs(5);
/// Follows a notice for a federation version that the node is still fetching.
const FEDERATION_FETCH_DELAY: Duration = Duration::from_millis(100);

/// A login that is ready to be signed.
pub(super) struct LoginJob {
    id: AgentId,
    link: JoinedLink,
    tip: Tip,
    intent: Intent,
    key: SigningKey,
}

impl Identity {
    /// Returns `None` unless the agent is detached and has a link.
    pub(super) fn prepare_attach(&self, id: AgentId) -> Option<LoginJob> {
        let Agent { stored, version, .. } = &self.agents[&id];
        let registration = stored.registration.clone();
        let first_receipt = stored.departure.map_or(0, |departure| departure.receipt_count);
        let intent =
            Intent::Attach { fence: stored.fence, version: *version, registration, first_receipt };
        self.prepare_login(id, stored.key_state.tip, intent, stored.keys.signing_key.clone())
    }

    pub(super) fn prepare_login(
        &self,
        id: AgentId,
        tip: Tip,
        intent: Intent,
        key: SigningKey,
    ) -> Option<LoginJob> {
        let agent = &self.agents[&id];
        let link = self.links.get_joined_link(agent.slot?)?;
        matches!(agent.session, Session::Detached).then_some(LoginJob {
            id,
            link,
            tip,
            intent,
            key,
        })
    }

    /// The frames wait for the commit, so the hub hears only of durable events and versions.
    pub(super) fn send_logins(&mut self, context: &mut Context, jobs: Vec<LoginJob>) {
        let proofs =
            parallel::map(&jobs, |job| KeyProof::new(&job.key, job.link.binding, job.id, job.tip));
        let mut logins = LinkBatches::default();
        for (job, proof) in jobs.into_iter().zip(proofs) {
            let LoginJob { id, link: JoinedLink { link, .. }, tip, intent, .. } = job;
            let agent = &mut self.agents[&id];
            let unacknowledged = (!agent.stored.is_acknowledged).then_some(tip.sequence_number);
            let first_event = agent.first_requested_event.take().or(unacknowledged);
            let events = first_event
                .map(|first| {
                    agent.read_events(
                        &context.io.store,
                        first..=tip.sequence_number,
                        MAX_EVENT_COUNT,
                    )
                })
                .unwrap_or_default();
            self.login_count += 1;
            let number = self.login_count;
            agent.session = Session::LoggingIn { link, number };
            self.timers.set(Timer::Login(id), context.io.now.monotonic + LOGIN_TIMEOUT);
            logins.push(link, Login { number, agent: id, tip, intent, events, proof });
        }
        for (link, batch) in logins.drain() {
            context.io.send(link, SessionFrame::Login(batch));
        }
    }

    pub(super) fn handle_login_replies(
        &mut self,
        context: &mut Context,
        link: LinkId,
        replies: Vec<LoginReply>,
    ) {
        key_log::start_verification(replies.iter().flat_map(|reply| match &reply.verdict {
            Verdict::StaleLog { events, .. } => events.as_slice(),
            _ => &[],
        }));
        for LoginReply { number, agent: id, verdict } in replies {
            if self.agents.get(&id).is_some_and(|agent| agent.is_awaiting_verdict(link, number)) {
                self.handle_verdict(context, id, link, verdict);
            }
        }
    }

    /// Postpones the next login of a detached agent.
    pub(super) fn delay_login(&mut self, context: &Context, id: AgentId, delay: Duration) {
        self.agents[&id].session = Session::Delayed;
        self.timers.set(Timer::Login(id), context.io.now.monotonic + delay);
    }

    /// Returns whether the agent has no link, and the latest attempt to reach its hub failed.
    pub(super) fn is_hub_unreachable(&self, agent: &Agent) -> bool {
        agent.slot.is_none_or(|slot| {
            self.links.get_joined_link(slot).is_none()
                && self.links.get_last_error(agent.login_hub()).is_some()
        })
    }

    fn handle_verdict(
        &mut self,
        context: &mut Context,
        id: AgentId,
        link: LinkId,
        verdict: Verdict,
    ) {
        self.detach_agent(context, id);
        let agent = &mut self.agents[&id];
        agent.last_refusal = None;
        agent.is_reattaching &= matches!(verdict, Verdict::NeedEvents { .. });
        let is_departing = agent.stored.departure.is_some();
        let needs_secret = agent.recovery.as_ref().is_some_and(|recovery| recovery.needs_secret);
        // Whether the verdict changed anything that makes an immediate further login useful.
        let mut has_progress = !needs_secret;
        match verdict {
            Verdict::Attached { epoch, notice } if agent.can_attach_with(&notice) => {
                return self.handle_attach_verdict(context, id, link, epoch, notice);
            }
            Verdict::NeedEvents { first_sequence_number } => {
                agent.first_requested_event = Some(first_sequence_number);
                has_progress = true;
            }
            Verdict::Retry => {}
            Verdict::Refused(refusal) => {
                if self.next_refusal_log_at <= context.io.now.monotonic {
                    self.next_refusal_log_at = context.io.now.monotonic + LOGIN_RETRY_DELAY;
                    tracing::warn!(agent = %id, %refusal, "the hub refused a login");
                }
                agent.last_refusal = Some(refusal);
                self.check_waiters(context, id);
                has_progress = false;
            }
            Verdict::Duplicitous(evidence) => {
                has_progress = self.handle_evidence(context, id, *evidence)
            }
            Verdict::Released { events } if is_departing => {
                self.handle_release(context, id, &events)
            }
            Verdict::Available if agent.recovery.is_some() => agent.may_sign = true,
            Verdict::StaleState => self.require_recovery(context, id, RecoveryCause::Stale),
            Verdict::Unconfirmed => self.require_recovery(context, id, RecoveryCause::Unconfirmed),
            Verdict::StaleLog { .. } | Verdict::InUse if is_departing => {
                self.require_recovery(context, id, RecoveryCause::Stale);
            }
            Verdict::StaleLog { events, hub_tip, is_superseded } => {
                has_progress &= self.handle_later_events(context, id, &events, hub_tip);
                if is_superseded {
                    self.handle_superseded(context, id);
                }
            }
            Verdict::InUse => self.handle_in_use(context, id),
            Verdict::Attached { .. } | Verdict::Released { .. } | Verdict::Available => {
                has_progress = false
            }
        }
        if !has_progress {
            self.delay_login(context, id, LOGIN_RETRY_DELAY);
        }
    }

    fn handle_attach_verdict(
        &mut self,
        context: &mut Context,
        id: AgentId,
        link: LinkId,
        epoch: Epoch,
        notice: Notice,
    ) {
        match verify_own_notice(context, notice) {
            Ok(notice) => self.attach_agent(context, id, link, epoch, notice),
            Err(NoticeError::UnknownFederationVersion { .. }) => {
                self.delay_login(context, id, FEDERATION_FETCH_DELAY)
            }
            Err(error) => {
                tracing::warn!(agent = %id, %error, "the hub attached with an invalid notice");
                self.delay_login(context, id, LOGIN_RETRY_DELAY);
            }
        }
    }

    fn attach_agent(
        &mut self,
        context: &mut Context,
        id: AgentId,
        link: LinkId,
        epoch: Epoch,
        notice: Notice,
    ) {
        let agent = &mut self.agents[&id];
        if !agent.stored.is_acknowledged {
            agent.stored.is_acknowledged = true;
            agent.save(&mut context.io.store);
        }
        agent.cosigner_count = agent.cosigner_count.max(notice.certificate.cosignatures.len());
        let notice_received_at = context.io.now.monotonic;
        agent.session = Session::Attached { link, epoch, notice, notice_received_at };
        agent.was_attached = true;
        agent.may_sign = true;
        // Only an agent in `needs_secret` asks to attach during a recovery. The hub has cleared it.
        if agent.recovery.take().is_some() {
            agent.publish_state(context);
        }
        context.emit(Event::AgentAttached { agent: id });
        agent.confirm_version(context, agent.version);
        self.check_waiters(context, id);
    }
}
