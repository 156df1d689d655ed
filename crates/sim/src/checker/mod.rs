//! Checks promises P1 to P5, and the absence of false alerts, at every record of a history.
//!
//! The checks use what peers and applications saw, and what the faults did. Where the documented
//! limits allow a violation, [`Model`] says so and counts an [`Exemption`].
//! A hub's own report that it has caught up only ends such an exemption.

mod alerts;
mod causes;
mod claim_invariants;
mod clocks;
mod delegations;
mod duplicity;
mod exemptions;
mod held_mail;
mod log_model;
mod message_model;
mod messages;
mod model;
mod notices;
mod quorum_invariants;
mod restores;
mod senders;
mod tasks;
mod view_invariants;
mod waiting_mail;

use std::fmt;

use zoweave_hub::has_stored_registration;
use zoweave_node::read_stored_keys;
use zoweave_protocol::{AgentId, Federation, Instant, Settings};

pub(crate) use self::delegations::may_have_ended_chain;
pub use self::exemptions::{Exemption, ExemptionCounts};
pub(crate) use self::model::Model;
use crate::history::Record;
use crate::{Agent, Host, Observation, Simulation};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Property {
    /// No hub signs a notice for a tip that it has seen replaced.
    P1,
    /// No message is accepted under a revoked key or without a matching, fresh notice.
    P2,
    /// A restored node recovers, and its tasks end.
    P3,
    /// Messages are processed at most once and in order, and outcomes are true and on time.
    P4,
    /// A fork is reported, and neither branch is used afterwards.
    P5,
    /// A channel's members read one order, each post once, and a removed member neither posts nor reads.
    Channels,
    NoFalseAlert,
    /// Mail that a hub or its recipient holds outlasts its sender's restore, and queues count no other.
    /// A confirmed access rule outlasts the restore of its node's whole directory.
    NoSilentLoss,
    /// A condition on which the promises rest, and whose violation breaks one after further faults.
    Invariant,
    /// Once the faults have ended, agents attach and messages are delivered.
    Progress,
    /// No assertion fails, in a machine or in the simulator.
    NoPanic,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub property: Property,
    pub time: Instant,
    pub detail: String,
}

/// Checks one property. `model` reflects the records before `record`.
trait Check<'a> {
    fn check_record(&mut self, model: &Model<'a>, record: &'a Record) -> Result<(), String>;
}

/// Returns the formatted description of a violation unless `condition` holds.
macro_rules! ensure {
    ($condition:expr, $($format_arguments:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(format!($($format_arguments)+));
        }
    };
}
pub(crate) use ensure;

/// Returns the first violation in `records`.
pub fn check_history(
    records: &[Record],
    federation: &Federation,
    settings: Settings,
) -> Result<(), Violation> {
    check_records(&mut Model::new(federation, settings), records)
}

pub(crate) fn check_records<'a>(
    model: &mut Model<'a>,
    records: &'a [Record],
) -> Result<(), Violation> {
    let mut checks: [(Property, &mut dyn Check); _] = [
        (Property::P1, &mut notices::NoticeCheck::default()),
        (Property::P2, &mut senders::SenderCheck::default()),
        (Property::P2, &mut delegations::DelegationCheck::default()),
        (Property::P3, &mut restores::RestoreCheck::default()),
        (Property::P4, &mut messages::MessageCheck::default()),
        (Property::P4, &mut waiting_mail::WaitingOrderCheck::default()),
        (Property::P4, &mut causes::CauseCheck::default()),
        (Property::P4, &mut tasks::TaskCheck::default()),
        (Property::P5, &mut duplicity::DuplicityCheck::default()),
        (Property::NoFalseAlert, &mut alerts::AlertCheck::default()),
        (Property::NoFalseAlert, &mut held_mail::DeadLetterCheck),
        (Property::Invariant, &mut claim_invariants::ClaimInvariants::default()),
        (Property::Invariant, &mut quorum_invariants::QuorumInvariants::default()),
        (Property::Invariant, &mut view_invariants::ViewInvariants::default()),
    ];
    for record in records {
        for (property, check) in &mut checks {
            if let Err(detail) = check.check_record(model, record) {
                return Err(Violation { property: *property, time: record.time, detail });
            }
        }
        model.apply_record(record);
    }
    Ok(())
}

impl Simulation {
    /// Returns the first violation so far.
    pub fn check_promises(&self) -> Result<(), Violation> {
        check_history(self.history().records(), self.federation(), self.settings())
    }

    /// Whether the faults so far explain that `agent` waits for `agent recover --lost-rotations`.
    pub fn may_need_rotation_bound(&self, agent: AgentId) -> bool {
        let model = self.build_model();
        model.list_home_hubs(agent).any(|home| model.may_report_group_restore(home))
            && (model.has_diverged_since(agent, 0) || model.may_be_forked(agent))
    }

    /// Whether restores explain that the node of `agent` and its group have both lost it, and none of
    /// the disks of that node and of `hubs` has it. Only the operator then knows its name.
    pub fn is_agent_erased(&mut self, agent: &Agent, hubs: &[usize]) -> bool {
        let node = Host::Node(agent.node);
        let creation_index = self.history().observations().position(|observation| {
            matches!(observation, Observation::AgentCreated { agent: created } if created.id == agent.id)
        });
        let has_older_backup = self.history().observations().any(|observation| {
            matches!(observation, Observation::Restored { host, backup }
                if *host == node && Some(backup.history_length) <= creation_index)
        });
        if !has_older_backup || !self.build_model().is_unprotected_since(agent.id, 0) {
            return false;
        }
        let mut open_store = |host| self.take_backup(host).snapshot.open_store();
        read_stored_keys(&open_store(node)).iter().all(|keys| keys.key_state.agent != agent.id)
            && !hubs
                .iter()
                .any(|&hub| has_stored_registration(&open_store(Host::Hub(hub)), agent.id))
    }

    pub(crate) fn build_model(&self) -> Model<'_> {
        let mut model = Model::new(self.federation(), self.settings());
        self.history().records().iter().for_each(|record| model.apply_record(record));
        model
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.time.duration_since(Instant(0)).as_secs_f64();
        write!(formatter, "{:?} violated at {seconds:.6} s: {}", self.property, self.detail)
    }
}
