//! The `zoweave-sim` command.

use std::num::NonZeroUsize;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use indicatif::ProgressBar;
use zoweave_protocol::mutation::Rule;
use zoweave_sim::random::{Sweep, SweepReport, run_seed};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs hubs and nodes under random faults. ZOWEAVE_SIM_TRACE=1 prints every frame.
#[derive(Parser)]
enum Command {
    /// Check the promises on a range of seeds
    Run {
        #[command(flatten)]
        seeds: SeedArguments,
        /// Run without this protocol rule
        #[arg(long, value_parser = parse_rule)]
        without: Option<Rule>,
        /// Stop after this many failing seeds
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
    },
    /// Remove each protocol rule in turn, and search for a seed that then fails
    Mutate {
        #[command(flatten)]
        seeds: SeedArguments,
        /// By default, all rules
        #[arg(value_parser = parse_rule)]
        rules: Vec<Rule>,
    },
}

#[derive(Clone, Copy, clap::Args)]
struct SeedArguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// By default, one per core
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

fn main() -> ExitCode {
    let is_success = match Command::parse() {
        Command::Run { without: Some(_), .. } | Command::Mutate { .. }
            if !cfg!(debug_assertions) =>
        {
            eprintln!("error: a release build cannot remove rules; build with --profile sim");
            false
        }
        Command::Run { seeds, without, max_failures } => check_seeds(seeds, without, max_failures),
        Command::Mutate { seeds, rules } if rules.is_empty() => check_rules(seeds, Rule::ALL),
        Command::Mutate { seeds, rules } => check_rules(seeds, &rules),
    };
    if is_success { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn check_seeds(seeds: SeedArguments, removed_rule: Option<Rule>, max_failure_count: usize) -> bool {
    let start = Instant::now();
    let report = seeds.run_sweep(removed_rule, max_failure_count);
    for (seed, violation) in &report.failures {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} of {} seeds failed in {:.1?} ({:.1} h of virtual time)",
        report.failures.len(),
        report.seed_count,
        start.elapsed(),
        report.virtual_time.as_secs_f64() / 3600.0
    );
    println!(
        "faults: {} stops, {} restores, {} clones, {} forks, {} forged envelopes",
        report.stop_count,
        report.restore_count,
        report.clone_count,
        report.fork_count,
        report.forgery_count
    );
    println!(
        "checked: {} notices, {} attaches, {} handler runs",
        report.notice_count, report.attach_count, report.handler_run_count
    );
    println!("failed messages: {:?}", report.failure_counts);
    println!("seeds per exemption: {:?}", report.exemption_counts);
    report.failures.is_empty()
}

fn check_rules(seeds: SeedArguments, rules: &[Rule]) -> bool {
    let found_count = rules.iter().filter(|rule| find_counterexample(seeds, **rule)).count();
    println!("found {found_count} of {} rule removals", rules.len());
    found_count == rules.len()
}

/// A seed counts only if it passes with `rule`.
fn find_counterexample(mut seeds: SeedArguments, rule: Rule) -> bool {
    while let Some((seed, violation)) = seeds.run_sweep(Some(rule), 1).failures.first() {
        if run_seed(*seed, None).1.is_ok() {
            println!("{rule:?}: seed {seed}: {violation}");
            return true;
        }
        (seeds.seed, seeds.count) = (seed + 1, seeds.count - (seed + 1 - seeds.seed));
    }
    println!("{rule:?}: not found");
    false
}

impl SeedArguments {
    fn run_sweep(self, removed_rule: Option<Rule>, max_failure_count: usize) -> SweepReport {
        let thread_count = self.threads.or(std::thread::available_parallelism().ok());
        let thread_count = thread_count.unwrap_or(NonZeroUsize::MIN);
        let seeds = self.seed..self.seed.saturating_add(self.count);
        let progress_bar = ProgressBar::new(self.count);
        let report = Sweep { seeds, removed_rule, thread_count, max_failure_count }
            .run(|report| progress_bar.set_position(report.seed_count));
        progress_bar.finish_and_clear();
        report
    }
}

fn parse_rule(name: &str) -> Result<Rule, String> {
    let rule = Rule::ALL.iter().find(|rule| format!("{rule:?}").eq_ignore_ascii_case(name));
    rule.copied().ok_or_else(|| format!("expected one of {:?}", Rule::ALL))
}
