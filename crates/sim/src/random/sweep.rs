//! Runs a range of seeds on several threads.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Mutex;
use std::time::Duration;

use zoweave_client::types::Outcome;
use zoweave_protocol::Instant;
use zoweave_protocol::mutation::Rule;

use super::run_seed;
use crate::checker::{ExemptionCounts, Property, Violation};
use crate::{Observation, Simulation};

#[derive(Debug, Clone)]
pub struct Sweep {
    pub seeds: Range<u64>,
    /// With a rule, only the failures that its removal causes are reported.
    pub removed_rule: Option<Rule>,
    pub thread_count: NonZeroUsize,
    /// No further seed starts once this many have failed.
    pub max_failure_count: usize,
}

/// What the runs of a sweep did, and which failed.
#[derive(Debug, Default)]
pub struct SweepReport {
    /// In the order of their seeds.
    pub failures: Vec<(u64, Violation)>,
    pub seed_count: u64,
    pub virtual_time: Duration,
    pub stop_count: u64,
    pub restore_count: u64,
    pub clone_count: u64,
    pub fork_count: u64,
    pub forgery_count: u64,
    pub notice_count: u64,
    pub attach_count: u64,
    pub handler_run_count: u64,
    /// The failed messages, by reason.
    pub failure_counts: BTreeMap<String, u64>,
    /// The number of seeds in which each exemption applied.
    pub exemption_counts: ExemptionCounts,
}

impl Sweep {
    /// `report_progress` gets the report after each seed.
    pub fn run(self, report_progress: impl Fn(&SweepReport) + Sync) -> SweepReport {
        let state = Mutex::new((self.seeds, SweepReport::default()));
        let lock_state = || state.lock().expect("no thread panics while it holds the lock");
        let take_seed = || {
            let (seeds, report) = &mut *lock_state();
            seeds.next().filter(|_| report.failures.len() < self.max_failure_count)
        };
        std::thread::scope(|scope| {
            for _ in 0..self.thread_count.get() {
                scope.spawn(|| {
                    while let Some(seed) = take_seed() {
                        let (simulation, result) = run_seed(seed, self.removed_rule);
                        let violation = result.err().filter(|violation| {
                            self.removed_rule
                                .is_none_or(|rule| is_counterexample(rule, seed, violation))
                        });
                        let report = &mut lock_state().1;
                        report.add_run(&simulation);
                        report.failures.extend(violation.map(|violation| (seed, violation)));
                        report_progress(report);
                    }
                });
            }
        });
        let mut report = std::mem::take(&mut lock_state().1);
        report.failures.sort_by_key(|(seed, _)| *seed);
        report
    }
}

impl SweepReport {
    fn add_run(&mut self, simulation: &Simulation) {
        self.seed_count += 1;
        self.virtual_time += simulation.now().duration_since(Instant(0));
        for exemption in simulation.exemption_counts.keys() {
            *self.exemption_counts.entry(*exemption).or_default() += 1;
        }
        for observation in simulation.history().observations() {
            *match observation {
                Observation::MessageFinished {
                    outcome: Outcome { failure: Some(failure), .. },
                    ..
                } => self.failure_counts.entry(failure.reason.to_string()).or_default(),
                Observation::Stopped { .. } => &mut self.stop_count,
                Observation::Restored { .. } => &mut self.restore_count,
                Observation::Cloned { .. } => &mut self.clone_count,
                Observation::LogForked { .. } => &mut self.fork_count,
                Observation::EnvelopeForged { .. } => &mut self.forgery_count,
                Observation::NoticeSent { .. } => &mut self.notice_count,
                Observation::Attached { .. } => &mut self.attach_count,
                Observation::HandlerStarted { .. } => &mut self.handler_run_count,
                _ => continue,
            } += 1;
        }
    }
}

/// A stall or a panic does not show that a rule protects a promise, and neither does a seed that
/// fails with the rule enabled.
fn is_counterexample(rule: Rule, seed: u64, violation: &Violation) -> bool {
    let is_expected = match violation.property {
        Property::Progress | Property::NoPanic => false,
        Property::NoFalseAlert => {
            matches!(
                rule,
                Rule::SameProcessAttaches
                    | Rule::ActingPrimaryIsCertified
                    | Rule::EntryPrecedesAttachRound
            )
        }
        _ => true,
    };
    is_expected && run_seed(seed, None).1.is_ok()
}
