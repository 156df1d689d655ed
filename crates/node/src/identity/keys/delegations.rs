//! The chains that the node's agents present, and which agents have issued a delegation.

use zoweave_protocol::collections::HashMap;
use zoweave_protocol::delegation::{DelegationChain, Revocation};
use zoweave_protocol::{AgentId, KeyEvent, RotationReason};
use zoweave_runtime::{Store, Table};

use super::{Keys, RotationRequest};
use crate::keyring::Change;
use crate::{Context, Event, table_ids};

const CHAINS: Table<AgentId, DelegationChain> = Table::new(table_ids::DELEGATION_CHAINS);
/// The agents that have issued a delegation since their last event with [`Revocation::ALL`].
const ISSUERS: Table<AgentId, ()> = Table::new(table_ids::DELEGATION_ISSUERS);

pub(super) fn load_chains(store: &Store) -> HashMap<AgentId, DelegationChain> {
    store.scan(&CHAINS, .., usize::MAX).into_iter().collect()
}

impl Keys {
    pub fn get_chain(&self, id: AgentId) -> Option<&DelegationChain> {
        self.chains.get(&id)
    }

    pub fn set_chain(
        &mut self,
        context: &mut Context,
        id: AgentId,
        chain: Option<DelegationChain>,
    ) {
        match chain {
            Some(chain) => {
                context.io.store.put(&CHAINS, &id, &chain);
                self.chains.insert(id, chain);
            }
            None => {
                context.io.store.delete(&CHAINS, &id);
                self.chains.swap_remove(&id);
            }
        }
        context.emit(Event::ChainChanged { agent: id });
    }

    pub(super) fn delete_delegation_rows(&mut self, store: &mut Store, id: AgentId) {
        self.chains.swap_remove(&id);
        store.delete(&CHAINS, &id);
        store.delete(&ISSUERS, &id);
    }

    pub fn record_issuer(&self, store: &mut Store, id: AgentId) {
        if !store.contains(&ISSUERS, &id) {
            store.put(&ISSUERS, &id, &());
        }
    }

    /// An emergency statement revokes all delegations, but a thief of the event's signing key can
    /// replace it. So an issuer's next event repeats that revocation under its rotation key.
    pub(super) fn track_revocations(&mut self, context: &mut Context, event: &KeyEvent) {
        let (id, store) = (event.agent(), &mut context.io.store);
        let controller = &mut self[id];
        controller.signed_revocations.extend(event.revocation());
        if event.revocation() == Some(Revocation::ALL) {
            store.delete(&ISSUERS, &id);
        } else if event.claims_reason(RotationReason::Emergency)
            && controller.pending_change().is_none()
            && !event.is_retirement()
            && store.contains(&ISSUERS, &id)
        {
            controller.forget_revocation(Revocation::ALL);
            let change = Some(Change::Revoke(Revocation::ALL));
            let request = RotationRequest { change, ..RotationRequest::default() };
            controller.request_rotation(request, context.io.now.monotonic);
        }
    }
}
