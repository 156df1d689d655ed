//! Advances each agent's state version and reports it to the hub, which can then distinguish a
//! restored node from a current one.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::SessionFrame;
use zoweave_protocol::wire::session::LinkBatches;
use zoweave_protocol::{AgentId, StateVersion};
use zoweave_runtime::{LinkId, Store, Table};

use super::{Attachment, Session, Sessions};
use crate::{Context, Event, table_ids};

const VERSIONS: Table<AgentId, StateVersion> = Table::new(table_ids::STATE_VERSIONS);

impl Sessions {
    /// Stores the next state version of an attached agent in this step's commit. The report leaves
    /// once that is durable.
    pub fn advance_version(&mut self, context: &mut Context, id: AgentId) -> StateVersion {
        let session = &mut self.sessions[&id];
        if let Some(&Attachment { epoch, .. }) = session.attachment()
            && epoch > session.version.epoch
            && !mutation::is_removed(Rule::StateVersionIncludesEpoch)
        {
            session.version = StateVersion { epoch, counter: 0 };
        }
        session.version.counter += 1;
        context.io.store.put(&VERSIONS, &id, &session.version);
        self.unreported_agents.insert(id);
        session.version
    }

    /// Advances the agent's state version and returns it. [`Event::VersionConfirmed`] follows.
    pub fn request_confirmation(&mut self, context: &mut Context, id: AgentId) -> StateVersion {
        self.needs_confirmation = true;
        self.advance_version(context, id)
    }

    pub fn confirm_versions(
        &mut self,
        context: &mut Context,
        link: LinkId,
        versions: Vec<(AgentId, StateVersion)>,
    ) {
        for (id, version) in versions {
            if self.get_epoch(id, link).is_some() {
                self.sessions[&id].confirm_version(context, id, version);
            }
        }
    }

    /// An agent that has detached meanwhile presents its version in its next login instead.
    pub(super) fn report_versions(&mut self, context: &mut Context) {
        let mut reports = LinkBatches::default();
        for id in self.unreported_agents.drain(..) {
            let session = &self.sessions[&id];
            if let Some(attachment) = session.attachment() {
                reports.push(attachment.link, (id, session.version));
            }
        }
        let needs_confirmation = std::mem::take(&mut self.needs_confirmation);
        for (link, versions) in reports.drain() {
            context.io.send(link, SessionFrame::ReportVersions { versions, needs_confirmation });
        }
    }
}

impl Session {
    pub(super) fn confirm_version(
        &mut self,
        context: &mut Context,
        id: AgentId,
        version: StateVersion,
    ) {
        if self.confirmed_version < version && version <= self.version {
            self.confirmed_version = version;
            context.emit(Event::VersionConfirmed { agent: id });
        }
    }
}

pub(super) fn read_versions(store: &Store) -> HashMap<AgentId, StateVersion> {
    store.scan(&VERSIONS, .., usize::MAX).into_iter().collect()
}
