//! Merges events, records and evidence into a replica. Events from every source take this one path,
//! so a fork is found however it arrives (promise P5).

use zoweave_protocol::collections::HashSet;
use zoweave_protocol::key_log::{self, Evidence, KeyEvent, Merge, MergeOutcome};
use zoweave_protocol::mutation::{self, Rule};
use zoweave_protocol::record_proof::RecordProofs;
use zoweave_protocol::wire::group::AgentUpdate;
use zoweave_protocol::{AgentId, AgentRecord, Attachment, Tip, codec};
use zoweave_runtime::Store;

use super::{AgentEntry, LogChange, MOVED_AGENTS, Replica, UpdateBatch};
use crate::event::LogSource;
use crate::witness::evidence;
use crate::{Context, Event};

/// Over its quota, a replica still takes this many events beyond an agent's last attach: a routine
/// rotation, an emergency rotation, a change of the secret and a move.
const RESERVED_EVENT_COUNT: u32 = 4;

#[derive(Clone, Copy)]
pub(in crate::witness) struct IncomingLog<'a> {
    pub agent: AgentId,
    pub events: &'a [KeyEvent],
    pub may_create: bool,
}

impl Replica {
    /// Merges logs from outside the group. An outcome is `None` if the replica does not hold the
    /// agent and may not create it, or is over its quota and the agent's reserve, or the agent is over
    /// its invitation's share and its own allowance.
    pub fn merge_logs(
        &mut self,
        context: &mut Context,
        logs: &[IncomingLog],
    ) -> Vec<Option<MergeOutcome>> {
        let mut outcomes = vec![None; logs.len()];
        let is_over_quota = !logs.is_empty() && self.is_over_quota(context);
        let (indexes, logs): (Vec<_>, Vec<_>) = (logs.iter().copied().enumerate())
            .filter(|(_, log)| {
                (!is_over_quota || self.is_within_reserve(&context.io.store, log))
                    && self.check_share(context, log)
            })
            .unzip();
        self.merge_batch(context, &logs, LogSource::Local, |_, _, index, _, outcome| {
            outcomes[indexes[index]] = Some(outcome);
        });
        outcomes
    }

    /// Merges a member's updates, and of their records those with an element in `proofs`. Returns the
    /// logs that need more events from that member, each with the first sequence number to ask for.
    pub fn merge_updates(
        &mut self,
        context: &mut Context,
        updates: &[AgentUpdate],
        mut proofs: RecordProofs,
        source: LogSource,
    ) -> Vec<(AgentId, u32)> {
        for evidence in updates.iter().filter_map(|update| update.evidence.as_ref()) {
            self.merge_evidence(context, evidence, source);
        }
        let logs: Vec<_> = (updates.iter())
            .map(|update| IncomingLog {
                agent: update.agent,
                events: &update.events,
                may_create: true,
            })
            .collect();
        let (mut missing_logs, federation) = (Vec::new(), context.federation.clone());
        self.merge_batch(context, &logs, source, |replica, store, index, entry, outcome| {
            let update = &updates[index];
            let log_length = entry.as_ref().map_or(0, |entry| entry.log_length());
            let has_tip =
                entry.as_ref().is_some_and(|entry| replica.contains_tip(store, entry, update.tip));
            if let Some(entry) = entry
                && (has_tip || mutation::is_removed(Rule::LoginMarkerReplicatesWithLog))
            {
                let proof = proofs.get_mut(index).and_then(Option::take);
                replica.apply_update(store, &federation, entry, update, proof);
            }
            if !has_tip && let Some(from) = find_first_missing(update, log_length, &outcome) {
                missing_logs.push((update.agent, from));
            }
        });
        missing_logs
    }

    /// Whether the replica has the tip of `update`, and its record and marker or later ones.
    pub fn contains_update(&self, store: &Store, update: &AgentUpdate) -> bool {
        self.borrow_entry(store, update.agent).is_some_and(|entry| {
            update.evidence.is_none()
                && entry.key_state.tip == update.tip
                && entry.login_marker >= update.login_marker
                && entry.attachment().map(Attachment::rank)
                    >= update.attachment().map(Attachment::rank)
                && !entry.record.clone().merge(&update.record)
        })
    }

    /// If this replica holds `agent`, merges the log that another group of this hub holds for it.
    pub fn copy_log(
        &mut self,
        context: &mut Context,
        other: &Self,
        agent: AgentId,
        source: LogSource,
    ) {
        let mut missing = self.get_entry(&context.io.store, agent).map(|entry| entry.log_length());
        while let Some(from) = missing {
            let mut batch = UpdateBatch::new(&context.io.store, other);
            batch.push_agent(agent, from);
            let updates = batch.into_updates();
            let missing_logs = self.merge_updates(context, &updates, RecordProofs::new(), source);
            missing = missing_logs.last().map(|&(_, from)| from);
        }
        self.copy_later_attachment(&mut context.io.store, other, agent);
    }

    /// Freezes the entry of `agent`, if there is one. The caller stores the evidence.
    pub fn mark_duplicitous(&mut self, store: &mut Store, agent: AgentId) {
        if let Some(entry) = self.get_entry(store, agent).filter(|entry| !entry.is_duplicitous) {
            self.record_log_change(agent, entry.log_length(), LogSource::Local);
            self.put_entry(
                store,
                Some(&entry),
                &AgentEntry { is_duplicitous: true, ..entry.clone() },
            );
        }
    }

    fn is_within_reserve(&self, store: &Store, log: &IncomingLog) -> bool {
        self.borrow_entry(store, log.agent).and_then(|entry| entry.attachment()).is_some_and(
            |last| {
                let max_sequence_number = last.sequence_number.saturating_add(RESERVED_EVENT_COUNT);
                log.events.iter().all(|event| event.sequence_number() <= max_sequence_number)
            },
        )
    }

    fn merge_evidence(&mut self, context: &mut Context, evidence: &Evidence, source: LogSource) {
        let agent = evidence.agent();
        if !evidence::has_evidence(&context.io.store, agent) {
            if let Err(error) = evidence.verify() {
                return tracing::warn!(%agent, %error, "a group member sent invalid evidence");
            }
            evidence::store_evidence(context, evidence.clone());
            let byte_count = codec::compute_encoded_size(evidence) as u64;
            context.io.store.charge_account(&self.account, byte_count);
        }
        self.mark_duplicitous(&mut context.io.store, agent);
        // Without an entry, this replica's bucket would differ from the sender's for ever.
        let events: Vec<_> = evidence.rebuild_prefix().take(1).collect();
        let inception = IncomingLog { agent, events: &events, may_create: true };
        self.merge_batch(context, &[inception], source, |_, _, _, _, _| {});
    }

    /// Verifies the new events of all `logs` in parallel, and merges them. For each log that the
    /// replica holds or may create, `finish` gets its index, entry and outcome, and may change the
    /// entry before it is stored.
    fn merge_batch(
        &mut self,
        context: &mut Context,
        logs: &[IncomingLog],
        source: LogSource,
        mut finish: impl FnMut(&mut Self, &mut Store, usize, Option<&mut AgentEntry>, MergeOutcome),
    ) {
        let entries: Vec<_> =
            logs.iter().map(|log| self.get_entry(&context.io.store, log.agent)).collect();
        key_log::start_verification(
            logs.iter().zip(&entries).flat_map(|(log, entry)| log.list_new_events(entry.as_ref())),
        );

        let mut merged_agents = HashSet::default();
        for (index, (log, mut stored)) in logs.iter().zip(entries).enumerate() {
            if !merged_agents.insert(log.agent) {
                stored = self.get_entry(&context.io.store, log.agent);
            }
            if stored.is_none() && !log.may_create {
                continue;
            }
            let mut entry = stored.clone();
            let outcome = self.merge_events(context, log, &mut entry, source);
            finish(self, &mut context.io.store, index, entry.as_mut(), outcome);
            if let Some(entry) = entry {
                self.put_entry(&mut context.io.store, stored.as_ref(), &entry);
            }
        }
    }

    /// Stores the new events, and updates `entry` for the caller to store.
    fn merge_events(
        &mut self,
        context: &mut Context,
        &IncomingLog { agent, events, .. }: &IncomingLog,
        entry: &mut Option<AgentEntry>,
        source: LogSource,
    ) -> MergeOutcome {
        let store = &mut context.io.store;
        let may_have_evidence = entry.as_ref().is_none_or(|entry| entry.is_duplicitous);
        let known_evidence =
            may_have_evidence.then(|| evidence::get_evidence(store, agent)).flatten();
        // A frozen identity gets an entry, from its inception, and no later event.
        let events = if known_evidence.is_some() {
            &events[..events.len().min(entry.is_none().into())]
        } else {
            events
        };

        let key_state = entry.as_ref().map(|entry| &entry.key_state);
        let read_event = |sequence_number| self.get_event(store, agent, sequence_number);
        let merge = key_log::merge_events(agent, key_state, events, read_event);
        let changed_events: Vec<KeyEvent> = merge.changed_events().cloned().collect();
        let Merge { state, appended, outcome, .. } = merge;
        let outcome = known_evidence.map_or(outcome, MergeOutcome::Fork);

        match (entry.as_mut(), state) {
            (Some(entry), Some(key_state)) => entry.key_state = key_state,
            (None, Some(key_state)) => {
                if appended[0].home_hub() != self.group.home {
                    store.put(&MOVED_AGENTS, &agent, &());
                }
                let record = AgentRecord::default();
                *entry = Some(AgentEntry {
                    key_state,
                    record,
                    is_duplicitous: false,
                    login_marker: 0,
                    record_proof: None,
                    receipt_count: 0,
                    acting_attachment: None,
                });
            }
            (_, None) => {}
        }
        let Some(entry) = entry else { return outcome };
        if let Some(first) = changed_events.first() {
            self.record_log_change(agent, first.sequence_number(), source);
            changed_events.iter().for_each(|event| self.put_event(store, event));
            if source == LogSource::CatchUp {
                self.recovered_event_count += appended.len() as u64;
            }
            let home = entry.key_state.home_hub;
            context.emit(Event::LogExtended { agent, home, events: changed_events, source });
        }
        if let MergeOutcome::Fork(evidence) = &outcome
            && !entry.is_duplicitous
        {
            entry.is_duplicitous = true;
            self.record_log_change(agent, entry.log_length(), source);
            evidence::store_evidence(context, evidence.clone());
        }
        outcome
    }

    fn record_log_change(&mut self, agent: AgentId, first_sequence_number: u32, source: LogSource) {
        let change =
            self.log_changes.entry(agent).or_insert(LogChange { first_sequence_number, source });
        change.first_sequence_number = change.first_sequence_number.min(first_sequence_number);
    }
}

impl<'a> IncomingLog<'a> {
    /// Returns the events that would extend the log of `entry`.
    fn list_new_events(self, entry: Option<&AgentEntry>) -> &'a [KeyEvent] {
        let log_length = match entry {
            Some(entry) if !entry.is_duplicitous => entry.log_length(),
            None if self.may_create => 0,
            _ => return &[],
        };
        let first_index =
            self.events.iter().position(|event| event.sequence_number() == log_length);
        first_index.map_or(&[], |index| &self.events[index..])
    }
}

/// Returns the sequence number from which to read a log that does not contain `update.tip` after
/// the merge, or `None` if more events cannot help.
fn find_first_missing(
    update: &AgentUpdate,
    log_length: u32,
    outcome: &MergeOutcome,
) -> Option<u32> {
    let Tip { sequence_number: last, .. } = update.tip;
    match (outcome, update.events.last()) {
        (MergeOutcome::Invalid(_) | MergeOutcome::Fork(_), _) => None,
        (MergeOutcome::Gap { first_missing }, _) => Some(*first_missing),
        (_, Some(event)) => (event.sequence_number() < last).then(|| event.sequence_number() + 1),
        (_, None) if last >= log_length => Some(log_length),
        // The sender has another event at a stored sequence number. The fork can be anywhere.
        (_, None) => Some(0),
    }
}
