//! Chooses the shape of one run.
//!
//! A run that mixes all faults evenly rarely repeats any of them, and one fault often masks another:
//! any recovery clears a stale node. So each seed enables only a random subset of the actions, with
//! random weights (swarm testing).

use std::num::NonZeroUsize;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use zoweave_protocol::Settings;
use zoweave_protocol::settings::SettingOverrides;
use zoweave_runtime::scheduling::Cost;

use super::Driver;
use super::scenarios::Scenario;
use crate::monitor::Activity;
use crate::{Options, Timing};

pub(super) type Action = (&'static str, fn(&mut Driver));

/// The part of the system that a run concentrates on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Focus {
    Group,
    Node,
    Everything,
    DishonestHome,
    /// Several diverging states of one node.
    Branches,
    /// Moves and changes of the federation file.
    Moves,
    /// A restored hub that serves agents before it has caught up.
    SlowCatchUp,
    /// Restores of a whole group, and of its members while the agents log in again.
    ColdStarts,
    /// View changes that overlap each other, and restores of the session log.
    Views,
    /// No disk is rolled back, so nothing may fail.
    Crashes,
    /// One recipient that is restored repeatedly, while its reports and its entry get lost.
    Claims,
    /// Primaries that are deposed without a restart, and successors that have missed rounds.
    Partitions,
}

/// Each action, with the percentage of runs that enable it under each [`Focus`].
macro_rules! define_actions {
    ($($method:ident $percentages:expr,)*) => {
        const ACTIONS: &[(Action, [u32; 12])] = &[$(((stringify!($method), Driver::$method), $percentages),)*];
    };
}

define_actions! {
    send_message              [ 10,  95, 100,   0, 100,  90, 100,  20, 100, 100, 100,  60],
    open_task                 [  0,  30,  60,   0,  20,  20,  10,   0,  30,  80,   0,   0],
    update_task               [  0,  40,  80,   0,   0,  20,   0,   0,  30,  80,   0,   0],
    cancel_new_task           [  0,  20,  40,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    restart_requester         [  0,  10,  20,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    repeat_key                [  0,  40,  40,   0,  40,  20,   0,   0,  20,   0,  30,   0],
    add_consumer              [  0,  15,  25,   0,   0,   0,   0,   0,  10,  10,   0,   0],
    rotate_routinely          [ 90,  70,  60,   0,  80,  20,  55, 100,  20,  20,   0,   0],
    rotate_in_emergency       [ 30,  30,  50,   0,  60,  55,  20,  20,  15,   0,   0,  60],
    replace_secret            [  5,   8,  20,   0,   0,  30,   0,   0,   0,   0,   0,   0],
    move_agent                [  8,   8,  25,   0,   0,  95,  20,   0,  15,  15,   0,   0],
    abandon_hub               [  2,   2,   8,   0,   0,  55,   0,   0,   0,   0,   0,   0],
    prevent_failover          [ 20,  10,  10,  10,  10,  20,   0,  20,   5,  10,   0,   0],
    change_federation         [ 20,   6,  30,   0,   0,  55,  20,  10,  20,  20,   0,   0],
    retire_agent              [  2,   2,   8,   0,   0,  15,   0,   0,   0,   0,   0,   0],
    resolve_agent             [ 20,   5,  30,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    query_notices             [ 40,   0,  20,   0,   0,  15,   0,  20,  10,   0,   0,  55],
    recover_agent             [  0,  10,  20,   0,   0,  15,   0,   0,   0,   0,   0,   0],
    stop_hub                  [ 30,  45,  50,  30,   0,  50,  20,  20,  40,  60,   0,   0],
    stop_node                 [ 60,  45,  50,   0,  30,  40,  55,  30,  40,  80,  60,  80],
    stop_node_and_hub         [  5,  20,  20,   0,   0,   0,   0,   0,  20,  60,   0,   0],
    pause_host                [ 15,  15,  30,  10,   0,   0,   0,   0,   0,   0,   0,   0],
    restore_hub               [ 85,  25,  50, 100,   0,  40,  50, 100,  55,   0,   0,  55],
    restore_several_hubs      [ 55,   3,  15,   0,   0,   0,  20, 100,   0,   0,  10,   0],
    restore_node              [ 10,  75,  50,   0, 100,  60,  30,   0,  80,   0, 100,  20],
    restore_node_and_stop_hub [  3,  30,  15,   0,   0,   0,   0,   0,  20,   0,   0,   0],
    restore_node_and_hub      [  3,  15,  15,   0,   0,  10, 100,   0,  20,   0,   0,   0],
    undo_restore              [ 10,  20,  20,   0, 100,  20,  20,  30,  15,   0,  20,   0],
    clone_node                [  2,  20,  20,   0,  20,  55,  10,   0,  40,   0,   0,   0],
    block_path                [ 50,  25,  40,  50,   0,  40,   0,  20,  30,   0,   0,  40],
    break_direct_path         [ 40,  30,  60,  20,   0,  40,  20,  10,   0,   0,   0,   0],
    limit_bandwidth           [ 10,  30,  40,  10,   0,  10,  10,   0,   0,   0,   0,   0],
    isolate_hub               [ 30,  10,  20,  30,   0,  30,   0,   0,  20,   0,   0,  40],
    isolate_node              [ 30,  10,  10,   0,  80,   0,   0,  55,   0,   0,   0,   0],
    cut_links                 [ 15,  35,  40,  20,   0,   0,  20,   0,  20,  40,  40,   0],
    delay_frames              [ 20,  35,  40,  30,   0,   0,  30,   0,  30,  20,   0,  30],
    abandon_link              [ 15,  55,  30,  10,   0,  30,   0,   0,  15,   0,   0,   0],
    stall_pulls               [ 20,  20,  25,   0,   0,  20,  40,  20,   0,   0,   0,  40],
    overload_cosigner         [  5,   3,  10,   0,   0,   5,  40,   0,   0,   0,   0,  55],
    drop_log_reads            [ 10,   3,  10,  10,   0,   5,  50, 100,   0,   0,   0,  20],
    step_clock                [ 10,  10,  25,   0,   0,   0,   0,   0,   5,  10,  15,   0],
    step_all_clocks           [  2,   2,   5,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    glitch_clock              [  0,  10,  15,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    fill_disk                 [  2,   3,  10,   0,   0,   0,   0,   0,  10,   0,   0,   0],
    remove_secret             [  0,   5,  10,   0,   0,  30,   0,   0,   0,   0,   0,   0],
    restart_consumer          [  0,  15,  25,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    stall_consumer            [  0,  20,  30,   0,   0,   0,   0,   0,   0,   0,  30,   0],
    disconnect_application    [  0,  20,  25,   0,   0,   0,   0,   0,   0,   0,   0,   0],
    fork_log                  [  5,   2,  10,   0,   0,   5,   0,   0,   0,   0,   0,   0],
    forge_envelope            [  5,  10,  30,   0,   0,  15,   0,   0,   0,   0,   0,   0],
    tamper_with_envelopes     [  0,   5,  15,   0,   0,   0,   0,   0,   0,   0,  30,   0],
    tamper_with_records       [ 10,  12,  15,   0,   0,  10,   0,   0,   0,   0,   0,  20],
    suppress_bulletins        [ 55,   0,   0,  55,   0,   0,   0,   0,   0,   0,   0,   0],
    propose_dishonestly       [  0,   0,   0, 100,   0,   0,   0,   0,   0,   0,   0,   0],
    stop_view_hubs            [  5,  10,  20,   0,   0,  10,   0,   0,  70,  80,  20,  30],
    stop_all_hosts            [  5,  10,   5,   0,   0,  10,   0,   0,  10,  60,   0,   0],
    pause_view_hub            [  5,  10,  15,   0,   0,  10,   0,   0,  55,   0,   0,  30],
    partition_view            [  5,  10,  15,   0,   0,  10,   0,   0,  55,   0,   0, 100],
    restore_node_and_view     [  0,  10,  15,   0,   0,  10,   0,   0,  55,   0,  20,   0],
    hold_view_requests        [  5,  10,  15,   0,   0,  10,   0,   0,  60,  30,  40,  55],
    hold_node_frames          [  0,  15,  10,   0,   0,  10,   0,   0,  10,  20,  70,   0],
    restore_view_hub          [  0,  10,  10,   0,   0,  10,   0,   0,  15,   0,  30,   0],
    lose_session_log          [  0,  10,  10,   0,   0,  10,   0,   0,  15,   0,  70,   0],
    exceed_claim_quota        [  0,   0,   0,   0,   0,   0,   0,   0,   0,   0,  15,   0],
    falsify_member_state      [  5,  10,   5,   0,   0,  10,   0,   0,  15,  10,   0,   0],
}

const MAIN_ACTION_PERCENTAGE: u32 = 55;

/// From those of nodes to those of groups.
const TRIGGERS: [Activity; 10] = [
    Activity::Transfer,
    Activity::VersionReport,
    Activity::Verdict,
    Activity::Login,
    Activity::Proposal,
    Activity::Cosignature,
    Activity::CatchUp,
    Activity::Broadcast,
    Activity::Replication,
    Activity::ViewChange,
];

/// Fires at a frame of one kind.
pub(super) struct Trigger {
    activity: Activity,
    /// How many such frames pass first.
    skip_count: u32,
}

/// A wait ends after `timeout`, or when its trigger fires.
pub(super) struct Wait {
    pub timeout: Duration,
    pub trigger: Option<Trigger>,
}

#[derive(Debug, Clone, Copy)]
enum WaitKind {
    None,
    /// Ends within a round or a delivery.
    Short,
    /// Lets both complete, but few timers fire.
    Medium,
    /// Also lets a detach and a broadcast complete.
    Settle,
    /// Lets links time out and background reconciliation run.
    Long,
    Until(Activity),
}

#[derive(Debug)]
pub(super) struct Profile {
    pub options: Options,
    pub scenario: Option<Scenario>,
    /// The node of each agent.
    pub agent_nodes: Vec<usize>,
    pub agents_per_link: NonZeroUsize,
    pub inbox_capacity: u64,
    /// Whether a cosigner lags from before the agents exist.
    pub has_initial_lag: bool,
    /// The faults that begin as soon as the agents exist.
    pub initial_faults: &'static [fn(&mut Driver)],
    pub action_count: usize,
    /// The probability with which an action takes the first agent, node or hub.
    pub bias: f64,
    /// The probability with which an action waits for one of `triggers`, while others go on.
    deferral_probability: f64,
    triggers: &'static [Activity],
    /// The most further actions that a fault lasts for.
    pub max_fault_length: u32,
    /// The probability with which a restore takes a state from the start of an action.
    pub checkpoint_bias: f64,
    /// Among how many of the latest states a restore chooses, with weights. 0 wipes the disk.
    pub backup_ages: [(usize, u32); 4],
    /// Indexes into the scenario's actions or else [`ACTIONS`], with their weights.
    actions: Vec<(usize, u32)>,
    waits: Vec<(WaitKind, u32)>,
}

impl Profile {
    pub fn draw(rng: &mut ChaCha8Rng, seed: u64) -> Self {
        let mut profile = Self::draw_with_focus(rng, seed);
        profile.scenario = Scenario::from_seed(seed);
        if let Some(scenario) = profile.scenario {
            scenario.adjust_options(&mut profile.options);
            (profile.has_initial_lag, profile.initial_faults, profile.triggers) =
                (false, &[], &TRIGGERS);
            profile.actions.clear();
            for (index, &(_, percentage)) in scenario.list_actions().iter().enumerate() {
                if rng.random_ratio(percentage, 100) {
                    profile.actions.push((index, rng.random_range(1..=4) * percentage));
                }
            }
        }
        profile
    }

    fn draw_with_focus(rng: &mut ChaCha8Rng, seed: u64) -> Self {
        let focus = choose_weighted(
            rng,
            &[
                (Focus::Group, 6),
                (Focus::Node, 8),
                (Focus::Branches, 3),
                (Focus::Moves, 3),
                (Focus::Everything, 4),
                (Focus::DishonestHome, 1),
                (Focus::SlowCatchUp, 3),
                (Focus::ColdStarts, 3),
                (Focus::Views, 8),
                (Focus::Crashes, 4),
                (Focus::Claims, 4),
                (Focus::Partitions, 4),
            ],
        );
        let hub_count = match focus {
            Focus::Group => choose_weighted(rng, &[(2, 2), (3, 2), (4, 6), (5, 1), (6, 2), (7, 1)]),
            Focus::Node | Focus::ColdStarts | Focus::Claims => {
                choose_weighted(rng, &[(2, 6), (3, 2), (4, 2)])
            }
            Focus::Branches => 2,
            Focus::Views | Focus::Crashes => {
                choose_weighted(rng, &[(2, 1), (3, 2), (4, 6), (5, 2), (6, 2)])
            }
            Focus::DishonestHome | Focus::SlowCatchUp | Focus::Partitions => {
                choose_weighted(rng, &[(4, 4), (5, 1), (6, 2)])
            }
            Focus::Everything | Focus::Moves => {
                choose_weighted(rng, &[(2, 3), (3, 3), (4, 4), (6, 2), (8, 1)])
            }
        };
        let node_count = choose_weighted(rng, &[(2, 4), (3, 1)]);
        let node_hubs = (0..node_count).map(|node| match node {
            0 | 1 if rng.random_ratio(4, 5) => node,
            0 => 0,
            _ => rng.random_range(..hub_count),
        });
        let node_hubs = node_hubs.collect();
        let mut actions: Vec<(usize, u32)> = Vec::new();
        // A narrow run keeps the main actions of its focus, and only about two others.
        let is_narrow = focus != Focus::Everything && rng.random();
        for (index, (_, percentages)) in ACTIONS.iter().enumerate() {
            let percentage = percentages[focus as usize];
            let is_rare = is_narrow && percentage < MAIN_ACTION_PERCENTAGE;
            if rng.random_ratio(percentage, if is_rare { 400 } else { 100 }) {
                actions.push((index, rng.random_range(1..=4) * (20 + percentage)));
            }
        }
        actions.push((0, 1));
        let mut waits = vec![
            (WaitKind::None, rng.random_range(0..3)),
            (WaitKind::Short, rng.random_range(0..6)),
            (WaitKind::Medium, choose_weighted(rng, &[(0, 1), (5, 1), (40, 1)])),
            (WaitKind::Settle, rng.random_range(1..10)),
            (WaitKind::Long, rng.random_range(0..3)),
        ];
        let triggers =
            TRIGGERS.map(|activity| (WaitKind::Until(activity), 1 << rng.random_range(0..6)));
        waits.extend(triggers.into_iter().filter(|_| rng.random_ratio(1, 3)));
        let (settings, timing) = (draw_settings(rng), draw_timing(rng));
        Self {
            options: Options { seed, hub_count, node_hubs, settings, timing, ..Options::default() },
            scenario: None,
            agent_nodes: (0..node_count).chain(rng.random_ratio(1, 3).then_some(0)).collect(),
            agents_per_link: if rng.random() { NonZeroUsize::MIN } else { NonZeroUsize::MAX },
            inbox_capacity: choose_weighted(rng, &[(2, 1), (1000, 5)]),
            has_initial_lag: focus == Focus::SlowCatchUp && rng.random_ratio(3, 4),
            initial_faults: match focus {
                Focus::SlowCatchUp => &[
                    Driver::prevent_failover,
                    Driver::remove_signer,
                    Driver::stall_pulls,
                    Driver::drop_log_reads,
                ],
                Focus::ColdStarts => &[Driver::suppress_bulletins, Driver::drop_log_reads],
                Focus::Partitions => &[Driver::suppress_bulletins],
                _ => &[],
            },
            action_count: rng.random_range(10..=60),
            bias: match focus {
                Focus::Branches
                | Focus::SlowCatchUp
                | Focus::ColdStarts
                | Focus::Claims
                | Focus::Partitions => 1.0,
                _ => choose_weighted(rng, &[(0.0, 1), (0.4, 2), (0.8, 2)]),
            },
            deferral_probability: choose_weighted(rng, &[(0.0, 1), (0.3, 1), (0.7, 1)]),
            triggers: match focus {
                Focus::Node | Focus::Branches | Focus::Claims => &TRIGGERS[..4],
                Focus::Group | Focus::DishonestHome | Focus::ColdStarts => &TRIGGERS[3..8],
                Focus::Views => &TRIGGERS[8..],
                Focus::Partitions => &[Activity::Proposal, Activity::ViewChange],
                Focus::Everything | Focus::Moves | Focus::SlowCatchUp | Focus::Crashes => &TRIGGERS,
            },
            max_fault_length: choose_weighted(rng, &[(1, 2), (3, 3), (8, 2), (30, 1)]),
            checkpoint_bias: choose_weighted(rng, &[(0.0, 1), (0.5, 1), (0.9, 2)]),
            backup_ages: [
                (0, 1),
                (4, choose_weighted(rng, &[(4, 1), (100, 1)])),
                (12, 5),
                (usize::MAX, 8),
            ],
            actions,
            waits,
        }
    }

    pub fn draw_action(&self, rng: &mut ChaCha8Rng) -> Action {
        let index = choose_weighted(rng, &self.actions);
        self.scenario.map_or_else(|| ACTIONS[index].0, |scenario| scenario.list_actions()[index].0)
    }

    /// Returns the trigger for which the next action waits, if any.
    pub fn draw_deferral(&self, rng: &mut ChaCha8Rng) -> Option<Trigger> {
        let activity = *self.triggers.choose(rng)?;
        rng.random_bool(self.deferral_probability).then(|| Trigger::draw(rng, activity))
    }

    pub fn draw_wait(&self, rng: &mut ChaCha8Rng) -> Wait {
        let hop = self.compute_hop_time();
        let (range, trigger) = match choose_weighted(rng, &self.waits) {
            WaitKind::None => (Duration::ZERO..=Duration::ZERO, None),
            WaitKind::Short => (Duration::ZERO..=hop * 5, None),
            WaitKind::Medium => (hop * 5..=hop * 15, None),
            WaitKind::Settle => (hop * 10..=hop * 20 + Duration::from_millis(700), None),
            WaitKind::Long => (Duration::from_secs(2)..=Duration::from_secs(40), None),
            WaitKind::Until(activity) => {
                let timeout = hop * 20 + Duration::from_millis(700);
                (timeout..=timeout, Some(Trigger::draw(rng, activity)))
            }
        };
        Wait { timeout: rng.random_range(range), trigger }
    }

    /// The longest time for a frame to be released and to arrive.
    pub fn compute_hop_time(&self) -> Duration {
        *self.options.timing.link_latency.end() + *self.options.timing.sync_latency.end()
    }
}

impl Trigger {
    fn draw(rng: &mut ChaCha8Rng, activity: Activity) -> Self {
        let skip_count = choose_weighted(rng, &[(0, 4), (1, 3), (2, 2), (3, 1), (4, 1), (6, 1)]);
        Self { activity, skip_count }
    }

    /// Returns whether the trigger fires at this frame.
    pub fn count_frame(&mut self, activity: Activity) -> bool {
        let is_due = self.activity == activity && self.skip_count == 0;
        self.skip_count = self.skip_count.saturating_sub((self.activity == activity).into());
        is_due
    }
}

pub(super) fn choose_weighted<T: Copy>(rng: &mut ChaCha8Rng, items: &[(T, u32)]) -> T {
    items.choose_weighted(rng, |(_, weight)| *weight).expect("a weight is positive").0
}

/// Short lifetimes let notices expire and `recovery_timeout` pass within a run.
fn draw_settings(rng: &mut ChaCha8Rng) -> Settings {
    let overrides = SettingOverrides {
        notice_ttl: rng.random_ratio(1, 6).then_some(Duration::from_secs(60)),
        recovery_timeout: rng.random_ratio(1, 4).then_some(Duration::from_secs(10)),
        ..SettingOverrides::default()
    };
    Settings::new(overrides).expect("the overrides are within their limits")
}

fn draw_timing(rng: &mut ChaCha8Rng) -> Timing {
    let max_inline_cost =
        Cost::of_bytes(choose_weighted(rng, &[(0, 1), (1 << 10, 1), (128 << 10, 2)]));
    let mut draw_range = |maximums_us: &[(u64, u32)]| -> RangeInclusive<Duration> {
        let maximum = Duration::from_micros(choose_weighted(rng, maximums_us));
        maximum / 20..=maximum
    };
    Timing {
        link_latency: draw_range(&[(200, 2), (2000, 4), (20_000, 3), (150_000, 1)]),
        bulk_delay: draw_range(&[(0, 3), (2000, 2), (100_000, 1)]),
        step_delay: draw_range(&[(100, 3), (2000, 1)]),
        sync_latency: draw_range(&[(200, 2), (2000, 4), (30_000, 2)]),
        worker_delay: draw_range(&[(1000, 3), (20_000, 1)]),
        max_inline_cost,
        handler_duration: draw_range(&[(0, 2), (2000, 3), (200_000, 1)]),
    }
}
