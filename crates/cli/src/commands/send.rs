//! `zoweave send`: sends one message.

use std::time::Duration;

use anyhow::{Context, Result};
use zoweave_client::types::{Address, Name, Outcome, SendRequest};
use zoweave_client::{Agent, Error, to_milliseconds};

use super::connection::NodeArguments;
use super::file_progress::{get_sending_progress, show_progress};
use super::payload::{PayloadArguments, print_message};
use super::wait_reason::{report_delay, report_wait_reasons};
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct SendCommand {
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    payload: PayloadArguments,
    /// The message's lifetime [default: the node's message_ttl; 60s with --request]
    #[arg(long)]
    ttl: Option<humantime::Duration>,
    /// Wait for the outcome, and fail unless the message is delivered
    #[arg(long)]
    wait: bool,
    /// Wait for the recipient's reply, and print it
    #[arg(long, conflicts_with = "wait")]
    request: bool,
    #[command(flatten)]
    node: NodeArguments,
}

/// What a new message and a new task have in common.
#[derive(Debug, clap::Args)]
pub struct SubmissionArguments {
    /// The sending agent
    #[arg(long, value_name = "AGENT")]
    pub from: Name,
    /// IDENTIFIER@hub, an alias, or the name of an agent on the node
    pub to: Address,
    /// The recipient's queue [default: its unnamed queue]
    #[arg(long)]
    pub queue: Option<Name>,
    /// Repeating the command with the same key sends nothing new
    #[arg(long, value_name = "KEY")]
    pub idempotency_key: Option<String>,
    /// An earlier command with this key may have reached the node
    #[arg(long, requires = "idempotency_key")]
    pub retry: bool,
}

impl SendCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let SubmissionArguments { from, to, queue, idempotency_key, retry } = self.submission;
        let (payload, file) = self.payload.read_required_payload().await?;
        let request = SendRequest {
            ttl_ms: self.ttl.map(|ttl| to_milliseconds(*ttl)),
            idempotency_key,
            retry,
            queue,
            ..SendRequest::new(to, payload)
        };
        let client = self.node.create_client()?;
        let agent = Agent::new(client.clone(), client.get_agent(&from).await?);
        let get_progress =
            async || get_sending_progress(&client, &from, file.as_ref()?.info()).await;
        if self.request {
            if let Some(file) = &file {
                show_progress(agent.upload_file(file), get_progress).await?;
            }
            let reply = report_delay(
                &client,
                "the reply",
                show_progress(agent.request(request), get_progress),
            );
            let printed = async { print_message(output, &reply.await?) }.await;
            return printed.and(agent.close().await.map_err(Into::into));
        }

        let mut outcome = match &file {
            None if !client.has_replicas() => {
                client.send_message(&from, &request, Duration::ZERO).await?
            }
            // The agent repeats the send under one idempotency key, so it survives a takeover.
            file => {
                let id = match file {
                    Some(file) => {
                        show_progress(agent.submit_file(request, file), get_progress).await?
                    }
                    None => agent.submit(request).await?,
                };
                let outcome = Outcome::pending(agent.get_message_key(id));
                // A repeated idempotency key can have a final outcome.
                client.get_message(&from, id).await.map_or(outcome, |info| info.outcome)
            }
        };
        if self.wait {
            let id = outcome.id;
            let get_reason = async || match client.get_message(&from, id).await {
                Ok(info) => Some(format!("message {id} is waiting for {}", info.waiting_for?)),
                Err(error) => Some(format!("waiting: {error}")),
            };
            let wait = show_progress(agent.wait_for_send(id, outcome.send_id), get_progress);
            let result = match report_wait_reasons(wait, get_reason).await {
                Err(Error::Failed(failure)) => Err(failure),
                Err(error) => return Err(error).context(format!("message {id} is queued")),
                Ok(()) => Ok(()),
            };
            outcome = Outcome::from_result(outcome.key(), result);
        }
        let state = if self.wait { format!(" {}", outcome.state) } else { String::new() };
        output.print(&outcome, format_args!("{}{state}", outcome.id))?;
        outcome.failure.map_or(Ok(()), Err).context("the message failed")
    }
}
