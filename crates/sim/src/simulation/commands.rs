//! What operators and applications do. The blocking calls panic on an unexpected reply.

use std::time::Duration;

use zoweave_client::types::{
    Address, AgentInfo, AgentState, ApiError, BatchResults, IdentityInfo, NodeStatus,
    OpenTaskRequest, Outcome, RotateAgentsRequest, RotateRequest, SendRequest, TaskDetails,
    TaskInfo,
};
use zoweave_hub::status::HubStatus;
use zoweave_node::command::{IdentityCommand, MonitoringCommand, PinsCommand, TasksCommand};
use zoweave_node::statistics::{NodeStatistics, QueueSizes};
use zoweave_node::{Command, Reply};
use zoweave_protocol::{AgentId, MessageId, Name, Payload, TaskId};
use zoweave_runtime::RequestId;

use super::{Simulation, WAIT_TIMEOUT};
use crate::{Host, MessageIndex, MessageRequest, Observation, OperatorAction};

/// How long a creation or a rotation waits for its round.
pub(super) const ROUND_WAIT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// An agent, and the node that acts for it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Agent {
    pub node: usize,
    pub name: Name,
    pub id: AgentId,
    pub address: Address,
}

impl Agent {
    /// The same agent on a clone of its node.
    pub fn on_node(&self, node: usize) -> Self {
        Self { node, ..self.clone() }
    }
}

impl Simulation {
    /// Passes a command to a node without waiting.
    pub fn submit_command(&mut self, node: usize, command: impl Into<Command>) -> RequestId {
        let command = command.into();
        if let Command::Identity(command) = &command
            && let Some((names, action)) = classify_command(command)
        {
            let names = names.to_vec();
            self.world.record_observation(Observation::OperatorActed { node, names, action });
        }
        self.record_emergency(node, &command);
        self.request_count += 1;
        let request = RequestId(self.request_count);
        let is_for_replica = matches!(command, Command::Replica(_));
        let replica = if is_for_replica { node } else { self.get_selected_replica(node) };
        self.nodes[replica].process.submit_command(&mut self.world, request, command);
        self.run_application(replica);
        request
    }

    /// Whether the node has replied to `request`, or has stopped without doing so.
    pub fn is_request_finished(&self, request: RequestId) -> bool {
        self.node_replies.contains_key(&request)
    }

    /// Runs until the reply. Returns `None` if the node stopped first.
    #[track_caller]
    pub fn wait_for_reply(&mut self, request: RequestId) -> Option<Reply> {
        self.wait_until(|simulation| simulation.is_request_finished(request));
        self.node_replies.remove(&request).flatten()
    }

    /// Runs a command, and returns the value of its reply. With `T = Reply`, any reply is accepted.
    #[track_caller]
    pub fn call_node<T>(&mut self, node: usize, command: impl Into<Command>) -> T
    where
        T: TryFrom<Reply, Error: std::fmt::Debug>,
    {
        let request = self.submit_command(node, command);
        let reply = self.wait_for_reply(request).expect("the node is running");
        T::try_from(reply).expect("the reply has the expected type")
    }

    /// Runs an admin command.
    #[track_caller]
    pub fn call_hub(&mut self, hub: usize, command: zoweave_hub::Command) -> zoweave_hub::Reply {
        assert!(self.is_running(Host::Hub(hub)), "hub {hub} is not running");
        let request = self.submit_hub_command(hub, command);
        self.wait_until(|simulation| simulation.hub_replies.contains_key(&request));
        self.hub_replies.remove(&request).flatten().expect("the hub is running")
    }

    /// The drain outlasts restarts and restores. A running hub applies it in its next step.
    pub fn set_drained(&mut self, hub: usize, is_drained: bool) {
        self.hub_config_mut(hub).is_drained = is_drained;
        self.submit_hub_command(hub, zoweave_hub::Command::SetDrained(is_drained));
    }

    fn submit_hub_command(&mut self, hub: usize, command: zoweave_hub::Command) -> RequestId {
        self.request_count += 1;
        let request = RequestId(self.request_count);
        self.hubs[hub].submit_command(&mut self.world, request, command);
        request
    }

    #[track_caller]
    pub fn get_hub_status(&mut self, hub: usize) -> Box<HubStatus> {
        match self.call_hub(hub, zoweave_hub::Command::GetStatus) {
            zoweave_hub::Reply::Status(status) => status,
            reply => panic!("hub {hub} returned {reply:?} instead of its status"),
        }
    }

    #[track_caller]
    pub fn get_node_status(&mut self, node: usize) -> NodeStatus {
        self.call_node(node, IdentityCommand::GetStatus)
    }

    #[track_caller]
    pub fn get_queue_sizes(&mut self, node: usize) -> QueueSizes {
        self.call_node::<Box<NodeStatistics>>(node, MonitoringCommand::GetStatistics).queues
    }

    /// Creates an agent, and runs until it is attached or a minute has passed.
    #[track_caller]
    pub fn create_agent(&mut self, node: usize, name: &str) -> Agent {
        let names = vec![name.parse().expect("the name is valid")];
        let mut results: BatchResults<AgentInfo> =
            self.call_node(node, IdentityCommand::Create { names, wait: ROUND_WAIT });
        let AgentInfo { name, id, address, .. } = results.remove(0).expect("the agent is created");
        let agent = Agent { node, name, id, address };
        self.world.record_observation(Observation::AgentCreated { agent: agent.clone() });
        agent
    }

    #[track_caller]
    pub fn get_agent_info(&mut self, agent: &Agent) -> AgentInfo {
        self.call_node(agent.node, IdentityCommand::Get { agent: agent.name.clone() })
    }

    /// Runs until the agent's node has it in `state`, which it checks every 10 ms.
    #[track_caller]
    pub fn wait_for_state(&mut self, agent: &Agent, state: AgentState) -> AgentInfo {
        let deadline = self.now() + WAIT_TIMEOUT;
        loop {
            match self.call_node(agent.node, IdentityCommand::Get { agent: agent.name.clone() }) {
                Reply::Agent(info) if info.state == state => return info,
                reply => assert!(self.now() < deadline, "expected state {state}, got {reply:?}"),
            }
            self.run_for(POLL_INTERVAL);
        }
    }

    /// Starts a rotation without waiting.
    pub fn submit_rotation(&mut self, agent: &Agent, request: RotateRequest) -> RequestId {
        let all = request.replace_secret == Some(true);
        let agents = if all { Vec::new() } else { vec![agent.name.clone()] };
        let request = RotateAgentsRequest { agents, all, request };
        self.submit_command(agent.node, IdentityCommand::Rotate { request, wait: ROUND_WAIT })
    }

    /// Rotates, and runs until the new tip is witnessed or a minute has passed.
    #[track_caller]
    pub fn rotate_agent(&mut self, agent: &Agent, request: RotateRequest) -> AgentInfo {
        let request = self.submit_rotation(agent, request);
        match self.wait_for_reply(request) {
            Some(Reply::Agents(results)) if results.iter().all(Result::is_ok) => {
                let info = results.into_iter().flatten().find(|info| info.id == agent.id);
                info.expect("the reply names the agent")
            }
            reply => panic!("the rotation failed: {reply:?}"),
        }
    }

    /// Runs until `node` has resolved `agent`.
    #[track_caller]
    pub fn resolve_agent(&mut self, node: usize, agent: &Agent) -> Box<IdentityInfo> {
        self.call_node(node, PinsCommand::Resolve { address: agent.address.clone() })
    }

    /// Has the application of `sender` send a message. No time passes.
    pub fn send_message(
        &mut self,
        sender: &Agent,
        recipient: &Agent,
        payload: impl Into<Payload>,
    ) -> MessageIndex {
        let request = SendRequest::new(recipient.address.clone(), payload);
        self.send_request(sender, MessageRequest::Send(request))
    }

    /// Has the application of `requester` open a task. No time passes.
    pub fn open_task(
        &mut self,
        requester: &Agent,
        worker: &Agent,
        payload: impl Into<Payload>,
    ) -> (TaskId, MessageIndex) {
        let request = OpenTaskRequest::new(worker.address.clone(), payload);
        let message = self.send_request(requester, MessageRequest::OpenTask(request));
        (TaskId::from_request(requester.id, self.messages.get_message(message).id), message)
    }

    /// Queues `request` at the application, which repeats it across crashes of its node until the
    /// node answers, and then awaits the outcome. No time passes.
    pub fn send_request(&mut self, sender: &Agent, request: MessageRequest) -> MessageIndex {
        let message = self.messages.add_message(sender.clone(), request.clone());
        self.world.record_observation(Observation::MessageCreated {
            message,
            id: self.get_message_id(message),
            sender: sender.clone(),
            request: Box::new(request),
        });
        self.repeat_request(message);
        message
    }

    /// Has the application submit a message again, as if the node's first answer had been lost.
    pub fn repeat_request(&mut self, message: MessageIndex) {
        let node = self.messages.get_message(message).sender.node;
        self.nodes[node].application.sender.enqueue_message(message);
        self.run_application(node);
    }

    pub fn get_request(&self, message: MessageIndex) -> &MessageRequest {
        &self.messages.get_message(message).request
    }

    pub fn get_message_id(&self, message: MessageIndex) -> MessageId {
        self.messages.get_message(message).id
    }

    /// Returns the final outcome or the node's refusal, once the application has learned it.
    pub fn get_result(&self, message: MessageIndex) -> Option<&Result<Outcome, ApiError>> {
        self.messages.get_message(message).result.as_ref()
    }

    /// Runs until the sending application has learned the final outcome.
    #[track_caller]
    pub fn wait_for_outcome(&mut self, message: MessageIndex) -> Outcome {
        self.wait_until(|simulation| simulation.get_result(message).is_some());
        let result = self.get_result(message).expect("the wait has ended");
        result.clone().expect("the node accepts the message")
    }

    /// Runs until the outcome, and checks that it is `delivered` after exactly one handler run.
    #[track_caller]
    pub fn assert_delivered(&mut self, message: MessageIndex) {
        assert_eq!(self.wait_for_outcome(message).failure, None);
        assert_eq!(self.history().count_handler_runs(message), 1, "handler run count");
    }

    /// Returns the task as the agent's node sees it, once it has ended or after `wait`.
    #[track_caller]
    pub fn get_task(&mut self, agent: &Agent, task: TaskId, wait: Duration) -> Option<TaskInfo> {
        self.get_task_details(agent, task, wait).map(|details| details.info)
    }

    #[track_caller]
    pub fn get_task_details(
        &mut self,
        agent: &Agent,
        task: TaskId,
        wait: Duration,
    ) -> Option<Box<TaskDetails>> {
        let command =
            TasksCommand::Get { agent: agent.name.clone(), task, request_send_id: None, wait };
        self.call_node::<Reply>(agent.node, command).try_into().ok()
    }
}

/// Returns the agents and the action of a command that can make messages fail.
fn classify_command(command: &IdentityCommand) -> Option<(&[Name], OperatorAction)> {
    let names = match command {
        IdentityCommand::WithSecrets { command, .. } => return classify_command(command),
        IdentityCommand::Retire { agents, .. } => {
            return Some((agents, OperatorAction::Retirement));
        }
        IdentityCommand::Recover { agents, .. }
        | IdentityCommand::RecoverLostRotations { agents, .. } => agents,
        IdentityCommand::RevokeDelegation { agent, .. } => std::slice::from_ref(agent),
        IdentityCommand::Rotate { request, .. } if request.request.emergency => &request.agents,
        IdentityCommand::Move { request, .. } if request.request.without_old_hub => &request.agents,
        _ => return None,
    };
    Some((names, OperatorAction::PossibleRecovery))
}
