//! The checker excuses a wrong or missing session log only within the stated limits.

use std::collections::BTreeSet;

use zoweave_hub::StoredHead;
use zoweave_protocol::session_log::{LoggedClaim, SessionEntry, SessionReport};
use zoweave_protocol::wire::feed::{LogState, Position};
use zoweave_protocol::{AgentId, Alert, AlertKind, HubId, Timestamp, View};
use zoweave_sim::{
    Backup, EntryChange, Host, HubFact, LogChange, LogFact, Observation, Options, Simulation,
    StopKind,
};

use crate::checker::check_observations;
use crate::session_log::{HOME, NODE, SETTLE_TIME, list_other_hubs, start_pair, wait_for_fence};

const HUB_COUNT: usize = 4;
const OWNER: AgentId = AgentId::MIN;
const OTHER_AGENT: AgentId = AgentId::MAX;
const EXPIRED_CLAIM: LoggedClaim =
    LoggedClaim { expires_at: Timestamp(1), digest: [1; 16], position: None };

/// A constructed history of the group of hub 0.
struct LogHistory {
    simulation: Simulation,
    home: HubId,
    observations: Vec<Observation>,
}

impl LogHistory {
    fn new() -> Self {
        let simulation = Simulation::new(Options { hub_count: HUB_COUNT, ..Options::default() });
        let home = simulation.hub_id(0);
        let observations =
            (0..HUB_COUNT).map(|hub| Observation::Started { host: Host::Hub(hub) }).collect();
        Self { simulation, home, observations }
    }

    fn add_fact(&mut self, hub: usize, fact: LogFact) {
        self.observations.push(Observation::Log { hub, fact });
    }

    fn add_restores(&mut self, hubs: &[usize]) {
        let build_restore =
            |&hub| Observation::Restored { host: Host::Hub(hub), backup: Backup::default() };
        self.observations.extend(hubs.iter().map(build_restore));
    }

    fn build_view(&self, number: u64) -> View {
        View { number, primary: self.home, backup: self.simulation.hub_id(1), group_version: 1 }
    }

    /// Every hub installs a log in which the entry of `dropping_agent` has a horizon that covers the claim.
    fn start_view(&mut self, number: u64, has_claim: bool, dropping_agent: Option<AgentId>) {
        let entries = Vec::from_iter([OWNER, OTHER_AGENT].map(|agent| {
            let horizon = Timestamp(u64::from(dropping_agent == Some(agent)));
            let digests = |is_listed: bool| {
                Vec::from_iter((agent == OWNER && is_listed).then_some(EXPIRED_CLAIM.digest))
            };
            EntryChange {
                agent,
                watermarks: Vec::new(),
                head: Some(StoredHead { horizon, ..StoredHead::default() }),
                added_digests: digests(has_claim),
                removed_digests: digests(!has_claim),
            }
        }));
        let state = LogState { position: Position { tag: number, index: 0 }, is_dirty: false };
        let (home, view) = (self.home, self.build_view(number));
        for hub in 0..HUB_COUNT {
            let change = LogChange { home, state, entries: entries.clone() };
            self.add_fact(hub, LogFact::LogStored { change, is_restored: false });
            self.add_fact(hub, LogFact::InstallAcknowledged { home });
        }
        self.add_fact(0, LogFact::ViewInstalled { home, view });
    }

    fn store_claim(&mut self) {
        let entry = SessionEntry { claims: vec![EXPIRED_CLAIM], ..SessionEntry::default() };
        let report = SessionReport { agent: OWNER, entry, is_complete: true };
        self.add_fact(0, LogFact::ReportsReceived(vec![report]));
        self.start_view(10, true, None);
    }

    /// Returns whether the checker accepts a view without the claim, followed by one with it.
    fn may_revive_claim(mut self, dropping_agent: Option<AgentId>) -> bool {
        self.start_view(11, false, dropping_agent);
        self.start_view(12, true, None);
        self.is_accepted("which view 11 started without")
    }

    fn is_accepted(&self, expected_detail: &str) -> bool {
        check_observations(&self.simulation, self.observations.clone())
            .inspect_err(|violation| {
                assert!(violation.detail.contains(expected_detail), "{violation}");
            })
            .is_ok()
    }
}

#[test]
fn expired_claim_may_return_only_if_its_own_entry_has_dropped_it() {
    for dropping_agent in [None, Some(OTHER_AGENT), Some(OWNER)] {
        let mut history = LogHistory::new();
        history.store_claim();
        assert_eq!(history.may_revive_claim(dropping_agent), dropping_agent == Some(OWNER));
    }
}

#[test]
fn majority_rollback_excuses_no_view_after_its_members_are_trusted_again() {
    for is_rollback_earlier in [false, true] {
        let mut history = LogHistory::new();
        if is_rollback_earlier {
            history.add_restores(&[0, 1, 2]);
            history.start_view(9, false, None);
        }
        history.store_claim();
        if !is_rollback_earlier {
            history.add_restores(&[0, 1, 2]);
        }
        assert_eq!(history.may_revive_claim(None), !is_rollback_earlier);
    }
}

#[test]
fn restored_member_that_forges_its_counter_counts_once() {
    for forger in [1, 2] {
        let mut history = LogHistory::new();
        let home = history.home;
        history.store_claim();
        for hub in 1..HUB_COUNT {
            history.add_fact(hub, LogFact::CounterStored { home, counter: hub as u64 });
        }
        history.add_restores(&[0, 1]);
        history.add_fact(0, LogFact::DiskOpened { counter: 0 });
        history.add_fact(0, LogFact::ForgedCounterReceived { home, forger });
        assert_eq!(history.may_revive_claim(None), forger != 1);
    }
}

#[test]
fn repeated_promise_counts_once() {
    for voters in [[1, 1], [1, 2]] {
        let mut history = LogHistory::new();
        let (home, view) = (history.home, history.build_view(10));
        let fact = HubFact::VoteGranted { home, view_number: view.number };
        history.observations.extend(voters.map(|hub| Observation::Hub { hub, fact: fact.clone() }));
        history.add_fact(0, LogFact::ViewProposed { home, view });
        assert_eq!(history.is_accepted("had promised it"), BTreeSet::from(voters).len() == 2);
    }
}

#[test]
fn restored_majority_explains_no_missing_entry_while_the_primary_answers() {
    for is_primary_stopped in [false, true] {
        let (mut simulation, _, bob) = start_pair(6);
        simulation.restart_host(NODE, StopKind::Kill);
        assert_eq!(wait_for_fence(&mut simulation, &bob), 0);
        simulation.run_for(SETTLE_TIME);
        let mut observations = Vec::from_iter(simulation.history().observations().cloned());

        let backup = simulation.take_backup(HOME);
        let restored_hubs = list_other_hubs(&[HOME, Host::Hub(0)]).into_iter();
        observations.extend(
            restored_hubs.map(|host| Observation::Restored { host, backup: backup.clone() }),
        );
        for host in [NODE].into_iter().chain(is_primary_stopped.then_some(HOME)) {
            observations.push(Observation::Stopped { host, kind: StopKind::Kill });
            observations.push(Observation::Started { host });
        }
        let (kind, agent) = (AlertKind::Unconfirmed, Some(bob.id));
        let alert = Alert { kind, agent, detail: String::new(), raised_at: Timestamp(0) };
        observations
            .push(Observation::Log { hub: 1, fact: LogFact::EntryMissing { agent: bob.id } });
        observations.push(Observation::Alert { host: NODE, alert });

        let result = check_observations(&simulation, observations);
        assert_eq!(result.is_ok(), is_primary_stopped, "{result:?}");
    }
}
