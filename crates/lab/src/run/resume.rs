//! Continues a run across several hosts after this host crashed, lost power or was replaced.
//!
//! The history is the applications' durable state: it says which messages and tasks they await.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use zoweave_protocol::{TaskId, Timestamp};

use super::Context;
use crate::application::{OpenTask, TaskSide, Tracker};
use crate::history::{
    Answer, Change, Clock, Gap, History, Process, Record, SECOND, Time, read_wall_clock,
};
use crate::plan::{MessageNumber, ProcessKey};
use crate::scenario::Scenario;

/// What an earlier lab process of this run recorded on this host.
#[derive(Default)]
pub(super) struct EarlierHistory(History);

impl EarlierHistory {
    /// A missing or empty file means that the host was replaced.
    pub fn read(path: &Path, epoch: Timestamp) -> Result<Self> {
        let mut history = History::default();
        if path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            history.read_file(path)?;
            let path = path.display();
            ensure!(
                history.get_start()?.epoch == epoch,
                "{path} belongs to a run with another start time"
            );
            let has_ended = history.records().any(|record| matches!(record, Record::End(_)));
            ensure!(!has_ended, "the run in {path} has already ended");
        }
        Ok(Self(history))
    }

    /// A start time that was meant to be in the future looks like the replacement of this host.
    pub fn announce_resumption(&self, scenario: &Scenario, epoch: Timestamp) -> Result<()> {
        let elapsed_seconds = (read_wall_clock() / SECOND) as u64 - epoch.0 / 1000;
        let length = scenario.duration + scenario.drain_timeout();
        ensure!(
            elapsed_seconds < length.as_secs(),
            "--start-time was {elapsed_seconds} s ago, so the run is over; choose a future time"
        );
        let action =
            if self.0.lines.is_empty() { "joining as a replaced host" } else { "resuming" };
        eprintln!("--start-time was {elapsed_seconds} s ago; {action}");
        Ok(())
    }

    pub fn find_clock(&self) -> Option<Clock> {
        self.0.records().find_map(|record| match record {
            Record::Clock(clock) => Some(clock.clone()),
            _ => None,
        })
    }

    pub fn list_submitted_messages(&self) -> HashSet<MessageNumber> {
        let submissions = self.0.records().filter_map(|record| match record {
            Record::Submission(submission) => Some(submission.message),
            _ => None,
        });
        submissions.collect()
    }

    /// Records that every process stopped with the host, and starts them again.
    pub async fn restart_processes(&self, context: &Context) -> Result<()> {
        let since: Option<Time> = self.0.records().map(Record::time).max();
        context.recorder.append(Gap { time: context.recorder.now(), since });
        self.derive_agent_ids(context);
        for process in context.cluster.processes() {
            let has_data = process.data_directory().exists();
            let is_clone = matches!(process.key, ProcessKey::Node(node) if context.plan.topology.get_node(node).clone_of.is_some());
            context.recorder.append(Process {
                time: since.unwrap_or(0),
                process: process.key,
                change: Change::Killed,
            });
            if !has_data && !is_clone {
                process.wipe_data()?;
            }
            if has_data || !is_clone {
                context.recorder.sync().await?;
                process.start(None).await?;
            }
        }
        Ok(())
    }

    /// Alerts and pins name agents by identifier, and the earlier process took its table with it.
    fn derive_agent_ids(&self, context: &Context) {
        let peers = self.0.records().filter_map(|record| match record {
            Record::Submission(submission) => Some(submission.recipient),
            Record::Handler(handler) => Some(handler.sender),
            _ => None,
        });
        let own_agents = (context.cluster.nodes())
            .flat_map(|(node, _)| context.plan.topology.get_node(node).agents.clone());
        let agents: HashSet<u32> = own_agents.chain(peers).collect();
        agents.into_par_iter().for_each(|agent| _ = context.cluster.keys.get_agent_id(agent));
    }

    /// Returns each node's unfinished messages and tasks.
    pub fn rebuild_trackers(&self, context: &Context) -> BTreeMap<u32, Tracker> {
        let (mut final_messages, mut ended_tasks) = (HashSet::new(), HashSet::new());
        for record in self.0.records() {
            match record {
                Record::Outcome(outcome) => _ = final_messages.insert(outcome.message),
                Record::TaskEnd(end) => _ = ended_tasks.insert((end.task, end.is_requester)),
                _ => {}
            }
        }
        let mut trackers: BTreeMap<u32, Tracker> = BTreeMap::new();
        for record in self.0.records() {
            let (number, node, sender, agent, is_sender) = match record {
                Record::Submission(sent) if sent.answer == Answer::Accepted => {
                    (sent.message, sent.node, sent.sender, sent.sender, true)
                }
                Record::Handler(handler) => {
                    (handler.message, handler.node, handler.sender, handler.recipient, false)
                }
                _ => continue,
            };
            let tracker = trackers.entry(node).or_default();
            if is_sender && !final_messages.contains(&number) {
                tracker.add_message(number.to_message_id(), number);
                tracker.mark_accepted(number.to_message_id(), sender);
            }
            if number.find_task(&context.plan.scenario) == Some(number)
                && !ended_tasks.contains(&(number, is_sender))
            {
                let id = TaskId::from_request(
                    context.cluster.keys.get_agent_id(sender),
                    number.to_message_id(),
                );
                tracker.open_task(
                    TaskSide { id, is_requester: is_sender },
                    OpenTask { number, agent, is_known_to_node: true },
                );
            }
        }
        trackers
    }
}
