//! P3: a node that has lost a published key state, a handler run or a transmitted message attaches only
//! after a recovery, and no task continues across a recovery.

use std::collections::BTreeMap;

use zoweave_client::types::ReceivedMessage;
use zoweave_node::{is_sub_agent, read_stored_keys};
use zoweave_protocol::{AgentId, TaskId, TaskState};

use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Backup, Host, MessageIndex, Observation};

#[derive(Default)]
pub(super) struct RestoreCheck {
    /// Each agent's highest sequence number that a notice has named, and when one first did.
    published_tips: BTreeMap<AgentId, (u32, usize)>,
    /// The published sequence numbers that each node's latest backup lacked.
    lost_tips: BTreeMap<usize, BTreeMap<AgentId, (u32, usize)>>,
    /// For each restore or clone, the branch on which the backup was taken, and when.
    parents: BTreeMap<Branch, (Branch, usize)>,
    /// By recipient, and also by sender.
    handler_runs: BTreeMap<AgentId, Vec<HandlerRun>>,
    /// The fence and the history index of each agent's latest attach.
    fences: BTreeMap<AgentId, (u32, usize)>,
    /// When each message was created, and its sender's fence at the last attach before that.
    creations: BTreeMap<MessageIndex, (usize, u32)>,
    /// Each side's sequence number when the worker received the request.
    task_numbers: BTreeMap<(TaskId, AgentId), u32>,
}

/// The life of one node's disk from one restore to the next.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Branch {
    node: usize,
    start_index: usize,
}

struct HandlerRun {
    message: MessageIndex,
    branch: Branch,
    /// No backup from before this index has the claim.
    creation_index: usize,
    /// A node without the claim must present a fence above this.
    sequence_number: u32,
}

impl<'a> Check<'a> for RestoreCheck {
    fn check_record(&mut self, model: &Model<'a>, record: &'a Record) -> Result<(), String> {
        match record.observation {
            Observation::NoticeSent { ref notice, .. } => {
                let published = self.published_tips.entry(notice.agent).or_default();
                if notice.tip.sequence_number > published.0 {
                    *published = (notice.tip.sequence_number, model.index);
                }
            }
            Observation::Restored { host: Host::Node(node), ref backup } => {
                self.start_branch(Branch { node, start_index: model.index }, node, backup);
            }
            Observation::Cloned { original, clone, ref backup, .. } => {
                self.start_branch(
                    Branch { node: clone, start_index: model.index },
                    original,
                    backup,
                );
            }
            Observation::MessageCreated { message, ref sender, .. } => {
                let fence = model.get_attach(sender.node, sender.id).fence;
                self.creations.insert(message, (model.index, fence));
            }
            Observation::Attached { node, agent, fence, .. } => {
                self.check_attach(model, node, agent, fence)?;
            }
            Observation::HandlerStarted { node, message: Some(message), ref received, .. } => {
                let Some(agent) = model.find_agent(node, &received.agent) else { return Ok(()) };
                let attach = model.get_attach(node, agent);
                self.handler_runs.entry(agent).or_default().push(HandlerRun {
                    message,
                    branch: find_branch(&self.parents, node, usize::MAX),
                    creation_index: self.creations[&message].0,
                    sequence_number: attach.sequence_number.max(attach.fence),
                });
                let creation_index = self.creations[&message].0;
                if !model.has_diverged_since(received.sender, creation_index) {
                    let sender_node = model.messages.get_message(message).sender.node;
                    self.handler_runs.entry(received.sender).or_default().push(HandlerRun {
                        message,
                        branch: find_branch(&self.parents, sender_node, usize::MAX),
                        creation_index,
                        sequence_number: received.sender_tip.sequence_number,
                    });
                }
                self.check_task_message(model, (node, agent), message, received)?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl RestoreCheck {
    fn start_branch(&mut self, branch: Branch, source_node: usize, backup: &Backup) {
        let parent = find_branch(&self.parents, source_node, backup.history_length);
        self.parents.insert(branch, (parent, backup.history_length));
        let mut lost_tips = self.published_tips.clone();
        let store = backup.snapshot.open_store();
        // `read_stored_keys` omits sub-agents, and each stored one has its inception.
        lost_tips.retain(|&agent, (tip, _)| *tip > 0 || !is_sub_agent(&store, agent));
        for state in read_stored_keys(&store).iter().map(|keys| &keys.key_state) {
            lost_tips.retain(|agent, (tip, _)| {
                *agent != state.agent || *tip > state.tip.sequence_number
            });
        }
        self.lost_tips.insert(branch.node, lost_tips);
    }

    fn check_attach(
        &mut self,
        model: &Model,
        node: usize,
        agent: AgentId,
        fence: u32,
    ) -> Result<(), String> {
        let is_exempt = |index| {
            model.apply_exemption(
                Exemption::UnnoticedRestoreAtAttach,
                model.is_unprotected_since(agent, index),
            )
        };
        let (previous_fence, previous_index) =
            self.fences.insert(agent, (fence, model.index)).unwrap_or_default();
        ensure!(
            fence >= previous_fence || is_exempt(previous_index),
            "node {node} lost the recovery of {agent} to {previous_fence}, and attached with fence {fence}"
        );
        if let Some((tip, index)) = self.lost_tips.get(&node).and_then(|tips| tips.get(&agent)) {
            ensure!(
                fence > *tip || is_exempt(*index),
                "node {node} lost the published tip {tip} of {agent}, and attached with fence {fence}"
            );
        }
        for run in self.handler_runs.get(&agent).into_iter().flatten() {
            ensure!(
                fence > run.sequence_number
                    || self.may_remember(node, run)
                    || is_exempt(run.creation_index),
                "node {node} lost its claim or transmission of {:?} for {agent}, and attached with fence {fence}",
                run.message
            );
        }
        Ok(())
    }

    fn may_remember(&self, node: usize, run: &HandlerRun) -> bool {
        let current = (find_branch(&self.parents, node, usize::MAX), usize::MAX);
        std::iter::successors(Some(current), |(branch, _)| self.parents.get(branch).copied())
            .any(|(branch, end_index)| branch == run.branch && end_index > run.creation_index)
    }

    fn check_task_message(
        &mut self,
        model: &Model,
        (node, recipient): (usize, AgentId),
        message: MessageIndex,
        received: &ReceivedMessage,
    ) -> Result<(), String> {
        let Some(task) = received.task else { return Ok(()) };
        let attach = model.get_attach(node, recipient);
        for (agent, sequence_number, fence) in [
            (recipient, attach.sequence_number, attach.fence),
            (received.sender, received.sender_tip.sequence_number, self.creations[&message].1),
        ] {
            if task.state == Some(TaskState::Submitted) {
                self.task_numbers.entry((task.id, agent)).or_insert(sequence_number);
            } else if let Some(number) = self.task_numbers.get(&(task.id, agent)) {
                let index = model.messages.get_origin_index(model.messages.get_message(message));
                let is_unprotected = model.is_unprotected_since(agent, index);
                ensure!(
                    fence <= *number
                        || model.apply_exemption(Exemption::UnnoticedRestoreOfTask, is_unprotected),
                    "{message:?} continued task {} from tip {number} of {agent} past its fence {fence}",
                    task.id
                );
            }
        }
        Ok(())
    }
}

/// Returns the branch that `node` was on when the history had `history_length` records.
fn find_branch<T>(parents: &BTreeMap<Branch, T>, node: usize, history_length: usize) -> Branch {
    let first = Branch { node, start_index: 0 };
    let mut branches = parents.range(first..Branch { node, start_index: history_length });
    branches.next_back().map_or(first, |(branch, _)| *branch)
}
