//! Lists the agents of one rotation secret, for a node that may have lost some.

use zoweave_protocol::wire::lookup::RegistrationPage;
use zoweave_protocol::wire::session::AgentSetDigest;
use zoweave_protocol::wire::{EarlyFrame, SessionFrame};
use zoweave_protocol::{AgentId, OwnerTag};
use zoweave_runtime::LinkId;
use zoweave_runtime::scheduling::{Cost, Job};

use super::Sessions;
use super::limits::Charge;
use crate::Context;
use crate::witness::{Witness, read_registrations};

const LISTING: Job = Job("registration lists");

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
            self.answer_list_request(context, request);
        }
    }

    fn answer_list_request(&self, context: &mut Context, request: ListRequest) {
        let ListRequest { link, owner_tag, after, known_agents, .. } = request;
        if !self.accepts_logins(link) {
            return;
        }
        let (RegistrationPage { agents, next }, read_count) =
            read_registrations(&context.io.store, (context.hub_id, owner_tag), after, known_agents);
        context.io.send_early(
            link,
            EarlyFrame::new(SessionFrame::Registrations { owner_tag, agents, next }),
        );
        context.io.budget.charge(LISTING, Cost::of_rows(read_count));
        context.charge_reads(link, read_count);
    }
}
