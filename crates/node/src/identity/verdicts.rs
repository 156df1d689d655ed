//! Applies the serving hub's session frames to the agents' keys and sessions.

use std::time::Duration;

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{CloneKey, LoginReply, Verdict};
use zoweave_protocol::{AgentId, KeyEvent, NoticeError, RotationReason, StateVersion, key_log};
use zoweave_runtime::LinkId;

use super::Identity;
use super::keys::{RecoveryCause, SigningPermit};
use super::owner_proofs::{mark_restore_checked, unmark_restored_log};
use super::sessions::{Attachment, LOGIN_RETRY_DELAY, LOGIN_TIMEOUT, SentLogin};
use crate::links::Links;
use crate::{Context, Event};

/// Follows a notice for a federation version that the node is still fetching.
const FEDERATION_FETCH_DELAY: Duration = Duration::from_millis(100);
/// Lets a process that has just recovered the agent sign the second event of a change, or attach.
const DISPLACEMENT_DELAY: Duration = Duration::from_secs(2);

impl Identity {
    pub(crate) fn handle_frame(
        &mut self,
        context: &mut Context,
        links: &Links,
        link: LinkId,
        frame: SessionFrame,
    ) {
        let sessions = &mut self.sessions;
        match frame {
            SessionFrame::LoginReplies(replies) => {
                self.handle_login_replies(context, link, replies)
            }
            SessionFrame::ConfirmVersions(versions) => {
                sessions.confirm_versions(context, link, versions)
            }
            SessionFrame::Notices(notices) => sessions.handle_notices(context, link, notices),
            SessionFrame::Detached(epochs) => {
                for (id, epoch) in epochs {
                    if sessions.has_epoch(id, link, epoch) {
                        sessions.detach_and_defer(context, &self.keys[id]);
                    }
                }
            }
            SessionFrame::DetachedAll => {
                if let Some(slot) = links.get_slot(link) {
                    sessions.detach_slot(links, slot, link);
                }
            }
            SessionFrame::Probe { number } => {
                context.io.send(link, SessionFrame::ProbeReply { number });
            }
            SessionFrame::ClonesDetected(clones) => {
                for (id, epoch, key) in clones {
                    if sessions.has_epoch(id, link, epoch)
                        || (key == CloneKey::Revoked && self.keys.get(id).is_some())
                    {
                        self.keys[id].handle_clone(context, key);
                        sessions.schedule_first(id);
                    }
                }
            }
            SessionFrame::MailWaiting(ids) => {
                ids.into_iter().for_each(|id| self.prioritize_attach(id))
            }
            SessionFrame::RequestSuccessorProof { predecessor, agent } => {
                if let Some(proof) = self.sign_successor_proof(context, agent) {
                    let proof = Box::new(proof);
                    context.io.send(link, SessionFrame::SuccessorProof { predecessor, proof });
                }
            }
            SessionFrame::Left => sessions.finish_leaving(link),
            SessionFrame::GrantLogins { purpose, max_count } => {
                sessions.handle_login_grant(context, links, link, purpose, max_count)
            }
            // Only a node sends the others.
            _ => context.io.close(link),
        }
    }

    fn handle_login_replies(
        &mut self,
        context: &mut Context,
        link: LinkId,
        replies: Vec<LoginReply>,
    ) {
        key_log::start_verification(replies.iter().flat_map(|reply| match &reply.verdict {
            Verdict::StaleLog { events, .. } => events.as_slice(),
            _ => &[],
        }));
        for reply in replies {
            if self.move_preparations.awaits_reply(link, &reply) {
                self.handle_preparation_reply(context, reply);
                continue;
            }
            let LoginReply { number, agent: id, verdict } = reply;
            if let Some(login) = self.sessions.finish_login(context, id, link, number, &verdict)
                && let Some(delay) = self.apply_verdict(context, id, login, verdict)
            {
                self.sessions.delay_login(context, id, delay);
            }
        }
    }

    /// Returns the delay before the next login, unless one is useful at once.
    fn apply_verdict(
        &mut self,
        context: &mut Context,
        id: AgentId,
        login: SentLogin,
        verdict: Verdict,
    ) -> Option<Duration> {
        let controller = &mut self.keys[id];
        let is_departing = controller.departure().is_some();
        let mut has_progress = !controller.needs_secret();
        match verdict {
            // The next login gets `StaleState`.
            Verdict::Attached { logged_version: Some(version), .. }
            | Verdict::Resumed { logged_version: version }
                if self.sessions[id].is_foreign_version(version) =>
            {
                self.sessions.discard_unconfirmed_versions(&mut context.io.store, id)
            }
            Verdict::Resumed { logged_version } => {
                if let Some(attachment) =
                    self.sessions.take_resumed_attachment(controller, login.link)
                {
                    self.attach_agent(context, attachment, Some(logged_version), false);
                }
            }
            Verdict::Attached { epoch, notice, follows_other_process, logged_version }
                if controller.can_attach_with(&notice) =>
            {
                match Attachment::verify(context, login.link, epoch, notice) {
                    Ok(attachment) => {
                        unmark_restored_log(&mut context.io.store, id);
                        if self.keys[id].witness_group() == self.keys.secrets.default_hub() {
                            mark_restore_checked(&mut context.io.store);
                        }
                        // No output waits for the deletion of the restore marks. If a crash undid it,
                        // a restore of the group would cause another recovery.
                        context.io.request_sync();
                        self.attach_agent(
                            context,
                            attachment,
                            logged_version,
                            follows_other_process,
                        );
                        has_progress = true;
                    }
                    Err(NoticeError::UnknownFederationVersion { .. }) => {
                        return Some(FEDERATION_FETCH_DELAY);
                    }
                    Err(error) => {
                        tracing::warn!(agent = %id, %error, "the hub attached with an invalid notice");
                        has_progress = false;
                    }
                }
            }
            Verdict::NeedEvents { first_sequence_number } => {
                self.sessions.set_first_login_event(id, first_sequence_number);
                has_progress = true;
            }
            Verdict::NeedEntry => {
                self.sessions.request_claims(context, id);
                has_progress = false;
            }
            Verdict::ImportEntry(entry) => {
                self.sessions.import_entry(context, controller, entry.map(|entry| *entry));
            }
            // The next view ends the delay.
            Verdict::AwaitingNotice { .. } if controller.recovery().is_none() => {
                controller.grant_permit(SigningPermit::new(controller.witness_group(), login.tip));
                return match self.sessions[id].get_last_notice(login.tip) {
                    _ if login.is_notice_retry => Some(LOGIN_TIMEOUT),
                    // The next login carries the notice.
                    Some(_) => None,
                    // The hub may still be reading the other cosigners' notices.
                    None => Some(LOGIN_RETRY_DELAY),
                };
            }
            Verdict::NeedOwnerProof if !is_departing => {
                return self.handle_owner_proof_request(context, id);
            }
            Verdict::Retry | Verdict::NeedLogin => {}
            Verdict::Duplicitous(evidence) => {
                has_progress = controller.handle_evidence(context, *evidence)
            }
            Verdict::Released { events } if is_departing => {
                self.timers.cancel(&super::Timer::DepartureVerdict(id));
                controller.store_receipts(context, &events);
            }
            Verdict::Available if controller.recovery().is_some() => {
                controller.grant_permit(SigningPermit::new(controller.witness_group(), login.tip))
            }
            Verdict::StaleState => controller.require_recovery(context, RecoveryCause::Stale),
            Verdict::Unconfirmed => {
                controller.require_recovery(context, RecoveryCause::Unconfirmed)
            }
            Verdict::StaleLog { .. } | Verdict::InUse if is_departing => {
                controller.require_recovery(context, RecoveryCause::Stale);
            }
            Verdict::StaleLog { events, hub_tip, is_superseded } => {
                has_progress &= self.keys.merge_later_events(context, id, &events, hub_tip);
                // A recovery through the cosigners needs no attach, and may be the first of two events.
                let fence = self.keys[id].fence();
                let statements = events.iter().filter_map(KeyEvent::unverified_statement);
                let recoveries =
                    Vec::from_iter(statements.filter(|statement| statement.fence > fence));
                let is_revoked = recoveries
                    .iter()
                    .any(|statement| statement.reason == RotationReason::Emergency);
                if is_superseded || is_revoked {
                    self.handle_superseded(context, id);
                } else if !recoveries.is_empty()
                    && self.sessions[id].was_attached()
                    && !self.keys[id].is_taking_over()
                {
                    return Some(DISPLACEMENT_DELAY);
                }
            }
            Verdict::InUse => {
                let delay = controller.contest_mailbox(context, login.tip);
                self.handle_superseded(context, id);
                if has_progress {
                    return delay;
                }
            }
            Verdict::Refused(_)
            | Verdict::Attached { .. }
            | Verdict::Released { .. }
            | Verdict::AwaitingNotice { .. }
            | Verdict::NeedOwnerProof
            | Verdict::Available => has_progress = false,
        }
        (!has_progress).then_some(LOGIN_RETRY_DELAY)
    }

    fn attach_agent(
        &mut self,
        context: &mut Context,
        attachment: Attachment,
        logged_version: Option<StateVersion>,
        follows_other_process: bool,
    ) {
        let id = attachment.notice.agent;
        self.keys[id].handle_attach(context, &attachment.notice);
        self.sessions.attach(context, &self.keys[id], attachment, logged_version);
        if self.sessions.take_process_change(id, follows_other_process) {
            context.emit(Event::AttachmentReplaced { agent: id });
        }
        context.emit(Event::AgentAttached { agent: id });
    }

    /// Another process has attached, perhaps with a later key than the stored one.
    fn handle_superseded(&mut self, context: &mut Context, id: AgentId) {
        let controller = &mut self.keys[id];
        if self.sessions[id].was_attached()
            && controller.latest_key_state().tip != controller.tip()
            && !controller.is_taking_over()
        {
            controller.enter_conflict(context, "another process has attached with a later key");
        }
    }
}
