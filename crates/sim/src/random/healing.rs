//! Ends every fault, and then requires the federation to finish its work and to take new work.

use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, EventData};
use zoweave_node::Reply;
use zoweave_node::command::IdentityCommand;
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{AnswerStatus, Submission};
use zoweave_protocol::{AgentId, FailureReason, TaskId};

use super::Driver;
use super::faults::Repair;
use crate::checker::{Model, Property, ensure};
use crate::{Agent, Host, Observation, StopKind};

/// Covers a link's timeout, a login's timeout and a move without the old hub, one after another.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// Covers the timeout of a link to a stopped hub, and the next attach.
const LINK_TIMEOUT: Duration = Duration::from_secs(30);
/// Above what a run signs for one agent.
const MAX_LOST_ROTATION_COUNT: u32 = 40;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Driver {
    pub(super) fn heal_and_require_progress(&mut self) -> Result<(), (Property, String)> {
        self.simulation.world.print_trace(format_args!("## healing"));
        self.keep_one_broken_path();
        for (_, repair) in std::mem::take(&mut self.repairs) {
            self.apply_repair(repair);
        }
        for (clone, _) in std::mem::take(&mut self.clones) {
            self.simulation.stop_host(Host::Node(clone), StopKind::Kill);
            self.messages.retain(|(_, [sender, _])| sender.node != clone);
            self.tasks.retain(|(_, [requester, _])| requester.node != clone);
        }
        self.complete_federation_changes();
        self.forget_unprotected_agents();
        // Backoff intervals grow with the length of an outage.
        let timeout = PROGRESS_TIMEOUT + self.simulation.now().duration_since(Default::default());

        self.require_within(timeout, Property::P5, Self::check_evidence)?;
        self.require_within(timeout, Property::Progress, Self::check_agents)?;
        self.require_within(timeout, Property::Progress, Self::check_outcomes)?;
        self.exchange_new_messages(timeout)?;
        self.require_within(timeout, Property::P3, Self::check_tasks)
    }

    /// Progress must not depend on the direct path between two hubs, if there is a third.
    fn keep_one_broken_path(&mut self) {
        let is_between_hubs = |(_, repair): &(u32, Repair)| {
            matches!(repair, Repair::RemovePathFault(Host::Hub(_), Host::Hub(_)))
        };
        if self.simulation.hub_count() > 2 + self.federations.len()
            && let Some(index) = self.repairs.iter().position(is_between_hubs)
        {
            self.repairs.remove(index);
        }
    }

    fn build_model(&self) -> Model<'_> {
        let mut model = Model::new(self.simulation.federation(), self.simulation.settings());
        self.simulation.history().records().iter().for_each(|record| model.apply_record(record));
        model
    }

    fn forget_unprotected_agents(&mut self) {
        let model = self.build_model();
        // A retired agent logs in nowhere, so nothing brings back a retirement that its group lost.
        let is_unprotected = |id: &AgentId| {
            model.is_unprotected(*id)
                || (self.retiring_agents.contains(id) && model.has_group_loss(*id))
        };
        let ids: Vec<_> = self.agents.iter().map(|agent| agent.id).filter(is_unprotected).collect();
        ids.into_iter().for_each(|id| self.forget_agent(id));
    }

    /// Repeats `check`, with doubling intervals, until it passes.
    fn require_within(
        &mut self,
        timeout: Duration,
        property: Property,
        check: fn(&mut Self) -> Result<(), String>,
    ) -> Result<(), (Property, String)> {
        let start = self.simulation.now();
        while let Err(detail) = check(self) {
            let elapsed = self.simulation.now().duration_since(start);
            if elapsed > timeout {
                return Err((property, format!("{detail} after {elapsed:.0?} without faults")));
            }
            self.simulation.run_for(elapsed.clamp(MIN_POLL_INTERVAL, timeout / 10));
        }
        Ok(())
    }

    /// Shows each fork again, since a restore may have erased it before it spread.
    fn check_evidence(&mut self) -> Result<(), String> {
        for log in self.forks.clone() {
            let (agent, fork) = (log[0].agent(), &log[log.len() - 1]);
            // A restore of the node may have erased the only copy of the other branch.
            if !self.has_notice_for(agent, fork.sequence_number()) {
                self.forget_agent(agent);
                continue;
            }
            for hub in self.list_member_hubs() {
                let link = self.simulation.connect(hub, None);
                let submission = Submission {
                    tag: 0,
                    agent,
                    home: self.simulation.hub_id(hub),
                    events: log.clone(),
                };
                let is_home = self.simulation.history().observations().any(|observation| {
                    matches!(*observation, Observation::LoginSent { hub: home, agent: id, .. } if (home, id) == (hub, agent))
                });
                if is_home {
                    self.simulation.send_frame(link, LookupFrame::SubmitEvents(vec![submission]));
                }
            }
            for hub in self.list_member_hubs() {
                let status = self.simulation.query_hub(hub, agent).status;
                ensure!(
                    matches!(status, AnswerStatus::Duplicitous(_)),
                    "hub {hub} has no evidence against {agent}"
                );
            }
        }
        Ok(())
    }

    /// Does what an operator must do, which is to end a conflict, and to bound the lost rotations.
    fn check_agents(&mut self) -> Result<(), String> {
        for agent in self.agents.clone() {
            let wait_reason = self.find_agent_info(&agent).and_then(|info| info.wait_reason);
            if wait_reason.is_some_and(|reason| reason.contains("--lost-rotations")) {
                self.recover_lost_rotations(&agent)?;
            }
        }
        for agent in self.agents.clone() {
            let info = self.find_agent_info(&agent);
            let state = info.as_ref().map(|info| info.state);
            if state == Some(AgentState::Conflict) {
                let (agents, wait) = (vec![agent.name.clone()], Duration::ZERO);
                self.simulation
                    .submit_command(agent.node, IdentityCommand::Recover { agents, wait });
            }
            let is_expected = match state {
                Some(AgentState::Attached | AgentState::Duplicitous) => true,
                Some(AgentState::Retired) | None => self.retiring_agents.contains(&agent.id),
                _ => false,
            };
            ensure!(
                is_expected || (state.is_none() && self.is_frozen(&agent)),
                "{} is {info:?}",
                agent.name
            );
        }
        Ok(())
    }

    fn recover_lost_rotations(&mut self, agent: &Agent) -> Result<(), String> {
        let model = self.build_model();
        ensure!(
            model.has_quorum_restore_since(agent.id, 0) && model.may_have_recovered(agent.id),
            "{} needs --lost-rotations without a restore of its node and its group",
            agent.name
        );
        let command = IdentityCommand::RecoverLostRotations {
            agents: vec![agent.name.clone()],
            lost_rotation_count: MAX_LOST_ROTATION_COUNT,
            wait: Duration::ZERO,
        };
        self.simulation.submit_command(agent.node, command);
        Ok(())
    }

    fn check_outcomes(&mut self) -> Result<(), String> {
        self.check_agents()?;
        for (message, _) in &self.messages {
            ensure!(self.simulation.get_result(*message).is_some(), "{message:?} is pending");
        }
        Ok(())
    }

    /// Sends a message around the ring of agents, in both directions.
    fn exchange_new_messages(&mut self, timeout: Duration) -> Result<(), (Property, String)> {
        self.messages.clear();
        // Until a sender notices a dead link, it may rely on keys from before a recovery.
        let delay =
            self.simulation.world.network.last_arrival_time().duration_since(self.simulation.now());
        self.simulation.run_for(delay + LINK_TIMEOUT);
        let (fences, start_index) = (self.list_fences(), self.simulation.history().records().len());
        for index in 0..self.agents.len() {
            if let Some(info) = self.find_agent_info(&self.agents[index].clone()) {
                self.agents[index].address = info.address;
            }
        }
        for sender in &self.agents {
            for recipient in self.agents.iter().filter(|recipient| recipient.id != sender.id) {
                let message = self.simulation.send_message(sender, recipient, "after healing");
                self.messages.push((message, [sender.clone(), recipient.clone()]));
            }
        }
        self.require_within(timeout, Property::Progress, Self::check_outcomes)?;
        // An agent can look attached until it notices the last fault.
        if self.list_fences() != fences || self.has_late_mail_fence(start_index) {
            return self.exchange_new_messages(timeout);
        }
        for (message, agents) in self.messages.clone() {
            let result = self.simulation.get_result(message).cloned();
            if !matches!(&result, Some(Ok(outcome)) if outcome.failure.is_none())
                && !agents.iter().any(|agent| self.is_frozen(agent))
            {
                return Err((Property::Progress, format!("{message:?} ended as {result:?}")));
            }
        }
        Ok(())
    }

    /// Whether a node pinned an agent's key only after `start_index`, because that agent's recovery
    /// without an entry was lost from the broadcast. Mail for the earlier key ends as `outcome_unknown`.
    fn has_late_mail_fence(&self, start_index: usize) -> bool {
        self.simulation.history().observations().skip(start_index).any(|observation| {
            let Observation::NodeEvent { event: EventData::PinAdvanced { peer, .. }, .. } =
                *observation
            else {
                return false;
            };
            let model = self.build_model();
            model.has_incomplete_import(peer)
                && (model.has_group_loss(peer) || self.frame_loss.drops_bulletins)
        })
    }

    /// A task that one side has lost, or has ended by recovering, must end at the other side too.
    fn check_tasks(&mut self) -> Result<(), String> {
        for (task, [requester, worker]) in self.tasks.clone() {
            if self.is_frozen(&requester)
                || self.is_frozen(&worker)
                || !self.has_reached_worker(task)
            {
                continue;
            }
            let sides = [requester, worker]
                .map(|agent| self.simulation.get_task(&agent, task, Duration::ZERO));
            let is_lost = (sides.iter()).any(|side| {
                side.as_ref().is_none_or(|info| info.reason == Some(FailureReason::Restored))
            });
            let is_open = sides.iter().flatten().any(|info| !info.state.is_terminal());
            ensure!(!(is_lost && is_open), "task {task} has ended at one side only: {sides:?}");
        }
        Ok(())
    }

    fn find_agent_info(&mut self, agent: &Agent) -> Option<AgentInfo> {
        let command = IdentityCommand::Get { agent: agent.name.clone() };
        self.simulation.call_node::<Reply>(agent.node, command).try_into().ok()
    }

    fn list_fences(&mut self) -> Vec<Option<u32>> {
        self.agents.clone().iter().map(|agent| Some(self.find_agent_info(agent)?.fence)).collect()
    }

    /// Whether the agent is, or is about to be, retired or duplicitous.
    fn is_frozen(&self, agent: &Agent) -> bool {
        let mut alerts = self.simulation.history().list_alerts().into_iter();
        self.retiring_agents.contains(&agent.id)
            || alerts.any(|(_, alert)| {
                (alert.kind, alert.agent)
                    == (zoweave_protocol::AlertKind::Duplicity, Some(agent.id))
            })
    }

    fn forget_agent(&mut self, id: AgentId) {
        self.agents.retain(|agent| agent.id != id);
        self.messages.retain(|(_, agents)| agents.iter().all(|agent| agent.id != id));
        self.tasks.retain(|(_, agents)| agents.iter().all(|agent| agent.id != id));
        self.forks.retain(|log| log[0].agent() != id);
    }

    fn has_notice_for(&self, agent: AgentId, sequence_number: u32) -> bool {
        self.simulation.history().observations().any(|observation| {
            matches!(*observation, Observation::Attached { agent: id, sequence_number: attached, .. }
                if id == agent && attached >= sequence_number)
        })
    }

    fn has_reached_worker(&self, task: TaskId) -> bool {
        self.simulation.history().observations().any(|observation| {
            matches!(observation, Observation::HandlerStarted { received, .. }
                if received.task.is_some_and(|context| context.id == task))
        })
    }
}
