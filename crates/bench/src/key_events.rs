//! Verifies and durably stores key events with one signature each, with Zoweave and with keripy.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use zoweave_protocol::key_log::{
    KeyState, RotationKind, RotationReason, RotationSecret, Statement, merge_events,
};
use zoweave_protocol::{AgentId, KeyEvent, SigningKey, codec};
use zoweave_runtime::store::disk::{create_store, open_store};
use zoweave_runtime::{Table, TableId};

use crate::process::read_cpu_seconds;
use crate::results::Results;

const AGENT_COUNT: usize = 5_000;
/// keripy gets fewer logs, since it would need minutes for as many.
const KERIPY_AGENT_COUNT: usize = 200;
const LOG_LENGTH: usize = 10;
/// The size of a round.
const EVENTS_PER_COMMIT: usize = 256;

const STATES: Table<AgentId, KeyState> = Table::new(TableId::new(1, "states"));
const EVENTS: Table<(AgentId, u32), KeyEvent> = Table::new(TableId::new(2, "events"));

pub async fn measure_key_events(results: &mut Results) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let (secret, hub_key) =
        (RotationSecret::from_bytes(rand::random()), SigningKey::from_seed(rand::random()));
    let logs: Vec<_> = (0..AGENT_COUNT)
        .map(|index| build_log(&secret, &hub_key, &index.to_string()))
        .collect::<Result<_>>()?;
    let rate = measure_zoweave_rate(&logs, &directory.path().join("store")).await?;
    let keripy_rate = measure_keripy_rate(directory.path())?;
    results.add_comparison(
        "Verify and durably store key events, per second on one core",
        rate,
        "keripy",
        keripy_rate,
    );
    Ok(())
}

fn build_log(secret: &RotationSecret, hub_key: &SigningKey, name: &str) -> Result<Vec<KeyEvent>> {
    let mut log = vec![secret.build_inception(name, hub_key.public_key().into())];
    for index in 1..LOG_LENGTH {
        let statement = Statement { fence: 0, reason: RotationReason::Routine };
        log.push(secret.build_rotation(
            name,
            &KeyState::from_verified_event(&log[index - 1]),
            RotationKind::Ordinary,
            statement,
        )?);
    }
    Ok(log)
}

/// The store has its own threads, so the time counted is the longer of wall time and CPU time.
async fn measure_zoweave_rate(logs: &[Vec<KeyEvent>], store_directory: &Path) -> Result<f64> {
    let encoded_events: Vec<_> = (0..LOG_LENGTH)
        .flat_map(|index| logs.iter().map(move |log| codec::encode(&log[index])))
        .collect();
    create_store(store_directory)?;
    let (mut store, mut writer) = open_store(store_directory)?;
    let (start, cpu_seconds_before) = (Instant::now(), read_cpu_seconds(&[std::process::id()]));
    for batch in encoded_events.chunks(EVENTS_PER_COMMIT) {
        for bytes in batch {
            let event: KeyEvent = codec::decode(bytes)?;
            let agent = event.agent();
            let read_event = |sequence_number| store.get(&EVENTS, &(agent, sequence_number));
            let merge = merge_events(
                agent,
                store.get(&STATES, &agent).as_ref(),
                std::slice::from_ref(&event),
                read_event,
            );
            store.put(&STATES, &agent, &merge.state.context("a valid event was not accepted")?);
            store.put(&EVENTS, &(agent, event.sequence_number()), &event);
        }
        writer.append(store.take_batch().context("the batch wrote nothing")?);
        writer.start_sync();
    }
    writer.sync().await?;
    let cpu_seconds = read_cpu_seconds(&[std::process::id()]) - cpu_seconds_before;
    Ok(encoded_events.len() as f64 / start.elapsed().as_secs_f64().max(cpu_seconds))
}

fn measure_keripy_rate(directory: &Path) -> Result<f64> {
    let repository = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let python = repository.join(".venv/bin/python");
    ensure!(
        python.exists() || Command::new(repository.join("scripts/setup")).status()?.success(),
        "scripts/setup failed"
    );
    let output = Command::new(python)
        .arg(repository.join("scripts/keripy/measure_validation.py"))
        .args([KERIPY_AGENT_COUNT.to_string(), LOG_LENGTH.to_string()])
        .arg(directory)
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(output.status.success(), "the keripy benchmark failed");
    Ok(String::from_utf8(output.stdout)?.trim().parse()?)
}
