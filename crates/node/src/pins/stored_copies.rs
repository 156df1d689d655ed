//! The key checks on a message that the node accepted earlier.
//!
//! Hubs push a rotation only for a limited time, so a pin alone proves nothing after a long stop or
//! a restore. It counts only together with a notice that has not expired.

use zoweave_protocol::notice::{ExpectedNotice, check_notice_age};
use zoweave_protocol::{AgentId, Notice, RotationReason, Timestamp, Tip};

use super::sender::SenderRejection;
use super::{Pins, table};
use crate::Context;

/// Whether a valid notice shows that a sender's key is not revoked.
pub enum Freshness {
    Current,
    /// This notice replaces the one with which the message was accepted.
    Renewed(Box<Notice>),
    /// Check again after [`Event::LookupFinished`](crate::Event::LookupFinished), or after a second.
    Pending,
}

impl Pins {
    /// Checks that `tip`, which a notice of `issued_at` named, is still the latest tip of `agent`.
    pub fn check_stored_copy(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        tip: Tip,
        issued_at: Timestamp,
    ) -> Result<Freshness, SenderRejection> {
        self.check_tip(context, agent, tip)?;
        self.check_pin_freshness(context, agent, tip, Some(issued_at))
    }

    /// Checks a message that `agent` will not seal again. Only an emergency rotation revokes its key,
    /// or a rotation without a valid statement, since any hub can remove that.
    pub fn check_last_copy(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        tip: Tip,
    ) -> Result<Freshness, SenderRejection> {
        let pin = self.table.get_pin(&context.io.store, agent);
        let pin = pin.ok_or(SenderRejection::UnverifiedTip { tip })?.clone();
        let pinned_tip = pin.state.tip;
        self.check_tip(context, agent, pinned_tip)?;
        let may_be_emergency = |sequence_number| {
            table::get_event(&context.io.store, agent, sequence_number)
                .and_then(|event| event.verify_statement())
                .is_none_or(|statement| statement.reason == RotationReason::Emergency)
        };
        if (tip.sequence_number + 1..=pinned_tip.sequence_number).any(may_be_emergency) {
            return Err(SenderRejection::Revoked { tip, pinned_tip });
        }
        if pin.state.is_retired() {
            return Ok(Freshness::Current);
        }
        Ok(match self.check_pin_freshness(context, agent, pinned_tip, pin.get_notice_time())? {
            Freshness::Renewed(_) => Freshness::Current,
            freshness => freshness,
        })
    }

    /// `tip` is the pinned tip, and `issued_at` the time of a verified notice for it.
    fn check_pin_freshness(
        &mut self,
        context: &mut Context,
        agent: AgentId,
        tip: Tip,
        issued_at: Option<Timestamp>,
    ) -> Result<Freshness, SenderRejection> {
        if !(self.poll_up_to_date(context, agent) && self.is_synchronized()) {
            return Ok(Freshness::Pending);
        }
        let (settings, now) = (&context.config.settings, context.io.now.wall);
        if issued_at.is_some_and(|time| check_notice_age(time, settings, now).is_ok()) {
            return Ok(Freshness::Current);
        }
        let peer = self.get_peer(context, agent).ok_or(SenderRejection::UnverifiedTip { tip })?;
        let expected = ExpectedNotice { agent, tip, home: peer.home };
        if let Some(notice) = self.get_renewed_notice(context, expected) {
            return Ok(Freshness::Renewed(Box::new(notice)));
        }
        if context.federation.get_hub(peer.home).is_none() {
            return Err(SenderRejection::HomeRemoved { home: peer.home });
        }
        self.fetch_renewal(context, expected);
        Ok(Freshness::Pending)
    }

    fn check_tip(
        &mut self,
        context: &Context,
        agent: AgentId,
        tip: Tip,
    ) -> Result<(), SenderRejection> {
        match self.table.get_tip(&context.io.store, agent) {
            _ if self.is_duplicitous(agent) => Err(SenderRejection::Duplicitous),
            Some(pinned_tip) if pinned_tip == tip => self.table.check_complete(agent),
            Some(pinned_tip) => Err(SenderRejection::Revoked { tip, pinned_tip }),
            None => Err(SenderRejection::UnverifiedTip { tip }),
        }
    }
}
