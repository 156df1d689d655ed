//! Tells a clone from a node that restarted before its old link timed out.
//!
//! The hub probes the attached process and the new process after it has heard from both. If both
//! answer, they ran at the same time. The new process needs the probe too, because a login can outlive
//! its process in a queue.

use std::time::Duration;

use zoweave_protocol::wire::session::{CloneKey, Intent};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, AlertKind, Attachment};
use zoweave_runtime::LinkId;

use super::epochs::SessionState;
use super::intake::PendingLogin;
use super::{Sessions, Timer};
use crate::Context;
use crate::witness::AgentEntry;

/// A round trip, a step and a sync of a busy node fit many times. A link that misses it is closed.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);

/// The probe that a login waits for.
#[derive(Debug, Clone, Copy)]
pub(super) struct Probe {
    attached_link: LinkId,
    number: u64,
}

impl Sessions {
    /// Returns whether another running process is attached with the current key, and alerts if so.
    /// Returns `None` while that is not known.
    pub(super) fn detect_clone(
        &mut self,
        context: &mut Context,
        pending: &mut PendingLogin,
        entry: &AgentEntry,
        key: CloneKey,
    ) -> Option<bool> {
        let agent = pending.login.agent;
        let Some(session) = self.get_session(agent).copied().filter(|session| {
            session.attachment.process_id != pending.process_id
                && session.tip == entry.key_state.tip
        }) else {
            return Some(false);
        };
        if matches!(session.state, SessionState::Attaching | SessionState::Resuming) {
            return None;
        }
        let links = [session.link, pending.link];
        pending.probe.take_if(|probe| probe.attached_link != session.link);
        let probe = pending.probe.get_or_insert_with(|| {
            self.unprobed_links.extend(links);
            Probe { attached_link: session.link, number: self.probe_count + 1 }
        });
        for link in links {
            self.require_probe_reply(link, probe.number, agent)?;
        }
        let clone = (agent, session.attachment.epoch, key);
        self.outgoing.clones.push(session.link, clone);
        if key == CloneKey::Revoked {
            // The new process's verdict alone would look like an ordinary restore.
            self.outgoing.clones.push(pending.link, clone);
        }
        let (new_process, attached) = (pending.process_id, session.attachment.process_id);
        let key_name = if key == CloneKey::Current { "the current key" } else { "a revoked key" };
        let detail = format!(
            "process {new_process} logged in with {key_name} while process {attached} is attached"
        );
        context.raise_node_alert(AlertKind::Clone, agent, pending.link, detail);
        Some(true)
    }

    /// Returns `None` while the login's process may have stopped, or abandoned the login's link.
    pub(super) fn require_running_process(
        &mut self,
        pending: &mut PendingLogin,
        last: Option<Attachment>,
    ) -> Option<()> {
        if !last.is_some_and(|last| self.may_predate_attachment(pending, last)) {
            return Some(());
        }
        let number = *pending.liveness_probe_number.get_or_insert_with(|| {
            self.unprobed_links.insert(pending.link);
            self.probe_count + 1
        });
        self.require_probe_reply(pending.link, number, pending.login.agent)
    }

    fn may_predate_attachment(&mut self, pending: &PendingLogin, last: Attachment) -> bool {
        match pending.login.intent {
            // The attach of a dead predecessor would put the last process in `conflict`. A
            // predecessor's link is the older one, so an ordinary restart or restore needs no probe.
            _ if last.process_id != pending.process_id => {
                (self.admission.latest_links.get(&last.process_id))
                    .is_some_and(|link| *link >= pending.link)
            }
            // The process may since have attached at another primary. The login's obsolete version
            // could become that of a new entry, which admits a restored node.
            Intent::Attach { state, .. } => {
                state.attached_epoch < Some(last.epoch)
                    && self.get_session(pending.login.agent).is_none()
            }
            Intent::Inquire | Intent::TakeOver | Intent::PrepareMove | Intent::Enroll { .. } => {
                false
            }
        }
    }

    /// Returns `None` until `link` has answered probe `number`. The reply wakes the logins of `agent`.
    fn require_probe_reply(&mut self, link: LinkId, number: u64, agent: AgentId) -> Option<()> {
        let node = &mut self.nodes[&link];
        if node.answered_probe < number {
            node.probing_agents.insert(agent);
            return None;
        }
        Some(())
    }

    pub(super) fn send_probes(&mut self, context: &mut Context) {
        if self.unprobed_links.is_empty() {
            return;
        }
        self.probe_count += 1;
        for link in self.unprobed_links.drain(..) {
            let Some(node) = self.nodes.get_mut(&link) else { continue };
            node.sent_probe = self.probe_count;
            context.io.send_early(
                link,
                EarlyFrame::new(SessionFrame::Probe { number: self.probe_count }),
            );
            self.timers
                .set_if_earlier(Timer::Probe(link), context.io.now.monotonic + PROBE_TIMEOUT);
        }
    }

    pub(super) fn handle_probe_reply(&mut self, context: &Context, link: LinkId, number: u64) {
        let node = &mut self.nodes[&link];
        if number <= node.answered_probe || number > node.sent_probe {
            return;
        }
        node.answered_probe = number;
        self.due_agents.extend(std::mem::take(&mut node.probing_agents));
        if number == node.sent_probe {
            self.timers.cancel(&Timer::Probe(link));
        } else {
            self.timers.set(Timer::Probe(link), context.io.now.monotonic + PROBE_TIMEOUT);
        }
    }
}
