//! What each part of a channel needs during a step: the node's services, its tasks and its envelopes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use zoweave_protocol::channel::{CHANNEL_QUEUE_TAG, ChannelFrame, MemberFrame, OwnerFrame};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{
    AgentId, EnvelopeHeader, EnvelopeKey, EnvelopeKind, HubId, MessageId, Name, codec,
};
use zoweave_runtime::Timers;
use zoweave_runtime::scheduling::Cost;

use super::JOB;
use super::log::{Log, LogKey};
use crate::messaging::files::prepare_transmission;
use crate::messaging::services::Services;
use crate::messaging::transport::{Plaintext, Transmission, Transmitter};

/// For a lookup that has failed, or a state that no event announces.
const RECHECK_INTERVAL: Duration = Duration::from_secs(1);
/// For a link's full window.
const WINDOW_RECHECK_INTERVAL: Duration = Duration::from_millis(10);

/// The sender, the recipient and its routing hint.
pub type Route = (AgentId, AgentId, Option<HubId>);

/// Each task compares the state with what is due, so running it again is harmless.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Task {
    /// Confirmations, requests and the application's calls.
    Log(LogKey),
    Subscriber(LogKey, AgentId),
    Prune(LogKey),
}

#[derive(Default)]
pub struct Scheduler {
    /// Tasks of logs precede those of subscribers, so that a large fan-out delays no post.
    queues: [VecDeque<Task>; 2],
    queued_tasks: HashSet<Task>,
    pub timers: Timers<Task>,
    /// By agent, the tasks that wait for its lookup, its attach or its confirmation.
    waiting_tasks: HashMap<AgentId, HashSet<Task>>,
}

pub struct Runtime<'a, 'b, 'c> {
    pub services: &'a mut Services<'b, 'c>,
    pub transmitter: &'a mut Transmitter,
    pub scheduler: &'a mut Scheduler,
}

impl Scheduler {
    pub fn push_task(&mut self, task: Task) {
        if self.queued_tasks.insert(task.clone()) {
            self.queues[usize::from(!matches!(task, Task::Log(_)))].push_back(task);
        }
    }

    pub fn has_tasks(&self) -> bool {
        !self.queued_tasks.is_empty()
    }

    pub fn pop_task(&mut self) -> Option<Task> {
        let task = self.queues.iter_mut().find_map(VecDeque::pop_front)?;
        self.queued_tasks.swap_remove(&task);
        Some(task)
    }

    pub fn resume_tasks(&mut self, agent: AgentId) {
        let tasks = self.waiting_tasks.swap_remove(&agent);
        tasks.into_iter().flatten().for_each(|task| self.push_task(task));
    }

    pub fn resume_all_tasks(&mut self) {
        let tasks = std::mem::take(&mut self.waiting_tasks);
        tasks.into_values().flatten().for_each(|task| self.push_task(task));
    }
}

impl Runtime<'_, '_, '_> {
    pub fn generate_id(&mut self) -> MessageId {
        MessageId(self.services.context.io.generate_bytes())
    }

    /// Runs `task` again after the next event about `agent`, or after a second.
    pub fn wait_for_agent(&mut self, agent: AgentId, task: Task) {
        let time = self.services.now().monotonic + RECHECK_INTERVAL;
        self.scheduler.timers.set_if_earlier(task.clone(), time);
        self.scheduler.waiting_tasks.entry(agent).or_default().insert(task);
    }

    /// Runs `task` again once the local `agent` is attached, or the pins are synchronized.
    pub fn wait_for_attach(&mut self, agent: AgentId, task: Task) {
        self.services.identity.prioritize_attach(agent);
        self.scheduler.waiting_tasks.entry(agent).or_default().insert(task);
    }

    /// Returns whether the frame was sent. If not, the log's task runs again.
    pub fn send_to_owner(&mut self, log: &Log, frame: MemberFrame) -> bool {
        let frame = ChannelFrame::ToOwner { name: log.key.name.clone(), frame };
        let route = (log.key.agent, log.key.owner, log.row.owner_hub);
        self.send_or_wait(route, codec::encode(&frame).into(), Some(&Task::Log(log.key.clone())))
    }

    /// The member repeats its frame if this answer cannot leave now.
    pub fn answer_member(&mut self, header: &EnvelopeHeader, name: &Name, frame: OwnerFrame) {
        let frame = ChannelFrame::ToMember { name: name.clone(), frame };
        let route = (header.recipient, header.sender, Some(header.sender_hub));
        self.send_or_wait(route, codec::encode(&frame).into(), None);
    }

    /// Returns whether the frame was sent, or has a recipient that no frame can reach. If not, `task` runs again.
    pub fn send_or_wait(
        &mut self,
        (sender, recipient, hub): Route,
        frame: Bytes,
        task: Option<&Task>,
    ) -> bool {
        let (message_id, now) = (self.generate_id(), self.services.now().monotonic);
        let services = &mut *self.services;
        if !services.is_active(sender) {
            task.inspect(|&task| self.wait_for_attach(sender, task.clone()));
            return false;
        }
        let key = EnvelopeKey { sender, recipient, message_id, kind: EnvelopeKind::Channel };
        let Some(transmission) =
            prepare_transmission(services, self.transmitter, key, hub, frame.len())
        else {
            let resolution = services.pins.resolve_peer(services.context, recipient, hub);
            if matches!(resolution, crate::pins::Resolution::Failed(_)) {
                return true;
            }
            task.inspect(|&task| self.wait_for_agent(recipient, task.clone()));
            return false;
        };
        if !self.transmitter.has_capacity((transmission.link, transmission.lane)) {
            let time = now + WINDOW_RECHECK_INTERVAL;
            task.inspect(|&task| self.scheduler.timers.set_if_earlier(task.clone(), time));
            return false;
        }
        services.context.io.budget.charge(JOB, Cost::of_rows(4) + Cost::of_bytes(frame.len()));
        let transmission = Transmission { queue_tag: CHANNEL_QUEUE_TAG, ..transmission };
        self.transmitter.queue_file_transmission(now, transmission, Plaintext::Encoded(frame));
        true
    }
}
