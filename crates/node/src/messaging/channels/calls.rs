//! The API's calls on channels. Each waits in a list, and is advanced whenever its channel changes.

use std::ops::Bound;
use std::time::Duration;

use zoweave_client::types::*;
use zoweave_protocol::Instant;
use zoweave_runtime::RequestId;

use super::log::{Log, LogKey};
use super::membership::RuleChanges;
use super::owner::COLLECTION_TIME;
use super::posts::PendingPost;
use super::reads::{PostVerifier, READ_JOB};
use super::{Channel, Channels, Role, Runtime, Task, build_address};
use crate::Reply;
use crate::command::{ChannelAction, ChannelsCommand};
use crate::contacts::resolve_address;

/// A node keeps its channels in memory, at about 1 KiB each.
const MAX_CHANNELS_PER_AGENT: usize = 10_000;
/// A read waits at least this long for the first copy of the log, and for its authors' keys.
const MIN_READ_WAIT: Duration = Duration::from_secs(15);

pub struct Call {
    pub key: LogKey,
    /// The member's `refusal_count` at the call's start.
    refusal_count: u64,
    pub kind: CallKind,
}

pub enum CallKind {
    /// `probed_at` is when a resumption began to collect entries.
    Create {
        request: CreateChannelRequest,
        rules: RuleChanges,
        probed_at: Option<Instant>,
    },
    /// Waits until the owner's log is known to be complete, since new members read after its head.
    AddMembers(RuleChanges),
    /// Waits until the hub has confirmed this revision of an owned channel.
    Confirm {
        revision: u64,
    },
    Join,
    Post(PendingPost),
    /// `wait_until` is when a read that has nothing to return ends.
    Read {
        after: u64,
        limit: usize,
        wait_until: Instant,
    },
}

impl Channels {
    pub(super) fn start_call(
        &mut self,
        runtime: &mut Runtime,
        request: RequestId,
        command: ChannelsCommand,
    ) -> Result<Option<Reply>, ApiError> {
        let (key, kind, wait) = match command {
            ChannelsCommand::List(query) => {
                return Ok(Some(self.list_channels(runtime, &query)?.into()));
            }
            ChannelsCommand::Create { agent, request, wait } => {
                let agent = runtime.services.find_agent(&agent)?;
                let key = LogKey { agent, owner: agent, name: request.name.clone() };
                let rules = RuleChanges::from_request(runtime.services, &request)?;
                self.open_channel(runtime, &key)?;
                (key, CallKind::Create { request, rules, probed_at: None }, wait)
            }
            ChannelsCommand::Call { agent, channel, action, wait } => {
                let key = self.find_channel(runtime, (&agent, &channel), &action)?;
                let channel = self.channels.get_mut(&key).expect("find_channel has found it");
                let (now, random_id) = (runtime.services.now(), runtime.generate_id());
                let (kind, wait) = match (action, &mut channel.role) {
                    (ChannelAction::Get, _) => {
                        return Ok(Some(channel.describe(runtime, true).into()));
                    }
                    (ChannelAction::Join, _) => (CallKind::Join, wait),
                    (ChannelAction::Post(post), _) => {
                        (CallKind::Post(PendingPost::new(post, random_id)), wait)
                    }
                    (ChannelAction::Read { after, limit }, _) => {
                        let wait_until = now.monotonic + wait;
                        (CallKind::Read { after, limit, wait_until }, wait.max(MIN_READ_WAIT))
                    }
                    (ChannelAction::Leave, Role::Member(_)) => {
                        let info = channel.describe(runtime, true);
                        channel.log.mark_deleted(runtime.services.store_mut());
                        runtime.scheduler.push_task(Task::Log(key.clone()));
                        runtime.scheduler.push_task(Task::Prune(key));
                        return Ok(Some(info.into()));
                    }
                    (ChannelAction::Leave, Role::Owner(owner)) => {
                        owner.delete_channel(runtime.services.store_mut(), &mut channel.log);
                        runtime.scheduler.push_task(Task::Prune(key.clone()));
                        (CallKind::Confirm { revision: owner.revision }, wait)
                    }
                    (ChannelAction::ChangeMembers(change), Role::Owner(owner)) => {
                        let is_resuming = |request| {
                            matches!(
                                self.calls.get(request),
                                Some(Call { kind: CallKind::Create { .. }, .. })
                            )
                        };
                        // The earlier call's membership would replace this change.
                        if self.calls.list_requests(&key).into_iter().any(is_resuming) {
                            let message =
                                "a call that creates or resumes the channel is unfinished";
                            return Err(ApiError::new(ErrorCode::Unavailable, message));
                        }
                        let changes = RuleChanges::from_change(runtime.services, &change)?;
                        if change.add.is_empty() && change.add_delegators.is_empty() {
                            owner.membership.check_capacity(&changes)?;
                            owner.change_rules(runtime, &channel.log, &changes);
                            (CallKind::Confirm { revision: owner.revision }, wait)
                        } else {
                            (CallKind::AddMembers(changes), wait)
                        }
                    }
                    (ChannelAction::ChangeMembers(_), Role::Member(_)) => {
                        let message = format!("agent {agent:?} is not the channel's owner");
                        return Err(ApiError::new(ErrorCode::InvalidState, message));
                    }
                };
                (key, kind, wait)
            }
        };
        let mut refusal_count = 0;
        if let Some(Channel { role: Role::Member(member), .. }) = self.channels.get_mut(&key) {
            refusal_count = member.refusal_count;
            // The owner may have added the agent, or resumed the channel, since its last answer.
            if member.state != ChannelState::Active {
                member.schedule_request();
            }
        }
        runtime.scheduler.push_task(Task::Log(key.clone()));
        let deadline = runtime.services.now().monotonic + wait;
        self.calls.insert(request, vec![key.clone()], deadline, Call { key, refusal_count, kind });
        Ok(None)
    }

    /// Returns the key of an existing channel. It joins another agent's, if `action` implies that.
    fn find_channel(
        &mut self,
        runtime: &mut Runtime,
        (agent, address): (&Name, &ChannelAddress),
        action: &ChannelAction,
    ) -> Result<LogKey, ApiError> {
        use ChannelAction::{Join, Post, Read};
        let services = &*runtime.services;
        let (owner, hub) = resolve_address(services.context, services.identity, &address.owner)?;
        let key = LogKey { agent: services.find_agent(agent)?, owner, name: address.name.clone() };
        if self.channels.get(&key).is_some_and(Channel::is_visible) {
            return Ok(key);
        }
        if key.is_owned() || !matches!(action, Join | Post(_) | Read { .. }) {
            let message = format!("agent {agent:?} has no channel {address}");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        if hub.is_none() && !crate::pins::is_pinned(services.store(), owner) {
            let message =
                format!("this node has not met the owner of {address}; use IDENTIFIER@hub");
            return Err(ApiError::new(ErrorCode::NotFound, message));
        }
        let log = &mut self.open_channel(runtime, &key)?.log;
        if log.row.is_deleted {
            let message = format!("the node is still deleting its copy of {address}");
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        log.row.owner_hub = hub;
        log.write_row(runtime.services.store_mut());
        Ok(key)
    }

    fn open_channel(
        &mut self,
        runtime: &mut Runtime,
        key: &LogKey,
    ) -> Result<&mut Channel, ApiError> {
        if !self.channels.contains_key(key) {
            if self.keys_by_agent.get(&key.agent).is_some_and(|keys| {
                keys.len() >= MAX_CHANNELS_PER_AGENT
                    && keys.iter().filter(|other| other.agent == key.agent).count()
                        >= MAX_CHANNELS_PER_AGENT
            }) {
                let message =
                    format!("the agent has its limit of {MAX_CHANNELS_PER_AGENT} channels");
                return Err(ApiError::new(ErrorCode::InvalidState, message));
            }
            let number = u64::from_le_bytes(runtime.services.context.io.generate_bytes());
            let log = Log::new(key.clone(), number, DEFAULT_RETENTION_MS);
            log.check_space(runtime.services.store(), 0)
                .map_err(|error| ApiError::new(ErrorCode::Backpressure, error.to_string()))?;
            log.write_row(runtime.services.store_mut());
            self.add_channel(runtime.services.store(), runtime.scheduler, log);
        }
        Ok(self.channels.get_mut(key).expect("the channel was added"))
    }

    /// The cursor is `AGENT/OWNER/NAME`, with identifiers.
    fn list_channels(
        &self,
        runtime: &Runtime,
        query: &ListQuery,
    ) -> Result<Page<ChannelInfo>, ApiError> {
        let agent =
            query.agent.as_ref().map(|name| runtime.services.find_agent(name)).transpose()?;
        let parse_key = |text: &str| {
            let [agent, owner, name] = text.split('/').collect::<Vec<_>>().try_into().ok()?;
            let (agent, owner) = (agent.parse().ok()?, owner.parse().ok()?);
            Some(LogKey { agent, owner, name: name.parse().ok()? })
        };
        let start = match query.after.as_deref().map(parse_key) {
            None => Bound::Unbounded,
            Some(key) => Bound::Excluded(key.ok_or_else(ApiError::invalid_after)?),
        };
        let channels = self.channels.range((start, Bound::Unbounded)).filter(|(key, channel)| {
            agent.is_none_or(|agent| key.agent == agent)
                && channel.is_visible()
                && runtime.services.identity.get_agent(key.agent).is_some()
        });
        let format_key =
            |(key, _): &(&LogKey, _)| format!("{}/{}/{}", key.agent, key.owner, key.name);
        let Page { items, next } = query.collect_page(channels, format_key);
        let items = items.into_iter().map(|(_, channel)| channel.describe(runtime, false));
        Ok(Page { items: items.collect(), next })
    }
}

impl Call {
    /// Returns the reply, once there is one.
    pub fn advance(
        &mut self,
        runtime: &mut Runtime,
        channel: &mut Channel,
        verifier: &mut PostVerifier,
    ) -> Option<Reply> {
        let (state, now) = (channel.get_state(runtime), runtime.services.now().monotonic);
        let is_refused = match &channel.role {
            Role::Member(member) => member.refusal_count > self.refusal_count,
            Role::Owner(_) => true,
        };
        let has_failed =
            state == ChannelState::Forked || (state == ChannelState::NotMember && is_refused);
        if let Some(reason) = runtime.services.get_terminal_reason(self.key.agent) {
            // A transmitted post may be in the log.
            let is_post = matches!(self.kind, CallKind::Post(_));
            let code = if is_post { ErrorCode::OutcomeUnknown } else { ErrorCode::InvalidState };
            return Some(ApiError::new(code, format!("the agent cannot be used: {reason}")).into());
        }
        match &mut self.kind {
            CallKind::Create { .. } => self.advance_creation(runtime, channel),
            _ if channel.log.row.is_deleted && !self.key.is_owned() => {
                let is_post = matches!(self.kind, CallKind::Post(_));
                let code = if is_post { ErrorCode::OutcomeUnknown } else { ErrorCode::NotFound };
                Some(ApiError::new(code, "the agent has left the channel").into())
            }
            CallKind::AddMembers(_) if state == ChannelState::Joining => None,
            CallKind::AddMembers(_) if state != ChannelState::Active => {
                Some(build_state_error(&channel.log, state).into())
            }
            CallKind::AddMembers(changes) => {
                let Role::Owner(owner) = &mut channel.role else { unreachable!("only owners add") };
                if let Err(error) = owner.membership.check_capacity(changes) {
                    return Some(error.into());
                }
                owner.change_rules(runtime, &channel.log, changes);
                self.kind = CallKind::Confirm { revision: owner.revision };
                None
            }
            CallKind::Confirm { revision } => {
                let Role::Owner(owner) = &channel.role else { unreachable!("only owners confirm") };
                (owner.confirmed_revision >= *revision)
                    .then(|| channel.describe(runtime, true).into())
            }
            CallKind::Join if has_failed => Some(build_state_error(&channel.log, state).into()),
            CallKind::Join => {
                (state == ChannelState::Active).then(|| channel.describe(runtime, true).into())
            }
            CallKind::Post(post) => post.advance(runtime, channel, is_refused).map(Reply::from),
            &mut CallKind::Read { after, limit, wait_until } => {
                let (log, last_index) = (&channel.log, channel.get_last_index());
                let task = Task::Log(self.key.clone());
                if after < last_index {
                    if !runtime.services.context.io.budget.try_charge(READ_JOB, Default::default())
                    {
                        runtime
                            .scheduler
                            .timers
                            .set_if_earlier(task, now + Duration::from_millis(1));
                        return None;
                    }
                    if let Some(page) =
                        verifier.read_page(runtime, log, (after, last_index), limit).ok()?
                    {
                        return Some(page.into());
                    }
                }
                if has_failed {
                    return Some(build_state_error(log, state).into());
                }
                if now < wait_until {
                    runtime.scheduler.timers.set_if_earlier(task, wait_until);
                    return None;
                }
                matches!(state, ChannelState::Active | ChannelState::Suspended)
                    .then(|| PostPage { last_index: after, ..PostPage::default() }.into())
            }
        }
    }

    fn advance_creation(&mut self, runtime: &mut Runtime, channel: &mut Channel) -> Option<Reply> {
        let (
            Channel { log, role: Role::Owner(owner) },
            CallKind::Create { request, rules, probed_at },
        ) = (&mut *channel, &mut self.kind)
        else {
            unreachable!("only owners create channels")
        };
        let (task, now) = (Task::Log(self.key.clone()), runtime.services.now().monotonic);
        // Only an attach shows that the fence is current.
        if !runtime.services.is_attached(log.key.owner) {
            runtime.wait_for_attach(log.key.owner, task);
            return None;
        }
        if owner.is_suspended(runtime, log) || log.row.is_deleted {
            if !request.resume && owner.settings.is_some() && !log.row.is_deleted {
                return Some(build_state_error(log, ChannelState::Suspended).into());
            }
            if request.resume
                && !log.row.is_deleted
                && runtime.services.get_fence(log.key.owner) > 0
            {
                if probed_at.is_none() {
                    owner.subscribers.invite_members(runtime, log, rules);
                }
                let start = owner.last_upload_at.max(*probed_at.get_or_insert(now));
                if now < start + COLLECTION_TIME {
                    runtime.scheduler.timers.set_if_earlier(task, start + COLLECTION_TIME);
                    return None;
                }
            } else if !request.resume {
                // A new channel must not show what members have uploaded of an erased one.
                log.mark_deleted(runtime.services.store_mut());
            }
            owner.start_epoch(runtime, log, (request, rules));
        }
        let revision = owner.revision;
        self.kind = CallKind::Confirm { revision };
        (owner.confirmed_revision >= revision).then(|| channel.describe(runtime, true).into())
    }

    pub fn build_timeout_reply(&self, state: Option<ChannelState>) -> Reply {
        let cause = match (&self.kind, state) {
            (&CallKind::Read { after, .. }, Some(ChannelState::Active)) => {
                return PostPage { last_index: after, ..PostPage::default() }.into();
            }
            (CallKind::Join | CallKind::Post(_), Some(ChannelState::Suspended)) => {
                "the channel is suspended until its restored owner resumes it"
            }
            _ if self.key.is_owned() => "the agent's hub has not confirmed the channel's state",
            _ => "the channel's owner has not answered",
        };
        // The repetition of a post that never left needs no `retry`, which could make it fail.
        let is_unsent = matches!(&self.kind, CallKind::Post(post) if post.first_epoch.is_none());
        ApiError::new(if is_unsent { ErrorCode::Backpressure } else { ErrorCode::Timeout }, cause)
            .into()
    }
}

impl Channel {
    fn describe(&self, runtime: &Runtime, has_membership: bool) -> ChannelInfo {
        let (services, Log { key, row }) = (&*runtime.services, &self.log);
        let hub = services.identity.get_agent(key.owner).map(|owner| owner.hub()).or(row.owner_hub);
        let membership = match &self.role {
            Role::Owner(owner) if has_membership => (owner.settings)
                .map(|settings| owner.membership.describe_rules(services, settings.history)),
            _ => None,
        };
        let owner = build_address(services, key.owner, hub);
        ChannelInfo {
            agent: services.get_agent_name(key.agent).expect("the caller has found the agent"),
            address: ChannelAddress { owner, name: key.name.clone() },
            state: self.get_state(runtime),
            last_index: self.get_last_index(),
            retention_ms: row.retention_ms,
            membership,
        }
    }
}

pub fn build_state_error(log: &Log, state: ChannelState) -> ApiError {
    let LogKey { owner, name, .. } = &log.key;
    match (state, log.row.fork_index) {
        (_, Some(index)) => ApiError::new(
            ErrorCode::ChannelForked,
            format!(
                "the owner of channel {owner}/{name} has shown two different orders, found at index {index}"
            ),
        ),
        (ChannelState::Suspended, _) => ApiError::new(
            ErrorCode::InvalidState,
            format!(
                "a restore has suspended channel {name:?}; create it with resume and its present members"
            ),
        ),
        _ => ApiError::new(
            ErrorCode::NotMember,
            format!("channel {owner}/{name} does not exist, or its owner does not admit the agent"),
        ),
    }
}
