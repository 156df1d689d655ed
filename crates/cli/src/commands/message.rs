//! `zoweave message`: sent messages and dead letters.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use serde_json::json;
use zoweave_client::Client;
use zoweave_client::types::limits::MAX_BATCH_ITEMS;
use zoweave_client::types::{
    AgentId, AgentState, BatchResults, DeadLetter, DeliveryKey, Failure, FailureReason, ListQuery,
    MessageId, MessageInfo, MessageKey, Name, Outcome, OutcomesRequest, ReceivedMessage, SendId,
    WaitCondition,
};

use super::backlog::print_backlog;
use super::wait_reason::query_current_waits;
use crate::output::{Output, format_age, format_fields, format_optional, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum MessageCommand {
    /// Show where a sent message is and why it waits
    Show(SentMessage),
    /// List the sent messages that are still pending
    List {
        /// Only the messages of this agent
        #[arg(long)]
        agent: Option<Name>,
        /// The most messages to list
        #[arg(long, default_value_t = 1000)]
        limit: usize,
    },
    /// Show how many sent and received messages wait, for how long and at which hop
    Backlog {
        /// Only the messages of this agent
        #[arg(long)]
        agent: Option<Name>,
    },
    /// Cancel a pending message, and withdraw it from its recipient's mailbox or inbox
    Cancel(SentMessage),
    /// Manage received messages that no consumer acknowledged
    #[command(subcommand)]
    DeadLetters(DeadLettersCommand),
}

#[derive(Debug, clap::Args)]
pub struct SentMessage {
    id: MessageId,
    /// The sending agent [default: search all agents]
    #[arg(long)]
    agent: Option<Name>,
    /// The send_id that `send --json` printed, if the idempotency key is used more than once
    #[arg(long)]
    send_id: Option<SendId>,
}

#[derive(Debug, clap::Subcommand)]
pub enum DeadLettersCommand {
    /// List dead letters without their payloads
    List(Filter),
    /// Print dead letters with their payloads, one JSON value per line
    Export(Filter),
    /// Offer dead letters to a consumer again, although a handler may already have run
    Retry {
        #[command(flatten)]
        selection: Selection,
        /// Also retry messages whose sender is blocked or duplicitous, or has revoked its key in an emergency
        #[arg(long)]
        skip_sender_check: bool,
    },
    /// Delete dead letters
    Delete(Selection),
}

#[derive(Debug, clap::Args)]
pub struct Filter {
    /// Only messages with these ids
    ids: Vec<MessageId>,
    /// Only messages to this agent
    #[arg(long)]
    agent: Option<Name>,
    /// Only messages from the agent with this identifier
    #[arg(long)]
    sender: Option<AgentId>,
    /// Only the message with this send id, if a sender has used a message id twice
    #[arg(long)]
    send_id: Option<SendId>,
}

#[derive(Debug, clap::Args)]
pub struct Selection {
    #[command(flatten)]
    filter: Filter,
    /// Select every dead letter, or with --agent each of that agent
    #[arg(long, conflicts_with = "ids", required_unless_present = "ids")]
    all: bool,
}

enum Payloads {
    Included,
    Omitted,
}

impl MessageCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        match self {
            Self::Show(message) => {
                for key in find_message_keys(&client, message).await? {
                    let query = async || client.get_message_by_key(&key).await;
                    print_message_info(
                        output,
                        &query_current_waits(query, |info| info.age_ms).await?,
                    )?;
                }
                Ok(())
            }
            Self::List { agent, limit } => list_messages(&client, output, agent, limit).await,
            Self::Backlog { agent } => print_backlog(&client, output, agent).await,
            Self::Cancel(message) => cancel_message(&client, output, message).await,
            Self::DeadLetters(DeadLettersCommand::List(filter)) => {
                list_dead_letters(&client, output, filter).await
            }
            Self::DeadLetters(DeadLettersCommand::Export(filter)) => {
                filter
                    .visit_dead_letters(&client, Payloads::Included, |letter| {
                        Output { json: true }.print(&letter, "")
                    })
                    .await
            }
            Self::DeadLetters(DeadLettersCommand::Retry { selection, skip_sender_check }) => {
                // Otherwise their dead letters would make `--all` fail for as long as they are kept.
                let is_all = selection.all;
                let mut retired_agents =
                    if is_all { client.list_agents().await? } else { Vec::new() };
                retired_agents.retain(|agent| agent.state == AgentState::Retired);
                let retired_names =
                    BTreeSet::from_iter(retired_agents.into_iter().map(|agent| agent.name));
                let is_retried = |DeadLetter { unverified, message, .. }: &DeadLetter| {
                    let ReceivedMessage { agent, id, .. } = message;
                    if retired_names.contains(agent) {
                        eprintln!("Dead letter {id} is kept, because agent {agent} is retired.");
                    } else if *unverified && is_all {
                        eprintln!("Dead letter {id} is kept, because it is unverified.");
                    } else {
                        return true;
                    }
                    false
                };
                let change = async |keys: &[_]| match skip_sender_check {
                    true => client.retry_dead_letters_unchecked(keys).await,
                    false => client.retry_dead_letters(keys).await,
                };
                selection.change_dead_letters(&client, output, is_retried, change).await
            }
            Self::DeadLetters(DeadLettersCommand::Delete(selection)) => {
                let change = async |keys: &[_]| client.delete_dead_letters(keys).await;
                selection.change_dead_letters(&client, output, |_| true, change).await
            }
        }
    }
}

/// Returns the key for `agent`, or else for each agent that has sent a message `id`. Ids are unique only per sender.
async fn find_message_keys(
    client: &Client,
    SentMessage { id, agent, send_id }: SentMessage,
) -> Result<Vec<MessageKey>> {
    let build_key = |agent| MessageKey { agent, id, send_id };
    let senders = match agent {
        Some(agent) => return Ok(vec![build_key(agent)]),
        None => client.list_agents().await?,
    };
    let mut keys = Vec::new();
    for batch in senders.chunks(MAX_BATCH_ITEMS) {
        let messages = batch.iter().map(|sender| build_key(sender.name.clone()));
        let request = OutcomesRequest {
            messages: messages.collect(),
            wait_ms: 0,
            until: WaitCondition::AllFinal,
        };
        for outcome in client.wait_for_outcomes(&request).await? {
            // That is the outcome of a message of which the node has no record.
            if outcome != Outcome::sender_restored(build_key(outcome.agent.clone())) {
                keys.push(outcome.key());
            }
        }
    }
    ensure!(!keys.is_empty(), "the node has no record of a sent message {id}");
    Ok(keys)
}

async fn cancel_message(client: &Client, output: Output, message: SentMessage) -> Result<()> {
    let id = message.id;
    let keys = find_message_keys(client, message).await?;
    ensure!(
        keys.len() == 1,
        "{} agents have sent a message {id}; select one with --agent",
        keys.len()
    );
    let outcome = client.cancel_message_by_key(&keys[0]).await?;
    let text = match outcome.failure {
        Some(Failure { reason: FailureReason::Canceled, may_have_been_processed: false }) => {
            "Canceled. The message never left this node."
        }
        Some(Failure { reason: FailureReason::Canceled, .. }) => {
            "Canceled. A copy may have left this node, so its recipient may still process it."
        }
        Some(failure) => bail!("message {id} has already failed: {failure}"),
        None => bail!("message {id} is already {}", outcome.state),
    };
    output.print(&outcome, text)
}

async fn list_messages(
    client: &Client,
    output: Output,
    agent: Option<Name>,
    limit: usize,
) -> Result<()> {
    let (mut query, mut messages) = (ListQuery { agent, ..ListQuery::default() }, Vec::new());
    while messages.len() <= limit {
        let page = client.list_messages(&query).await?;
        messages.extend(page.items);
        let Some(next) = page.next else { break };
        query.after = Some(next);
    }
    if messages.len() > limit {
        eprintln!("More than {limit} messages are pending; raise --limit to list the others.");
        messages.truncate(limit);
    }
    messages.sort_by_key(|info| std::cmp::Reverse(info.age_ms));
    let format_row = |info: &MessageInfo| {
        [
            info.outcome.id.to_string(),
            info.outcome.agent.to_string(),
            info.recipient.to_string(),
            format_optional(info.age_ms.map(format_age)),
            format_optional(info.waiting_for.as_ref()),
        ]
    };
    output.print(
        &messages,
        format_rows(["ID", "FROM", "TO", "AGE", "WAITING FOR"], messages.iter().map(format_row)),
    )
}

fn print_message_info(output: Output, info: &MessageInfo) -> Result<()> {
    let text = format_fields(&[
        ("from", &info.outcome.agent),
        ("to", &info.recipient),
        ("state", &info.outcome.state),
        ("failure", &format_optional(info.outcome.failure)),
        ("waiting for", &format_optional(info.waiting_for.as_ref())),
        ("hop", &format_optional(info.wait.as_ref().map(|wait| wait.hop))),
        ("peer", &format_optional(info.wait.as_ref().map(|wait| &wait.peer))),
        ("age", &format_optional(info.age_ms.map(format_age))),
        ("task", &format_optional(info.task)),
        ("accepted at", &format_optional(info.times.and_then(|times| times.accepted_at))),
        ("arrived at", &format_optional(info.times.and_then(|times| times.arrived_at))),
        ("claimed at", &format_optional(info.times.and_then(|times| times.claimed_at))),
        ("settled at", &format_optional(info.times.and_then(|times| times.settled_at))),
        ("finished at", &format_optional(info.times.map(|times| times.finished_at))),
        ("expires at", &info.expires_at),
    ]);
    output.print(info, text)
}

async fn list_dead_letters(client: &Client, output: Output, filter: Filter) -> Result<()> {
    let (mut values, mut rows) = (Vec::new(), Vec::new());
    let add_letter = |DeadLetter { reason, failed_at, unverified, message, .. }| {
        let (DeliveryKey { agent, sender, id, .. }, send_id) = (message.key(), message.send_id);
        if output.json {
            values.push(json!({ "id": id, "agent": agent, "sender": sender, "reason": reason, "failed_at": failed_at, "send_id": send_id, "unverified": unverified }));
            return Ok(());
        }
        rows.push([
            id.to_string(),
            agent.to_string(),
            sender.to_string(),
            if unverified { format!("{reason} (unverified)") } else { reason.to_string() },
            failed_at.to_string(),
            send_id.to_string(),
        ]);
        Ok(())
    };
    filter.visit_dead_letters(client, Payloads::Omitted, add_letter).await?;
    output.print(&values, format_rows(["ID", "TO", "FROM", "REASON", "FAILED AT", "SEND ID"], rows))
}

impl Filter {
    async fn visit_dead_letters(
        self,
        client: &Client,
        payloads: Payloads,
        mut visit: impl FnMut(DeadLetter) -> Result<()>,
    ) -> Result<()> {
        let omit_payloads = matches!(payloads, Payloads::Omitted);
        let query = ListQuery { agent: self.agent, omit_payloads, ..ListQuery::default() };
        let selected_ids = BTreeSet::from_iter(self.ids);
        let mut missing_ids = selected_ids.clone();
        let spawn_request = |after| {
            let (client, query) = (client.clone(), ListQuery { after, ..query.clone() });
            tokio::spawn(async move { client.list_dead_letters(&query).await })
        };
        let mut next_request = Some(spawn_request(None));
        while let Some(request) = next_request {
            let page = request.await??;
            next_request = page.next.map(Some).map(spawn_request);
            // Sends that request, so that the node reads the next page while this one is printed.
            tokio::task::yield_now().await;
            for letter in page.items {
                if (selected_ids.is_empty() || selected_ids.contains(&letter.message.id))
                    && self.sender.is_none_or(|sender| sender == letter.message.sender)
                    && self.send_id.is_none_or(|send_id| send_id == letter.message.send_id)
                {
                    missing_ids.remove(&letter.message.id);
                    visit(letter)?;
                }
            }
        }
        ensure!(missing_ids.is_empty(), "no dead letter has an id in {missing_ids:?}");
        Ok(())
    }
}

impl Selection {
    /// Prints the id of each changed dead letter.
    async fn change_dead_letters(
        self,
        client: &Client,
        output: Output,
        is_included: impl Fn(&DeadLetter) -> bool,
        change: impl AsyncFn(&[DeliveryKey]) -> zoweave_client::Result<BatchResults<DeliveryKey>>,
    ) -> Result<()> {
        let (mut keys, mut ids) = (Vec::new(), BTreeSet::new());
        let add_key = |letter: DeadLetter| {
            let id = letter.message.id;
            ensure!(
                self.all || ids.insert(id),
                "several dead letters have the id {id}; select one with --agent, --sender or --send-id"
            );
            keys.extend(is_included(&letter).then(|| letter.message.key()));
            Ok(())
        };
        self.filter.visit_dead_letters(client, Payloads::Omitted, add_key).await?;
        let mut errors = Vec::new();
        for chunk in keys.chunks(MAX_BATCH_ITEMS) {
            for result in change(chunk).await? {
                match result {
                    Ok(key) => output.print(&key, key.id)?,
                    Err(error) => errors.push(error),
                }
            }
        }
        ensure!(errors.is_empty(), "{} dead letters are unchanged: {}", errors.len(), errors[0]);
        Ok(())
    }
}
