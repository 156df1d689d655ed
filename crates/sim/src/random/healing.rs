//! Ends every fault, and then requires the federation to finish its work and to take new work.

use std::collections::BTreeMap;
use std::time::Duration;

use zoweave_client::types::{AgentInfo, AgentState, EventData};
use zoweave_node::Reply;
use zoweave_node::command::{ContactsCommand, IdentityCommand};
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{AnswerStatus, Submission};
use zoweave_protocol::{AgentId, AlertKind, FailureReason, TaskId};

use super::Driver;
use super::delegations::SUB_AGENT_PREFIX;
use super::faults::Repair;
use super::scenarios::Scenario;
use crate::checker::{Exemption, Property, ensure};
use crate::{Agent, Host, Observation, StopKind};

/// Covers a link's timeout, a login's timeout and a move without the old hub, one after another.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// Covers the timeout of a link to a stopped hub, and the next attach.
const LINK_TIMEOUT: Duration = Duration::from_secs(30);
/// Above what a run signs for one agent.
const MAX_LOST_ROTATION_COUNT: u32 = 40;
/// One for each of up to four agents whose recovery is noticed late, and one that must succeed.
const MAX_EXCHANGE_COUNT: usize = 5;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Driver {
    pub(super) fn heal_and_require_progress(&mut self) -> Result<(), (Property, String)> {
        self.simulation.world.print_trace(format_args!("## healing"));
        self.keep_one_broken_path();
        self.end_drains();
        for (_, repair) in std::mem::take(&mut self.repairs) {
            self.apply_repair(repair);
        }
        for (clone, _) in std::mem::take(&mut self.clones) {
            self.simulation.stop_host(Host::Node(clone), StopKind::Kill);
            self.messages.retain(|(_, [sender, _])| sender.node != clone);
            self.tasks.retain(|(_, [requester, _])| requester.node != clone);
        }
        self.complete_federation_changes();
        // Backoff intervals grow with the length of an outage.
        let timeout = PROGRESS_TIMEOUT + self.simulation.now().duration_since(Default::default());

        if let Some((hub, _)) = self.lost_hub {
            self.simulation.run_for(self.simulation.settings().notice_ttl);
            self.require_progress(timeout)?;
            self.return_lost_hub(hub);
        }
        self.require_progress(timeout)
    }

    fn require_progress(&mut self, timeout: Duration) -> Result<(), (Property, String)> {
        if self.has_replicas() {
            // A delayed frame or sync can still cause a takeover, which would interrupt the calls below.
            self.simulation.run_for(LINK_TIMEOUT);
            self.require_within(timeout, Property::Progress, |driver| {
                driver.simulation.check_replicas()
            })?;
        }
        self.require_within(timeout, Property::P5, Self::check_evidence)?;
        self.require_within(timeout, Property::Progress, Self::check_agents)?;
        // A restore can bring a removed rule back. An emptied node refuses this until it has its agents.
        for (node, rule) in std::mem::take(&mut self.rule_removals) {
            let request =
                self.simulation.submit_command(node, ContactsCommand::SetAccessRule(rule));
            self.simulation.wait_for_reply(request);
        }
        if self.profile.scenario == Some(Scenario::Delegations) {
            self.require_within(timeout, Property::Progress, Self::check_unclaimed_outcomes)?;
            self.send_after_notices_expire();
            self.require_within(timeout, Property::Progress, Self::check_unclaimed_outcomes)?;
            self.remove_chains();
        }
        self.require_within(timeout, Property::Progress, Self::check_outcomes)?;
        if self.has_replicas() {
            self.check_nothing_failed().map_err(|detail| (Property::P4, detail))?;
        }
        self.exchange_new_messages(timeout, MAX_EXCHANGE_COUNT)?;
        self.require_within(timeout, Property::P3, Self::check_tasks)?;
        self.check_deadlines().map_err(|detail| (Property::P3, detail))?;
        self.check_channel_history().map_err(|detail| (Property::Channels, detail))?;
        let progress =
            self.require_within(timeout, Property::Progress, Self::check_channel_progress);
        self.check_channel_history().map_err(|detail| (Property::Channels, detail))?;
        progress.or_else(|error| if self.channel.is_some() { Err(error) } else { Ok(()) })?;
        self.require_within(timeout, Property::NoSilentLoss, Self::check_confirmed_rules)?;
        self.require_within(timeout, Property::NoSilentLoss, Self::check_held_mail)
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

    pub(super) fn count_exemption(&mut self, exemption: Exemption) {
        *self.simulation.exemption_counts.entry(exemption).or_default() += 1;
    }

    /// Stops checking the progress of one agent for which an exemption exists. Returns whether one does.
    fn exempt_stalled_agent(&mut self) -> bool {
        let model = self.simulation.build_model();
        let exempt = self.agents.iter().find_map(|&Agent { id, .. }| {
            if self.retiring_agents.contains(&id) && model.has_group_loss(id) {
                return Some((id, Exemption::StallAfterLostRetirement));
            }
            model.may_have_lost_key_event(id).then_some((id, Exemption::StallAfterLostKeyEvent))
        });
        let Some((id, exemption)) = exempt else { return false };
        self.count_exemption(exemption);
        self.forget_agent(id);
        true
    }

    fn check_held_mail(&mut self) -> Result<(), String> {
        let mut agents = self.agents.clone();
        agents.retain(|agent| !self.is_frozen(agent));
        self.simulation.check_held_mail(&agents)?;
        self.simulation.check_waiting_mail(&agents)
    }

    fn check_deadlines(&mut self) -> Result<(), String> {
        for (task, agents) in self.tasks.clone() {
            for agent in agents {
                let now = self.simulation.now();
                let info = self.simulation.get_task(&agent, task, Duration::ZERO);
                ensure!(
                    info.as_ref().is_none_or(|info| info.state.is_terminal())
                        || self.simulation.build_model().may_task_be_open(task, agent.node, now),
                    "{info:?} is open after its deadline"
                );
            }
        }
        Ok(())
    }

    /// Returns, for each hub's `duplicity` alert about `agent`, whether that hub must still have the evidence.
    fn list_evidence_reports(&self, agent: AgentId) -> Vec<bool> {
        let (model, members) = (self.simulation.build_model(), self.list_member_hubs());
        let reports = self.simulation.history().observations().enumerate().filter_map(
            |(index, observation)| match observation {
                Observation::Alert { host: host @ Host::Hub(hub), alert }
                    if (alert.kind, alert.agent) == (AlertKind::Duplicity, Some(agent)) =>
                {
                    Some(members.contains(hub) && model.get_host(*host).restore_index < index)
                }
                _ => None,
            },
        );
        reports.collect()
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
                self.simulation.world.print_trace(format_args!("## timeout: {detail}"));
                if self.exempt_stalled_agent() {
                    continue;
                }
                return Err((property, format!("{detail} after {elapsed:.0?} without faults")));
            }
            self.simulation.run_for(elapsed.clamp(MIN_POLL_INTERVAL, timeout / 10));
        }
        Ok(())
    }

    /// Shows a fork again only if no hub has met it, or restores may have erased it before it spread.
    fn check_evidence(&mut self) -> Result<(), String> {
        for log in self.forks.clone() {
            let (agent, fork) = (log[0].agent(), &log[log.len() - 1]);
            let reports = self.list_evidence_reports(agent);
            let is_stored = reports.contains(&true);
            // A restore of the node may have erased the only copy of the other branch.
            if !is_stored && !self.has_notice_for(agent, fork.sequence_number()) {
                self.count_exemption(Exemption::UnwitnessedFork);
                self.forget_agent(agent);
                continue;
            }
            let members = self.list_member_hubs();
            let must_submit = !is_stored
                && (reports.is_empty()
                    || !members.iter().any(|hub| {
                        matches!(
                            self.simulation.query_hub(*hub, agent).status,
                            AnswerStatus::Duplicitous(_)
                        )
                    }));
            if must_submit && reports.is_empty() {
                self.count_exemption(Exemption::UnreportedFork);
            } else if must_submit {
                self.count_exemption(Exemption::EvidenceLostByAllHolders);
            }
            for hub in members.into_iter().filter(|_| must_submit) {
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

    /// Does what an operator must do, which is to end a conflict, to bound the lost rotations, and to
    /// create an erased agent again.
    fn check_agents(&mut self) -> Result<(), String> {
        for agent in self.agents.clone() {
            let Some(AgentInfo { id, wait_reason, .. }) = self.find_agent_info(&agent) else {
                self.recreate_erased_agent(&agent);
                continue;
            };
            ensure!(
                id == agent.id,
                "{} has the identifier {id} instead of {}",
                agent.name,
                agent.id
            );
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

    /// Omits an agent that may have lost a key event, since it would get its first key again (bug 4.4).
    fn recreate_erased_agent(&mut self, agent: &Agent) {
        let hubs = self.list_member_hubs();
        if !self.is_frozen(agent)
            && self.simulation.is_agent_erased(agent, &hubs)
            && !self.simulation.build_model().may_have_lost_key_event(agent.id)
        {
            self.count_exemption(Exemption::AgentLostByAllStores);
            // An identifier depends on its first hub, to which the node must return after a move.
            let first_hub = self.profile.options.node_hubs[agent.node];
            let first_name = &self.simulation.federation().hubs()[first_hub].name.clone();
            if self.simulation.get_node_status(agent.node).hub != *first_name {
                return self.request_move_to(first_hub, agent.node, Vec::new(), false);
            }
            let (names, wait) = (vec![agent.name.clone()], Duration::ZERO);
            self.simulation.submit_command(agent.node, IdentityCommand::Create { names, wait });
        }
    }

    fn recover_lost_rotations(&mut self, agent: &Agent) -> Result<(), String> {
        ensure!(
            self.simulation.may_need_rotation_bound(agent.id),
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

    /// As [`Self::check_outcomes`], apart from the claims of senders whose chain may have ended. Those are
    /// withheld, like a blocked sender's, and must finish once the chain is removed.
    fn check_unclaimed_outcomes(&mut self) -> Result<(), String> {
        self.check_agents()?;
        self.forget_lost_sub_agents();
        for (message, [sender, recipient]) in self.messages.clone() {
            ensure!(
                self.simulation.get_result(message).is_some()
                    || self.simulation.may_withhold_claim(message, &sender, &recipient),
                "{message:?} is pending"
            );
        }
        Ok(())
    }

    /// Bug 87.5: nothing retires a sub-agent that a restore has lost, so its mail waits until its expiry.
    fn forget_lost_sub_agents(&mut self) {
        for (message, [_, recipient]) in self.messages.clone() {
            if self.simulation.get_result(message).is_none()
                && recipient.name.starts_with(SUB_AGENT_PREFIX)
                && self.simulation.is_lost_sub_agent(&recipient)
            {
                self.count_exemption(Exemption::MailForLostSubAgent);
                self.messages.retain(|(other, _)| *other != message);
            }
        }
    }

    fn check_outcomes(&mut self) -> Result<(), String> {
        self.check_agents()?;
        for (message, _) in &self.messages {
            ensure!(self.simulation.get_result(*message).is_some(), "{message:?} is pending");
        }
        Ok(())
    }

    /// Sends a message around the ring of agents, in both directions.
    fn exchange_new_messages(
        &mut self,
        timeout: Duration,
        remaining_count: usize,
    ) -> Result<(), (Property, String)> {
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
        let (new_fences, mut must_repeat) = (self.list_fences(), false);
        for (message, agents) in self.messages.clone() {
            let result = self.simulation.get_result(message).cloned();
            if !matches!(&result, Some(Ok(outcome)) if outcome.failure.is_none())
                && !agents.iter().any(|agent| self.is_frozen(agent))
            {
                // An agent can look attached until it notices the last fault.
                let has_late_recovery =
                    agents.iter().any(|agent| new_fences.get(&agent.id) != fences.get(&agent.id))
                        || self.has_late_mail_fence(&agents, start_index);
                if has_late_recovery && remaining_count > 1 {
                    self.count_exemption(Exemption::RecoveryAfterHealing);
                    must_repeat = true;
                } else if agents
                    .iter()
                    .any(|agent| self.simulation.build_model().may_have_lost_key_event(agent.id))
                {
                    self.count_exemption(Exemption::StallAfterLostKeyEvent);
                } else {
                    return Err((Property::Progress, format!("{message:?} ended as {result:?}")));
                }
            }
        }
        if must_repeat { self.exchange_new_messages(timeout, remaining_count - 1) } else { Ok(()) }
    }

    /// Whether the sender pinned the recipient's key only after `start_index`, because a recovery
    /// without an entry was lost from the broadcast. Mail for the earlier key ends as `outcome_unknown`.
    fn has_late_mail_fence(&self, [sender, recipient]: &[Agent; 2], start_index: usize) -> bool {
        self.simulation.history().observations().skip(start_index).any(|observation| {
            let Observation::NodeEvent { node, event: EventData::PinAdvanced { peer, .. } } =
                *observation
            else {
                return false;
            };
            let model = self.simulation.build_model();
            (node, peer) == (sender.node, recipient.id)
                && model.has_incomplete_import(peer)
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
            let ids = [requester.id, worker.id];
            let sides = [requester, worker]
                .map(|agent| self.simulation.get_task(&agent, task, Duration::ZERO));
            let is_lost = (sides.iter()).any(|side| {
                side.as_ref().is_none_or(|info| info.reason == Some(FailureReason::Restored))
            });
            let is_open = sides.iter().flatten().any(|info| !info.state.is_terminal());
            if is_lost && is_open && self.simulation.build_model().is_task_unprotected(task, ids) {
                self.count_exemption(Exemption::UnnoticedRestoreOfTask);
                continue;
            }
            ensure!(!(is_lost && is_open), "task {task} has ended at one side only: {sides:?}");
        }
        Ok(())
    }

    pub(super) fn find_agent_info(&mut self, agent: &Agent) -> Option<AgentInfo> {
        let command = IdentityCommand::Get { agent: agent.name.clone() };
        self.simulation.call_node::<Reply>(agent.node, command).try_into().ok()
    }

    fn list_fences(&mut self) -> BTreeMap<AgentId, u32> {
        self.agents
            .clone()
            .iter()
            .filter_map(|agent| Some((agent.id, self.find_agent_info(agent)?.fence)))
            .collect()
    }

    /// Whether the agent is, or is about to be, retired or duplicitous.
    pub(super) fn is_frozen(&self, agent: &Agent) -> bool {
        let mut alerts = self.simulation.history().list_alerts().into_iter();
        self.retiring_agents.contains(&agent.id)
            || alerts.any(|(_, alert)| {
                (alert.kind, alert.agent) == (AlertKind::Duplicity, Some(agent.id))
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
