//! Decides what a token may do while the node's hubs may still report it as revoked.

use std::time::Duration;

use zoweave_client::types::{Access, ApiError, ErrorCode, EventType, Submission};
use zoweave_protocol::{Digest, Instant};
use zoweave_runtime::RequestId;

use super::access_list::AccessList;
use super::entries::check_token;
use super::start_up::is_restored;
use crate::command::{
    ContactsCommand, DirectoryCommand, EventsCommand, FilesCommand, IdentityCommand, InboxCommand,
    OutboxCommand, TasksCommand, TokenCommand,
};
use crate::{Command, Context};

/// From the start of the process. A reachable group answers well within this time.
const HOLD_DURATION: Duration = Duration::from_secs(3);

/// The calls that arrive in the first moments of a process, until a hub has returned the revoked tokens.
pub(crate) struct HeldCommands {
    /// In the order of their arrival.
    calls: Vec<(RequestId, TokenCommand)>,
    deadline: Instant,
}

impl HeldCommands {
    pub fn new(now: Instant) -> Self {
        Self { calls: Vec::new(), deadline: now + HOLD_DURATION }
    }

    /// The default token's messages and tasks do not wait, since they must work without a hub.
    pub fn must_hold_command(
        &self,
        context: &Context,
        list: &AccessList,
        call: &TokenCommand,
    ) -> bool {
        let is_messaging =
            matches!(*call.command, Command::Outbox(_) | Command::Tasks(_) | Command::Events(_));
        self.is_holding(context, list)
            && needs_verified_token(&call.command)
            && !(call.is_default_token && is_messaging)
    }

    pub fn hold_command(&mut self, request: RequestId, call: TokenCommand) {
        self.calls.push((request, call));
    }

    pub fn cancel_command(&mut self, request: RequestId) {
        self.calls.retain(|(held_request, _)| *held_request != request);
    }

    pub fn release_commands(
        &mut self,
        context: &Context,
        list: &AccessList,
    ) -> Vec<(RequestId, TokenCommand)> {
        if self.is_holding(context, list) { Vec::new() } else { std::mem::take(&mut self.calls) }
    }

    pub fn next_timeout(&self) -> Option<Instant> {
        (!self.calls.is_empty()).then_some(self.deadline)
    }

    fn is_holding(&self, context: &Context, list: &AccessList) -> bool {
        list.start_up().is_awaiting_first_read() && context.io.now.monotonic < self.deadline
    }
}

/// Returns the token's digest if a hub may still report it as revoked.
pub(crate) fn admit_command(
    context: &Context,
    list: &AccessList,
    call: &TokenCommand,
) -> Result<Option<Digest>, ApiError> {
    check_token(context, call.token_digest)?;
    if !call.is_default_token
        && sends_or_consumes(&call.command)
        && let Some(reason) = explain_access_wait(context)
    {
        return Err(ApiError::new(ErrorCode::Unavailable, reason));
    }
    if is_call_restricted(context, list, call) && !supports_restriction(&call.command) {
        return Err(build_unverified_token_error());
    }
    if let Command::Contacts(command) = &*call.command
        && !list.start_up().has_read_log()
        && is_restored(&context.io.store)
    {
        // Such a node has no agent, and a rule is no step towards regaining one.
        if !list.has_key()
            && !list.start_up().is_awaiting_first_read()
            && needs_verified_token(&call.command)
        {
            let message = "the emptied node cannot read its revoked tokens without its rotation secret; \
                               run `zoweave agent recover --all` with --secret-file";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        // No message arrives before that read, so the refusal delays none.
        if matches!(command, ContactsCommand::SetAccessRule(rule) if rule.access != Some(Access::Block))
        {
            let message = "the restored node has not read its revoked tokens from its hubs, \
                               so it accepts only rules with access=block";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
    }
    Ok((!list.start_up().is_complete()).then_some(call.token_digest))
}

/// Whether `call` needs a verified token, and has a named one that the hubs may have revoked.
pub(crate) fn is_call_restricted(
    context: &Context,
    list: &AccessList,
    call: &TokenCommand,
) -> bool {
    // A rollback in place sets no mark.
    !call.is_default_token
        && needs_verified_token(&call.command)
        && (list.start_up().is_awaiting_first_read() || is_restored(&context.io.store))
}

pub(crate) fn build_unverified_token_error() -> ApiError {
    let message =
        "since the node's start, its hubs have not confirmed that the bearer token is not revoked";
    ApiError::new(ErrorCode::Unavailable, message)
}

/// Says why named tokens can neither send nor consume, if that is so.
pub(crate) fn explain_access_wait(context: &Context) -> Option<String> {
    let hub = context.federation.format_hub_name(context.access_rules.awaited_hub?);
    Some(format!(
        "the group of hub {hub} may have revocations that this node's data lacks, so named tokens wait \
         until that hub answers or leaves the federation"
    ))
}

fn sends_or_consumes(command: &Command) -> bool {
    matches!(
        command,
        Command::Outbox(OutboxCommand::Send(_))
            | Command::Inbox(InboxCommand::Poll(_))
            | Command::Tasks(_)
            | Command::Files(_)
            | Command::Channels(_)
    )
}

/// Whether `command` reads stored messages, tasks or events, or changes what a later revocation of its token cannot undo.
fn needs_verified_token(command: &Command) -> bool {
    use IdentityCommand::{Create, Get, GetChain, GetStatus, List};
    match command {
        Command::Identity(command) => {
            !matches!(command, GetStatus | Create { .. } | List(_) | Get { .. } | GetChain { .. })
        }
        Command::Inbox(command) => !matches!(
            command,
            InboxCommand::Poll(_) | InboxCommand::Settle { .. } | InboxCommand::ListQueues(_)
        ),
        Command::Contacts(command) => {
            !matches!(command, ContactsCommand::List(_) | ContactsCommand::ListAccessRules(_))
        }
        Command::Directory(command) => matches!(command, DirectoryCommand::SetCard { .. }),
        Command::Outbox(command) => {
            !matches!(command, OutboxCommand::Send(_) | OutboxCommand::WaitForOutcomes(_))
        }
        Command::Tasks(TasksCommand::Submit(batch)) => {
            batch.items.iter().any(|item| matches!(item, Submission::TaskUpdate { .. }))
        }
        Command::Tasks(command) => {
            !matches!(command, TasksCommand::Open(_) | TasksCommand::AcknowledgeEntries(_))
        }
        Command::Files(command) => {
            matches!(command, FilesCommand::Delete(_) | FilesCommand::List(_))
        }
        Command::Channels(_)
        | Command::Events(_)
        | Command::Lifetime(_)
        | Command::WithToken(_) => true,
        Command::Pins(_) | Command::Monitoring(_) | Command::Replica(_) => false,
    }
}

/// Whether the handler of `command` observes `AccessRules::is_call_restricted`. The libraries' sends
/// and their outcomes depend on these commands.
fn supports_restriction(command: &Command) -> bool {
    match command {
        Command::Tasks(TasksCommand::Submit(_) | TasksCommand::PollTranscripts(_)) => true,
        Command::Events(EventsCommand::Poll(poll)) => {
            poll.types.contains(&EventType::Outcome) && !poll.types.contains(&EventType::Alert)
        }
        _ => false,
    }
}
