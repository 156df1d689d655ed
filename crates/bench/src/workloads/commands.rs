//! The commands on large inputs, each beside the same command on a tenth of the input. A ratio well
//! above 10 would show work that grows faster than its input.

use std::path::Path;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use zoweave::local::WAIT_TIMEOUT;
use zoweave_client::types::{
    AddContactRequest, CardRequest, ForAgent, OpenTaskRequest, RotateRequest, Settlement,
};

use super::measure_ms;
use super::pair::{Pair, collect_accepted};
use crate::results::Results;

const PAYLOAD_BYTES: usize = 1024;
const CONCURRENT_CALL_COUNT: usize = 64;

struct Session {
    pair: Pair,
    size: usize,
    durations_ms: Vec<(String, f64)>,
}

pub async fn measure_agents(binary: &Path, results: &mut Results) -> Result<()> {
    compare_sizes(binary, results, "100,000 agents", 100_000, time_agent_commands).await
}

pub async fn measure_lists(binary: &Path, results: &mut Results) -> Result<()> {
    compare_sizes(binary, results, "100,000 items", 100_000, time_list_commands).await?;
    compare_sizes(binary, results, "10,000 items", 10_000, time_contact_commands).await
}

pub async fn measure_long_log(binary: &Path, results: &mut Results) -> Result<()> {
    compare_sizes(binary, results, "Log of 10,000 events", 10_000, time_log_commands).await
}

async fn compare_sizes(
    binary: &Path,
    results: &mut Results,
    title: &str,
    size: usize,
    time_commands: impl AsyncFn(&mut Session) -> Result<()>,
) -> Result<()> {
    let collect_durations = async |size| {
        let mut session = Session { pair: Pair::start(binary).await?, size, durations_ms: vec![] };
        time_commands(&mut session).await.map(|()| session.durations_ms)
    };
    let references = collect_durations(size / 10).await?;
    for ((name, value), (_, reference)) in collect_durations(size).await?.iter().zip(references) {
        results.add_comparison(&format!("{title}: {name}, ms"), *value, "a tenth", reference);
    }
    Ok(())
}

impl Session {
    /// Runs `name` with `arguments`, and checks that it prints `text` exactly `expected_count` times.
    async fn time_command(
        &mut self,
        name: &str,
        arguments: &str,
        (text, expected_count): (&str, usize),
    ) -> Result<String> {
        let (command, mut output) = (format!("{name} {arguments}"), String::new());
        let run = async { self.pair.run_command(&command).await.map(|text| output = text) };
        self.durations_ms.push((format!("`{name}`"), measure_ms(run).await?));
        let count = output.matches(text).count();
        ensure!(count == expected_count, "`{command}` printed {text:?} {count} times");
        Ok(output)
    }

    async fn time_node_restart(&mut self) -> Result<()> {
        let node = &mut self.pair.fixture.local.nodes[0];
        let restart_ms = measure_ms(node.process.stop()).await? + measure_ms(node.start()).await?;
        self.durations_ms.push(("node restart until all are attached".into(), restart_ms));
        Ok(())
    }
}

async fn time_agent_commands(session: &mut Session) -> Result<()> {
    let size = session.size;
    let arguments = format!("worker --count {} --node node-0", size - 1);
    session.time_command("agent create", &arguments, ("@hub-0", size - 1)).await?;
    session.time_command("agent list", "--node node-0", ("attached", size)).await?;
    let id = session.pair.send_messages(0..1, PAYLOAD_BYTES).await?.id;
    session.time_command("message show", &format!("{id} --node node-0"), ("alice", 1)).await?;
    let attached_count = format!("\"attached\":{size}");
    session.time_command("node status", "node-0 --json", (&attached_count, 1)).await?;
    let witnessed = ("\"witnessed\":true", size);
    session.time_command("agent rotate --all", "--node node-0 --json", witnessed).await?;
    session.time_command("hub backup", "hub-0 hub-backup", ("Wrote", 1)).await?;
    session.time_command("node backup", "node-0 node-backup", ("Wrote", 1)).await?;
    session.time_node_restart().await?;
    session.pair.fixture.local.nodes[0].process.stop().await?;
    session.time_command("node restore", "node-0 node-backup", ("in place", 1)).await?;
    let recovery_ms = measure_ms(session.pair.fixture.local.nodes[0].start()).await?;
    session.durations_ms.push(("start from the backup until all are attached".into(), recovery_ms));
    Ok(())
}

async fn time_list_commands(session: &mut Session) -> Result<()> {
    let size = session.size;
    session.pair.send_messages(0..size, PAYLOAD_BYTES).await?;
    session.pair.receive_messages(0..size, PAYLOAD_BYTES, Settlement::Reject).await?;
    for name in ["list", "export", "retry --all"] {
        let name = format!("message dead-letters {name}");
        session.time_command(&name, "--node node-1 --json", ("\"bob\"", size)).await?;
    }
    let arguments = format!("bob --count {size} --node node-1 --json");
    session.time_command("receive --max-in-flight 1000", &arguments, ("\"bob\"", size)).await?;

    let Pair { alice, bob, .. } = &session.pair;
    let request = OpenTaskRequest::new(bob.address.clone(), "work");
    let batch = vec![ForAgent { agent: alice.name.clone(), request }; 500];
    let mut remaining_count = size;
    while remaining_count > 0 {
        let items = &batch[..batch.len().min(remaining_count)];
        remaining_count -=
            collect_accepted(session.pair.sender().open_tasks(items).await?).await?.len();
    }
    session.time_command("task list", "--node node-0", ("submitted", size)).await?;
    Ok(())
}

async fn time_contact_commands(session: &mut Session) -> Result<()> {
    let (size, pair) = (session.size, &session.pair);
    pair.run_command(&format!("agent create worker --count {} --node node-1", size - 1)).await?;
    let agents = stream::iter(pair.recipient().list_agents().await?).map(anyhow::Ok);
    let calls = agents.try_for_each_concurrent(CONCURRENT_CALL_COUNT, |agent| async move {
        let (title, description) = (agent.name.to_string(), "translates text".to_owned());
        let card = CardRequest { title, description, tags: Vec::new(), details: None };
        pair.recipient().publish_card(&agent.name, &card).await?;
        let contact =
            AddContactRequest { alias: agent.name, address: agent.address, replace: false };
        Ok(pair.sender().add_contact(&contact).await.map(drop)?)
    });
    calls.await?;
    session.time_command("contact list", "--node node-0", ("@hub-1", size)).await?;
    session
        .time_command("contact search text --limit 100", "--node node-0", ("@hub-1", 100))
        .await?;
    session.time_command("contact search translates bob", "--node node-0", ("@hub-1", 1)).await?;
    Ok(())
}

async fn time_log_commands(session: &mut Session) -> Result<()> {
    let (size, pair) = (session.size, &session.pair);
    let rotations_ms = measure_ms(async {
        for _ in 1..size {
            pair.sender()
                .rotate_agent(&pair.alice.name, &RotateRequest::default(), WAIT_TIMEOUT)
                .await?;
        }
        Ok(())
    });
    session.durations_ms.extend([
        ("all rotations in sequence".into(), rotations_ms.await?),
        ("first contact".into(), measure_ms(pair.deliver_messages(0..1, PAYLOAD_BYTES)).await?),
        (
            "10,000 further messages".into(),
            measure_ms(pair.deliver_messages(0..10_000, PAYLOAD_BYTES)).await?,
        ),
    ]);
    let arguments = format!("federation.json {}", pair.alice.address);
    session.time_command("resolve --federation", &arguments, ("verified", 1)).await?;
    let log =
        session.time_command("log export", "alice --node node-0", ("\"rot\"", size - 1)).await?;
    std::fs::write(session.pair.get_path("alice.cesr"), log)?;
    let tip = format!("\"sequence_number\":{}", size - 1);
    session.time_command("log verify", "alice.cesr --json", (&tip, 1)).await?;
    session.time_node_restart().await
}
