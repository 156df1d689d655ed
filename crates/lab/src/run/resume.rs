//! Continues a run across several hosts after this host crashed, lost power or was replaced.
//!
//! The history is the applications' durable state: it says which messages they have processed, and
//! which messages and tasks they await.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use zoweave_client::types::DeliveryKey;
use zoweave_protocol::{TaskId, Timestamp};

use super::Context;
use crate::application::{InterruptedTask, OpenTask, TaskSide, Tracker};
use crate::cluster::format_agent_name;
use crate::history::{Answer, Change, Clock, Gap, History, Record, SECOND, Time, read_wall_clock};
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

    /// Returns a new id if there is no earlier history.
    pub fn choose_history_id(&self) -> u32 {
        self.0.get_start().map_or_else(|_| rand::random(), |start| start.history_id)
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
            process.record_change_at(since.unwrap_or(0), Change::Killed);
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
        let own_agents = (context.cluster.list_nodes())
            .flat_map(|node| context.plan.topology.get_node(node).agents.clone());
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
        let (scenario, keys) = (&context.plan.scenario, &context.cluster.keys);
        let submitted = self.list_submitted_messages();
        let reopen_task = |tracker: &mut Tracker,
                           number: MessageNumber,
                           [requester, agent]: [u32; 2],
                           is_requester| {
            let is_open = number.find_task(scenario) == Some(number)
                && !ended_tasks.contains(&(number, is_requester));
            is_open.then(|| {
                let id = TaskId::from_request(keys.get_agent_id(requester), number.to_message_id());
                let task = OpenTask { number, agent, is_known_to_node: true };
                tracker.open_task(TaskSide { id, is_requester }, task);
                id
            })
        };
        let mut trackers: BTreeMap<u32, Tracker> = BTreeMap::new();
        for record in self.0.records() {
            match record {
                Record::Submission(sent) if sent.answer == Answer::Accepted => {
                    let (tracker, number) = (trackers.entry(sent.node).or_default(), sent.message);
                    if !final_messages.contains(&number) {
                        tracker.add_message(number.to_message_id(), number);
                        tracker.mark_accepted(number.to_message_id(), sent.sender);
                    }
                    reopen_task(tracker, number, [sent.sender; 2], true);
                }
                Record::Handler(handler) => {
                    let (tracker, number) =
                        (trackers.entry(handler.node).or_default(), handler.message);
                    let key = DeliveryKey {
                        agent: format_agent_name(handler.recipient),
                        sender: keys.get_agent_id(handler.sender),
                        id: number.to_message_id(),
                        send_id: None,
                        restart_count: None,
                    };
                    tracker.processed_messages.push((handler.consumer, key));
                    if let Some(id) =
                        reopen_task(tracker, number, [handler.sender, handler.recipient], false)
                    {
                        let submitted = ((number.0..).map(MessageNumber))
                            .take_while(|step| step.find_task(scenario) == Some(number))
                            .filter(|step| submitted.contains(step))
                            .collect();
                        tracker.interrupted_tasks.push(InterruptedTask {
                            id,
                            request: handler.clone(),
                            submitted,
                        });
                    }
                }
                _ => {}
            }
        }
        trackers
    }
}
