//! What the node has verified about other agents' keys (promises P2 and P5).
//!
//! A pin is the longest verified log of a peer. Pins are durable, shared by the node's agents, and
//! only grow. Every event, by whatever path it arrives, passes [`Pins::store_merge`], which detects
//! forks. The hub pushes a sender's later events ahead of each envelope and each answer, so a
//! revoked key is rejected even at the first contact.

mod commands;
mod delegations;
mod expiry;
mod query_windows;
mod resolver;
mod sender;
mod signers;
mod standby_watch;
mod stored_copies;
mod table;
mod watch;

use bytes::Bytes;
use zoweave_client::types::EventData;
use zoweave_protocol::collections::{HashMap, HashSet};
use zoweave_protocol::key_log::{Merge, MergeOutcome};
use zoweave_protocol::{
    AgentId, AlertKind, Credentials, EncryptionKey, Evidence, HubId, Instant, KeyEvent, KeyState,
    PublicKey, RotationReason, Tip,
};
use zoweave_runtime::store::AdmissionError;

pub use self::delegations::ChainError;
use self::delegations::DelegationCache;
use self::resolver::Resolver;
pub use self::resolver::{Resolution, ResolveError};
pub use self::sender::{SenderCheck, SenderRejection, VerifiedSender};
pub use self::signers::SignerError;
pub use self::stored_copies::Freshness;
pub use self::table::CHARGE_PINS;
use self::table::PinTable;
use self::watch::WatchList;
use crate::{Context, Event, read_log};

pub struct Pins {
    table: PinTable,
    /// By sender, the encoded and the decoded credentials whose events are being verified.
    prepared_credentials: HashMap<AgentId, (Bytes, Credentials)>,
    delegations: DelegationCache,
    resolver: Resolver,
    watch_list: WatchList,
    is_access_list_merged: bool,
    next_deletion_time: Instant,
    refused_agents: HashSet<AgentId>,
}

/// A peer's pinned key state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Peer {
    pub tip: Tip,
    pub home: HubId,
    pub signing_key: PublicKey,
    pub encryption_key: EncryptionKey,
    /// The highest fence in the peer's rotation statements.
    pub fence: u32,
}

/// Who caused the node to receive key events. Only a peer's are refused for lack of disk space.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Initiator {
    Node,
    Peer,
}

impl Pins {
    /// Whether the hub has brought the pins up to date on the present link, and the access list too. Until
    /// then the node accepts, claims and sends nothing. [`Event::PinsSynchronized`] announces the change.
    pub fn is_synchronized(&self) -> bool {
        self.watch_list.is_synchronized() && self.is_access_list_merged
    }

    /// Returns the pin of `agent`, whether or not a valid notice names its tip.
    pub fn get_peer(&mut self, context: &Context, agent: AgentId) -> Option<Peer> {
        self.table.get_pin(&context.io.store, agent).map(|pin| Peer::from(&pin.state))
    }

    pub fn is_retired(&mut self, context: &Context, agent: AgentId) -> bool {
        self.table.get_pin(&context.io.store, agent).is_some_and(|pin| pin.state.is_retired())
    }

    pub fn is_duplicitous(&self, agent: AgentId) -> bool {
        self.table.is_duplicitous(agent)
    }

    /// Lets the refused events of `agent` use the disk's reserve, because accepted work waits for them.
    pub fn permit_reserve(&mut self, agent: AgentId) {
        self.table.permit_reserve(agent);
    }

    /// Returns the agents with a key event that the store has refused since the previous call.
    pub fn take_refused_agents(&mut self) -> HashSet<AgentId> {
        std::mem::take(&mut self.refused_agents)
    }

    /// Stores verified `evidence`, raises the alert and has the hub broadcast it.
    pub fn report_evidence(&mut self, context: &mut Context, evidence: Evidence) {
        if self.store_evidence(context, &evidence) {
            self.watch_list.queue_report(context, evidence.agent());
        }
    }

    pub(crate) fn start(context: &mut Context) -> Self {
        Self {
            table: PinTable::load(&context.io.store),
            prepared_credentials: HashMap::default(),
            delegations: DelegationCache::default(),
            resolver: Resolver::default(),
            watch_list: WatchList::default(),
            is_access_list_merged: false,
            next_deletion_time: Instant(0),
            refused_agents: HashSet::default(),
        }
    }

    pub(crate) fn handle_event(&mut self, context: &mut Context, event: &Event) {
        match event {
            Event::LookupLinkChanged { link } => {
                self.watch_list.restart(context, *link);
                self.resolver.requeue_queries();
            }
            // A frozen agent never logs in, so nothing else brings back evidence that all hubs lost.
            Event::LinkUp { is_hub_restarted: true, .. } => {
                for agent in self.table.list_duplicitous_agents() {
                    self.watch_list.queue_report(context, agent);
                }
            }
            Event::AccessListMerged => {
                self.is_access_list_merged = true;
                if self.is_synchronized() {
                    context.emit(Event::PinsSynchronized);
                }
            }
            Event::LookupFinished { agent } => self.delegations.resume_waiters(context, *agent),
            Event::PinAdvanced { agent, .. } => self.prefetch_delegator(context, *agent),
            Event::AgentKeysAdded { agent } => self.merge_own_log(context, *agent),
            Event::OwnDuplicityFound { evidence } => {
                self.report_evidence(context, evidence.clone())
            }
            _ => {}
        }
    }

    pub(crate) fn flush(&mut self, context: &mut Context) {
        let (now, settings) = (context.io.now.monotonic, &context.config.settings);
        context.notice_verifier.evict_unused_certificates(now, settings);
        self.table.evict_unused_pins(now, settings);
        self.resolver.renewed_notices.evict_unused(now, settings.notice_refresh_interval());
        self.delegations.flush(context);
        self.delete_expired_pins(context);
        self.handle_lookup_timeouts(context);
        for (agent, tip) in self.table.take_admissible_pins(context.io) {
            self.watch_list.queue_entry(agent, tip);
        }
        self.watch_list.flush(context);
        if let Some(link) = self.watch_list.get_synchronized_link() {
            self.resolver.send_queries(context, link);
        }
    }

    pub(crate) fn next_timeout(&self) -> Option<Instant> {
        [
            self.resolver.next_timeout(),
            self.watch_list.get_synchronized_link().and_then(|_| self.resolver.next_send_time()),
            self.watch_list.next_timeout(),
            self.table.next_timeout(),
            self.delegations.next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Verifies consecutive `events`, and advances or creates the pin of `agent`. A new pin is
    /// charged to the account of `hub`.
    fn merge_log(
        &mut self,
        context: &mut Context,
        (agent, hub): (AgentId, HubId),
        events: &[KeyEvent],
        initiator: Initiator,
    ) -> Result<MergeOutcome, AdmissionError> {
        let merge = self.table.compute_merge(&context.io.store, agent, events);
        if initiator == Initiator::Peer && !merge.appended.is_empty() {
            (self.table.admit_events(context.io, (agent, hub), merge.appended.len()))
                .inspect_err(|_| _ = self.refused_agents.insert(agent))?;
        }
        let outcome = self.store_merge(context, hub, merge);
        if outcome != MergeOutcome::Known {
            self.merge_own_log(context, agent);
        }
        Ok(outcome)
    }

    /// Advances the pin of a local agent to its stored log, which is ahead of every hub's.
    fn merge_own_log(&mut self, context: &mut Context, agent: AgentId) {
        let Some(Peer { tip, home, .. }) = self.get_peer(context, agent) else { return };
        // A gap means that the pin is on another branch. The whole log then yields the evidence.
        for first in [tip.sequence_number, 0] {
            let events = read_log(&context.io.store, agent, first, usize::MAX);
            let merge = self.table.compute_merge(&context.io.store, agent, &events);
            if !matches!(self.store_merge(context, home, merge), MergeOutcome::Gap { .. }) {
                break;
            }
        }
    }

    fn store_merge(&mut self, context: &mut Context, hub: HubId, merge: Merge) -> MergeOutcome {
        table::put_events(&mut context.io.store, merge.changed_events());
        merge.updated.first().inspect(|event| self.delegations.discard_summary(event.agent()));
        if let Some(state) = merge.state {
            let KeyState { agent, tip, fence, .. } = state;
            let old_pin = self.table.get_pin(&context.io.store, agent);
            let (was_pinned, hub) = (old_pin.is_some(), old_pin.map_or(hub, |pin| pin.account_hub));
            table::charge_events(&mut context.io.store, hub, merge.appended.len());
            expiry::schedule_deletion(context, &state);
            self.update_pin(context, state, |pin| pin.account_hub = hub);
            if was_pinned {
                context.emit(Event::PinAdvanced { agent, fence });
            }
            if !merge.appended.is_empty() {
                self.watch_list.handle_pin_advanced(agent, tip);
                if was_pinned {
                    let emergency = merge.appended.iter().any(is_emergency_rotation);
                    context.publish(EventData::PinAdvanced { peer: agent, tip, emergency });
                }
            }
        }
        if let MergeOutcome::Fork(evidence) = &merge.outcome {
            self.report_evidence(context, evidence.clone());
        }
        merge.outcome
    }

    /// Stores a pin with `state` after applying `modify` to it, and makes sure that it is watched.
    fn update_pin(
        &mut self,
        context: &mut Context,
        state: KeyState,
        modify: impl FnOnce(&mut table::Pin),
    ) {
        let (agent, tip) = (state.agent, state.tip);
        if self.table.update_pin(context.io, state, modify) == table::IndexChange::Moved {
            self.watch_list.queue_entry(agent, tip);
        }
    }

    /// Returns whether the evidence is the first against its agent.
    fn store_evidence(&mut self, context: &mut Context, evidence: &Evidence) -> bool {
        let agent = evidence.agent();
        if !self.table.insert_evidence(&mut context.io.store, evidence) {
            return false;
        }
        let detail = format!("the key log forks at sequence number {}", evidence.sequence_number());
        context.raise_alert(AlertKind::Duplicity, Some(agent), detail);
        context.emit(Event::PeerDuplicitous { agent });
        true
    }
}

impl From<&KeyState> for Peer {
    fn from(state: &KeyState) -> Self {
        let KeyState { tip, home_hub, signing_key, encryption_key, fence, .. } = *state;
        Self { tip, home: home_hub, signing_key, encryption_key, fence }
    }
}

fn is_emergency_rotation(event: &KeyEvent) -> bool {
    event.claims_reason(RotationReason::Emergency) && event.verify_statement().is_some()
}

/// Returns whether the node stores a verified log of `agent`.
pub fn is_pinned(store: &zoweave_runtime::Store, agent: AgentId) -> bool {
    table::get_event(store, agent, 0).is_some()
}
