//! Keeps a message from its consumer until its file has arrived.

use zoweave_protocol::FailureReason;

use super::Backlog;
use crate::messaging::files::{FileProgress, Reference};
use crate::messaging::inbox::tables::{InboxKey, InboxMessage, State};
use crate::messaging::services::Services;

impl Backlog {
    /// Lets later messages pass a plain one whose file is incomplete, and then returns true. A task's
    /// messages keep their order, so one of those waits in its sender check instead.
    pub fn await_file(
        &mut self,
        services: &mut Services,
        key: InboxKey,
        message: &mut InboxMessage,
    ) -> bool {
        let must_wait = message.copy.task.is_none()
            && services.files.get_progress(message.body_number).is_pending();
        if must_wait {
            self.set_state(services.store_mut(), key, message, State::AwaitingFile);
        }
        must_wait
    }

    /// Continues with each message whose file has changed, or whose checks must be repeated.
    pub fn resume_file_messages(&mut self, services: &mut Services) {
        for Reference { file, peer, message_id } in services.files.take_changed_messages() {
            let key = InboxKey { agent: file.agent, sender: peer, id: message_id };
            let Some(mut message) = self.get_unfinished(services.store(), key) else { continue };
            // Otherwise its claim fails it.
            if services.is_active(key.agent)
                && services.files.get_progress(message.body_number) != FileProgress::Complete
                && (message.is_in_stream() || message.state == State::AwaitingFile)
                && let Some(reason) = self.find_failure_reason(services, key, &message)
            {
                self.fail_message(services, key, message, reason);
            } else if message.state == State::AwaitingFile {
                self.return_to_stream(services, key, &mut message, State::Queued);
            } else {
                self.pending_checks.resume_sender(peer);
            }
        }
    }
}

pub fn find_file_failure(services: &Services, message: &InboxMessage) -> Option<FailureReason> {
    match services.files.get_progress(message.body_number) {
        FileProgress::Failed(reason) => Some(reason),
        // A restore changes the key, so the sender has finished the message. That is a withdrawal.
        FileProgress::Missing { sender_sequence_number } => (sender_sequence_number
            == message.copy.sender_tip.sequence_number)
            .then_some(FailureReason::Expired),
        FileProgress::Complete | FileProgress::Incomplete => None,
    }
}
