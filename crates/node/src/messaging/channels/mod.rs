//! Channels: logs of signed posts that an owner orders. `docs/protocol/channels.md` states the rules.
//!
//! ```text
//! posts ──▶ hubs ──▶ owner ──▶ log ──▶ fan_out ──▶ hubs ──▶ member ──▶ log ──▶ reads
//! ```
//!
//! Channels use the transport, but neither the outbox nor the inbox.

mod calls;
mod fan_out;
mod log;
mod member;
mod membership;
mod owner;
mod posts;
mod reads;
mod runtime;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use zoweave_client::types::{Address, AgentState, ChannelState};
use zoweave_protocol::channel::{ChannelFrame, MemberFrame, OwnerFrame, PostAnswer};
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::{AgentId, EnvelopeHeader, HubId, Instant, codec};
use zoweave_runtime::scheduling::{Cost, Job, Waiters};
use zoweave_runtime::{RequestId, Store};

use self::calls::{Call, CallKind};
use self::log::{Log, LogKey, PRUNING_PAGE_LENGTH};
use self::member::Member;
use self::owner::Owner;
use self::reads::PostVerifier;
use self::runtime::{Runtime, Scheduler, Task};
use super::services::Services;
use super::transport::Transmitter;
use crate::Event;
use crate::command::ChannelsCommand;

const MAX_FRAME_ENTRIES: usize = 256;
/// What a frame takes of a window beyond its content.
const ENVELOPE_OVERHEAD_BYTES: usize = 1024;
const PRUNING_INTERVAL: Duration = Duration::from_mins(1);
const JOB: Job = Job("channels");

/// The node's channels, and their pending work.
#[derive(Default)]
pub(super) struct ChannelService {
    channels: Channels,
    scheduler: Scheduler,
}

#[derive(Default)]
struct Channels {
    channels: BTreeMap<LogKey, Channel>,
    /// Each key is listed under its agent and under its owner.
    keys_by_agent: HashMap<AgentId, HashSet<LogKey>>,
    calls: Waiters<LogKey, Call>,
    verifier: PostVerifier,
}

struct Channel {
    log: Log,
    role: Role,
}

enum Role {
    Owner(Box<Owner>),
    Member(Member),
}

impl ChannelService {
    pub fn load(store: &Store) -> Self {
        let mut service = Self::default();
        for log in Log::load_all(store) {
            service.channels.add_channel(store, &mut service.scheduler, log);
        }
        service
    }

    pub fn handle_command(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        request: RequestId,
        command: ChannelsCommand,
    ) {
        let runtime = &mut Runtime { services, transmitter, scheduler: &mut self.scheduler };
        if let Some(result) = self.channels.start_call(runtime, request, command).transpose() {
            services.context.io.reply(request, result.into());
        }
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.channels.calls.remove(request);
    }

    pub fn handle_event(&mut self, event: &Event) {
        match *event {
            Event::VersionConfirmed { agent } | Event::LookupFinished { agent } => {
                self.scheduler.resume_tasks(agent)
            }
            Event::PinsSynchronized => self.scheduler.resume_all_tasks(),
            Event::AgentAttached { agent }
            | Event::AgentBlocked { agent }
            | Event::ChainChanged { agent } => {
                self.scheduler.resume_tasks(agent);
                self.restart_channels(agent, |key| key.agent == agent);
            }
            // The owner's frames under its earlier key are rejected, and it may have been restored.
            Event::PinAdvanced { agent, .. } => {
                self.restart_channels(agent, |key| key.owner == agent && !key.is_owned())
            }
            _ => {}
        }
    }

    /// `arrivals` are the envelopes of this step that have passed every key, notice and signature check.
    pub fn flush(
        &mut self,
        services: &mut Services,
        transmitter: &mut Transmitter,
        arrivals: Vec<(EnvelopeHeader, Bytes)>,
    ) {
        let Self { channels, scheduler } = self;
        let now = services.now().monotonic;
        let runtime = &mut Runtime { services, transmitter, scheduler };
        for (header, content) in arrivals {
            match codec::decode_shared(&content) {
                Ok(frame) => channels.handle_frame(runtime, &header, frame),
                Err(error) => tracing::debug!(%header.sender, %error, "invalid channel frame"),
            }
        }
        while let Some(task) = runtime.scheduler.timers.pop_due(now) {
            runtime.scheduler.push_task(task);
        }
        while runtime.scheduler.has_tasks()
            && runtime.services.context.io.budget.try_charge(JOB, Cost::of_rows(1))
            && let Some(task) = runtime.scheduler.pop_task()
        {
            channels.run_task(runtime, task);
        }
        while let Some((request, call)) = channels.calls.pop_due(now) {
            let state = channels.channels.get(&call.key).map(|channel| channel.get_state(runtime));
            runtime.services.context.io.reply(request, call.build_timeout_reply(state));
        }
        channels.verifier.evict_unused_entries(now);
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        let timeouts = [
            self.scheduler.has_tasks().then(Instant::default),
            self.scheduler.timers.next(),
            self.channels.calls.next_deadline(),
        ];
        timeouts.into_iter().flatten().min()
    }

    fn restart_channels(&mut self, agent: AgentId, is_selected: impl Fn(&LogKey) -> bool) {
        let keys = self.channels.keys_by_agent.get(&agent).into_iter().flatten();
        for key in keys.filter(|key| is_selected(key)) {
            match self.channels.channels.get_mut(key).map(|channel| &mut channel.role) {
                Some(Role::Owner(owner)) => owner.handle_attach(),
                Some(Role::Member(member)) => member.restart_requests(),
                None => unreachable!("keys_by_agent lists only existing channels"),
            }
            self.scheduler.push_task(Task::Log(key.clone()));
        }
    }
}

impl Channels {
    fn add_channel(&mut self, store: &Store, scheduler: &mut Scheduler, log: Log) {
        let key = log.key.clone();
        let role = match key.is_owned() {
            true => Role::Owner(Box::new(Owner::load(store, &log))),
            false => Role::Member(Member::default()),
        };
        for agent in [key.agent, key.owner] {
            self.keys_by_agent.entry(agent).or_default().insert(key.clone());
        }
        scheduler.push_task(Task::Log(key.clone()));
        scheduler.push_task(Task::Prune(key.clone()));
        self.channels.insert(key, Channel { log, role });
    }

    fn handle_frame(
        &mut self,
        runtime: &mut Runtime,
        header: &EnvelopeHeader,
        frame: ChannelFrame,
    ) {
        let (agent, peer) = (header.recipient, header.sender);
        // An envelope to itself would make an agent a member of its own channel.
        if agent == peer || !runtime.services.is_attached(agent) {
            return;
        }
        let key = match &frame {
            ChannelFrame::ToOwner { name, .. } => {
                LogKey { agent, owner: agent, name: name.clone() }
            }
            ChannelFrame::ToMember { name, .. } => {
                LogKey { agent, owner: peer, name: name.clone() }
            }
        };
        let channel = self.channels.get_mut(&key).map(|Channel { log, role }| (log, role));
        match (frame, channel) {
            (ChannelFrame::ToOwner { frame, .. }, Some((log, Role::Owner(owner)))) => {
                let revision = owner.revision;
                owner.handle_frame(runtime, log, header, frame);
                if owner.revision == revision {
                    return;
                }
            }
            (ChannelFrame::ToOwner { name, frame: MemberFrame::Sync { .. } }, _) => {
                return runtime.answer_member(header, &name, OwnerFrame::Refused);
            }
            (
                ChannelFrame::ToOwner { name, frame: MemberFrame::Submit { post, may_repeat, .. } },
                _,
            ) => {
                // A restore may have erased the channel, with an earlier copy of the post.
                let is_unknown = runtime.services.get_fence(agent) > 0
                    && (may_repeat || post.header.head.index > 0);
                let answer =
                    if is_unknown { PostAnswer::OutcomeUnknown } else { PostAnswer::NotMember };
                let id = post.header.id;
                return runtime.answer_member(header, &name, OwnerFrame::Answer { id, answer });
            }
            (ChannelFrame::ToMember { frame: OwnerFrame::Answer { id, answer }, .. }, Some(_)) => {
                for request in self.calls.list_requests(&key) {
                    if let Some(Call { kind: CallKind::Post(post), .. }) =
                        self.calls.get_mut(request)
                        && post.id == id
                    {
                        post.answer = Some(answer);
                    }
                }
            }
            (ChannelFrame::ToMember { frame, .. }, Some((log, Role::Member(member))))
                if !log.row.is_deleted && log.row.fork_index.is_none() =>
            {
                member.handle_frame(runtime, log, header, frame)
            }
            _ => return,
        }
        runtime.scheduler.push_task(Task::Log(key));
    }

    fn run_task(&mut self, runtime: &mut Runtime, task: Task) {
        match task {
            Task::Log(key) => self.advance_channel(runtime, &key),
            Task::Prune(key) => self.prune_channel(runtime, key),
            Task::Subscriber(key, member) => {
                if let Some(Channel { log, role: Role::Owner(owner) }) = self.channels.get_mut(&key)
                {
                    owner.serve_subscriber(runtime, log, member);
                }
            }
        }
    }

    fn advance_channel(&mut self, runtime: &mut Runtime, key: &LogKey) {
        let Some(channel) = self.channels.get_mut(key) else { return };
        if runtime.services.identity.get_agent(key.agent).is_none() {
            return;
        }
        channel.advance_role(runtime);
        let mut requests = self.calls.list_requests(key);
        requests.sort_unstable();
        for request in requests {
            let call = self.calls.get_mut(request).expect("the request is listed");
            if let Some(reply) = call.advance(runtime, channel, &mut self.verifier) {
                self.calls.remove(request);
                runtime.services.context.io.reply(request, reply);
            }
        }
        // The calls may have changed an owned channel.
        channel.advance_role(runtime);
        if channel.log.exceeds_size_limit() {
            runtime.scheduler.push_task(Task::Prune(key.clone()));
        }
    }

    fn prune_channel(&mut self, runtime: &mut Runtime, key: LogKey) {
        let Some(Channel { log, role }) = self.channels.get_mut(&key) else { return };
        let services = &mut *runtime.services;
        let (now, steady_time) = (services.now().monotonic, services.steady_time());
        let is_abandoned =
            services.get_agent_state(key.agent).is_none_or(|state| state == AgentState::Retired);
        if is_abandoned && !log.row.is_deleted {
            log.mark_deleted(services.store_mut());
        }
        // An owner keeps its head while it can use an index again.
        let is_removed = is_abandoned || (log.row.is_deleted && !key.is_owned());
        if log.prune_page(services.store_mut(), steady_time, !is_removed) {
            services.context.io.budget.charge(JOB, Cost::of_rows(4 * PRUNING_PAGE_LENGTH));
            return runtime.scheduler.push_task(Task::Prune(key));
        }
        if !is_removed {
            return runtime.scheduler.timers.set(Task::Prune(key), now + PRUNING_INTERVAL);
        }
        if let Role::Owner(owner) = role {
            owner.delete_rows(services.store_mut(), log);
        }
        log.delete_row(services.store_mut());
        self.channels.remove(&key);
        for agent in [key.agent, key.owner] {
            if let Some(keys) = self.keys_by_agent.get_mut(&agent)
                && keys.swap_remove(&key)
                && keys.is_empty()
            {
                self.keys_by_agent.swap_remove(&agent);
            }
        }
    }
}

impl Channel {
    fn advance_role(&mut self, runtime: &mut Runtime) {
        match &mut self.role {
            Role::Owner(owner) => owner.advance_confirmation(runtime, &mut self.log),
            Role::Member(_) if self.log.row.is_deleted || self.log.row.fork_index.is_some() => {}
            Role::Member(member) => member.send_sync(runtime, &self.log),
        }
    }

    /// Whether the channel exists for its agent's application.
    fn is_visible(&self) -> bool {
        !self.log.row.is_deleted
            && !matches!(&self.role, Role::Owner(owner) if owner.settings.is_none())
    }

    /// Returns the last index that the application may see.
    fn get_last_index(&self) -> u64 {
        match &self.role {
            Role::Owner(_) => self.log.row.confirmed.index,
            Role::Member(_) => self.log.row.head.index,
        }
    }

    fn get_state(&self, runtime: &Runtime) -> ChannelState {
        match &self.role {
            _ if self.log.row.fork_index.is_some() => ChannelState::Forked,
            _ if self.log.row.is_deleted => ChannelState::NotMember,
            Role::Member(member) => member.state,
            Role::Owner(owner) if owner.is_suspended(runtime, &self.log) => ChannelState::Suspended,
            Role::Owner(owner) if owner.is_serving(&self.log) => ChannelState::Active,
            Role::Owner(_) => ChannelState::Joining,
        }
    }
}

/// A step costs a sync, so it must serve all the members and readers that it can.
pub(super) fn mark_jobs_urgent(context: &mut crate::Context) {
    context.io.budget.mark_urgent(JOB);
    context.io.budget.mark_urgent(reads::READ_JOB);
}

fn build_address(services: &Services, id: AgentId, hub: Option<HubId>) -> Address {
    let hub = hub.and_then(|hub| services.context.federation.get_hub(hub));
    Address::Identifier { id, hub: hub.map(|hub| hub.name.clone()) }
}
