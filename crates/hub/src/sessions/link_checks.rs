//! Reveals a broken path to a node that only receives, ahead of its next keepalive.
//!
//! [`SessionFrame::CheckLink`] reaches the node on a standby link, and the node returns it on its first
//! link. If that path is broken, the write stalls the link, and the node dials a tunnel.

use zoweave_protocol::wire::relay::CUT_THROUGH_TIMEOUT;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, Group, HubId, ProcessId};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::Spacing;

use super::Sessions;
use crate::Context;
use crate::links::LinkRole;

impl Sessions {
    pub(super) fn start_link_check(&mut self, context: &mut Context, agent: AgentId) {
        let now = context.io.now.monotonic;
        let node = self.get_attached_link(agent).and_then(|link| self.nodes.get_mut(&link));
        let Some(node) = node.filter(|node| node.link_checks.is_due(now)) else { return };
        node.link_checks.record_batch(Spacing::fixed(CUT_THROUGH_TIMEOUT), now, 1);
        let frame = SessionFrame::CheckLink { home: node.home, process_id: node.process_id };
        let federation = context.federation.clone();
        for member in federation.get_group(node.home).into_iter().flat_map(Group::members) {
            if member != context.hub_id {
                context.send_early_to_hub(member, EarlyFrame::new(frame.clone()));
            }
        }
    }

    /// Ignores the frame unless a member of the group of `home` has sent it.
    pub(super) fn forward_link_check(
        &self,
        context: &mut Context,
        link: LinkId,
        home: HubId,
        process_id: ProcessId,
    ) {
        if let Some(LinkRole::InboundHub(peer)) = context.links.get_role(link)
            && context.federation.get_group(home).is_some_and(|group| group.contains(peer))
            && let Some(node_link) = self.waiting_mail.get_link(home, process_id)
        {
            let frame = SessionFrame::CheckLink { home, process_id };
            context.io.send_early(node_link, EarlyFrame::new(frame));
        }
    }
}
