//! A group acts as one primary, across any number of view changes.
//!
//! A second or an uninformed primary breaks a promise only if a node is restored at that moment,
//! which few runs add.

use std::collections::{BTreeMap, BTreeSet};

use zoweave_protocol::{AgentId, Epoch, HubId, View};

use super::log_model::has_majority;
use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Host, HubFact, LogFact, Observation};

#[derive(Default)]
pub(super) struct ViewInvariants {
    /// The latest epoch of each agent that each hub has received or proposed.
    known_epochs: BTreeMap<(usize, AgentId), Epoch>,
    /// The same when a hub process first proposed an epoch.
    predecessors: BTreeMap<(AgentId, Epoch, HubProcess), Epoch>,
    proposal_indexes: BTreeMap<(AgentId, Epoch), usize>,
    grants: BTreeMap<AgentId, BTreeMap<Epoch, HubProcess>>,
    votes: BTreeMap<(HubId, u64), Vec<Vote>>,
    /// The hubs whose disks have had a clean log with each tag.
    installers: BTreeMap<(HubId, u64), BTreeSet<HubId>>,
    /// Each agent's latest tip that an acting primary has witnessed, and its history index.
    witnessed_tips: BTreeMap<AgentId, (u32, usize)>,
    /// When each home hub last proposed a view of its own group, and the same for an installed view.
    home_proposals: BTreeMap<HubId, [usize; 2]>,
    proposed_views: BTreeSet<View>,
}

/// A hub, and the history index of its start.
type HubProcess = (usize, usize);

struct Vote {
    voter: usize,
    index: usize,
    /// While a restore has erased it: the history index of each answer to the voter that lacks it too.
    misses: Option<Vec<usize>>,
}

impl Check<'_> for ViewInvariants {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::Hub { hub, ref fact } => self.check_fact(model, hub, fact)?,
            Observation::Restored { host: Host::Hub(hub), ref backup } => {
                for vote in self.votes.values_mut().flatten() {
                    if vote.voter == hub && backup.history_length < vote.index {
                        vote.misses.get_or_insert_default();
                    }
                }
            }
            Observation::Log { fact: LogFact::ViewProposed { home, view, .. }, .. } => {
                if view.primary == home && self.proposed_views.insert(view) {
                    self.home_proposals.entry(home).or_default()[0] = model.index;
                }
                self.check_votes(model, home, view)?;
            }
            Observation::Log { hub, fact: LogFact::LogStored { ref change, .. } }
                if !change.state.is_dirty =>
            {
                let key = (change.home, change.state.position.tag);
                self.installers.entry(key).or_default().insert(model.get_hub_id(hub));
            }
            Observation::Log { fact: LogFact::ViewInstalled { home, view }, .. } => {
                if view.primary == home {
                    self.home_proposals.entry(home).and_modify(|indexes| indexes[1] = indexes[0]);
                }
                self.check_installers(model, home, view)?;
            }
            Observation::NoticeSent { hub, ref notice, .. }
                if notice.home() == model.get_hub_id(hub) =>
            {
                let (agent, served_tip) = (notice.agent, notice.tip.sequence_number);
                let Some(&(tip, index)) = self.witnessed_tips.get(&agent) else { return Ok(()) };
                let has_returned = self
                    .home_proposals
                    .get(&notice.home())
                    .is_some_and(|indexes| indexes[1] > index);
                let is_lost = model.has_quorum_restore_since(agent, index);
                ensure!(
                    served_tip >= tip
                        || !has_returned
                        || model.apply_exemption(Exemption::TipLostByAllSigners, is_lost),
                    "hub {hub} served tip {served_tip} of {agent} after its return, but its group has tip {tip}"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

impl ViewInvariants {
    fn check_fact(&mut self, model: &Model, hub: usize, fact: &HubFact) -> Result<(), String> {
        let process = (hub, model.get_host(Host::Hub(hub)).start_index);
        match *fact {
            HubFact::EpochsReceived(ref epochs) | HubFact::EpochsProposed(ref epochs) => {
                for &(agent, epoch) in epochs {
                    let known_epoch = self.known_epochs.entry((hub, agent)).or_default();
                    if matches!(fact, HubFact::EpochsProposed(_)) {
                        self.predecessors.entry((agent, epoch, process)).or_insert(*known_epoch);
                        self.proposal_indexes.entry((agent, epoch)).or_insert(model.index);
                    }
                    *known_epoch = epoch.max(*known_epoch);
                }
            }
            HubFact::EpochGranted { agent, epoch, .. } => {
                self.check_grant(model, process, agent, epoch)?
            }
            HubFact::RoundCosigned { view_number, promised_number } => {
                ensure!(
                    view_number >= promised_number,
                    "hub {hub} cosigned for view {view_number} after it promised {promised_number}"
                );
            }
            HubFact::VoteGranted { home, view_number } => {
                self.votes.entry((home, view_number)).or_default().push(Vote {
                    voter: hub,
                    index: model.index,
                    misses: None,
                });
            }
            HubFact::VotesRead { home, promised_number } => {
                for (&(_, number), votes) in self.votes.range_mut((home, 0)..=(home, u64::MAX)) {
                    for vote in votes.iter_mut().filter(|known| known.voter == hub) {
                        vote.misses.take_if(|_| number <= promised_number);
                        vote.misses.iter_mut().for_each(|misses| misses.push(model.index));
                    }
                }
            }
            HubFact::TipWitnessed { agent, sequence_number } => {
                self.witnessed_tips.insert(agent, (sequence_number, model.index));
            }
            HubFact::ClaimsReceived(_) | HubFact::EntrySent { .. } => {}
        }
        Ok(())
    }

    /// An epoch is granted once, by a primary that had every earlier epoch that is ever granted.
    fn check_grant(
        &mut self,
        model: &Model,
        process: HubProcess,
        agent: AgentId,
        epoch: Epoch,
    ) -> Result<(), String> {
        let grants = self.grants.entry(agent).or_default();
        ensure!(
            *grants.entry(epoch).or_insert(process) == process,
            "two hub processes granted {epoch:?} of {agent}"
        );
        let get_index = |epoch| self.proposal_indexes.get(&(agent, epoch)).copied().unwrap_or(0);
        for (earlier, (&later, &grantor)) in grants.keys().zip(grants.iter().skip(1)) {
            let predecessor = self.predecessors.get(&(agent, later, grantor));
            ensure!(
                predecessor.is_none_or(|predecessor| predecessor >= earlier)
                    || earlier.move_count != later.move_count
                    || model.apply_exemption(
                        Exemption::EpochLostByAllSigners,
                        model.has_quorum_restore_since(
                            agent,
                            get_index(*earlier).min(get_index(later))
                        )
                    ),
                "hub {} granted {later:?} of {agent} without having read {earlier:?}",
                grantor.0
            );
        }
        Ok(())
    }

    fn check_installers(&self, model: &Model, home: HubId, view: View) -> Result<(), String> {
        let installers = self.installers.get(&(home, view.number)).cloned().unwrap_or_default();
        ensure!(
            model
                .get_group(home, view.group_version)
                .is_some_and(|group| has_majority(group, |hub| installers.contains(&hub))),
            "view {} started, but only {} members stored its log",
            view.number,
            installers.len()
        );
        Ok(())
    }

    /// At some moment a majority had the promise. A restored voter counts until it has caught up without it.
    fn check_votes(&self, model: &Model, home: HubId, view: View) -> Result<(), String> {
        let votes = self.votes.get(&(home, view.number)).map_or(&[][..], Vec::as_slice);
        let group = model.get_group(home, view.group_version);
        let member_count = group.map_or(0, |group| group.members().count());
        let count_voters = |index| {
            let has_view = |vote: &&Vote| {
                let lost_index = vote.misses.iter().flatten().nth((member_count - 1) / 2);
                vote.index <= index && lost_index.is_none_or(|lost| index < *lost)
            };
            // A former member's promise, or a repeated one, adds no voter.
            let voters = votes.iter().filter(has_view).map(|vote| model.get_hub_id(vote.voter));
            let is_voter = |&hub: &HubId| {
                hub != view.primary && group.is_some_and(|group| group.contains(hub))
            };
            BTreeSet::from_iter(voters.filter(is_voter)).len()
        };
        let voter_counts = votes.iter().map(|vote| count_voters(vote.index));
        let voter_count = 1 + voter_counts.max().unwrap_or(0);
        ensure!(
            2 * voter_count > member_count,
            "view {} was proposed, but at most {voter_count} of {member_count} members had promised it at once",
            view.number
        );
        Ok(())
    }
}
