//! Proportional set size of idle processes: empty, per agent and per connection.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zoweave::local::WAIT_TIMEOUT;

use crate::federation::Fixture;
use crate::process::read_memory_kib;
use crate::results::Results;

const AGENT_COUNTS: [usize; 2] = [20_000, 100_000];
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

    let mut created_count = 0;
    for agent_count in AGENT_COUNTS {
        let names = (created_count..agent_count).map(|index| format!("agent{index}").parse());
        for batch in names.collect::<Result<Vec<_>, _>>()?.chunks(1000) {
            let created = node.client.create_agents(batch, WAIT_TIMEOUT).await?;
            ensure!(created.iter().all(|result| result.is_ok()), "an agent could not be created");
        }
        created_count = agent_count;
        let (full_hub, full_node) = measure_settled().await?;
        for (role, kib) in [("hub", full_hub - connected_hub), ("node", full_node - empty_node)] {
            let name = format!("Idle {role} with {agent_count} agents, KiB per agent");
            results.add_sample(&name, kib / agent_count as f64);
        }
    }
    Ok(())
}
