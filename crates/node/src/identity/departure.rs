//! Starts moves, and completes a move or a retirement at the group that the agent leaves.
//!
//! Nothing is signed until the new hub has accepted the node's invitation, because the event cannot
//! be taken back. The agent logs in at its new hub only after two things:
//!
//! - `t` cosigners of the old group store the event, so that group signs no further notice.
//! - The old home hub has compared the agent's state version with its record. The new hub has no
//!   record yet and would admit a stale copy. Without that verdict the agent recovers.

use std::time::Duration;

use zoweave_client::types::{ApiError, ErrorCode, MoveAgentsRequest};
use zoweave_protocol::wire::session::MAX_EVENT_COUNT;
use zoweave_protocol::{AgentId, HubId, Invitation, KeyEvent};
use zoweave_runtime::RequestId;

use super::agent::Mode;
use super::commands::build_keyring_error;
use super::planner::Action;
use super::rotation::RotationRequest;
use super::{Identity, RecoveryCause, Timer, tables};
use crate::Context;
use crate::keyring::{Change, JournalEntry};

/// Outlasts a restart of the old home hub. After it the move goes on as a recovery.
const VERDICT_TIMEOUT: Duration = Duration::from_secs(30);

/// A request that waits for the first link to its new hub.
pub(super) struct PendingMove {
    pub request: RequestId,
    moves: MoveAgentsRequest,
    invitation: Invitation,
    wait: Duration,
}

impl Identity {
    pub(super) fn request_moves(
        &mut self,
        context: &mut Context,
        request: RequestId,
        moves: MoveAgentsRequest,
        wait: Duration,
    ) {
        let invitation = match moves.request.invitation.parse::<Invitation>() {
            Ok(invitation) => invitation,
            Err(error) => {
                return self.refuse_request(
                    context,
                    request,
                    ApiError::invalid_request(error.to_string()),
                );
            }
        };
        if context.federation.get_hub(invitation.hub).is_none() {
            let message =
                format!("the invitation's hub {} is not in the federation", invitation.hub);
            return self.refuse_request(context, request, ApiError::invalid_request(message));
        }
        if self.secrets.list_secrets().next().is_none() {
            let error = self.build_secret_error();
            return self.refuse_request(context, request, error);
        }
        self.links.set_invitation(invitation.clone(), context.io.now.monotonic);
        self.links.connect_to_hub(invitation.hub);
        self.pending_moves.push(PendingMove { request, moves, invitation, wait });
        self.start_pending_moves(context);
    }

    pub(super) fn start_pending_moves(&mut self, context: &mut Context) {
        let is_joined =
            |pending: &mut PendingMove| self.links.get_first_link(pending.invitation.hub).is_some();
        for pending in self.pending_moves.extract_if(.., is_joined).collect::<Vec<_>>() {
            let PendingMove { request, moves, invitation, wait } = pending;
            let hub = invitation.hub;
            let mut entries = vec![JournalEntry::Invitation(invitation)];
            entries.extend(moves.all.then_some(JournalEntry::DefaultHub(hub)));
            if let Err(error) = self.secrets.record_entries(&entries) {
                self.refuse_request(context, request, build_keyring_error(error));
                continue;
            }
            if moves.all {
                self.set_default_hub(hub);
                self.discover_agents(context);
            }
            let (change, may_bypass_hub) = (Some(Change::Move(hub)), moves.request.without_old_hub);
            let rotation = RotationRequest { is_emergency: false, change, may_bypass_hub };
            let names = self.select_names(moves.agents, moves.all);
            let goals =
                names.iter().map(|name| self.start_rotation(context, name, rotation)).collect();
            self.wait_for_agents(context, request, goals, wait);
        }
    }

    /// A dial to `hub` has failed.
    pub(super) fn fail_pending_moves(&mut self, context: &mut Context, hub: HubId) {
        for pending in self
            .pending_moves
            .extract_if(.., |pending| pending.invitation.hub == hub)
            .collect::<Vec<_>>()
        {
            let reason = self.links.get_last_error(hub).unwrap_or_default();
            let message = format!("cannot join the new home hub, so no agent moved: {reason}");
            self.refuse_request(
                context,
                pending.request,
                ApiError::new(ErrorCode::Unavailable, message),
            );
        }
    }

    /// A backup can name a hub that the agent has left and that was then removed. The hub that the
    /// agent moved to has the rest of the log. Without a journal, that is the hub that listed it.
    pub(super) fn select_login_hub(&self, context: &Context, id: AgentId) -> HubId {
        let agent = &self.agents[&id];
        if agent.stored.departure.is_some()
            || context.federation.get_hub(agent.login_hub()).is_some()
        {
            return agent.login_hub();
        }
        let lacks_events =
            agent.recovery.as_ref().is_some_and(|recovery| !recovery.is_log_complete);
        let default_hub = lacks_events.then_some(self.default_hub);
        self.secrets.find_lost_move(agent).or(default_hub).unwrap_or(agent.login_hub())
    }

    pub(super) fn plan_departure(&mut self, context: &mut Context, id: AgentId) -> Option<Action> {
        let agent = &mut self.agents[&id];
        let departure = agent.stored.departure?;
        let is_stored = agent.may_sign || context.federation.get_group(departure.hub).is_none();
        if !is_stored {
            self.cosigners.show_tip(context, agent);
        }
        if departure.needs_verdict {
            self.timers
                .set_if_earlier(Timer::Departure(id), context.io.now.monotonic + VERDICT_TIMEOUT);
            return self.prepare_attach(id).map(Action::LogIn);
        }
        if is_stored {
            agent.stored.departure = None;
            agent.save(&mut context.io.store);
            // Later events would be at the new group, which the old one cannot speak for.
            agent.may_sign = false;
            agent.first_requested_event = Some(0);
            self.detach_agent(context, id);
            self.check_waiters(context, id);
        }
        None
    }

    /// Stores a page of the old hub's receipts. Only that hub has them, and a KERI validator needs
    /// one for every event.
    pub(super) fn handle_release(
        &mut self,
        context: &mut Context,
        id: AgentId,
        events: &[KeyEvent],
    ) {
        let store = &mut context.io.store;
        for event in events {
            let stored = tables::read_event(store, id, event.sequence_number());
            if let Some(merged) = stored.and_then(|stored| stored.merge_attachments(event)) {
                tables::write_event(store, &merged);
            }
        }
        let stored = &mut self.agents[&id].stored;
        let Some(departure) = &mut stored.departure else { return };
        departure.receipt_count += MAX_EVENT_COUNT as u32;
        self.timers.cancel(&Timer::Departure(id));
        if departure.receipt_count >= stored.key_state.tip.sequence_number
            || stored.key_state.is_retired()
        {
            self.settle_departure(context, id, None);
        }
    }

    /// Stores the old hub's verdict, or its absence. `cause` is set unless the hub released the agent.
    pub(super) fn settle_departure(
        &mut self,
        context: &mut Context,
        id: AgentId,
        cause: Option<RecoveryCause>,
    ) {
        self.timers.cancel(&Timer::Departure(id));
        let agent = &mut self.agents[&id];
        let Some(departure) =
            agent.stored.departure.as_mut().filter(|departure| departure.needs_verdict)
        else {
            return;
        };
        departure.needs_verdict = false;
        if let Some(cause) = cause
            && agent.stored.mode == Mode::Active
            && !agent.key_state().is_retired()
        {
            agent.stored.mode = Mode::MustRecover(cause);
            agent.begin_recovery(cause);
        }
        agent.save(&mut context.io.store);
        self.due_agents.push_back(id);
    }
}
