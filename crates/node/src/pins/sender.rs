//! The key checks on an arriving envelope (promise P2).

use bytes::Bytes;
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::credentials::CredentialsError;
use zoweave_protocol::key_log::start_verification;
use zoweave_protocol::notice::{ExpectedNotice, NoticeError, check_notice_age};
use zoweave_protocol::{
    AlertKind, Credentials, Envelope, EnvelopeHeader, HubId, KeyState, Notice, PublicKey,
    Timestamp, Tip, codec,
};
use zoweave_runtime::store::AdmissionError;

use super::table::{self, KnownNotice, Pin};
use super::{Initiator, Pins};
use crate::Context;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SenderCheck {
    /// The caller still verifies the envelope's signature, with the key given here.
    Accept(VerifiedSender),
    /// Check again after [`Event::LookupFinished`](crate::Event::LookupFinished) for the sender.
    Pending,
    /// The same envelope may pass later: a lookup has failed, or this node's clock, disk or federation
    /// file is the cause.
    Postpone(SenderRejection),
    Reject(SenderRejection),
}

/// A sender whose tip is the pinned one, and is named by a valid notice.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct VerifiedSender {
    pub signing_key: PublicKey,
    pub home: HubId,
    pub notice_issued_at: Timestamp,
    /// The encoded notice.
    pub notice: Bytes,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum SenderRejection {
    #[error(transparent)]
    Credentials(#[from] CredentialsError),
    #[error(transparent)]
    Notice(#[from] NoticeError),
    #[error("the key of sender_tip {tip} is revoked: the pinned tip is {pinned_tip}")]
    Revoked { tip: Tip, pinned_tip: Tip },
    #[error("no verified log of the sender contains sender_tip {tip}")]
    UnverifiedTip { tip: Tip },
    #[error("cannot store the sender's key events: {0}")]
    Storage(#[from] AdmissionError),
    #[error("the notice has expired, and the sender's hub {home} has left the federation")]
    HomeRemoved { home: HubId },
    #[error("the sender is retired")]
    Retired,
    #[error("the sender is duplicitous")]
    Duplicitous,
}

impl Pins {
    /// Starts verifying the logs of unknown senders on other cores, ahead of [`Pins::check_sender`].
    pub fn prepare_senders<'a>(
        &mut self,
        context: &Context,
        envelopes: impl Iterator<Item = &'a Envelope>,
    ) {
        self.prepared_credentials = HashMap::default();
        for Envelope { header, credentials, .. } in envelopes {
            if !self.prepared_credentials.contains_key(&header.sender)
                && self.table.get_tip(&context.io.store, header.sender).is_none()
                && let Ok(decoded) = Credentials::decode(credentials)
            {
                self.prepared_credentials.insert(header.sender, (credentials.clone(), decoded));
            }
        }
        start_verification(
            self.prepared_credentials.values().flat_map(|(_, decoded)| &decoded.events),
        );
    }

    /// Checks the sender's log, notice and pin. For a known sender with a known notice this takes
    /// a few map lookups and one comparison of the notice.
    pub fn check_sender(&mut self, context: &mut Context, envelope: &Envelope) -> SenderCheck {
        let sender = envelope.header.sender;
        let result = match self.recognize_credentials(context, envelope) {
            Some(verified_sender) => Ok(Some(verified_sender)),
            None => self.verify_credentials(context, envelope),
        };
        let result =
            result.and_then(|verified| self.table.check_complete(sender).map(|()| verified));
        match result {
            _ if self.is_duplicitous(sender) => SenderCheck::Reject(SenderRejection::Duplicitous),
            Err(rejection) if self.may_pass_later(context, &envelope.header, &rejection) => {
                SenderCheck::Postpone(rejection)
            }
            Err(rejection) => SenderCheck::Reject(rejection),
            Ok(Some(verified_sender)) if self.poll_up_to_date(context, sender) => {
                SenderCheck::Accept(verified_sender)
            }
            Ok(_) => SenderCheck::Pending,
        }
    }

    /// Returns the signing key of a rejected envelope's tip, if rotations have replaced it.
    /// A thief may have that key, so its signature verifies nothing that a handler may get.
    pub fn find_superseded_key(
        &mut self,
        context: &Context,
        header: &EnvelopeHeader,
    ) -> Option<PublicKey> {
        let (EnvelopeHeader { sender, sender_hub, sender_tip: tip, .. }, store) =
            (*header, &context.io.store);
        let pinned_number = self.table.get_tip(store, sender)?.sequence_number;
        let event = table::get_event(store, sender, tip.sequence_number)?;
        let is_superseded = tip.sequence_number < pinned_number
            && (event.tip(), event.home_hub()) == (tip, sender_hub)
            && !self.is_duplicitous(sender);
        is_superseded.then(|| event.signing_key())
    }

    fn may_pass_later(
        &mut self,
        context: &Context,
        header: &EnvelopeHeader,
        rejection: &SenderRejection,
    ) -> bool {
        let EnvelopeHeader { sender, sender_hub, sender_tip: tip, .. } = *header;
        let is_revoked = (self.table.get_tip(&context.io.store, sender))
            .is_some_and(|pinned| pinned != tip && pinned.sequence_number >= tip.sequence_number);
        let has_group = context.federation.get_hub(sender_hub).is_some();
        match rejection {
            _ if is_revoked => false,
            SenderRejection::Notice(error) if is_renewable(error) => has_group,
            SenderRejection::UnverifiedTip { .. } => has_group,
            SenderRejection::Notice(NoticeError::UnknownFederationVersion { .. }) => true,
            // With the pinned tip, the refused event is one that revokes it.
            SenderRejection::Storage(_) => {
                self.table.get_tip(&context.io.store, sender) != Some(tip)
            }
            _ => false,
        }
    }

    /// Recognizes credentials that start with the notice last verified for the pinned tip.
    fn recognize_credentials(
        &mut self,
        context: &Context,
        envelope: &Envelope,
    ) -> Option<VerifiedSender> {
        let EnvelopeHeader { sender, sender_hub, sender_tip, .. } = envelope.header;
        let pin = self.table.get_pin(&context.io.store, sender)?;
        let notice = pin.known_notice.as_ref()?;
        let is_known = (pin.state.tip, pin.state.home_hub) == (sender_tip, sender_hub)
            && !pin.state.is_retired()
            && notice.federation_version == context.federation.version()
            && check_notice_age(notice.issued_at, &context.config.settings, context.io.now.wall)
                .is_ok()
            && envelope.credentials.starts_with(&notice.encoded);
        is_known.then(|| VerifiedSender {
            signing_key: pin.state.signing_key,
            home: sender_hub,
            notice_issued_at: notice.issued_at,
            notice: envelope.credentials.slice(..notice.encoded.len()),
        })
    }

    /// Returns `None` while the sender's log is being fetched.
    fn verify_credentials(
        &mut self,
        context: &mut Context,
        envelope: &Envelope,
    ) -> Result<Option<VerifiedSender>, SenderRejection> {
        let EnvelopeHeader { sender: agent, sender_hub: home, sender_tip: tip, .. } =
            envelope.header;
        let Credentials { notice, events } = match self.prepared_credentials.swap_remove(&agent) {
            Some((encoded, decoded)) if encoded == envelope.credentials => decoded,
            _ => Credentials::decode(&envelope.credentials)?,
        };
        let carried_notice = codec::encode(&notice);
        let expected = ExpectedNotice { agent, tip, home };
        let notice_result = self.verify_or_renew_notice(context, notice, expected);
        // Only a valid notice creates a pin, but a rotation or a fork counts without one.
        if matches!(notice_result, Ok(Some(_)))
            || self.table.get_pin(&context.io.store, agent).is_some()
        {
            self.merge_log(context, (agent, home), &events, Initiator::Peer)?;
        }
        let Some(notice) = notice_result? else { return Ok(None) };

        let state = self.table.get_pin(&context.io.store, agent).map(|pin| pin.state.clone());
        let Some(state) = state.filter(|state| state.tip.sequence_number >= tip.sequence_number)
        else {
            let is_pending = self.fetch_log(context, agent, home, tip);
            return if is_pending { Ok(None) } else { Err(SenderRejection::UnverifiedTip { tip }) };
        };
        if state.tip != tip {
            // The answer shows whether the sender's group has lost the pinned tip.
            if self.table.get_pin(&context.io.store, agent).and_then(Pin::get_notice_time).is_none()
            {
                self.fetch_notice(context, agent, home);
            }
            return Err(self.reject_other_tip(context, &notice, state.tip));
        }
        if state.home_hub != home {
            return Err(NoticeError::HomeMismatch { actual: home, expected: state.home_hub }.into());
        }
        if state.is_retired() {
            return Err(SenderRejection::Retired);
        }

        if !envelope.credentials.starts_with(&carried_notice) {
            return Err(CredentialsError::NotCanonical.into());
        }
        let (signing_key, notice_issued_at) = (state.signing_key, notice.issued_at());
        let notice = self.store_notice(context, state, &notice);
        self.announce_notice(context, agent, home);
        Ok(Some(VerifiedSender { signing_key, home, notice_issued_at, notice }))
    }

    /// Records a verified `notice` for the tip of `state`, and returns its encoding.
    pub(super) fn store_notice(
        &mut self,
        context: &mut Context,
        state: KeyState,
        notice: &Notice,
    ) -> Bytes {
        let encoded_notice = codec::encode(notice);
        let known_notice = KnownNotice {
            encoded: encoded_notice.as_slice().into(),
            issued_at: notice.issued_at(),
            federation_version: context.federation.version(),
        };
        let max_time = context.io.now.wall + context.config.settings.max_clock_skew;
        self.update_pin(context, state, |pin| {
            pin.record_notice(known_notice.issued_at, max_time);
            pin.known_notice = Some(known_notice);
        });
        encoded_notice.into()
    }

    /// Replaces a notice that only its time makes invalid, as after a long stay in a mailbox, with
    /// the group's current one for the same tip. Returns `None` while that is being fetched.
    fn verify_or_renew_notice(
        &mut self,
        context: &mut Context,
        notice: Notice,
        expected: ExpectedNotice,
    ) -> Result<Option<Notice>, NoticeError> {
        // This precedes the check of the age, since the renewal may need a hub of that version.
        let (version, known_version) =
            (notice.certificate.header.federation_version, context.federation.version());
        if version > known_version {
            return Err(NoticeError::UnknownFederationVersion { version, known_version });
        }
        let error = match context.verify_notice(&notice, expected) {
            Err(error) if is_renewable(&error) => error,
            result => return result.map(|()| Some(notice)),
        };
        if let Some(renewed) = self.get_renewed_notice(context, expected) {
            return Ok(Some(renewed));
        }
        let is_revoked = (self.table.get_tip(&context.io.store, expected.agent))
            .is_some_and(|tip| tip.sequence_number > expected.tip.sequence_number);
        if !is_revoked && self.fetch_renewal(context, expected) { Ok(None) } else { Err(error) }
    }

    pub(super) fn get_renewed_notice(
        &mut self,
        context: &mut Context,
        expected: ExpectedNotice,
    ) -> Option<Notice> {
        let notice = self.resolver.renewed_notices.get(&expected.agent)?;
        context.verify_notice(notice, expected).is_ok().then(|| notice.clone())
    }

    /// Handles a valid `notice` whose tip is not `pinned_tip` and not beyond it.
    pub(super) fn reject_other_tip(
        &mut self,
        context: &mut Context,
        notice: &Notice,
        pinned_tip: Tip,
    ) -> SenderRejection {
        let (agent, tip, store) = (notice.agent, notice.tip, &context.io.store);
        if table::get_event(store, agent, tip.sequence_number).is_none_or(|own| own.tip() != tip) {
            // A group signed another branch. Its log completes the evidence.
            self.fetch_log(context, agent, notice.home(), tip);
            return SenderRejection::UnverifiedTip { tip };
        }
        if let Some(history) = self.table.get_pin(store, agent).and_then(|pin| pin.notices)
            && history.sequence_number > tip.sequence_number
            && notice.issued_at().duration_since(history.first_issued_at)
                > 2 * context.config.settings.max_clock_skew
        {
            let detail = format!(
                "a notice for sequence number {} was issued at {}, after one for {} at {}",
                tip.sequence_number,
                notice.issued_at(),
                history.sequence_number,
                history.first_issued_at,
            );
            context.raise_alert(AlertKind::Rollback, Some(agent), detail);
        }
        SenderRejection::Revoked { tip, pinned_tip }
    }
}

/// Whether only its time makes a notice invalid, compared with the clock or with a change of its group.
fn is_renewable(error: &NoticeError) -> bool {
    use NoticeError::{Expired, FormerGroup, IssuedInFuture, UnknownHome};
    matches!(
        error,
        Expired { .. } | IssuedInFuture { .. } | FormerGroup { .. } | UnknownHome { .. }
    )
}
