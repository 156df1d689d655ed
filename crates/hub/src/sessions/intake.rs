//! The first stage of a login: verifies its signature and merges its events, in parallel.
//!
//! Neither needs the hub to be current. After a restart, the public-key work for all logins
//! therefore overlaps with the catch-up.

use zoweave_protocol::key_log::MergeOutcome;
use zoweave_protocol::wire::LinkError;
use zoweave_protocol::wire::session::{
    KeyProof, Login, LoginRefusal, LoginReply, MAX_EVENT_COUNT, Verdict,
};
use zoweave_protocol::{Digest, HubId, InvitationId, KeyEvent, ProcessId, parallel};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Cost;

use super::limits::Charge;
use super::probes::Probe;
use super::{LOGIN_VERIFICATION, Sessions};
use crate::Context;
use crate::witness::{LogSubmission, Witness};

/// A routine event that the rate limit held back, the emergency rotation, and a change of secret.
const MAX_EMERGENCY_EVENT_COUNT: usize = 3;

pub(super) struct PendingLogin {
    pub login: Login,
    pub link: LinkId,
    /// The group that the link has joined.
    pub home: HubId,
    pub process_id: ProcessId,
    /// The link's, when the login was last examined.
    pub generation: u64,
    /// Where the node's events must continue if the hub lacks its tip.
    pub next_event: Option<u32>,
    /// Whether the login's events merged, and end before its tip.
    pub is_paging: bool,
    pub probe: Option<Probe>,
    /// The probe whose reply shows that the login's process is still running.
    pub liveness_probe_number: Option<u64>,
    /// Whether a round has stored the tip since the login arrived.
    pub is_tip_witnessed: bool,
    /// Whether the login's entry was passed to the session log.
    pub is_entry_appended: bool,
    /// Whether the record of an enrollment was proposed.
    pub is_enrolled: bool,
    pub invitation: InvitationId,
    /// The key of the node's limits. At an acting primary several invitations share one.
    account: InvitationId,
    binding: Digest,
    _charge: Charge,
}

impl Sessions {
    pub(super) fn enqueue_logins(
        &mut self,
        context: &mut Context,
        link: LinkId,
        logins: Vec<Login>,
    ) {
        for login in logins {
            if let Err(error) =
                LinkError::check_limit("events in a login", login.events.len(), MAX_EVENT_COUNT)
            {
                return context.reject_link(link, error);
            }
            let Some(charge) = self.charge_link(context, link, 1 + login.events.len()) else {
                return;
            };
            let node = &self.nodes[&link];
            let pending = PendingLogin {
                login,
                link,
                home: node.home,
                is_entry_appended: false,
                is_enrolled: false,
                process_id: node.process_id,
                generation: node.generation,
                next_event: None,
                is_paging: false,
                probe: None,
                liveness_probe_number: None,
                is_tip_witnessed: false,
                binding: node.binding,
                invitation: context
                    .links
                    .get_invitation_from(node.home, link)
                    .unwrap_or(node.invitation),
                account: node.invitation,
                _charge: charge,
            };
            self.unverified_logins
                .push((pending.account, claims_emergency(&pending.login)), pending);
        }
    }

    pub(super) fn verify_logins(&mut self, context: &mut Context, witness: &mut Witness) {
        let mut batch = Vec::new();
        while !self.unverified_logins.is_empty()
            && context.io.budget.try_charge(LOGIN_VERIFICATION, Cost::of_signatures(1))
        {
            batch.extend(self.unverified_logins.pop().map(|(_, pending)| pending));
        }
        batch.retain(|pending| self.accepts_logins(pending.link));
        let validities =
            parallel::map(&batch, |PendingLogin { login, binding, process_id, .. }| {
                let is_valid =
                    |proof: &KeyProof, binding| proof.verify(binding, login.agent, login.tip);
                is_valid(&login.proof, *binding)
                    && login.owner_proof().is_none_or(|proof| {
                        is_valid(proof, *binding)
                            || (login.tip.sequence_number == 0
                                && is_valid(proof, KeyProof::derive_process_binding(*process_id)))
                    })
            });
        let (mut submitting_logins, mut submissions) = (Vec::new(), Vec::new());
        for (mut pending, is_valid) in batch.into_iter().zip(validities) {
            if !is_valid {
                self.send_verdict(&pending, Verdict::Refused(LoginRefusal::InvalidProof));
            } else if pending.login.events.is_empty() {
                self.add_waiting_login(pending);
            } else if let Err(refusal) = self.admit_events(context, witness, &pending) {
                self.send_verdict(&pending, Verdict::Refused(refusal));
            } else {
                let (agent, events) =
                    (pending.login.agent, std::mem::take(&mut pending.login.events));
                pending.next_event =
                    events.last().map(|event| event.sequence_number().saturating_add(1));
                let creating_group = Some(pending.home);
                submissions.push(LogSubmission { agent, events, creating_group });
                submitting_logins.push(pending);
            }
        }
        if submissions.is_empty() {
            return;
        }
        for (mut pending, outcome) in
            submitting_logins.into_iter().zip(witness.merge_logs(context, submissions))
        {
            match outcome {
                Some(MergeOutcome::Invalid(_)) => {
                    self.send_verdict(&pending, Verdict::Refused(LoginRefusal::InvalidEvents));
                    continue;
                }
                // An acting primary leaves an agent that it cannot add to the home hub.
                None if pending.home == context.hub_id
                    || witness
                        .get_hosted_agent(context, pending.home, pending.login.agent)
                        .is_some() =>
                {
                    self.send_verdict(&pending, Verdict::Refused(LoginRefusal::RotationRateLimit));
                    continue;
                }
                Some(MergeOutcome::Gap { first_missing }) => {
                    pending.next_event = Some(first_missing)
                }
                _ => {
                    pending.is_paging =
                        pending.next_event <= Some(pending.login.tip.sequence_number)
                }
            }
            self.add_waiting_login(pending);
        }
    }

    pub(super) fn send_verdict(&mut self, pending: &PendingLogin, verdict: Verdict) {
        let Login { number, agent, .. } = pending.login;
        self.outgoing.replies.push(pending.link, LoginReply { number, agent, verdict });
    }

    /// Applies the rate limits to the events that the hub does not have.
    fn admit_events(
        &mut self,
        context: &mut Context,
        witness: &Witness,
        pending: &PendingLogin,
    ) -> Result<(), LoginRefusal> {
        let (login, now) = (&pending.login, context.io.now.monotonic);
        let Some(entry) = witness.get_hosted_agent(context, pending.home, login.agent) else {
            if context.io.store.is_disk_full()
                || witness.is_over_share(context, pending.home, pending.invitation)
            {
                return Err(LoginRefusal::DiskFull);
            }
            return self.limiter.admit_creation(context, pending.home, pending.account);
        };
        let stored = entry.key_state.tip.sequence_number;
        let event_count =
            login.events.iter().filter(|event| event.sequence_number() > stored).count();
        if event_count == 0
            || (event_count <= MAX_EMERGENCY_EVENT_COUNT
                && claims_emergency(login)
                && self.limiter.admit_emergency(now, login.agent))
        {
            return Ok(());
        }
        self.limiter.admit_rotations(context, pending.home, pending.account, event_count)
    }

    fn add_waiting_login(&mut self, pending: PendingLogin) {
        self.due_agents.push_back(pending.login.agent);
        let logins =
            self.waiting_logins.entry(pending.login.agent).or_insert_with(|| Vec::with_capacity(1));
        match logins.iter_mut().find(|known| known.link == pending.link) {
            Some(known) if known.login.number > pending.login.number => {}
            Some(known) => *known = pending,
            None => logins.push(pending),
        }
    }
}

fn claims_emergency(login: &Login) -> bool {
    login.events.last().is_some_and(KeyEvent::is_urgent)
}
