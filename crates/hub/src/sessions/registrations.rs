//! Lists the agents of one rotation secret, for a node that may have lost some.

use zoweave_protocol::wire::session::{AgentSetDigest, MAX_BATCH_LENGTH, RegisteredAgent};
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, OwnerTag};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Sessions;
use super::limits::Charge;
use crate::Context;
use crate::witness::Witness;

const LISTING: Job = Job("registration lists");
/// The index row, the entry, the inception, and their encoding.
const READS_PER_LISTED_AGENT: usize = 4;

pub(super) struct ListRequest {
    pub link: LinkId,
    pub owner_tag: OwnerTag,
    pub after: Option<AgentId>,
    pub known_agents: AgentSetDigest,
    pub _charge: Charge,
}

impl Sessions {
    /// A recovering hub's list could be incomplete, so it answers none.
    pub(super) fn answer_list_requests(&mut self, context: &mut Context, witness: &Witness) {
        while let Some(request) = self.list_requests.pop_front_if(|_| {
            witness.is_current_for_all() && context.io.budget.try_charge(LISTING, Cost::of_rows(1))
        }) {
            self.answer_list_request(context, witness, request);
        }
    }

    fn answer_list_request(&self, context: &mut Context, witness: &Witness, request: ListRequest) {
        let ListRequest { link, owner_tag, after, known_agents, .. } = request;
        if !self.accepts_logins(link) {
            return;
        }
        let list_agents = |limit| witness.list_registered_agents(context, owner_tag, after, limit);
        let all_agents = if after.is_none() { list_agents(usize::MAX) } else { Vec::new() };
        let is_known = after.is_none() && known_agents == all_agents.iter().copied().collect();
        let page = if is_known { Vec::new() } else { list_agents(MAX_BATCH_LENGTH) };
        let next = page.get(MAX_BATCH_LENGTH - 1).copied();
        let read_count = 1 + all_agents.len() + READS_PER_LISTED_AGENT * page.len();
        let describe_agent = |agent| {
            let registration =
                witness.get_hosted_agent(context, context.hub_id, agent)?.record.registration?;
            Some(RegisteredAgent {
                inception: witness.get_hosted_inception(context, agent)?,
                registration,
            })
        };
        let agents = page.into_iter().filter_map(describe_agent).collect();
        context.io.send_early(
            link,
            EarlyFrame::new(SessionFrame::Registrations { owner_tag, agents, next }),
        );
        context.io.budget.charge(LISTING, Cost::of_rows(read_count));
        context.charge_reads(link, read_count);
    }
}
