//! Advances each agent's state version and reports it to the hub, which can then tell a restored node
//! from a current one.

use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::LinkBatches;
use zoweave_protocol::{AgentId, StateVersion};
use zoweave_runtime::LinkId;

use super::agent::{Agent, Session};
use super::{Identity, tables};
use crate::Context;

impl Identity {
    /// Stores the next state version of an attached agent in this step's commit. The hub hears of
    /// it once that is durable.
    pub fn advance_version(&mut self, context: &mut Context, id: AgentId) {
        let agent = &mut self.agents[&id];
        if let Session::Attached { epoch, .. } = agent.session
            && epoch > agent.version.epoch
            && !mutation::is_removed(Rule::StateVersionIncludesEpoch)
        {
            agent.version = StateVersion { epoch, counter: 0 };
        }
        agent.version.counter += 1;
        context.io.store.put(&tables::VERSIONS, &id, &agent.version);
        self.unreported_agents.insert(id);
    }

    /// Advances the agent's state version and returns it.
    /// [`VersionConfirmed`](crate::Event::VersionConfirmed) follows.
    pub fn request_confirmation(&mut self, context: &mut Context, id: AgentId) -> StateVersion {
        self.advance_version(context, id);
        self.needs_confirmation = true;
        self.agents[&id].version
    }

    /// An agent that has detached meanwhile presents its version in its next login instead.
    pub(super) fn report_versions(&mut self, context: &mut Context) {
        let mut reports = LinkBatches::default();
        for id in self.unreported_agents.drain(..) {
            if let Agent { session: Session::Attached { link, .. }, version, .. } = self.agents[&id]
            {
                reports.push(link, (id, version));
            }
        }
        let needs_confirmation = std::mem::take(&mut self.needs_confirmation);
        for (link, versions) in reports.drain() {
            context.io.send(link, SessionFrame::ReportVersions { versions, needs_confirmation });
        }
    }

    pub(super) fn confirm_versions(
        &mut self,
        context: &mut Context,
        link: LinkId,
        versions: Vec<(AgentId, StateVersion)>,
    ) {
        for (id, version) in versions {
            if let Some(agent) = self.agents.get_mut(&id)
                && agent.get_epoch(link).is_some()
            {
                agent.confirm_version(context, version);
            }
        }
    }
}
