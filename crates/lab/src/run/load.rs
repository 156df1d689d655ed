//! Hands each planned message to its application at the scheduled time, whatever the backlog.

use std::collections::HashSet;
use std::sync::Arc;

use tokio::task::JoinHandle;

use super::Context;
use super::actions::Executor;
use crate::application::{Operation, Outgoing};
use crate::history::{Time, convert_to_time};
use crate::plan::{MessageNumber, MessageStream};
use crate::scenario::TrafficKind;

/// Starts one thread per traffic, since an asynchronous timer would add up to a millisecond to every
/// latency. A message that was due before `start` is refused, unless it is in `already_submitted`.
pub(super) fn start_generators(
    executor: &Arc<Executor>,
    start: Time,
    already_submitted: HashSet<MessageNumber>,
) -> JoinHandle<()> {
    let executor = executor.clone();
    tokio::task::spawn_blocking(move || {
        std::thread::scope(|scope| {
            let (executor, already_submitted) = (&*executor, &already_submitted);
            for traffic_index in 0..executor.context.plan.traffic.len() {
                scope.spawn(move || {
                    generate_traffic(executor, traffic_index, start, already_submitted)
                });
            }
        });
    })
}

fn generate_traffic(
    executor: &Executor,
    traffic_index: usize,
    start: Time,
    already_submitted: &HashSet<MessageNumber>,
) {
    let Context { plan, recorder, cluster, .. } = &*executor.context;
    let Some(stream) = MessageStream::new(plan, traffic_index, cluster.host) else { return };
    for planned in stream {
        let application = &executor.applications[&plan.topology.find_node(planned.sender_instance)];
        if already_submitted.contains(&planned.number) {
            continue;
        }
        let operation = match plan.scenario.traffic[traffic_index].kind {
            TrafficKind::Message => Operation::Send,
            TrafficKind::Task => Operation::OpenTask,
        };
        let scheduled = convert_to_time(planned.at);
        let agents = [plan.topology.find_agent(planned.sender_instance), planned.recipient];
        let mut message =
            Outgoing::new(planned.number, scheduled, agents, planned.size_bytes, operation);
        if scheduled < start {
            // The earlier lab process may have sent it, and lost the record.
            message.called = Some(scheduled);
            application.refuse_message(message);
            continue;
        }
        if let Some(delay) = recorder.compute_remaining(scheduled) {
            std::thread::sleep(delay);
        }
        application.send_message(message);
    }
}
