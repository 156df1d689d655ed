//! The `fork` action: signs a second event at a witnessed sequence number, and shows it to hubs.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context as _, Result};
use futures_util::future::join_all;
use zoweave_protocol::key_log::RotationKind as EventKind;
use zoweave_protocol::wire::lookup::SubmissionOutcome;
use zoweave_protocol::{KeyEvent, KeyState, RotationReason, RotationSecret, Statement};

use super::Context;
use super::lookup::{HubLookup, connect_unauthenticated};
use crate::application::{Application, RotationKind};
use crate::cluster::{format_agent_name, read_secrets};
use crate::history::{Fork, SECOND, Time};

const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A fork that is still impossible this long after the scenario's `duration` is given up.
const FORK_TIMEOUT: Time = 10 * SECOND;

/// Does nothing if the agent cannot rotate, such as when it is already frozen.
pub(super) async fn fork_log(
    context: &Context,
    application: &Application,
    agent: u32,
    hubs: &[u32],
) -> Result<()> {
    let fork = async {
        let Some(mut log) = rotate_and_fetch_log(context, application, agent).await else {
            return Ok(());
        };
        log.pop();
        let prior_state =
            KeyState::from_verified_event(log.last().context("the log has no rotation")?);
        let name = format_agent_name(agent);
        let secrets = read_secrets(&context.cluster.get_node(application.node).directory);
        let secret = secrets.iter().find(|secret| secret.can_rotate(name.as_str(), &prior_state));
        let other_secret = RotationSecret::from_bytes(rand::random());
        let statement = Statement { fence: prior_state.fence, reason: RotationReason::Routine };
        log.push(secret.with_context(|| format!("no secret controls {name}"))?.build_rotation(
            name.as_str(),
            &prior_state,
            EventKind::ReplaceSecret(&other_secret),
            statement,
        )?);
        join_all(hubs.iter().map(|&hub| show_branch(context, agent, hub, &log))).await;
        Ok(())
    };
    tokio::select! {
        result = fork => result,
        () = context.recorder.sleep_until(context.duration() + FORK_TIMEOUT) => Ok(()),
    }
}

async fn rotate_and_fetch_log(
    context: &Context,
    application: &Application,
    agent: u32,
) -> Option<Vec<KeyEvent>> {
    let kind = RotationKind::Keys { emergency: false, replace_secret: false };
    let info = loop {
        match application.request_rotations(&mut BTreeSet::from([agent]), kind).await.pop() {
            Some(info) => break info,
            None if context.is_draining() => return None,
            None => tokio::time::sleep(RETRY_DELAY).await,
        }
    };
    let mut lookup = HubLookup::new(context, context.cluster.keys.find_home_hub(&info)?);
    let length = info.tip.sequence_number as usize + 1;
    loop {
        let verified = lookup.query_agents(&[agent]).await.pop().and_then(|result| result.verified);
        if let Some(events) = verified.as_ref().and_then(|(_, log)| log.get(..length)) {
            return Some(events.to_vec());
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

/// Repeats until the hub has given a verdict on the branch.
async fn show_branch(context: &Context, agent: u32, hub: u32, log: &[KeyEvent]) {
    let event = &log[log.len() - 1];
    let record_fork = |is_received| {
        let (time, sequence_number) = (context.recorder.now(), event.sequence_number());
        context.recorder.append(Fork { time, agent, hub, sequence_number, is_received });
    };
    record_fork(false);
    context.sync_history_if_resumable().await;
    loop {
        let show = async {
            connect_unauthenticated(context, hub).await?.show_events(event.home_hub(), log).await
        };
        match show.await {
            Err(_)
            | Ok(
                SubmissionOutcome::Unreachable
                | SubmissionOutcome::RateLimited
                | SubmissionOutcome::Unknown,
            ) => {
                tokio::time::sleep(RETRY_DELAY).await;
            }
            Ok(_) => return record_fork(true),
        }
    }
}
