//! Sends logins, and matches the hub's replies to them.

use std::time::Duration;

use zoweave_protocol::session_log::SessionEntry;
use zoweave_protocol::wire::session::{
    Intent, KeyProof, LinkBatches, Login, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::wire::{SessionFrame, split_into_batches};
use zoweave_protocol::{AgentId, SigningKey, Tip, parallel};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Spacing;

use super::{Obstacle, Priority, SentLogin, Sessions, State, Timer};
use crate::identity::keys::{Controller, Keys};
use crate::identity::owner_proofs::OwnerProofState;
use crate::links::{JoinedLink, Links};
use crate::{Context, Event};

/// A hub holds a login while it recovers or lacks a quorum, so the repetition is only a safeguard.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(30);
/// Follows a refusal, an invalid verdict, and each verdict in the state `needs_secret`.
pub const LOGIN_RETRY_DELAY: Duration = Duration::from_secs(5);

/// A login without its proof.
pub struct LoginDraft {
    pub id: AgentId,
    link: JoinedLink,
    tip: Tip,
    intent: Intent,
    key: SigningKey,
    /// The first event that the home hub has asked an enrollment for.
    first_event: Option<u32>,
    /// Signs the owner proof of an attach.
    pub owner_key: Option<SigningKey>,
    /// Applies without an `owner_key`.
    pub owner_proof: Option<KeyProof>,
}

impl LoginDraft {
    pub fn for_enrollment(
        link: JoinedLink,
        controller: &Controller,
        first_event: Option<u32>,
    ) -> Self {
        let registration = controller.registration().clone();
        Self {
            id: controller.id(),
            link,
            tip: controller.tip(),
            intent: Intent::Enroll { registration, owner_proof: None },
            key: controller.signing_key().clone(),
            first_event,
            owner_key: None,
            owner_proof: None,
        }
    }

    pub fn is_attach(&self) -> bool {
        matches!(self.intent, Intent::Attach { .. })
    }
}

impl Sessions {
    pub fn draft_attach(&self, links: &Links, controller: &Controller) -> Option<LoginDraft> {
        let id = controller.id();
        let collected_entry = self.collected_entries.get(&id).cloned().flatten();
        let is_new = controller.tip().sequence_number == 0 && !controller.is_tip_acknowledged();
        let notice =
            self[id].get_last_notice(controller.tip()).filter(|_| self[id].is_awaiting_notice());
        let intent = Intent::Attach {
            state: self.describe_state(controller),
            entry: collected_entry.or(is_new.then(SessionEntry::default)).map(Box::new),
            registration: controller.registration().clone(),
            first_receipt: controller.departure().map_or(0, |departure| departure.receipt_count),
            notice: notice.cloned().map(Box::new),
            owner_proof: None,
        };
        self.draft_login(links, id, controller.tip(), intent, controller.signing_key().clone())
    }

    /// Returns `None` unless the agent is detached and has a link.
    pub fn find_login_link(&self, links: &Links, id: AgentId) -> Option<JoinedLink> {
        links.get_joined_link(self[id].slot.filter(|_| matches!(self[id].state, State::Detached))?)
    }

    pub fn draft_login(
        &self,
        links: &Links,
        id: AgentId,
        tip: Tip,
        intent: Intent,
        key: SigningKey,
    ) -> Option<LoginDraft> {
        let link = self.find_login_link(links, id)?;
        Some(LoginDraft {
            first_event: None,
            id,
            link,
            tip,
            intent,
            key,
            owner_key: None,
            owner_proof: None,
        })
    }

    /// The frames wait for the commit, so they carry only durable events and versions.
    pub fn send_logins(&mut self, context: &mut Context, keys: &Keys, drafts: Vec<LoginDraft>) {
        let proofs = parallel::map(&drafts, |draft| {
            let prove_key = |key| KeyProof::new(key, draft.link.binding, draft.id, draft.tip);
            let owner_proof = draft.owner_key.as_ref().map(prove_key);
            (prove_key(&draft.key), owner_proof.or(draft.owner_proof))
        });
        let mut logins = LinkBatches::default();
        for (draft, (proof, new_owner_proof)) in drafts.into_iter().zip(proofs) {
            let LoginDraft { id, link: JoinedLink { link, .. }, tip, mut intent, .. } = draft;
            if let Intent::Attach { owner_proof, .. } | Intent::Enroll { owner_proof, .. } =
                &mut intent
            {
                *owner_proof = new_owner_proof.map(Box::new);
            }
            let number = self.allocate_login_number();
            let (session, last) = (&mut self.sessions[&id], tip.sequence_number);
            let unacknowledged = (!keys[id].is_tip_acknowledged()).then_some(last);
            let is_enrollment = matches!(intent, Intent::Enroll { .. });
            let first_event =
                if is_enrollment { draft.first_event } else { session.first_login_event.take() };
            let events = (first_event.or(unacknowledged))
                .map(|first| keys[id].read_events(&context.io.store, first..=last, MAX_EVENT_COUNT))
                .unwrap_or_default();
            if !is_enrollment {
                session.is_resumable = false;
                self.await_verdict(context, id, link, (number, tip));
            }
            logins.push(link, Login { number, agent: id, tip, intent, events, proof });
        }
        for (link, batch) in logins.drain() {
            split_into_batches(batch)
                .for_each(|batch| context.io.send(link, SessionFrame::Login(batch)));
        }
    }

    pub(super) fn await_verdict(
        &mut self,
        context: &Context,
        id: AgentId,
        link: LinkId,
        (number, tip): (u64, Tip),
    ) {
        let session = &mut self.sessions[&id];
        let is_notice_retry = session.is_awaiting_notice();
        session.state = State::LoggingIn(SentLogin { link, number, tip, is_notice_retry });
        session.login_number = number;
        self.timers.set(Timer::Login(id), context.io.now.monotonic + LOGIN_TIMEOUT);
    }

    /// Returns the login that `verdict` answers, unless a later one has replaced it.
    pub fn finish_login(
        &mut self,
        context: &mut Context,
        id: AgentId,
        link: LinkId,
        number: u64,
        verdict: &Verdict,
    ) -> Option<SentLogin> {
        let (session, now) = (self.sessions.get_mut(&id)?, context.io.now.monotonic);
        let State::LoggingIn(login) = session.state else { return None };
        if (login.link, login.number) != (link, number) {
            return None;
        }
        if !matches!(verdict, Verdict::NeedEvents { .. } | Verdict::NeedEntry | Verdict::NeedLogin)
        {
            session.interrupt_epoch();
        }
        session.is_resumable &= matches!(verdict, Verdict::Resumed { .. });
        if matches!(verdict, Verdict::NeedLogin) && session.priority == Priority::Granted {
            session.priority = Priority::Idle;
        }
        session.obstacle = match *verdict {
            Verdict::Refused(refusal) => Some(Obstacle::Refused(refusal)),
            Verdict::AwaitingNotice { epoch, follows_other_process } => {
                *session.follows_other_process.get_or_insert(false) |= follows_other_process;
                Some(Obstacle::MissingNotice { link, epoch })
            }
            _ => None,
        };
        if let Some(refusal) = session.last_refusal().filter(|_| self.refusal_log.is_due(now)) {
            self.refusal_log.record_batch(Spacing::fixed(LOGIN_RETRY_DELAY), now, 1);
            tracing::warn!(agent = %id, %refusal, "the hub refused a login");
        }
        if session.obstacle.is_some() {
            context.emit(Event::AgentStatusChanged { agent: id });
        }
        self.detach(context, id);
        Some(login)
    }

    /// Postpones the next login of a detached agent.
    pub fn delay_login(&mut self, context: &Context, id: AgentId, delay: Duration) {
        assert!(self[id].attachment().is_none(), "agent {id} is attached, and needs no login");
        self.sessions[&id].state = State::Delayed;
        self.timers.set(Timer::Login(id), context.io.now.monotonic + delay);
    }

    pub fn allocate_login_number(&mut self) -> u64 {
        self.login_count += 1;
        self.login_count
    }

    pub fn replace_owner_proof_state(
        &mut self,
        id: AgentId,
        state: OwnerProofState,
    ) -> Option<OwnerProofState> {
        self.sessions[&id].owner_proof_state.replace(state)
    }

    pub fn set_presigned_owner_proof(&mut self, id: AgentId, proof: KeyProof) {
        self.sessions[&id].presigned_owner_proof = Some(Box::new(proof));
    }

    pub fn set_first_login_event(&mut self, id: AgentId, sequence_number: u32) {
        self.sessions[&id].first_login_event = Some(sequence_number);
    }
}
