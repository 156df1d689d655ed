//! P5: a group never vouches for two branches, and a process that knows of a fork uses neither.
//! The random driver checks at its end that the evidence has reached every hub.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::{AgentId, Alert, AlertKind, Digest};

use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Host, MessageIndex, Observation};

#[derive(Default)]
pub(super) struct DuplicityCheck {
    noticed_digests: BTreeMap<(AgentId, u32), Digest>,
    /// The forks that each running process has reported.
    known_forks: BTreeSet<(Host, AgentId)>,
    /// The messages whose sender a process knew to be duplicitous when they were created.
    barred_messages: BTreeSet<(Host, MessageIndex)>,
    /// The logins that were sent to a hub which knew of the agent's fork.
    barred_logins: BTreeSet<(Host, AgentId)>,
}

impl Check<'_> for DuplicityCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::Alert { host, alert: Alert { kind: AlertKind::Duplicity, agent, .. } } => {
                self.known_forks.extend(agent.map(|agent| (host, agent)));
            }
            Observation::Stopped { host: stopped_host, .. } => {
                self.known_forks.retain(|(host, _)| *host != stopped_host);
                self.barred_messages.retain(|(host, _)| *host != stopped_host);
                self.barred_logins.retain(|(host, _)| *host != stopped_host);
            }
            Observation::MessageCreated { message, ref sender, .. } => {
                let hosts = self.known_forks.iter().filter(|(_, agent)| *agent == sender.id);
                self.barred_messages.extend(hosts.map(|(host, _)| (*host, message)));
            }
            Observation::HandlerStarted { node, message: Some(message), .. } => {
                ensure!(
                    !self.barred_messages.contains(&(Host::Node(node), message)),
                    "node {node} accepted {message:?} from a sender that it knew to be duplicitous"
                );
            }
            Observation::LoginSent { hub, agent, .. } => {
                self.barred_logins.extend(self.known_forks.get(&(Host::Hub(hub), agent)));
            }
            Observation::Attached { hub, agent, .. } => {
                ensure!(
                    !self.barred_logins.contains(&(Host::Hub(hub), agent)),
                    "hub {hub} attached {agent}, which it knew to be duplicitous"
                );
            }
            Observation::NoticeSent { ref notice, .. } => {
                let (agent, tip) = (notice.agent, notice.tip);
                let first =
                    self.noticed_digests.entry((agent, tip.sequence_number)).or_insert(tip.digest);
                ensure!(
                    *first == tip.digest
                        || model.apply_exemption(
                            Exemption::TipLostByAllSigners,
                            model.has_group_loss(agent) && model.may_have_stale_owner(agent)
                        ),
                    "two different events {} of {agent} have notices",
                    tip.sequence_number
                );
            }
            _ => {}
        }
        Ok(())
    }
}
