//! A fixed set of seeds. `zoweave-sim` runs longer sweeps, and searches for every rule removal.

use std::num::NonZeroUsize;
use std::ops::Range;

use zoweave_protocol::mutation::Rule;
use zoweave_sim::random::{
    CHANNEL_SEED_OFFSET, FIRST_DELEGATION_SEED, FIRST_DRAIN_SEED, FIRST_EVACUATION_SEED,
    FIRST_FILE_SEED, FIRST_QUORUM_SEED, FIRST_REPLICA_SEED, FIRST_SCENARIO_SEED,
    FIRST_WAITING_MAIL_SEED, Sweep, SweepReport, run_seed,
};

fn run_sweep(seeds: Range<u64>, removed_rule: Option<Rule>) -> SweepReport {
    let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
    Sweep { seeds, removed_rule, thread_count, max_failure_count: 1 }.run(|_| {})
}

#[test]
fn promises_hold_under_random_faults() {
    let report = run_sweep(0..2000, None);
    println!("seeds per exemption: {:?}", report.exemption_counts);
    assert_eq!(report.failures, []);
    let SweepReport {
        restore_count,
        clone_count,
        fork_count,
        forgery_count,
        handler_run_count,
        ..
    } = report;
    assert!(
        ![restore_count, clone_count, fork_count, forgery_count, handler_run_count].contains(&0),
        "{report:?}"
    );
}

#[test]
fn promises_hold_in_each_scenario() {
    let report = run_sweep(FIRST_SCENARIO_SEED..FIRST_SCENARIO_SEED + 480, None);
    println!("seeds per exemption: {:?}", report.exemption_counts);
    assert_eq!(report.failures, []);
    for reason in ["blocked", "canceled", "expired", "rejected", "too_many_attempts"] {
        assert!(report.failure_counts.contains_key(reason), "no message failed as {reason}");
    }
}

/// These seeds have up to six hubs. With more, a few in 1,000 find the open bug 55.1.
#[test]
fn promises_hold_while_minorities_are_rolled_back() {
    let report = run_sweep(FIRST_QUORUM_SEED..FIRST_QUORUM_SEED + 200, None);
    assert_eq!(report.failures, []);
    assert_ne!(report.restore_count, 0);
}

#[test]
fn promises_hold_while_mail_waits_during_restores() {
    let seeds = FIRST_WAITING_MAIL_SEED..FIRST_WAITING_MAIL_SEED + 200;
    assert_eq!(run_sweep(seeds, None).failures, []);
}

#[test]
fn promises_hold_while_hubs_are_drained() {
    assert_eq!(run_sweep(FIRST_DRAIN_SEED..FIRST_DRAIN_SEED + 1000, None).failures, []);
}

#[test]
fn promises_hold_for_channels() {
    for (first_seed, count) in [(0, 300), (FIRST_SCENARIO_SEED, 100), (FIRST_REPLICA_SEED, 50)] {
        let start = CHANNEL_SEED_OFFSET + first_seed;
        assert_eq!(run_sweep(start..start + count, None).failures, []);
    }
}

#[test]
fn promises_hold_for_files() {
    assert_eq!(run_sweep(FIRST_FILE_SEED..FIRST_FILE_SEED + 400, None).failures, []);
}

#[test]
fn nothing_fails_while_one_replica_keeps_its_disk() {
    assert_eq!(run_sweep(FIRST_REPLICA_SEED..FIRST_REPLICA_SEED + 300, None).failures, []);
}

#[test]
fn agents_outlive_a_lost_home_hub() {
    assert_eq!(run_sweep(FIRST_EVACUATION_SEED..FIRST_EVACUATION_SEED + 60, None).failures, []);
}

#[test]
fn seed_determines_the_history() {
    let format_history = |seed| format!("{:?}", run_seed(seed, None).0.history());
    for seed in (0..20).chain([FIRST_REPLICA_SEED]) {
        let replay = std::thread::spawn(move || format_history(seed));
        assert!(format_history(seed) == replay.join().unwrap(), "seed {seed} does not replay");
    }
}

/// Any change to a machine's frames changes what a seed does, so this searches instead of naming
/// seeds. The other removals take too many seeds, and have only scripted counterexamples here.
#[test]
#[cfg(debug_assertions)]
fn frequent_counterexamples_are_found() {
    for rule in [
        Rule::HomeHubSignsLast,
        Rule::HomeHubCatchesUp,
        Rule::CosignerCatchesUp,
        Rule::MajorityConfirmsBatch,
        Rule::ReadQuorumExcludesRecoveringMembers,
        Rule::LoginAfterColdStart,
        Rule::HubConfirmsClaim,
        Rule::RecoveryImportsEntry,
        Rule::RecipientSequenceNumberIsFixed,
        Rule::RoundWritesRecordAtAttach,
        Rule::SameProcessAttaches,
    ] {
        assert_ne!(run_sweep(0..5000, Some(rule)).failures, [], "{rule:?}");
    }
    for rule in
        [Rule::InstallReplacesEntries, Rule::StartClearsTrust, Rule::VerdictAwaitsConfirmation]
    {
        let seeds = FIRST_QUORUM_SEED..FIRST_QUORUM_SEED + 5000;
        assert_ne!(run_sweep(seeds, Some(rule)).failures, [], "{rule:?}");
    }
    let seeds = FIRST_DELEGATION_SEED..FIRST_DELEGATION_SEED + 5000;
    assert_ne!(run_sweep(seeds, Some(Rule::ChainChecksRevocations)).failures, []);
}

#[test]
fn delegation_seeds_keep_the_promises() {
    assert_eq!(run_sweep(FIRST_DELEGATION_SEED..FIRST_DELEGATION_SEED + 300, None).failures, []);
}
