//! The Rust client's driver for the conformance suite, whose README defines the commands.

use std::time::{Duration, Instant, UNIX_EPOCH};

use futures_util::future::{join_all, try_join_all};
use futures_util::{FutureExt, TryFutureExt};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::{Mutex, Semaphore};
use zoweave_client::types::*;
use zoweave_client::{
    Agent, Client, ConsumerOptions, Error, HandlerError, LocalFile, Result, ResumeOptions,
    RetryLater, Server, Task,
};

static RESUMED: Semaphore = Semaphore::const_new(0);
static SERVER: Mutex<Option<Server>> = Mutex::const_new(None);

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Command {
    Serve {
        concurrency: usize,
        concurrency_per_agent: Option<usize>,
        lease_ms: u64,
        redeliver: bool,
        max_attempts: u32,
    },
    Resume {},
    Send {
        to: Address,
        payloads: Vec<Payload>,
        key: Option<String>,
        ttl_ms: u64,
    },
    Request {
        to: Address,
        payloads: Vec<Payload>,
        key: Option<String>,
        ttl_ms: Option<u64>,
    },
    SendFile {
        to: Address,
        path: String,
        key: Option<String>,
    },
    RequestFile {
        to: Address,
        path: String,
        output_path: String,
    },
    WaitForOutcome {
        id: MessageId,
    },
    WaitForResult {
        to: Address,
        text: String,
    },
    RunTask {
        to: Address,
        text: String,
        key: Option<String>,
        task_id: Option<TaskId>,
        cancel: bool,
        awaits_resume: bool,
        pauses: bool,
    },
    ReadTranscript {
        task_id: TaskId,
        index: Option<u64>,
        #[serde(default)]
        allows_restarts: bool,
    },
    Submit {
        calls: Vec<Call>,
    },
    CancelTasks {
        to: Address,
        count: usize,
    },
    CreateChannel {
        to: Address,
    },
    UseChannel {
        channel: ChannelAddress,
        texts: Vec<String>,
        after: u64,
        count: usize,
    },
    RemoveMember {
        channel: ChannelAddress,
        to: Address,
    },
    CancelMessages {},
    ListQueues {},
    ListDeadLetters {},
    FollowEvents {
        types: Vec<EventType>,
    },
    Measure {
        to: Address,
        lane_count: usize,
        message_count: usize,
        size: usize,
    },
}

#[derive(Deserialize)]
struct Call {
    to: Address,
    text: String,
    is_task: bool,
    #[serde(default)]
    headers: Headers,
}

#[derive(Deserialize)]
struct Tokens {
    rate: u32,
    count: u64,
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
        Command::Serve {
            concurrency,
            concurrency_per_agent,
            lease_ms,
            redeliver,
            max_attempts,
        } => {
            let lease = Duration::from_millis(lease_ms);
            let options = ConsumerOptions {
                max_in_flight: concurrency,
                max_in_flight_per_agent: concurrency_per_agent,
                lease,
                redeliver,
                max_attempts,
                ..Default::default()
            };
            let builder = match concurrency_per_agent {
                Some(_) => agent.client().build_server(),
                None => agent.build_server(),
            };
            let (builder, client) = (builder.with_options(options), agent.client().clone());
            let handle_message = move |message| handle_message(client.clone(), message);
            *SERVER.lock().await =
                Some(builder.on_message(handle_message).on_task(handle_task).start());
        }
        Command::CreateChannel { to } => {
            let request = CreateChannelRequest::new(zoweave_client::generate_name(), vec![to]);
            return Ok(json!(agent.create_channel(&request).await?.address()));
        }
        Command::UseChannel { channel, texts, after, count } => {
            let channel = agent.join_channel(channel).await?;
            for text in texts {
                print_record("posted", json!(channel.post(PostRequest::new(text)).await?.index));
            }
            let (mut stream, mut posts) = (channel.follow_posts(after), Vec::new());
            while posts.len() < count {
                let post = stream.receive_post().await?;
                posts.push(json!([post.index, post.author, post.payload.as_text()]));
            }
            return Ok(posts.into());
        }
        Command::RemoveMember { channel, to } => {
            let change = MembershipChange { remove: vec![to], ..Default::default() };
            agent.join_channel(channel).await?.change_members(&change).await?;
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
        Command::Request { to, payloads, key, ttl_ms } => {
            let requests = Vec::from_iter(payloads.into_iter().map(|payload| {
                let request = SendRequest::new(to.clone(), payload);
                agent.request(SendRequest { idempotency_key: key.clone(), ttl_ms, ..request })
            }));
            let mut replies = Vec::new();
            for request in requests {
                replies.push(json!(request.await?.payload));
            }
            return Ok(replies.into());
        }
        Command::SendFile { to, path, key: None } => {
            return agent.send_file(to, path).await.map(|_| json!("delivered"));
        }
        Command::SendFile { to, path, key } => {
            let file = LocalFile::open(path).await?;
            let request = SendRequest { idempotency_key: key, ..SendRequest::new(to, &file) };
            agent.wait_for_outcome(agent.submit_file(request, &file).await?).await?;
            return Ok(json!("delivered"));
        }
        Command::RequestFile { to, path, output_path } => {
            let payload = agent.upload_file(&LocalFile::open(path).await?).await?;
            let reply = agent.request(SendRequest::new(to, payload)).await?;
            reply.save_to(agent.client(), output_path).await?;
        }
        Command::WaitForOutcome { id } => agent.wait_for_outcome(id).await?,
        Command::WaitForResult { to, text } => {
            let task = agent.open_task(OpenTaskRequest::new(to, text)).await?;
            print_record("task", json!(task.id()));
            drop(RESUMED.acquire().await);
            return Ok(json!(task.wait_for_result().await?.payload.as_text()));
        }
        Command::RunTask { to, text, key, task_id, cancel, awaits_resume, pauses } => {
            let request =
                OpenTaskRequest { idempotency_key: key, ..OpenTaskRequest::new(to, text) };
            let task = match task_id {
                Some(id) => agent.resume_task(id).await?,
                None => agent.open_task(request).await?,
            };
            print_record("task", json!(task.id()));
            let mut updates = Vec::new();
            while let Some(update) = task.receive_update().await? {
                updates.push(json!([update.task_state(), update.payload.as_text()]));
                if let Some(reason) = update.task.and_then(|task| task.reason) {
                    print_record("reason", json!(reason));
                }
                print_record("update", json!(update.task_state()));
                if pauses {
                    drop(RESUMED.acquire().await);
                }
                if cancel {
                    task.cancel().await?;
                } else if update.task_state() == Some(TaskState::InputRequired) {
                    if awaits_resume {
                        drop(RESUMED.acquire().await);
                    }
                    let headers = Headers::new([("step".into(), "answer".into())]).unwrap();
                    task.submit_update(UpdateTaskRequest {
                        payload: "input".into(),
                        headers,
                        ..Default::default()
                    })
                    .await?;
                    if update.payload.as_text() == Some("twice") {
                        task.send_update(None, "addendum".into()).await?;
                    }
                }
            }
            return Ok(updates.into());
        }
        Command::ReadTranscript { task_id, index, allows_restarts } => {
            let options = ResumeOptions { index, ..Default::default() };
            let task = agent.resume_task_with(task_id, options).await?;
            if allows_restarts {
                task.allow_restarts();
            }
            while let Some(result) = task.receive_update().await.transpose() {
                print_record("entry", describe_entry(result)?);
            }
        }
        Command::Submit { calls } => {
            let start_call = |Call { to, text, is_task, headers }| {
                if is_task {
                    let request = OpenTaskRequest { headers, ..OpenTaskRequest::new(to, text) };
                    agent.open_task(request).map_ok(drop).boxed()
                } else {
                    agent
                        .submit(SendRequest { headers, ..SendRequest::new(to, text) })
                        .map_ok(drop)
                        .boxed()
                }
            };
            try_join_all(calls.into_iter().map(start_call)).await?;
        }
        Command::CancelTasks { to, count } => {
            for index in 0..count {
                agent
                    .open_task(OpenTaskRequest::new(to.clone(), index.to_string()))
                    .await?
                    .cancel()
                    .await?;
            }
        }
        Command::CancelMessages {} => {
            let messages = agent.list_pending_messages(1000).await?;
            return Ok(try_join_all(
                messages.iter().map(|message| agent.cancel_message(message.outcome.id)),
            )
            .await?
            .into());
        }
        Command::ListDeadLetters {} => {
            let letters = agent.list_dead_letters(1000).await?.into_iter();
            let rows = letters
                .map(|item| json!([item.message.payload.as_text(), item.reason, item.unverified]));
            return Ok(rows.collect());
        }
        Command::ListQueues {} => return Ok(json!(agent.list_queues().await?)),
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

fn record_start(ReceivedMessage { payload, headers, attempt, .. }: &ReceivedMessage) {
    if let Some(text) = payload.as_text().filter(|text| !text.starts_with('x')) {
        print_record("started", json!({ "text": text, "headers": headers, "attempt": attempt }));
    }
}

async fn handle_message(
    client: Client,
    message: ReceivedMessage,
) -> Result<Option<Payload>, HandlerError> {
    if let Some(file) = message.payload.to_file() {
        let path = format!("{}/{}", std::env::var("OUTPUT_DIRECTORY")?, message.id);
        message.save_to(&client, &path).await?;
        print_record("saved", json!({ "name": file.name, "path": path }));
        return Ok(Some(message.payload));
    }
    record_start(&message);
    let text = message.payload.as_text().unwrap_or_default();
    if !text.starts_with('x') {
        print_record("handled", json!(message.payload));
    }
    match text {
        "stall" => std::thread::sleep(Duration::from_secs(5)),
        "retry" => retry_early_attempt(&message)?,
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

    record_start(&request);
    match request.payload.as_text().unwrap_or_default() {
        text if text.parse::<u32>().is_ok() => Ok(request.payload),
        _ if let Ok(Tokens { rate, count }) = request.payload.parse_json() => {
            let (start, start_time) = (Instant::now(), UNIX_EPOCH.elapsed()?);
            for offset in (0..count).map(|index| Duration::from_secs(index) / rate) {
                tokio::time::sleep_until((start + offset).into()).await;
                task.write(format!("{},", (start_time + offset).as_secs_f64())).await?;
            }
            Ok("done".into())
        }
        "oversized" => Ok("x".repeat((16 << 20) + 1).into()),
        "stream" => {
            let send_update =
                |index: u32| task.send_update(Some(TaskState::Working), index.to_string().into());
            try_join_all((0..50).map(send_update)).await?;
            Ok("done".into())
        }
        "write" => {
            for index in 0..500 {
                task.write(format!("{index},")).await?;
                if index == 249 {
                    task.send_update(None, "|".into()).await?;
                    drop(RESUMED.acquire().await?);
                }
            }
            Ok("done".into())
        }
        "unicode" => {
            task.write(format!("a{}", "😀".repeat(5 << 20))).await?;
            Ok("done".into())
        }
        name @ ("flood" | "overflow") => {
            for index in 0..if name == "flood" { 40 } else { 17 } {
                task.write("x".repeat(1 << 20)).await?;
                print_record("written", json!(index));
            }
            task.write("end").await?;
            Ok("done".into())
        }
        text @ ("ask" | "listen") => {
            let state = if text == "ask" { TaskState::InputRequired } else { TaskState::Working };
            task.send_update(Some(state), "question".into()).await?;
            let answer = task.receive_update().await?.ok_or("no input")?;
            print_record("input_headers", json!(answer.headers));
            Ok(answer.payload)
        }
        name @ ("interview" | "upload") => {
            let mut answers = Vec::new();
            for question in ["first", "second"] {
                task.send_update(Some(TaskState::InputRequired), question.into()).await?;
                answers.push(receive_text(&task).await?);
            }
            while name == "upload" && answers.last().is_some_and(|text| text != "end") {
                answers.push(receive_text(&task).await?);
            }
            Ok(answers.join(",").into())
        }
        "collect" => {
            let first = receive_text(&task).await?;
            task.send_update(Some(TaskState::Working), first.as_str().into()).await?;
            drop(RESUMED.acquire().await?);
            Ok(format!("{first},{}", receive_text(&task).await?).into())
        }
        "pause" => Ok(RESUMED.acquire().await.map(|_| "done".into())?),
        "delegate" => {
            let subtask =
                task.agent().open_task(OpenTaskRequest::new(request.sender_address(), "1")).await?;
            subtask.wait_for_result().await?;
            subtask.cancel().await?;
            Ok("done".into())
        }
        "retry" => {
            task.write(format!("attempt {}", request.attempt)).await?;
            retry_early_attempt(&request)?;
            Ok("done".into())
        }
        "approve" => {
            let mut answers: Vec<String> = Vec::new();
            if let Some(checkpoint) = request.checkpoint {
                answers = checkpoint.parse_json()?;
                answers.push(receive_text(&task).await?);
            }
            let Some(&question) = ["first", "second"].get(answers.len()) else {
                return Ok(answers.join(",").into());
            };
            task.write("output").await?;
            task.suspend(question.into(), Payload::from_json(&answers)?).await?;
            Ok("ignored".into())
        }
        "parent" => {
            let to = request.headers.get("to").ok_or("no header to")?.parse()?;
            let child =
                OpenTaskRequest { parent: Some(task.id()), ..OpenTaskRequest::new(to, "block") };
            let child = task.agent().open_task(child).await?;
            task.suspend(child.id().to_string().into(), Payload::default()).await?;
            Ok("ignored".into())
        }
        "block" => {
            let _report = InterruptionReport;
            task.send_update(Some(TaskState::Working), "started".into()).await?;
            std::future::pending().await
        }
        _ => Err("requested failure".into()),
    }
}

fn retry_early_attempt(message: &ReceivedMessage) -> Result<(), HandlerError> {
    let delay =
        Duration::from_millis(message.headers.get("delay-ms").map_or("0", String::as_str).parse()?);
    if message.attempt < 3 { Err(RetryLater(delay).into()) } else { Ok(()) }
}

async fn receive_text(task: &Task) -> Result<String, HandlerError> {
    let input = task.receive_update().await?.ok_or("no input")?;
    Ok(input.payload.as_text().ok_or("the input is not text")?.into())
}

/// Returns the error, unless the next read continues after it.
fn describe_entry(result: Result<ReceivedMessage>) -> Result<Value> {
    match result {
        Ok(ReceivedMessage { index, attempt, payload, .. }) => match payload.bytes.len() {
            ..10_000 => Ok(json!([index, attempt, payload.as_text()])),
            length => Ok(json!([index, attempt, length])),
        },
        Err(Error::TaskRestarted) => Ok(json!("restart")),
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(json!("gap")),
        Err(error) => Err(error),
    }
}

fn describe_result(result: Result<Value>) -> Value {
    result.unwrap_or_else(|error| match error {
        Error::Failed(failure) => json!(failure),
        Error::Api(error) => json!({ "code": error.code }),
        Error::Unconfirmed(_) => json!({ "may_have_been_applied": error.may_have_been_applied() }),
        error => json!({ "error": error.to_string() }),
    })
}

fn print_record(kind: &str, value: Value) {
    println!("{}", json!([kind, value]));
}
