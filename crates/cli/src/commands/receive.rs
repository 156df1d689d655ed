//! `zoweave receive`: prints messages, and acknowledges each one once it is printed.

use std::cell::Cell;
use std::fs::File;
use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use zoweave_client::types::{Name, ReceivedMessage};
use zoweave_client::{Agent, Consumer, ConsumerOptions};
use zoweave_runtime::process::listen_for_stop_signal;

use super::agent::require_usable;
use super::connection::NodeArguments;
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
    /// Write the payload of one message to a new file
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
        // Opened before the claim, so that a wrong path costs no message.
        let create_file = |path: &PathBuf| {
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let file = self.output_file.as_ref().map(create_file).transpose()?;
        let options = ConsumerOptions {
            agents: Some(vec![self.agent.clone()]),
            queue: self.queue.clone(),
            max_in_flight: self.max_in_flight.get(),
            own_tasks: false,
            ..ConsumerOptions::default()
        };
        let mut consumer = Consumer::start(client.clone(), options);
        let is_file_written = Cell::new(false);
        let handle_message = async |message: &ReceivedMessage| {
            if let Some(mut file) = file.as_ref() {
                file.write_all(&message.payload.bytes)
                    .and_then(|()| file.sync_all())
                    .context("cannot write --output-file")?;
                is_file_written.set(true);
            }
            print_message_line(output, message, file.is_some())?;
            if let Some(text) = self.reply.as_deref().filter(|_| message.reply_queue.is_some()) {
                agent.submit(message.build_reply(text)).await?;
            }
            Ok(())
        };
        let operation = self.handle_messages(&mut consumer, stop_signal, handle_message);
        // This is no error, because a consumer may start before its agent is recovered.
        let note = require_usable(info).err().map(|error| format!(", but {}", error.message));
        let subject = format!("messages to {}{}", agent.address(), note.unwrap_or_default());
        let result = report_delay(&client, &subject, operation).await;
        if let Some(path) = self.output_file.as_ref().filter(|_| !is_file_written.get()) {
            // The file would make the next attempt fail.
            std::fs::remove_file(path).ok();
        }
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
