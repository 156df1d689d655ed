//! P1: a hub never signs a notice for a tip shorter than one that it has signed or was shown.

use std::collections::BTreeMap;

use zoweave_protocol::{AgentId, Notice};

use super::{Check, Exemption, Model, ensure};
use crate::history::Record;
use crate::{Host, Observation};

#[derive(Default)]
pub(super) struct NoticeCheck {
    signed_tips: BTreeMap<(usize, AgentId), SignedTip>,
    /// The highest sequence number that each hub has stored since its last restore.
    shown_tips: BTreeMap<(usize, AgentId), u32>,
    /// For each sequence number, the start and the end of the first round in which a dishonest
    /// home hub collected enough cosignatures for it.
    collected_rounds: BTreeMap<u32, (usize, usize)>,
}

#[derive(Clone, Copy)]
struct SignedTip {
    sequence_number: u32,
    index: usize,
    /// The lowest sequence number with which a node has logged in since the hub's next restore.
    lowest_login: u32,
    /// Whether only cosigners of an obsolete federation version have signed the tip.
    is_unknown_to_current_group: bool,
}

impl Check<'_> for NoticeCheck {
    fn check_record(&mut self, model: &Model, record: &Record) -> Result<(), String> {
        match record.observation {
            Observation::NoticeSent { hub, ref notice, .. }
                if notice.home() == model.get_hub_id(hub) =>
            {
                check_cosignature_count(model, notice)?;
                self.check_notice(model, hub, notice)?;
            }
            Observation::QueryAnswered { hub, ref notice, signed_before_query }
                if notice.home() != model.get_hub_id(hub) =>
            {
                let (agent, sequence_number) = (notice.agent, notice.tip.sequence_number);
                let is_lost = model.has_unreported_group_loss(agent)
                    || (model.has_group_loss(agent) && model.may_have_stale_owner(agent));
                ensure!(
                    sequence_number >= signed_before_query
                        || model.apply_exemption(Exemption::TipLostByAllSigners, is_lost),
                    "acting primary {hub} served a notice for tip {sequence_number} of {agent} after one for tip {signed_before_query}"
                );
            }
            Observation::OutdatedNoticeListed { hub, agent, sequence_number } => {
                return Err(format!(
                    "hub {hub} did not withdraw its notice for tip {sequence_number} of {agent}"
                ));
            }
            Observation::CosignaturesCollected { hub, sequence_number, start_index } => {
                for (later, &(start, end)) in self.collected_rounds.range(sequence_number + 1..) {
                    let (exemption, has_restores) = (
                        Exemption::DishonestHomeWithRestoredCosigners,
                        model.has_double_restore_since(hub, start),
                    );
                    ensure!(
                        start_index <= end || model.apply_exemption(exemption, has_restores),
                        "dishonest hub {hub} got a notice for tip {sequence_number} after one for {later}"
                    );
                }
                self.collected_rounds.entry(sequence_number).or_insert((start_index, model.index));
            }
            Observation::TipProposed { hub, agent, sequence_number } => {
                let shown = self.shown_tips.entry((hub, agent)).or_default();
                *shown = sequence_number.max(*shown);
            }
            Observation::LoginSent { hub, agent, sequence_number, .. } => {
                if let Some(signed) = self.signed_tips.get_mut(&(hub, agent))
                    && model.get_host(Host::Hub(hub)).restore_index > signed.index
                {
                    signed.lowest_login = signed.lowest_login.min(sequence_number);
                }
            }
            Observation::Restored { host: Host::Hub(restored_hub), .. } => {
                self.shown_tips.retain(|(hub, _), _| *hub != restored_hub);
            }
            _ => {}
        }
        Ok(())
    }
}

impl NoticeCheck {
    fn check_notice(&mut self, model: &Model, hub: usize, notice: &Notice) -> Result<(), String> {
        let (agent, sequence_number) = (notice.agent, notice.tip.sequence_number);
        let shown = self.shown_tips.get(&(hub, agent)).copied().unwrap_or(0);
        ensure!(
            sequence_number >= shown,
            "hub {hub} served a notice for tip {sequence_number} of {agent} while it held tip {shown}"
        );
        let mut new_tip = SignedTip {
            sequence_number,
            index: model.index,
            lowest_login: u32::MAX,
            is_unknown_to_current_group: model.is_signed_by_restored_former_group(notice),
        };
        let signed = self.signed_tips.entry((hub, agent)).or_insert(new_tip);
        new_tip.is_unknown_to_current_group &=
            signed.is_unknown_to_current_group || sequence_number > signed.sequence_number;
        // Once all signers have lost an event, nothing can expose a login with the key before it. A
        // current cosigner that they did not know prevents the cold start that waits for that login.
        // A group that knows of its restore takes only the word of the rotation secret's holder.
        let is_excused = model.has_group_loss_since(hub, signed.index)
            && (!model.is_group_loss_reported(hub) || model.may_have_stale_owner(agent))
            && (signed.lowest_login <= sequence_number || signed.is_unknown_to_current_group);
        ensure!(
            sequence_number >= signed.sequence_number
                || model.apply_exemption(Exemption::TipLostByAllSigners, is_excused),
            "hub {hub} signed a notice for tip {sequence_number} of {agent} after one for tip {}",
            signed.sequence_number
        );
        // Each notice is a new fact, which only another loss and another such login excuse.
        *signed = new_tip;
        Ok(())
    }
}

impl Model<'_> {
    pub(super) fn has_unreported_group_loss(&self, agent: AgentId) -> bool {
        self.list_home_hubs(agent)
            .any(|hub| self.has_group_loss_since(hub, 0) && !self.is_group_loss_reported(hub))
    }
}

/// A hub that signs before `t` cosigners have cannot know that the tip is the latest.
fn check_cosignature_count(model: &Model, notice: &Notice) -> Result<(), String> {
    let group = model.get_federation(notice).get_group(notice.home());
    let count = notice.certificate.cosignatures.len();
    ensure!(
        group.is_some_and(|group| count >= group.threshold()),
        "the home hub signed a notice for {} with {count} cosignatures",
        notice.agent
    );
    Ok(())
}
