//! Derives a federation, a workload and a sequence of faults from one seed.
//!
//! A run alternates between a wait and an action. Most interesting interleavings are a few
//! milliseconds wide, so an action often waits for a chosen step of the protocol, and a fault
//! then prefers the two hosts that took part in it. Faults end after a number of further actions
//! rather than after a time, so they overlap whatever the waits are.

mod access_rules;
mod channels;
mod delegations;
mod dishonest_home;
mod drains;
mod evacuations;
mod faults;
mod federation;
mod forgery;
mod frame_loss;
mod healing;
mod profile;
mod quorum_faults;
mod replica_faults;
mod scenarios;
mod sweep;
mod view_faults;
mod waiting_mail;
mod workload;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use zoweave_client::types::AccessRule;
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::wire::LookupFrame;
use zoweave_protocol::wire::lookup::{Query, QueryMode};
use zoweave_protocol::{AgentId, Federation, HubId, Instant, KeyEvent, TaskId};
use zoweave_runtime::LinkId;

use self::access_rules::RuleChanges;
pub use self::channels::CHANNEL_SEED_OFFSET;
use self::channels::ChannelWorkload;
use self::dishonest_home::DishonestHome;
use self::faults::Repair;
use self::frame_loss::FrameLoss;
use self::profile::{Action, Profile, Trigger, Wait};
use self::scenarios::Scenario;
pub use self::scenarios::{
    FIRST_DELEGATION_SEED, FIRST_DRAIN_SEED, FIRST_EVACUATION_SEED, FIRST_FILE_SEED,
    FIRST_QUORUM_SEED, FIRST_REPLICA_SEED, FIRST_SCENARIO_SEED, FIRST_WAITING_MAIL_SEED,
};
pub use self::sweep::{Sweep, SweepReport};
use crate::checker::{Model, Property, Violation, check_records};
use crate::monitor::Activity;
use crate::network::Path;
use crate::{Agent, Backup, Host, MessageIndex, Simulation};

/// Keeps a hub that withholds a notice from being queried in an endless loop.
const MAX_PROBES_PER_WAIT: usize = 4;
const MAX_DEFERRED_ACTION_COUNT: usize = 2;
/// The multiples of this seed run the real store, which is slower than an ordered map.
const REAL_STORE_SEED_INTERVAL: u64 = 8;
/// With the multiples of this seed, nodes delete their records as they do in a large store.
const RETENTION_SCAN_SEED_INTERVAL: u64 = 5;
/// With the multiples of this seed, hubs dial on demand, as they do in a large federation.
const COLD_LINK_SEED_INTERVAL: u64 = 3;
/// With the multiples of this seed, any recent rotation makes hubs submit theirs to an aggregator.
const AGGREGATION_SEED_INTERVAL: u64 = 2;
/// A run with more events than this is in a livelock.
const MAX_EVENT_COUNT: u64 = 400_000;

/// Runs one seed, without `removed_rule` if there is one. Returns the simulation at its end, and
/// the first violation.
pub fn run_seed(seed: u64, removed_rule: Option<Rule>) -> (Simulation, Result<(), Violation>) {
    let mut driver = Driver::new(seed);
    mutation::set_removed_rule(removed_rule);
    let result = catch_unwind(AssertUnwindSafe(|| driver.run()));
    mutation::set_removed_rule(None);
    let result = result.unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str);
        let message = message.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        Err((Property::NoPanic, message.to_owned()))
    });
    let mut simulation = driver.simulation;
    let time = simulation.now();
    let result = result.map_err(|(property, detail)| Violation { property, time, detail });
    let mut model = Model::new(simulation.federation(), simulation.settings());
    model.exemption_counts.replace(simulation.exemption_counts.clone());
    let result = check_records(&mut model, simulation.history().records()).and(result);
    simulation.exemption_counts = model.exemption_counts.take();
    (simulation, result)
}

struct Driver {
    simulation: Simulation,
    /// Apart from the simulation's own, so that a change of timing keeps the sequence of actions.
    rng: ChaCha8Rng,
    profile: Profile,
    agents: Vec<Agent>,
    /// Each clone, and the node that it copies.
    clones: Vec<(usize, usize)>,
    /// Each task, with its requester and its worker.
    tasks: Vec<(TaskId, [Agent; 2])>,
    /// Each message, with its sender and its recipient.
    messages: Vec<(MessageIndex, [Agent; 2])>,
    /// The messages whose idempotency keys are free again.
    expired_messages: Vec<(MessageIndex, [Agent; 2])>,
    /// Each node with a request that removes one of its access rules.
    rule_removals: Vec<(usize, AccessRule)>,
    /// Each delegator, and its delegate.
    delegations: Vec<[Agent; 2]>,
    rule_changes: RuleChanges,
    channel: Option<ChannelWorkload>,
    retiring_agents: Vec<AgentId>,
    /// The hubs to which an agent was ever told to move.
    move_targets: Vec<usize>,
    /// The hub that stays down until its agents work elsewhere, and since when.
    lost_hub: Option<(usize, Instant)>,
    /// The published versions from 2 on.
    federations: Vec<Federation>,
    forks: Vec<Vec<KeyEvent>>,
    dishonest_home: Option<DishonestHome>,
    frame_loss: FrameLoss,
    /// Each active fault's repair, and how many more actions precede it.
    repairs: Vec<(u32, Repair)>,
    /// The disk states of each host at the start of each action.
    checkpoints: BTreeMap<Host, Vec<Backup>>,
    /// The disk states that restores have replaced.
    discarded_states: Vec<(Host, Backup)>,
    deferred_actions: Vec<(Trigger, Action)>,
    /// The frame that ended the last wait, or that a deferred action waited for.
    trigger: Option<Path>,
    /// For each hub, the link on which an unauthenticated client asks it for notices.
    probe_links: Vec<Option<LinkId>>,
    probe_tags: std::ops::RangeFrom<u64>,
}

impl Driver {
    fn new(seed: u64) -> Self {
        let channel = (seed >= CHANNEL_SEED_OFFSET).then(|| ChannelWorkload::new(seed));
        let seed = seed % CHANNEL_SEED_OFFSET;
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(1);
        let profile = Profile::draw(&mut rng, seed);
        let mut simulation = Simulation::new(profile.options.clone());
        if profile.scenario.is_some_and(Scenario::has_replicas) {
            replica_faults::add_standbys(&mut simulation, seed);
        }
        for host in simulation.hosts().filter(|_| seed.is_multiple_of(REAL_STORE_SEED_INTERVAL)) {
            simulation.disk_mut(host).use_real_store(rng.random(), u64::MAX);
        }
        for hub in 0..simulation.hub_count() {
            let config = simulation.hub_config_mut(hub);
            config.popular_requester_count = 1;
            if seed.is_multiple_of(COLD_LINK_SEED_INTERVAL) {
                config.warm_link_count = 0;
            }
            if seed.is_multiple_of(AGGREGATION_SEED_INTERVAL) {
                (config.busy_group_count, config.min_aggregating_hub_count) = (1, 0);
            }
        }
        for node in (0..simulation.node_count())
            .filter(|_| seed.is_multiple_of(RETENTION_SCAN_SEED_INTERVAL))
        {
            simulation.node_config_mut(node).max_indexed_record_count = 0;
        }
        simulation.event_budget = MAX_EVENT_COUNT;
        simulation.world.print_trace(format_args!("{profile:?}"));
        Self {
            probe_tags: 0..,
            probe_links: vec![None; simulation.hub_count()],
            simulation,
            rng,
            profile,
            agents: Vec::new(),
            clones: Vec::new(),
            tasks: Vec::new(),
            messages: Vec::new(),
            expired_messages: Vec::new(),
            rule_removals: Vec::new(),
            delegations: Vec::new(),
            rule_changes: RuleChanges::new(seed),
            channel,
            retiring_agents: Vec::new(),
            move_targets: Vec::new(),
            lost_hub: None,
            federations: Vec::new(),
            forks: Vec::new(),
            dishonest_home: None,
            frame_loss: FrameLoss::default(),
            repairs: Vec::new(),
            discarded_states: Vec::new(),
            deferred_actions: Vec::new(),
            checkpoints: BTreeMap::new(),
            trigger: None,
        }
    }

    fn run(&mut self) -> Result<(), (Property, String)> {
        self.create_agents();
        self.profile.initial_faults.iter().for_each(|inject_fault| inject_fault(self));
        for host in self.simulation.hosts() {
            self.simulation.list_disk_states(host);
        }
        self.simulation.world.monitor.activity = Some(Vec::new());
        for _ in 0..self.profile.action_count {
            self.change_drain();
            self.change_access_rule();
            self.use_channel();
            let action = self.profile.draw_action(&mut self.rng);
            match self.profile.draw_deferral(&mut self.rng) {
                Some(trigger) if self.deferred_actions.len() < MAX_DEFERRED_ACTION_COUNT => {
                    self.deferred_actions.push((trigger, action))
                }
                _ => self.run_action(action),
            }
            self.apply_due_repairs();
            let wait = self.profile.draw_wait(&mut self.rng);
            self.run_wait(wait);
        }
        self.heal_and_require_progress()
    }

    fn run_action(&mut self, (name, action): Action) {
        self.simulation.world.print_trace(format_args!("## {name}"));
        self.record_checkpoints();
        action(self);
    }

    fn run_deferred_actions(&mut self, activity: Activity, path: Path) {
        let due =
            self.deferred_actions.extract_if(.., |(trigger, _)| trigger.count_frame(activity));
        for (_, action) in due.collect::<Vec<_>>() {
            let wait_trigger = self.trigger.replace(path);
            self.run_action(action);
            self.trigger = wait_trigger;
        }
    }

    fn create_agents(&mut self) {
        for node in 0..self.simulation.node_count() {
            let config = self.simulation.node_config_mut(node);
            config.agents_per_link = self.profile.agents_per_link;
            config.inbox_capacity = self.profile.inbox_capacity;
        }
        self.add_fallback_invitations();
        self.simulation.start_stopped_hosts();
        self.simulation.wait_for_replicas();
        self.drain_first_hub();
        if self.profile.has_initial_lag {
            self.overload_cosigner();
        }
        for (index, &node) in self.profile.agent_nodes.iter().enumerate() {
            self.agents.push(self.simulation.create_agent(node, &format!("agent{index}")));
        }
    }

    fn run_wait(&mut self, Wait { timeout, mut trigger }: Wait) {
        let deadline = self.simulation.now() + timeout;
        let mut probe_count = 0;
        self.trigger = None;
        while self.trigger.is_none() && self.simulation.run_next_event(deadline) {
            while let Some((activity, path)) = self.pop_activity() {
                self.run_deferred_actions(activity, path);
                if trigger.take_if(|trigger| trigger.count_frame(activity)).is_some() {
                    self.trigger = Some(path);
                }
                // A round shows that the hub has begun to sign, or is about to change a tip.
                if let (Activity::Proposal, Host::Hub(hub)) = (activity, path.sender)
                    && path.receiver == Host::Hub((hub + 1) % self.simulation.hub_count())
                    && probe_count < MAX_PROBES_PER_WAIT
                {
                    probe_count += 1;
                    self.probe_hub(hub);
                }
            }
        }
        // A partitioned primary does not know that it has been deposed.
        if let Some((hub, home)) = self.simulation.world.monitor.lookups.acting_primary {
            self.probe_group(hub, home);
        }
        if let Some(dishonest_home) = &mut self.dishonest_home {
            dishonest_home.count_cosignatures(&mut self.simulation);
        }
    }

    fn pop_activity(&mut self) -> Option<(Activity, Path)> {
        self.simulation.world.monitor.activity.as_mut()?.pop()
    }

    /// Asks `hub` for every agent's notice, as an unauthenticated client would. The history records the answers.
    fn probe_hub(&mut self, hub: usize) {
        self.probe_group(hub, self.simulation.hub_id(hub));
    }

    fn probe_group(&mut self, hub: usize, home: HubId) {
        let link = self.probe_links[hub].filter(|link| !self.simulation.get_link(*link).is_closed);
        let link = link.unwrap_or_else(|| self.simulation.connect(hub, None));
        self.probe_links[hub] = Some(link);
        let mode = QueryMode::AwaitNotice;
        let queries = (self.agents.iter().zip(&mut self.probe_tags)).map(|(agent, tag)| Query {
            tag,
            agent: agent.id,
            home,
            known_tip: None,
            mode,
        });
        self.simulation.take_frames(link);
        self.simulation.send_frame(link, LookupFrame::Query(queries.collect()));
    }

    fn choose_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(&mut self.rng).expect("items is not empty").clone()
    }

    /// Returns an index below `count`. The first is the most likely, so that faults accumulate on
    /// one agent, its node and its home hub.
    fn choose_biased_index(&mut self, count: usize) -> usize {
        if self.rng.random_bool(self.profile.bias) { 0 } else { self.rng.random_range(..count) }
    }
}
