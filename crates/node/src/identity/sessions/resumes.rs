//! Continues an agent's epoch after the loss of its link or of its primary, without a signature.

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{LinkBatches, Resume};
use zoweave_protocol::{AgentId, Notice};
use zoweave_runtime::LinkId;

use super::{Attachment, Sessions};
use crate::Context;
use crate::identity::keys::{Controller, Keys};

impl Sessions {
    /// Whether the agent's next attach can be a resume. That keeps the notice, so a login must
    /// replace one that recipients might refuse before the next renewal.
    pub fn can_resume(&self, context: &Context, controller: &Controller) -> bool {
        let (session, settings) = (&self[controller.id()], &context.config.settings);
        let next_renewal = context.io.now.wall + settings.notice_refresh_interval();
        let is_usable = |notice: &Notice| {
            controller.can_attach_with(notice)
                && notice.check_age(settings, context.io.now.wall).is_ok()
                && notice.check_age(settings, next_renewal).is_ok()
                && notice.certificate.header.check_group(context.federation, settings).is_ok()
        };
        session.is_resumable
            && controller.recovery().is_none()
            && session.last_attachment.as_ref().is_some_and(|last| is_usable(&last.notice))
    }

    /// The frames wait for the commit, so they carry only durable versions.
    pub fn send_resumes(
        &mut self,
        context: &mut Context,
        keys: &Keys,
        agents: &[(AgentId, LinkId)],
    ) {
        let mut resumes = LinkBatches::default();
        for &(id, link) in agents {
            let (number, tip) = (self.allocate_login_number(), keys[id].tip());
            self.await_verdict(context, id, link, (number, tip));
            resumes.push(
                link,
                Resume { number, agent: id, tip, state: self.describe_state(&keys[id]) },
            );
        }
        for (link, batch) in resumes.drain() {
            context.io.send(link, SessionFrame::Resume(batch));
        }
    }

    /// Returns the attachment that the verdict `Resumed` on `link` continues.
    pub fn take_resumed_attachment(
        &mut self,
        controller: &Controller,
        link: LinkId,
    ) -> Option<Attachment> {
        let session = &mut self.sessions[&controller.id()];
        let is_resumable = std::mem::take(&mut session.is_resumable);
        let last = (session.last_attachment)
            .take_if(|last| is_resumable && controller.can_attach_with(&last.notice))?;
        Some(Attachment { link, ..*last })
    }
}
