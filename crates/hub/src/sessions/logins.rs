//! Decides the verdict of verified logins.
//!
//! A login that cannot be decided yet waits, and is decided again from the start whenever something
//! changes for its agent. Its verdict therefore always reflects one consistent state.

use std::time::Duration;

use zoweave_protocol::wire::session::{
    CloneKey, Intent, Login, LoginRefusal, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::{AgentId, Tip};

use super::intake::PendingLogin;
use super::verdict::{Freshness, PresentedState, check_freshness};
use super::{MAX_BATCH_LOGIN_COUNT, Sessions, Timer};
use crate::Context;
use crate::witness::{AgentEntry, Witness};

/// How long other logins wait for the rotation of a process that was told that it may recover.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Sessions {
    pub(super) fn decide_logins(&mut self, context: &mut Context, witness: &mut Witness) {
        for _ in 0..MAX_BATCH_LOGIN_COUNT {
            let Some(agent) = self.due_agents.pop_front() else { break };
            let Some(mut logins) = self.waiting_logins.get_mut(&agent).map(std::mem::take) else {
                continue;
            };
            logins.retain_mut(|pending| {
                self.accepts_logins(pending.link)
                    && self.try_answer_login(context, witness, pending).is_none()
            });
            if logins.is_empty() {
                self.waiting_logins.swap_remove(&agent);
            } else {
                self.waiting_logins[&agent] = logins;
            }
        }
        if self.waiting_logins.is_empty() && self.waiting_logins.capacity() > MAX_BATCH_LOGIN_COUNT
        {
            (self.waiting_logins, self.due_agents) = Default::default();
        }
    }

    pub(super) fn wake_logins(&mut self, agent: AgentId) {
        if self.waiting_logins.contains_key(&agent) {
            self.due_agents.push_back(agent);
        }
    }

    pub(super) fn handle_witnessed_tip(&mut self, agent: AgentId, tip: Tip) {
        for pending in self.waiting_logins.get_mut(&agent).into_iter().flatten() {
            pending.is_tip_witnessed |= pending.login.tip == tip;
        }
        self.wake_logins(agent);
    }

    pub(super) fn end_reservation(&mut self, agent: AgentId) {
        if self.reservations.swap_remove(&agent).is_some() {
            self.timers.cancel(&Timer::Reservation(agent));
        }
        self.wake_logins(agent);
    }

    /// Returns `None` if the login must wait.
    fn try_answer_login(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        pending: &mut PendingLogin,
    ) -> Option<()> {
        let Login { agent, tip, .. } = pending.login;
        let is_current = witness.poll_agent_current(context.hub_id, agent);
        let entry = witness.get_hosted_agent(context, context.hub_id, agent);
        let may_be_duplicitous = entry.as_ref().is_none_or(|entry| entry.is_duplicitous);
        let evidence = may_be_duplicitous.then(|| witness.get_evidence(context, agent)).flatten();
        let verdict = match (evidence, entry) {
            (Some(evidence), _) => Verdict::Duplicitous(Box::new(evidence)),
            // A hub that cosigned for a moved agent has its log, but not the receipts in these pages.
            _ if let Some(first_sequence_number) = pending.next_event
                && pending.is_paging =>
            {
                Verdict::NeedEvents { first_sequence_number }
            }
            (_, Some(entry)) if entry.key_state.tip == tip => {
                return self.try_answer_current_login(context, witness, pending, &entry);
            }
            (_, Some(entry)) if witness.contains_tip(context, agent, tip) => {
                self.decide_stale_login(context, witness, pending, &entry)?
            }
            (_, entry) => {
                // The catch-up will probably bring the events, from fewer peers than the nodes are.
                is_current.then_some(())?;
                let log_length = entry.map_or(0, |entry| entry.key_state.tip.sequence_number + 1);
                // A log that is not longer conflicts with the hub's, anywhere from the inception on.
                let first_unknown = if tip.sequence_number >= log_length { log_length } else { 0 };
                match pending.next_event.unwrap_or(first_unknown) {
                    next_event if next_event > tip.sequence_number => {
                        Verdict::Refused(LoginRefusal::InvalidEvents)
                    }
                    first_sequence_number => Verdict::NeedEvents { first_sequence_number },
                }
            }
        };
        self.send_verdict(pending, verdict);
        Some(())
    }

    /// The hub's log extends the login's. Even a recovering hub knows that much.
    fn decide_stale_login(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        pending: &mut PendingLogin,
        entry: &AgentEntry,
    ) -> Option<Verdict> {
        let Login { agent, tip, proof, .. } = pending.login;
        let mut events =
            witness.read_log(context, agent, tip.sequence_number, 1 + MAX_EVENT_COUNT).into_iter();
        if events.next().is_some_and(|event| event.signing_key() == proof.signing_key) {
            self.detect_clone(context, pending, entry, CloneKey::Revoked)?;
        }
        let is_superseded = self.get_last_attachment(entry).is_some_and(|last| {
            last.process_id != pending.process_id && last.sequence_number > tip.sequence_number
        });
        let events = events.collect();
        Some(Verdict::StaleLog { events, hub_tip: entry.key_state.tip, is_superseded })
    }

    /// The login's tip is the hub's.
    fn try_answer_current_login(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        pending: &mut PendingLogin,
        entry: &AgentEntry,
    ) -> Option<()> {
        let agent = pending.login.agent;
        if pending.login.proof.signing_key != entry.key_state.signing_key {
            self.send_verdict(pending, Verdict::Refused(LoginRefusal::InvalidProof));
            return Some(());
        }
        witness.poll_agent_current(context.hub_id, agent).then_some(())?;
        if self.is_outdated_login(pending) {
            self.send_verdict(pending, Verdict::Retry);
            return Some(());
        }
        if self.is_reserved_for_other_link(pending) {
            return None;
        }
        let has_left = has_left_hub(context, entry);
        let is_in_use = pending.login.intent != Intent::TakeOver
            && self.detect_clone(context, pending, entry, CloneKey::Current)?;
        self.require_running_process(pending, self.get_last_attachment(entry))?;
        let verdict = match pending.login.intent {
            _ if is_in_use => Verdict::InUse,
            Intent::Inquire | Intent::TakeOver if has_left => {
                Verdict::Refused(LoginRefusal::WrongHub)
            }
            Intent::Inquire | Intent::TakeOver => self.decide_inquiry(context, witness, pending)?,
            Intent::Attach { fence, version, ref registration, first_receipt } => {
                let (process_id, sequence_number) =
                    (pending.process_id, pending.login.tip.sequence_number);
                let presented = PresentedState { process_id, sequence_number, fence, version };
                match self.check_presented_state(context, entry, presented) {
                    Freshness::Stale => Verdict::StaleState,
                    Freshness::Unconfirmed => Verdict::Unconfirmed,
                    Freshness::Current if has_left => {
                        require_witnessed_tip(context, witness, pending)?;
                        let events =
                            witness.read_log(context, agent, first_receipt, MAX_EVENT_COUNT);
                        Verdict::Released { events }
                    }
                    Freshness::Current => {
                        if !self.try_resume_session(context, witness, pending, presented) {
                            self.start_session(
                                context,
                                witness,
                                (pending, entry),
                                presented,
                                registration,
                            );
                        }
                        return Some(());
                    }
                }
            }
        };
        self.send_verdict(pending, verdict);
        Some(())
    }

    fn check_presented_state(
        &self,
        context: &Context,
        entry: &AgentEntry,
        presented: PresentedState,
    ) -> Freshness {
        let last = self.get_last_attachment(entry);
        let is_after_move =
            last.is_some_and(|last| last.epoch.move_count >= entry.key_state.move_count);
        // The hub that an agent leaves checks the epochs before the move.
        let last = last.filter(|_| is_after_move || has_left_hub(context, entry));
        let has_attached_elsewhere = is_after_move && entry.key_state.home_hub != context.hub_id;
        match check_freshness(presented, last) {
            // The node has attached at its new hub, and no longer remembers that.
            Freshness::Unconfirmed if has_attached_elsewhere => Freshness::Stale,
            freshness => freshness,
        }
    }

    fn is_reserved_for_other_link(&self, pending: &PendingLogin) -> bool {
        let reservation = self.reservations.get(&pending.login.agent);
        reservation.is_some_and(|&link| link != pending.link && self.accepts_logins(link))
    }

    /// The node will sign the next event, so `t` cosigners must store this one first.
    fn decide_inquiry(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        pending: &PendingLogin,
    ) -> Option<Verdict> {
        let agent = pending.login.agent;
        require_witnessed_tip(context, witness, pending)?;
        self.reservations.insert(agent, pending.link);
        self.timers.set(Timer::Reservation(agent), context.io.now.monotonic + RESERVATION_TIMEOUT);
        Some(Verdict::Available)
    }

    /// Whether the same process has since attached through a later login, on another link.
    fn is_outdated_login(&self, pending: &PendingLogin) -> bool {
        self.sessions.get(&pending.login.agent).is_some_and(|session| {
            session.attachment.process_id == pending.process_id
                && session.login_number > pending.login.number
        })
    }
}

fn has_left_hub(context: &Context, entry: &AgentEntry) -> bool {
    entry.key_state.is_retired() || entry.key_state.home_hub != context.hub_id
}

/// Starts a round and returns `None`, unless one has stored the login's tip since it arrived.
fn require_witnessed_tip(
    context: &mut Context,
    witness: &mut Witness,
    pending: &PendingLogin,
) -> Option<()> {
    if !pending.is_tip_witnessed {
        witness.request_notice(context, context.hub_id, pending.login.agent);
    }
    pending.is_tip_witnessed.then_some(())
}
