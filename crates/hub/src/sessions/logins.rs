//! Decides the verdict of verified logins.
//!
//! A login that cannot be decided yet waits, and is decided again from the start whenever something
//! changes for its agent. Its verdict therefore always reflects one consistent state.

use std::time::Duration;

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::session_log::SessionEntry;
use zoweave_protocol::wire::session::{
    CloneKey, Intent, Login, LoginRefusal, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::{AgentId, AgentRecord, Epoch, HubId, ProcessId, Registration, Tip};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Cost;

use super::intake::PendingLogin;
use super::verdict::{Freshness, PresentedState, check_freshness};
use super::{LOGIN_VERDICTS, Sessions, Timer};
use crate::Context;
use crate::views::Views;
use crate::witness::{AgentEntry, Witness};

/// How long other logins wait for the rotation of a process that was told that it may recover.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(2);

impl Sessions {
    pub(super) fn decide_logins(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
    ) {
        while (self.due_index > 0 || !self.due_agents.is_empty())
            && context.io.budget.try_charge(LOGIN_VERDICTS, Cost::of_rows(4))
            && let Some(agent) = self.pop_due_agent()
        {
            let Some(mut logins) = self.waiting_logins.get_mut(&agent).map(std::mem::take) else {
                continue;
            };
            logins.retain_mut(|pending| {
                self.accepts_logins(pending.link)
                    && self.try_answer_login(context, witness, views, pending).is_none()
            });
            if logins.is_empty() {
                self.waiting_logins.swap_remove(&agent);
            } else {
                self.waiting_logins[&agent] = logins;
            }
        }
        if self.waiting_logins.is_empty() {
            (self.waiting_logins, self.due_agents, self.due_index) = Default::default();
        }
    }

    /// A removal moves the last entry of `waiting_logins`, so the descending index skips none.
    fn pop_due_agent(&mut self) -> Option<AgentId> {
        self.due_agents.pop_front().or_else(|| {
            self.due_index = self.due_index.min(self.waiting_logins.len()).checked_sub(1)?;
            Some(*self.waiting_logins.get_index(self.due_index)?.0)
        })
    }

    pub(super) fn wake_all_logins(&mut self) {
        self.due_index = self.waiting_logins.len();
        self.resumes.wake_all();
    }

    pub(super) fn wake_logins(&mut self, agent: AgentId) {
        if self.waiting_logins.contains_key(&agent) {
            self.due_agents.push_back(agent);
        }
    }

    pub(super) fn handle_witnessed_tip(&mut self, agent: AgentId, tip: Tip) {
        for pending in self.waiting_logins.get_mut(&agent).into_iter().flatten() {
            pending.is_tip_witnessed |=
                pending.login.tip == tip || pending.login.intent == Intent::PrepareMove;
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
        views: &mut Views,
        pending: &mut PendingLogin,
    ) -> Option<()> {
        let Login { agent, tip, .. } = pending.login;
        let generation = self.nodes[&pending.link].generation;
        if std::mem::replace(&mut pending.generation, generation) != generation {
            (pending.is_entry_appended, pending.liveness_probe_number) = (false, None);
        }
        let is_current = witness.poll_agent_current(pending.home, agent);
        let entry = witness.get_hosted_agent(context, pending.home, agent);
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
            (_, Some(_)) if pending.login.intent == Intent::PrepareMove => {
                require_witnessed_tip(context, witness, pending)?;
                Verdict::Available
            }
            (_, Some(entry)) if matches!(pending.login.intent, Intent::Enroll { .. }) => {
                is_current.then_some(())?;
                decide_enrollment(context, witness, pending, &entry)?
            }
            (_, Some(entry)) if entry.key_state.tip == tip => {
                return self.try_answer_current_login(context, witness, views, pending, &entry);
            }
            (_, Some(entry)) if witness.contains_tip(context, agent, tip) => {
                self.decide_stale_login(context, witness, pending, &entry)?
            }
            // An acting primary could not add this agent, which therefore waits for the home hub.
            (_, None) if pending.home != context.hub_id => return None,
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
        let attached_epoch = match pending.login.intent {
            Intent::Attach { state, .. } => state.attached_epoch,
            Intent::Inquire | Intent::TakeOver | Intent::PrepareMove | Intent::Enroll { .. } => {
                None
            }
        };
        // A restore of this hub can bring back an unacknowledged attachment of an earlier process.
        let is_superseded = entry.attachment().is_some_and(|last| {
            last.process_id != pending.process_id
                && last.sequence_number > tip.sequence_number
                && Some(last.epoch) > attached_epoch
        });
        let events = events.collect();
        Some(Verdict::StaleLog { events, hub_tip: entry.key_state.tip, is_superseded })
    }

    /// The login's tip is the hub's.
    fn try_answer_current_login(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
        pending: &mut PendingLogin,
        entry: &AgentEntry,
    ) -> Option<()> {
        let agent = pending.login.agent;
        if pending.login.proof.signing_key != entry.key_state.signing_key {
            self.send_verdict(pending, Verdict::Refused(LoginRefusal::InvalidProof));
            return Some(());
        }
        witness.poll_agent_current(pending.home, agent).then_some(())?;
        views.get_serving_view(pending.home)?;
        if self.is_outdated_login(agent, pending.process_id, pending.login.number) {
            self.send_verdict(pending, Verdict::Retry);
            return Some(());
        }
        if self.is_reserved_for_other_link(agent, pending.link) {
            return None;
        }
        let has_left = has_left_group(pending.home, entry);
        // A login whose key may be revoked gets no epoch, and displaces no other process.
        if matches!(pending.login.intent, Intent::Attach { .. })
            && !has_left
            && lacks_owner_proof(witness, pending, entry)
        {
            self.send_verdict(pending, Verdict::NeedOwnerProof);
            return Some(());
        }
        let is_in_use = pending.login.intent != Intent::TakeOver
            && self.detect_clone(context, pending, entry, CloneKey::Current)?;
        self.require_running_process(pending, entry.attachment())?;
        let verdict = match pending.login.intent {
            _ if is_in_use => Verdict::InUse,
            Intent::Inquire | Intent::TakeOver if has_left => {
                Verdict::Refused(LoginRefusal::WrongHub)
            }
            Intent::Inquire | Intent::TakeOver => self.decide_inquiry(context, witness, pending)?,
            Intent::PrepareMove | Intent::Enroll { .. } => {
                unreachable!("try_answer_login has answered this intent")
            }
            Intent::Attach { .. } => {
                return self.try_attach(context, witness, views, pending, entry);
            }
        };
        self.send_verdict(pending, verdict);
        Some(())
    }

    /// No other process contests the agent. Returns `None` if the login must wait.
    fn try_attach(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        views: &mut Views,
        pending: &mut PendingLogin,
        entry: &AgentEntry,
    ) -> Option<()> {
        let PendingLogin { home, process_id, login: Login { agent, tip, .. }, .. } = *pending;
        witness.record_key_proof(home, entry);
        if let Intent::Attach { notice, .. } = &mut pending.login.intent
            && let Some(notice) = notice.take().filter(|notice| notice.agent == agent)
        {
            witness.merge_notice(context, home, *notice);
        }
        let Intent::Attach { state: node, entry: node_entry, registration, first_receipt, .. } =
            pending.login.intent.clone()
        else {
            unreachable!("the caller has matched the intent")
        };
        let presented = PresentedState { process_id, sequence_number: tip.sequence_number, node };
        // What the group has from before the agent's latest arrival lacks the time in between.
        let has_left = has_left_group(home, entry);
        let has_moved_away = entry.key_state.home_hub != home;
        let move_count = entry.key_state.move_count.saturating_sub(has_moved_away.into());
        let is_relevant = |epoch: Epoch| epoch.move_count >= move_count;
        let last = entry.attachment().filter(|last| is_relevant(last.epoch));
        let summary = views.get_entry_summary(home, agent);
        let min_trusted_number = views.get_min_trusted_number(home);
        let has_lost_attach =
            presented.may_follow_lost_attach((last, summary), move_count, min_trusted_number);
        let is_entry_relevant = !has_lost_attach
            && (last.is_some()
                || summary.is_some_and(|summary| is_relevant(summary.version.epoch))
                || mutation::is_removed(Rule::EntryFromBeforeMoveIsIgnored));
        // Any entry can show that the node is behind.
        let summary = summary.filter(|summary| is_entry_relevant || node.version < summary.version);
        let has_attached_elsewhere = has_moved_away
            && last.is_some_and(|last| last.epoch.move_count >= entry.key_state.move_count);
        // A crash after the round must find an entry. That also needs the node's mail fence, since
        // the node reports no message that fails under it.
        let needs_entry = (last.is_none()
            || summary.is_none_or(|summary| summary.mail_fence < node.mail_fence))
            && !mutation::is_removed(Rule::EntryPrecedesAttachRound);
        let freshness = match check_freshness(presented, last, summary) {
            Freshness::Current if has_lost_attach && node.is_recovering => Freshness::NeedsImport,
            Freshness::Current if has_lost_attach => Freshness::Unconfirmed,
            freshness => freshness,
        };
        let verdict = match (freshness, node_entry) {
            _ if has_attached_elsewhere => Verdict::StaleState,
            (Freshness::Stale, _) => Verdict::StaleState,
            (Freshness::Unconfirmed, _) => Verdict::Unconfirmed,
            (Freshness::NeedsImport, _) => {
                let deliveries = self.deliveries.list_deliveries(agent);
                let mut logged = (views.read_entry(context, home, agent))
                    .map(|entry| SessionEntry { deliveries, ..entry });
                if let Some(logged) = logged.as_mut().filter(|_| !is_entry_relevant) {
                    logged.mail_fence = node.fence;
                }
                let claim_count = logged.as_ref().map_or(0, |logged| logged.claims.len());
                context.io.budget.charge(LOGIN_VERDICTS, Cost::of_rows(claim_count));
                // Otherwise the copy that it displaced would not be superseded, and would recover too.
                self.reserve_agent(context, pending);
                Verdict::ImportEntry(logged.map(Box::new))
            }
            (Freshness::Current, _) if has_left => {
                require_witnessed_tip(context, witness, pending)?;
                let events = witness.read_log(context, agent, first_receipt, MAX_EVENT_COUNT);
                Verdict::Released { events }
            }
            (Freshness::Current, None) if needs_entry => Verdict::NeedEntry,
            (Freshness::Current, node_entry) => {
                let new_entry = (node_entry.filter(|_| needs_entry))
                    .map(|entry| SessionEntry { version: node.version, ..*entry });
                self.require_confirmed_entry(context, views, pending, new_entry)?;
                // A moved session continues as if its link had stayed open, so it needs no majority.
                if !self.try_move_session(context, witness, pending, presented) {
                    let (number, login) =
                        (views.get_serving_view(home)?.number, (&*pending, entry));
                    self.start_session(context, witness, number, login, presented, &registration);
                    self.hold_attach(context, views, (home, agent));
                }
                self.end_reservation(agent);
                self.complete_attaches(context, views);
                return Some(());
            }
        };
        match verdict {
            Verdict::Unconfirmed | Verdict::ImportEntry(_) => {
                self.send_confirmed_verdict(context, views, pending, verdict)
            }
            _ => self.send_verdict(pending, verdict),
        }
        Some(())
    }

    pub(super) fn is_reserved_for_other_link(&self, agent: AgentId, own_link: LinkId) -> bool {
        let reservation = self.reservations.get(&agent);
        reservation.is_some_and(|&(link, _)| link != own_link && self.accepts_logins(link))
    }

    /// The node will sign the next event, so `t` cosigners must store this one first.
    fn decide_inquiry(
        &mut self,
        context: &mut Context,
        witness: &mut Witness,
        pending: &PendingLogin,
    ) -> Option<Verdict> {
        require_witnessed_tip(context, witness, pending)?;
        self.reserve_agent(context, pending);
        Some(Verdict::Available)
    }

    fn reserve_agent(&mut self, context: &Context, pending: &PendingLogin) {
        let agent = pending.login.agent;
        self.reservations.insert(agent, (pending.link, pending.login.tip));
        self.timers.set(Timer::Reservation(agent), context.io.now.monotonic + RESERVATION_TIMEOUT);
    }

    /// Whether the same process has since attached through a later login, on another link.
    pub(super) fn is_outdated_login(
        &self,
        agent: AgentId,
        process_id: ProcessId,
        number: u64,
    ) -> bool {
        self.get_session(agent).is_some_and(|session| {
            session.attachment.process_id == process_id && session.login_number > number
        })
    }
}

/// The primary decides the agent's login. So an enrollment counts as one only if the agent has never attached,
/// or if the primary has attached the same process with the same tip. Returns `None` until the round completes.
fn decide_enrollment(
    context: &mut Context,
    witness: &mut Witness,
    pending: &mut PendingLogin,
    entry: &AgentEntry,
) -> Option<Verdict> {
    let (home, Login { agent, tip, proof, .. }) = (pending.home, &pending.login);
    let Intent::Enroll { registration, .. } = &pending.login.intent else {
        unreachable!("the caller has matched the intent")
    };
    if home != context.hub_id || has_left_group(home, entry) {
        return Some(Verdict::Refused(LoginRefusal::WrongHub));
    } else if (*tip, proof.signing_key) != (entry.key_state.tip, entry.key_state.signing_key) {
        return Some(Verdict::Retry);
    } else if lacks_owner_proof(witness, pending, entry) {
        return Some(Verdict::NeedOwnerProof);
    }
    let is_new = tip.sequence_number == 0 && entry.attachment().is_none();
    let attachment = entry.attachment().filter(|last| last.process_id == pending.process_id);
    if (is_new || attachment.is_some()) && !std::mem::replace(&mut pending.is_enrolled, true) {
        let registration = select_new_registration(entry, registration);
        let record = AgentRecord { attachment: None, registration };
        match attachment.is_none_or(|last| last.sequence_number == tip.sequence_number) {
            true => witness.record_login(context, home, *agent, record),
            false => witness.propose_record(context, home, *agent, record),
        }
        pending.is_tip_witnessed = false;
    }
    require_witnessed_tip(context, witness, pending)?;
    Some(Verdict::Available)
}

/// One registration per key, so that the thief of a signing key cannot hide the agent from its owner's list.
pub(super) fn select_new_registration(
    entry: &AgentEntry,
    registration: &Registration,
) -> Option<Registration> {
    let registered = entry.record.registration.as_ref().map(|known| known.sequence_number);
    let number = registration.sequence_number;
    (Some(number) > registered && number == entry.key_state.tip.sequence_number)
        .then(|| registration.clone())
}

fn lacks_owner_proof(witness: &Witness, pending: &PendingLogin, entry: &AgentEntry) -> bool {
    witness.needs_owner_proof(pending.home, entry)
        && (pending.login.owner_proof())
            .is_none_or(|proof| !entry.key_state.is_next_rotation_key(proof.signing_key))
}

fn has_left_group(home: HubId, entry: &AgentEntry) -> bool {
    entry.key_state.is_retired() || entry.key_state.home_hub != home
}

/// Starts a round and returns `None`, unless one has stored the login's tip since it arrived.
fn require_witnessed_tip(
    context: &mut Context,
    witness: &mut Witness,
    pending: &PendingLogin,
) -> Option<()> {
    if !pending.is_tip_witnessed {
        witness.request_notice(context, pending.home, pending.login.agent);
    }
    pending.is_tip_witnessed.then_some(())
}
