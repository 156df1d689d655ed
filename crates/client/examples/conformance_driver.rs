//! The Rust client's driver for the conformance suite, whose README defines the commands.

use std::time::{Duration, Instant};

use futures_util::future::{join_all, try_join_all};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{Mutex, Semaphore};
use zoweave_client::types::*;
use zoweave_client::{Agent, Client, ConsumerOptions, Error, HandlerError, Result, Server, Task};

static RESUMED: Semaphore = Semaphore::const_new(0);
static SERVER: Mutex<Option<Server>> = Mutex::const_new(None);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Serve { concurrency: usize, lease_ms: u64, redeliver: bool },
    Resume {},
    Send { to: Address, payloads: Vec<Payload>, key: Option<String>, ttl_ms: u64 },
    Request { to: Address, payloads: Vec<Payload> },
    RunTask { to: Address, text: String, cancel: bool },
    FollowEvents { types: Vec<EventType> },
    Measure { to: Address, lane_count: usize, message_count: usize, size: usize },
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), HandlerError> {
    let name = std::env::args().nth(1).ok_or("usage: conformance_driver AGENT")?;
    let agent = Client::from_env()?.open_agent(&name).await?;
    print_record("address", json!(agent.address()));
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let (agent, command) = (agent.clone(), parse_command(&line)?);
        tokio::spawn(async move {
            print_record("result", describe_result(run_command(&agent, command).await))
        });
    }
    if let Some(server) = SERVER.lock().await.take() {
        server.close().await?;
    }
    Ok(agent.close().await?)
}

/// Moves the tag out of the object, since an internally tagged enum cannot hold a JSON payload.
fn parse_command(line: &str) -> serde_json::Result<Command> {
    let fields: Value = serde_json::from_str(line)?;
    serde_json::from_value(json!({ fields["command"].as_str().unwrap_or_default(): fields }))
}

async fn run_command(agent: &Agent, command: Command) -> Result<Value> {
    match command {
        Command::Serve { concurrency, lease_ms, redeliver } => {
            let lease = Duration::from_millis(lease_ms);
            let options = ConsumerOptions {
                max_in_flight: concurrency,
                lease,
                redeliver,
                ..Default::default()
            };
            let builder = agent.build_server().with_options(options);
            *SERVER.lock().await =
                Some(builder.on_message(handle_message).on_task(handle_task).start());
        }
        Command::Resume {} => RESUMED.add_permits(1),
        Command::Send { to, payloads, key, ttl_ms } => {
            let sends = payloads.into_iter().map(|payload| {
                let request = SendRequest::new(to.clone(), payload);
                agent.send(SendRequest {
                    idempotency_key: key.clone(),
                    ttl_ms: Some(ttl_ms),
                    ..request
                })
            });
            let results = join_all(sends).await.into_iter();
            return Ok(results
                .map(|result| describe_result(result.map(|_| json!("delivered"))))
                .collect());
        }
        Command::Request { to, payloads } => {
            let requests = payloads
                .into_iter()
                .map(|payload| agent.request(SendRequest::new(to.clone(), payload)));
            return Ok(try_join_all(requests)
                .await?
                .iter()
                .map(|reply| json!(reply.payload))
                .collect());
        }
        Command::RunTask { to, text, cancel } => {
            let task = agent.open_task(OpenTaskRequest::new(to, text)).await?;
            let mut updates = Vec::new();
            while let Some(update) = task.receive_update().await? {
                updates.push(json!([update.task_state(), update.payload.as_text()]));
                print_record("update", json!(update.task_state()));
                if cancel {
                    task.cancel().await?;
                } else if update.task_state() == Some(TaskState::InputRequired) {
                    task.send_update(None, "input".into()).await?;
                }
            }
            return Ok(updates.into());
        }
        Command::FollowEvents { types } => {
            let mut stream =
                agent.client().follow_events(EventsRequest { types, ..Default::default() }).await?;
            print_record("result", Value::Null);
            loop {
                print_record("event", json!(stream.receive_event().await?));
            }
        }
        Command::Measure { to, lane_count, message_count, size } => {
            let measure_lane = async || {
                let mut latencies = Vec::new();
                for _ in 0..message_count {
                    let start = Instant::now();
                    agent.send(SendRequest::new(to.clone(), "x".repeat(size))).await?;
                    latencies.push(start.elapsed().as_secs_f64());
                }
                Ok::<_, Error>(latencies)
            };
            return Ok(try_join_all((0..lane_count).map(|_| measure_lane()))
                .await?
                .concat()
                .into());
        }
    }
    Ok(Value::Null)
}

async fn handle_message(message: ReceivedMessage) -> Result<Option<Payload>, HandlerError> {
    let text = message.payload.as_text().unwrap_or_default();
    if !text.starts_with('x') {
        print_record("handled", json!(message.payload));
    }
    match text {
        "fail" => return Err("requested failure".into()),
        "block" => drop(RESUMED.acquire().await?),
        _ => {}
    }
    Ok(Some(message.payload))
}

async fn handle_task(request: ReceivedMessage, task: Task) -> Result<Payload, HandlerError> {
    struct InterruptionReport;
    impl Drop for InterruptionReport {
        fn drop(&mut self) {
            print_record("interrupted", json!(true));
        }
    }

    match request.payload.as_text().unwrap_or_default() {
        "stream" => {
            let send_update =
                |index: u32| task.send_update(Some(TaskState::Working), index.to_string().into());
            try_join_all((0..50).map(send_update)).await?;
            Ok("done".into())
        }
        "ask" => {
            task.send_update(Some(TaskState::InputRequired), "question".into()).await?;
            Ok(task.receive_update().await?.ok_or("no input")?.payload)
        }
        "block" => {
            let _report = InterruptionReport;
            task.send_update(Some(TaskState::Working), "started".into()).await?;
            std::future::pending().await
        }
        _ => Err("requested failure".into()),
    }
}

fn describe_result(result: Result<Value>) -> Value {
    result.unwrap_or_else(|error| match error {
        Error::Failed(failure) => json!(failure),
        Error::Api(error) => json!({ "code": error.code }),
        error => json!({ "error": error.to_string() }),
    })
}

fn print_record(kind: &str, value: Value) {
    println!("{}", json!([kind, value]));
}
