//! Background messages for the tests of operators' procedures. It needs a multi-threaded runtime.

use std::time::Duration;

use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use zoweave_client::Agent;

use crate::support::{
    list_node_alerts, receive_text, run_with_timeout, start_consumer, submit_text,
};

const SEND_INTERVAL: Duration = Duration::from_millis(20);

/// Sends numbered messages in both directions. It does not wait for their delivery, so they queue
/// up during an outage.
pub struct Traffic {
    agents: [Agent; 2],
    is_stopping: watch::Sender<bool>,
    streams: JoinSet<()>,
}

impl Traffic {
    pub fn start(first: &Agent, second: &Agent) -> Self {
        let is_stopping = watch::Sender::new(false);
        let streams = [(first, second), (second, first)].into_iter().map(|(sender, recipient)| {
            run_stream(sender.clone(), recipient.clone(), is_stopping.subscribe())
        });
        Self { agents: [first.clone(), second.clone()], streams: streams.collect(), is_stopping }
    }

    /// As [`Self::stop_and_verify_messages`], and checks that neither node raised an alert.
    pub async fn stop_and_verify(self) {
        let agents = self.agents.clone();
        self.stop_and_verify_messages().await;
        for agent in &agents {
            assert_eq!(list_node_alerts(agent.client()).await, []);
        }
    }

    /// Checks that each message was processed once and in order, and that its sender saw `delivered`.
    pub async fn stop_and_verify_messages(self) {
        self.is_stopping.send_replace(true);
        self.streams.join_all().await;
    }
}

async fn run_stream(sender: Agent, recipient: Agent, is_stopping: watch::Receiver<bool>) {
    let (submissions, mut submitted_messages) = mpsc::unbounded_channel();
    let send_messages = async {
        for number in 0u32.. {
            let (text, is_last) = (number.to_string(), *is_stopping.borrow());
            submissions.send((submit_text(&sender, &recipient, &text).await, text)).unwrap();
            if is_last {
                break;
            }
            tokio::time::sleep(SEND_INTERVAL).await;
        }
        drop(submissions);
    };
    let receive_messages = async {
        let (mut consumer, mut outcomes) = (start_consumer(&recipient), Vec::new());
        while let Some((id, expected_text)) = submitted_messages.recv().await {
            assert_eq!(receive_text(&mut consumer).await, expected_text);
            outcomes.push(sender.wait_for_outcome(id));
        }
        consumer.close().await.unwrap();
        run_with_timeout(futures_util::future::try_join_all(outcomes)).await.unwrap();
    };
    tokio::join!(send_messages, receive_messages);
}
