//! The end of a run: waits for the last outcomes, then makes the final observations.

use std::time::Duration;

use futures_util::future::join_all;
use zoweave_client::types::AgentState;

use super::actions::Executor;
use super::progress::Phase;
use super::{Context, prober};
use crate::cluster::{Process, parse_agent_name};
use crate::history::{Attached, convert_to_time};
use crate::scenario::Action;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Limits host 0 to 1,000 status requests a second.
const POLL_INTERVAL_PER_HOST: Duration = Duration::from_millis(1);
/// How long a restored node gets to attach its agents, if no message waits for that.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets late alerts, rejections and duplicate deliveries arrive.
const FINAL_DELAY: Duration = Duration::from_secs(1);

pub(super) async fn drain_run(executor: &Executor, is_run_drained: impl AsyncFn(bool) -> bool) {
    let context = &*executor.context;
    let phase = Phase::start("draining", count_unfinished(executor));
    let deadline = context.duration() + convert_to_time(context.plan.scenario.drain_timeout());
    while context.recorder.now() < deadline {
        let unfinished_count = count_unfinished(executor);
        phase.bar.set_position(phase.bar.length().unwrap_or(0).saturating_sub(unfinished_count));
        let is_drained = unfinished_count == 0 && executor.is_idle();
        if is_run_drained(is_drained).await && is_drained {
            break;
        }
        let host_count = context.plan.topology.placement.host_count;
        tokio::time::sleep(POLL_INTERVAL.max(POLL_INTERVAL_PER_HOST * host_count)).await;
    }

    let forked_agents =
        context.plan.list_target_agents(|action| matches!(action, Action::Fork { .. }));
    let hubs: Vec<_> = context.cluster.hubs().filter(|(_, process)| is_running(process)).collect();
    let restored_nodes = (executor.applications.values())
        .filter_map(|application| Some((application.node, application.process.as_ref()?)))
        .filter(|(_, process)| is_running(process) && process.get_state().rollback_count > 0);
    tokio::join!(
        join_all(hubs.iter().map(|&(hub, _)| prober::wait_for_evidence(
            context,
            hub,
            forked_agents.clone()
        ))),
        join_all(hubs.iter().map(|(_, process)| wait_for_notices(process))),
        join_all(
            restored_nodes.map(|(node, process)| record_attached_agents(context, node, process))
        ),
    );
    tokio::time::sleep(FINAL_DELAY).await;
    join_all(hubs.iter().map(|(_, process)| prober::read_hub_alerts(context, process))).await;
    phase.finish();
}

fn is_running(process: &Process) -> bool {
    let state = process.get_state();
    state.pid.is_some() && state.pause_count == 0
}

/// A node that stays down or paused can finish nothing.
fn count_unfinished(executor: &Executor) -> u64 {
    let applications = executor
        .applications
        .values()
        .filter(|application| application.process.as_deref().is_none_or(is_running));
    applications
        .map(|application| application.tracker.lock().unwrap().count_unfinished() as u64)
        .sum()
}

/// Gives the prober of a hub that has just started time to get its notices.
async fn wait_for_notices(hub: &Process) {
    let _ = tokio::time::timeout(
        ATTACH_TIMEOUT,
        hub.wait_until(|state| state.is_ready && !state.is_being_probed),
    )
    .await;
}

async fn record_attached_agents(context: &Context, node: u32, process: &Process) {
    let wait_until_ready = async {
        while !process.client.get_status().await.is_ok_and(|status| status.is_settled) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let _ = tokio::time::timeout(ATTACH_TIMEOUT, wait_until_ready).await;
    for info in process.client.list_agents().await.unwrap_or_default() {
        if let Some(agent) =
            parse_agent_name(&info.name).filter(|_| info.state == AgentState::Attached)
        {
            context.recorder.append(Attached { time: context.recorder.now(), agent, node });
        }
    }
}
