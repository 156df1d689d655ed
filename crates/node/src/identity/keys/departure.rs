//! The stored progress of a move or a retirement at the group that the agent leaves.

use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::session::MAX_EVENT_COUNT;
use zoweave_protocol::{HubId, KeyEvent};

use super::{Controller, Phase, RecoveryCause, tables};
use crate::{Context, Event};

/// The tip moves or retires the agent, and the group of `hub` has yet to store it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Departure {
    pub hub: HubId,
    /// Whether `hub` has yet to check the agent's state version.
    pub needs_verdict: bool,
    /// How many leading events `hub` has returned with its receipts.
    pub receipt_count: u32,
}

impl Controller {
    pub fn departure(&self) -> Option<Departure> {
        self.stored.departure
    }

    /// Stores a page of the old hub's receipts. Only that hub has them, and a KERI validator needs
    /// one for every event.
    pub fn store_receipts(&mut self, context: &mut Context, events: &[KeyEvent]) {
        let store = &mut context.io.store;
        for event in events {
            let stored = tables::read_event(store, self.id(), event.sequence_number());
            if let Some(merged) = stored.and_then(|stored| stored.merge_attachments(event)) {
                tables::write_event(store, &merged);
            }
        }
        let Some(departure) = &mut self.stored.departure else { return };
        departure.receipt_count += MAX_EVENT_COUNT as u32;
        if departure.receipt_count >= self.tip().sequence_number || self.key_state().is_retired() {
            self.record_departure_verdict(context, None);
        }
    }

    /// `cause` is set unless the old hub released the agent, and so also after a timeout.
    pub fn record_departure_verdict(
        &mut self,
        context: &mut Context,
        cause: Option<RecoveryCause>,
    ) {
        let Some(Departure { needs_verdict: needs_verdict @ true, .. }) =
            &mut self.stored.departure
        else {
            return;
        };
        *needs_verdict = false;
        if let Some(cause) = cause
            && matches!(self.phase, Phase::Active | Phase::Recovering(_))
            && !self.must_recover()
        {
            self.begin_mandatory_recovery(cause);
        }
        self.save(&mut context.io.store);
    }

    pub fn finish_departure(&mut self, context: &mut Context) {
        self.stored.departure = None;
        self.save(&mut context.io.store);
        context.emit(Event::AgentStatusChanged { agent: self.id() });
    }
}
