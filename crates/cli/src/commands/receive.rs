//! `zoweave receive`: prints messages, and acknowledges each one once it is printed.

use std::fs::File;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use zoweave_client::types::{Name, ReceivedMessage};
use zoweave_client::{Agent, Consumer, ConsumerOptions};
use zoweave_runtime::process::listen_for_stop_signal;

use super::agent::require_usable;
use super::connection::NodeArguments;
use super::file_progress::{get_receiving_progress, show_progress};
use super::payload::print_message_line;
use super::wait_reason::report_delay;
use crate::output::Output;

#[derive(Debug, clap::Args)]
pub struct ReceiveCommand {
    /// The receiving agent
    agent: Name,
    /// Exit after this many messages
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Continue until Ctrl-C
    #[arg(long, conflicts_with = "count")]
    follow: bool,
    /// Claim this many messages ahead, which is faster. If the command is killed, they become dead letters
    #[arg(long, default_value = "1", value_name = "COUNT")]
    max_in_flight: NonZeroUsize,
    /// Fail if no message arrives for this long
    #[arg(long)]
    timeout: Option<humantime::Duration>,
    /// The queue to read [default: the unnamed queue]
    #[arg(long)]
    queue: Option<Name>,
    /// Answer each request with this text
    #[arg(long, value_name = "TEXT")]
    reply: Option<String>,
    /// Write the file or the payload of one message to a new file
    #[arg(long, value_name = "FILE", conflicts_with_all = ["count", "follow"])]
    output_file: Option<PathBuf>,
    #[command(flatten)]
    node: NodeArguments,
}

impl ReceiveCommand {
    pub async fn run(self, output: Output) -> Result<()> {
        let client = self.node.create_client()?;
        let info = client.get_agent(&self.agent).await?;
        let agent = Agent::new(client.clone(), info.clone());
        let stop_signal = listen_for_stop_signal()?;
        // Before the claim, so that a wrong path costs no message.
        self.output_file.as_deref().map(check_new_file).transpose()?;
        let options = ConsumerOptions {
            agents: Some(vec![self.agent.clone()]),
            queue: self.queue.clone(),
            max_in_flight: self.max_in_flight.get(),
            own_tasks: false,
            ..ConsumerOptions::default()
        };
        let mut consumer = Consumer::start(client.clone(), options);
        let handle_message = async |message: &ReceivedMessage| {
            if let Some(path) = &self.output_file {
                let saved_bytes = AtomicU64::new(0);
                let get_progress = async || {
                    Some((
                        "saving",
                        saved_bytes.load(Relaxed),
                        message.payload.to_file()?.size_bytes,
                    ))
                };
                let save = message
                    .save_with_progress(&client, path, |offset| saved_bytes.store(offset, Relaxed));
                show_progress(save, get_progress).await.context("cannot write --output-file")?;
            }
            print_message_line(output, message, self.output_file.is_some())?;
            if let Some(text) = self.reply.as_deref().filter(|_| message.reply_queue.is_some()) {
                agent.submit(message.build_reply(text)).await?;
            }
            Ok(())
        };
        let operation = self.handle_messages(&mut consumer, stop_signal, handle_message);
        let get_progress = async || get_receiving_progress(&client, &self.agent).await;
        let operation = show_progress(operation, get_progress);
        // This is no error, because a consumer may start before its agent is recovered.
        let note = require_usable(info).err().map(|error| format!(", but {}", error.message));
        let subject = format!("messages to {}{}", agent.address(), note.unwrap_or_default());
        let result = report_delay(&client, &subject, operation).await;
        result.and(consumer.close().await.context("the node did not confirm the acknowledgement"))
    }

    async fn handle_messages(
        &self,
        consumer: &mut Consumer,
        stop_signal: impl Future<Output = ()>,
        handle_message: impl AsyncFn(&ReceivedMessage) -> Result<()>,
    ) -> Result<()> {
        let mut stop_signal = std::pin::pin!(stop_signal);
        let timeout = self.timeout.unwrap_or(Duration::MAX.into());
        for _ in 0..if self.follow { u64::MAX } else { self.count } {
            let delivery = tokio::select! {
                delivery = consumer.receive_delivery() => delivery?,
                () = tokio::time::sleep(*timeout) => bail!("no message arrived within {timeout}"),
                () = &mut stop_signal => break,
            };
            if delivery.message.payload.to_file().is_some() && self.output_file.is_none() {
                let id = delivery.message.id;
                if self.follow {
                    // Otherwise any peer could stop the command.
                    delivery.reject();
                    eprintln!(
                        "message {id} is a file, which needs --output-file; it is now a dead letter"
                    );
                    continue;
                }
                delivery.release();
                bail!(
                    "message {id} is a file, and stays in the inbox; receive it with --output-file"
                );
            }
            if let Err(error) = handle_message(&delivery.message).await {
                let id = delivery.message.id;
                delivery.reject();
                bail!(
                    "{error:#}; get the message again with `zoweave message dead-letters retry {id}`"
                );
            }
            delivery.acknowledge();
        }
        Ok(())
    }
}

fn check_new_file(path: &Path) -> Result<()> {
    let result = File::create_new(path).and_then(|_| std::fs::remove_file(path));
    result.with_context(|| format!("cannot create {}", path.display()))
}
