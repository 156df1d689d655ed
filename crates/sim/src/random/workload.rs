//! The actions of applications and operators.

use std::time::Duration;

use rand::RngExt;
use zoweave_client::types::{
    MoveAgentsRequest, MoveRequest, OpenTaskRequest, RotateRequest, SendRequest, UpdateTaskRequest,
};
use zoweave_node::command::{IdentityCommand, PinsCommand};
use zoweave_protocol::file::FILE_PART_BYTES;
use zoweave_protocol::wire::lane::MIN_BACKGROUND_BYTES;
use zoweave_protocol::{Name, Payload, TaskId, TaskState};

use super::Driver;
use super::faults::Repair;
use super::profile::choose_weighted;
use super::scenarios::{FIRST_FILE_SEED, Scenario};
use crate::application::DEFAULT_MAX_IN_FLIGHT;
use crate::{Agent, ConsumerMode, MessageRequest, build_file_payload};

/// Commands take effect whether or not their caller waits for it.
const NO_WAIT: Duration = Duration::ZERO;

impl Driver {
    pub(super) fn send_message(&mut self) {
        let agents = self.choose_pair();
        let count = choose_weighted(&mut self.rng, &[(1, 6), (3, 1)]);
        self.send_messages(&agents, count);
    }

    /// Repeats a delivered message between new ones, as an application does that lost its own state.
    pub(super) fn repeat_key(&mut self) {
        let mut candidates = self.messages.clone();
        candidates.retain(|(message, _)| {
            matches!(self.simulation.get_result(*message), Some(Ok(outcome)) if outcome.failure.is_none())
                && matches!(self.simulation.get_request(*message), MessageRequest::Send(request) if request.ttl_ms.is_none())
        });
        if candidates.is_empty() {
            return self.send_message();
        }
        let (message, agents) = self.choose_item(&candidates);
        self.send_messages(&agents, 3);
        self.simulation.repeat_request(message);
        self.send_messages(&agents, 1);
    }

    pub(super) fn add_consumer(&mut self) {
        let node = self.choose_agent().node;
        let max_in_flight = self.choose_item(&[1, DEFAULT_MAX_IN_FLIGHT]);
        self.simulation.add_consumer(node, max_in_flight, self.rng.random());
    }

    pub(super) fn cancel_new_task(&mut self) {
        self.open_task();
        let (task, agents) = self.tasks.last().cloned().expect("a task was just opened");
        if self.rng.random() {
            self.simulation.set_consumer_mode(agents[1].node, ConsumerMode::Idle);
            self.schedule_repair(1, Repair::ResumeConsumer(agents[1].node));
        }
        let request = UpdateTaskRequest { state: Some(TaskState::Canceled), ..Default::default() };
        self.send_request(agents, MessageRequest::UpdateTask(task, request));
    }

    /// Kills the consumer of a new task's requester while it holds a progress update.
    pub(super) fn restart_requester(&mut self) {
        self.open_task();
        let (task, [requester, worker]) =
            self.tasks.last().cloned().expect("a task was just opened");
        let (node, delivery_time) = (requester.node, self.profile.compute_hop_time() * 15);
        self.simulation.run_for(delivery_time);
        self.simulation.set_consumer_mode(node, ConsumerMode::Hold);
        self.send_request(
            [worker, requester],
            MessageRequest::UpdateTask(task, Default::default()),
        );
        self.simulation.run_for(delivery_time);
        self.simulation.restart_consumer(node);
        self.simulation.set_consumer_mode(node, ConsumerMode::Acknowledge);
    }

    pub(super) fn send_messages(&mut self, [sender, recipient]: &[Agent; 2], count: usize) {
        for _ in 0..count {
            let request = SendRequest {
                ttl_ms: self.draw_ttl_ms(),
                ..SendRequest::new(recipient.address.clone(), self.format_payload())
            };
            self.send_request([sender.clone(), recipient.clone()], MessageRequest::Send(request));
        }
    }

    pub(super) fn open_task(&mut self) {
        let agents = self.choose_pair();
        let request = OpenTaskRequest {
            timeout_ms: self.draw_ttl_ms(),
            ..OpenTaskRequest::new(agents[1].address.clone(), self.format_payload())
        };
        let message = self.simulation.send_request(&agents[0], MessageRequest::OpenTask(request));
        let task = TaskId::from_request(agents[0].id, self.simulation.get_message_id(message));
        self.messages.push((message, agents.clone()));
        self.tasks.push((task, agents));
    }

    pub(super) fn update_task(&mut self) {
        if self.tasks.is_empty() {
            return self.open_task();
        }
        let index = self.tasks.len() - 1 - self.choose_biased_index(self.tasks.len());
        let (task, [requester, worker]) = self.tasks[index].clone();
        let (agents, final_state) = match self.rng.random() {
            true => ([requester, worker], TaskState::Canceled),
            false => ([worker, requester], TaskState::Completed),
        };
        let request = UpdateTaskRequest {
            state: self.rng.random_ratio(1, 6).then_some(final_state),
            payload: self.format_payload(),
            ..UpdateTaskRequest::default()
        };
        self.send_request(agents, MessageRequest::UpdateTask(task, request));
    }

    pub(super) fn rotate_routinely(&mut self) {
        let agent = self.choose_agent_on_any_copy();
        self.simulation.submit_rotation(&agent, RotateRequest::default());
    }

    pub(super) fn rotate_in_emergency(&mut self) {
        let agent = self.choose_agent_on_any_copy();
        self.simulation.submit_rotation(&agent, RotateRequest::emergency(false));
    }

    pub(super) fn replace_secret(&mut self) {
        let agent = self.choose_agent();
        self.rule_changes.rekeyed_nodes.push(agent.node);
        self.simulation.submit_rotation(&agent, RotateRequest::emergency(true));
    }

    pub(super) fn move_agent(&mut self) {
        let Agent { node, name, .. } = self.choose_agent();
        let agents = Vec::from_iter(self.rng.random::<bool>().then_some(name));
        let without_old_hub = self.rng.random();
        self.request_move(node, agents, without_old_hub);
    }

    /// Moves `agents` to a random hub, or the whole node if `agents` is empty.
    pub(super) fn request_move(&mut self, node: usize, agents: Vec<Name>, without_old_hub: bool) {
        let hub = self.choose_item(&self.list_member_hubs());
        self.request_move_to(hub, node, agents, without_old_hub);
    }

    pub(super) fn request_move_to(
        &mut self,
        hub: usize,
        node: usize,
        agents: Vec<Name>,
        without_old_hub: bool,
    ) {
        self.move_targets.push(hub);
        let invitation = self.simulation.create_invitation(hub).to_string();
        let request = MoveRequest { invitation, without_old_hub };
        let request = MoveAgentsRequest { all: agents.is_empty(), agents, request };
        self.simulation.submit_command(node, IdentityCommand::Move { request, wait: NO_WAIT });
    }

    pub(super) fn retire_agent(&mut self) {
        let Agent { node, name, id, .. } = self.agents.last().cloned().expect("a run has agents");
        self.retiring_agents.push(id);
        let command = IdentityCommand::Retire { agents: vec![name], wait: NO_WAIT };
        self.simulation.submit_command(node, command);
    }

    pub(super) fn recover_agent(&mut self) {
        let Agent { node, name, .. } = self.choose_agent_on_any_copy();
        let command = IdentityCommand::Recover { agents: vec![name], wait: NO_WAIT };
        self.simulation.submit_command(node, command);
    }

    pub(super) fn resolve_agent(&mut self) {
        let [resolver, Agent { address, .. }] = self.choose_pair();
        self.simulation.submit_command(resolver.node, PinsCommand::Resolve { address });
    }

    pub(super) fn query_notices(&mut self) {
        let hub = self.choose_biased_index(self.simulation.hub_count());
        self.probe_hub(hub);
    }

    pub(super) fn choose_agent(&mut self) -> Agent {
        let index = self.choose_biased_index(self.agents.len());
        self.agents[index].clone()
    }

    /// Returns a sender and another agent as the recipient.
    pub(super) fn choose_pair(&mut self) -> [Agent; 2] {
        let first = self.choose_biased_index(self.agents.len());
        let second = (first + self.rng.random_range(1..self.agents.len())) % self.agents.len();
        let indexes = if self.rng.random_ratio(1, 4) { [first, second] } else { [second, first] };
        let [sender, recipient] = indexes.map(|index| self.agents[index].clone());
        [self.choose_copy(sender), recipient]
    }

    fn choose_agent_on_any_copy(&mut self) -> Agent {
        let agent = self.choose_agent();
        self.choose_copy(agent)
    }

    fn choose_copy(&mut self, agent: Agent) -> Agent {
        let clones = self.clones.iter().filter(|(_, original)| *original == agent.node);
        let nodes: Vec<usize> = clones.map(|(clone, _)| *clone).chain([agent.node]).collect();
        agent.on_node(self.choose_item(&nodes))
    }

    pub(super) fn send_request(&mut self, agents: [Agent; 2], request: MessageRequest) {
        self.messages.push((self.simulation.send_request(&agents[0], request), agents));
    }

    /// Most messages outlive the run, so that only a lack of progress can keep them from finishing.
    fn draw_ttl_ms(&mut self) -> Option<u64> {
        if self.profile.scenario == Some(Scenario::LongLifetimes) {
            // From 66 s to 6 days.
            return self.rng.random_ratio(5, 6).then(|| 1 << self.rng.random_range(16..30));
        }
        (self.rng.random_ratio(1, 6) && !self.has_replicas())
            .then(|| 1 << self.rng.random_range(2..16))
    }

    /// Every seventh payload is large enough for the background lane. With a file seed or every seventh replica seed, every
    /// other one is a file of up to five parts, and later files repeat the content of earlier ones.
    pub(super) fn format_payload(&self) -> Payload {
        let number = self.messages.len();
        let has_files = self.profile.options.seed >= FIRST_FILE_SEED
            || (self.has_replicas() && self.profile.options.seed.is_multiple_of(7));
        if has_files && number.is_multiple_of(2) {
            let size_bytes =
                [FILE_PART_BYTES + 1, 5 * FILE_PART_BYTES, 100, 2 * FILE_PART_BYTES, 0]
                    [number / 2 % 5];
            let payload = build_file_payload(&format!("file {}", number % 20), size_bytes);
            return Payload { content_type: Some(format!("test/{number}")), ..payload };
        }
        let padding_length = if number % 7 == 3 { MIN_BACKGROUND_BYTES } else { 0 };
        format!("payload {number}{}", " ".repeat(padding_length)).into()
    }
}
