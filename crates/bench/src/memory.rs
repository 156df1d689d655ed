//! Proportional set size of idle processes: empty, per agent and per connection.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zoweave::local::WAIT_TIMEOUT;

use crate::federation::Fixture;
use crate::process::read_memory_kib;
use crate::results::Results;

const AGENT_COUNT: usize = 20_000;
const LINK_COUNT: usize = 4_000;
/// Lets the stores write their checkpoints and free their buffers.
const SETTLING_TIME: Duration = Duration::from_secs(20);

pub async fn measure_memory(binary: &Path, results: &mut Results) -> Result<()> {
    let fixture = Fixture::start(binary, 1).await?;
    let node = &fixture.local.nodes[0];
    let (hub_id, node_id) =
        (fixture.get_hub_process_id()?, node.process.id().context("the node has exited")?);
    let measure_settled = async || {
        tokio::time::sleep(SETTLING_TIME).await;
        anyhow::Ok((read_memory_kib(hub_id)?, read_memory_kib(node_id)?))
    };
    let (empty_hub, empty_node) = measure_settled().await?;
    results.add_sample("Idle hub, MiB", empty_hub / 1024.0);
    results.add_sample("Idle node, MiB", empty_node / 1024.0);

    let _links = fixture.open_links(LINK_COUNT).await?;
    let (connected_hub, _) = measure_settled().await?;
    results.add_sample(
        "Idle hub, KiB per connection",
        (connected_hub - empty_hub) / LINK_COUNT as f64,
    );

    let names: Vec<_> =
        (0..AGENT_COUNT).map(|index| format!("agent{index}").parse()).collect::<Result<_, _>>()?;
    for batch in names.chunks(1000) {
        let created = node.client.create_agents(batch, WAIT_TIMEOUT).await?;
        ensure!(created.iter().all(|result| result.is_ok()), "an agent could not be created");
    }
    let (full_hub, full_node) = measure_settled().await?;
    results.add_sample("Idle hub, KiB per agent", (full_hub - connected_hub) / AGENT_COUNT as f64);
    results.add_sample("Idle node, KiB per agent", (full_node - empty_node) / AGENT_COUNT as f64);
    Ok(())
}
