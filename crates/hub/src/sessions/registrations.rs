//! Lists the agents of one rotation secret, for a node that may have lost some.

use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::{AgentSetDigest, MAX_BATCH_LENGTH, RegisteredAgent};
use zoweave_protocol::{AgentId, OwnerTag};
use zoweave_runtime::LinkId;

use super::Sessions;
use super::limits::Charge;
use crate::Context;
use crate::witness::Witness;

pub(super) struct ListRequest {
    pub link: LinkId,
    pub owner_tag: OwnerTag,
    pub after: Option<AgentId>,
    pub known_agents: AgentSetDigest,
    pub _charge: Charge,
}

impl Sessions {
    /// Answers the oldest request. A recovering hub's list could be incomplete, so it answers none.
    pub(super) fn answer_list_request(&mut self, context: &mut Context, witness: &Witness) {
        let Some(request) = self.list_requests.pop_front_if(|_| witness.start_number().is_some())
        else {
            return;
        };
        let ListRequest { link, owner_tag, after, known_agents, .. } = request;
        let list_agents = |limit| witness.list_registered_agents(context, owner_tag, after, limit);
        let is_known =
            after.is_none() && known_agents == list_agents(usize::MAX).into_iter().collect();
        let page = if is_known { Vec::new() } else { list_agents(MAX_BATCH_LENGTH) };
        let next = page.get(MAX_BATCH_LENGTH - 1).copied();
        let describe_agent = |agent| {
            let registration = witness.get_hosted_agent(context, agent)?.record.registration?;
            Some(RegisteredAgent {
                inception: witness.read_log(context, agent, 0).into_iter().next()?,
                registration,
            })
        };
        let agents = page.into_iter().filter_map(describe_agent).collect();
        context.io.send_early(link, SessionFrame::Registrations { owner_tag, agents, next });
    }
}
