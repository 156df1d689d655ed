//! `zoweave task`: opens, updates and lists tasks.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use serde::de::value::{Error as NameError, StrDeserializer};
use zoweave_client::types::{
    ErrorCode, MessageId, Name, OpenTaskRequest, SendId, TaskId, TaskInfo, TaskState,
    UpdateTaskRequest,
};
use zoweave_client::{Agent, Client, Error, Task, generate_name, to_milliseconds};
use zoweave_runtime::process::listen_for_stop_signal;

use super::payload::{PayloadArguments, print_message, upload_file};
use super::send::SubmissionArguments;
use super::wait_reason::report_delay;
use crate::output::{Output, format_optional, format_rows};

#[derive(Debug, clap::Subcommand)]
pub enum TaskCommand {
    /// Open a task and print its id. `zoweave receive` prints its updates
    Open(OpenArguments),
    /// Send the peer a message, and optionally set the task's state
    Update {
        #[command(flatten)]
        task: TaskArguments,
        #[command(flatten)]
        payload: PayloadArguments,
        /// working, input_required, auth_required, completed, failed, canceled or rejected
        #[arg(long, value_parser = parse_state)]
        state: Option<TaskState>,
        /// The id of the question that the update answers [default: the last one that was read]
        #[arg(long, value_name = "MESSAGE_ID")]
        reply_to: Option<MessageId>,
        /// The `attempt` of the request. Fail if it has since been redelivered to another consumer
        #[arg(long)]
        attempt: Option<u32>,
        #[command(flatten)]
        key: KeyArguments,
    },
    /// Cancel a task
    Cancel {
        #[command(flatten)]
        task: TaskArguments,
        #[command(flatten)]
        key: KeyArguments,
    },
    /// Show one task
    Show(TaskArguments),
    /// List tasks
    List {
        /// Only this agent's tasks
        #[arg(long)]
        agent: Option<Name>,
    },
}

#[derive(Debug, clap::Args)]
pub struct OpenArguments {
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    payload: PayloadArguments,
    /// The time until the task's deadline [default: the node's message_ttl]
    #[arg(long)]
    timeout: Option<humantime::Duration>,
    /// Print the updates, and fail unless the task completes. Ctrl-C cancels the task
    #[arg(long)]
    wait: bool,
}

#[derive(Debug, clap::Args)]
pub struct TaskArguments {
    id: TaskId,
    /// The node's agent that takes part in the task [default: search all agents]
    #[arg(long)]
    agent: Option<Name>,
}

#[derive(Debug, clap::Args)]
pub struct KeyArguments {
    /// Repeating the command with the same key sends nothing new [default: a random key]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// An earlier command with this key may have reached the node
    #[arg(long, requires = "idempotency_key")]
    retry: bool,
    /// The `send_id` of the task's request. Fail if a later task has the same id
    #[arg(long, value_name = "SEND_ID")]
    request_send_id: Option<SendId>,
}

impl TaskCommand {
    pub async fn run(self, client: Client, output: Output) -> Result<()> {
        match self {
            Self::Open(arguments) => open_task(client, output, arguments).await,
            Self::Update { task, payload, state, reply_to, attempt, key } => {
                let (payload, file) = payload.read_payload().await?;
                if let Some(file) = file {
                    upload_file(&client, &task.find_agent(&client).await?, &file).await?;
                }
                let request =
                    UpdateTaskRequest { state, reply_to, attempt, payload, ..Default::default() };
                task.update_task(&client, output, request, key).await
            }
            Self::Cancel { task, key } => {
                let request =
                    UpdateTaskRequest { state: Some(TaskState::Canceled), ..Default::default() };
                task.update_task(&client, output, request, key).await
            }
            Self::Show(arguments) => {
                let agent = arguments.find_agent(&client).await?;
                let task = client.get_task(&agent, arguments.id, Duration::ZERO).await?;
                output.print(&task, format_tasks([&task]))
            }
            Self::List { agent } => {
                let tasks = client.list_tasks(agent.as_ref()).await?;
                output.print(&tasks, format_tasks(&tasks))
            }
        }
    }
}

impl TaskArguments {
    async fn find_agent(&self, client: &Client) -> Result<Name> {
        if let Some(agent) = &self.agent {
            return Ok(agent.clone());
        }
        let id = self.id;
        let mut tasks = client.list_tasks(None).await?.into_iter().filter(|task| task.id == id);
        let task = tasks.next().with_context(|| format!("the node has no task {id}"))?;
        ensure!(tasks.next().is_none(), "the node has both sides of task {id}; pass --agent");
        Ok(task.agent)
    }

    async fn update_task(
        self,
        client: &Client,
        output: Output,
        request: UpdateTaskRequest,
        KeyArguments { idempotency_key, retry, request_send_id }: KeyArguments,
    ) -> Result<()> {
        let key = idempotency_key.unwrap_or_else(|| generate_name().to_string());
        let request = UpdateTaskRequest {
            idempotency_key: Some(key.clone()),
            retry,
            request_send_id,
            ..request
        };
        let agent = self.find_agent(client).await?;
        let change = client.update_task(&agent, self.id, &request).await.map_err(|error| {
            if error.may_have_been_applied() {
                anyhow!("{error}; to repeat this command, add `--idempotency-key {key} --retry`")
            } else {
                error.into()
            }
        })?;
        output.print(&change, format_args!("{} {}", change.task.id, change.task.state))
    }
}

async fn open_task(client: Client, output: Output, arguments: OpenArguments) -> Result<()> {
    let SubmissionArguments { from, to, queue, idempotency_key, retry } = arguments.submission;
    let (payload, file) = arguments.payload.read_required_payload().await?;
    if let Some(file) = file {
        upload_file(&client, &from, &file).await?;
    }
    let request = OpenTaskRequest {
        timeout_ms: arguments.timeout.map(|timeout| to_milliseconds(*timeout)),
        idempotency_key,
        retry,
        queue,
        ..OpenTaskRequest::new(to, payload)
    };
    if !arguments.wait {
        let change = client.open_task(&from, &request).await?;
        return output.print(&change, change.task.id);
    }
    let agent = Agent::new(client.clone(), client.get_agent(&from).await?);
    let task = agent.open_task(request).await?;
    let (first_signal, cancellation_signal) =
        (listen_for_stop_signal()?, listen_for_stop_signal()?);
    let follow_and_close = async {
        let result = follow_task(&agent, &task, output, cancellation_signal).await;
        result.and(agent.close().await.map_err(Into::into))
    };
    let wait_for_second_signal = async {
        first_signal.await;
        listen_for_stop_signal()?.await;
        Err(anyhow!("the task may still run; end it with `zoweave task cancel {}`", task.id()))
    };
    tokio::select! {
        biased;
        result = follow_and_close => result,
        result = wait_for_second_signal => result,
    }
}

async fn follow_task(
    agent: &Agent,
    task: &Task,
    output: Output,
    cancellation_signal: impl Future<Output = ()>,
) -> Result<()> {
    let print_updates = async {
        let mut state = TaskState::Submitted;
        loop {
            let message = match task.receive_update().await {
                Err(error) if error.code() == Some(ErrorCode::NotFound) => {
                    eprintln!("{error}.");
                    continue;
                }
                Err(Error::TaskRestarted) => {
                    eprintln!(
                        "The worker has restarted the task, and may repeat the output above."
                    );
                    continue;
                }
                result => result?,
            };
            let Some(message) = message else { break };
            print_message(output, &message)?;
            state = message.task_state().unwrap_or(state);
        }
        anyhow::Ok(state)
    };
    let subject = format!("the worker to finish task {}; Ctrl-C cancels it", task.id());
    let state = tokio::select! {
        state = report_delay(agent.client(), &subject, print_updates) => state?,
        () = cancellation_signal => {
            report_delay(agent.client(), "the cancellation; Ctrl-C exits", task.cancel()).await?;
            TaskState::Canceled
        }
    };
    ensure!(state == TaskState::Completed, "task {} ended as {state}", task.id());
    Ok(())
}

fn parse_state(text: &str) -> Result<TaskState, NameError> {
    TaskState::deserialize(StrDeserializer::new(&text.to_ascii_lowercase().replace('-', "_")))
}

fn format_tasks<'a>(tasks: impl IntoIterator<Item = &'a TaskInfo>) -> String {
    let rows = tasks.into_iter().map(|task| {
        [
            task.id.to_string(),
            task.agent.to_string(),
            task.role.to_string(),
            task.state.to_string(),
            format_optional(task.reason),
            task.deadline.to_string(),
            task.peer.to_string(),
        ]
    });
    format_rows(["ID", "AGENT", "ROLE", "STATE", "REASON", "DEADLINE", "PEER"], rows)
}
