//! Recognizes a sender that only its chain allows, before the node stores anything for it.
//!
//! The chain is sealed, so the envelope is opened with the key that its credentials claim. That
//! decides only whether the sender counts as blocked here. All checks follow as for any sender.

use zoweave_protocol::collections::Cache;
use zoweave_protocol::content::{Endorsement, MessageContent};
use zoweave_protocol::delegation::DelegationChain;
use zoweave_protocol::sealing::{OpenRequest, Opener};
use zoweave_protocol::{AgentId, Credentials, EnvelopeHeader, EnvelopeKind, Name, codec};
use zoweave_runtime::scheduling::{Cost, Job};

use super::receiver::{Arrival, get_decryption_key};
use crate::contacts;
use crate::messaging::services::Services;
use crate::pins::ChainError;

/// A chain takes up to 1 KiB.
const CHAIN_CACHE_CAPACITY: usize = 16_384;
const TRIAL_OPENING: Job = Job("envelopes of possible delegates");

/// The last chain that has admitted each sender.
pub(super) struct DelegateAdmission(Cache<AgentId, DelegationChain>);

impl Default for DelegateAdmission {
    fn default() -> Self {
        Self(Cache::new(CHAIN_CACHE_CAPACITY))
    }
}

impl DelegateAdmission {
    /// Returns `None` until [`Event::LookupFinished`](crate::Event::LookupFinished) for the sender.
    pub fn is_allowed_delegate(
        &mut self,
        services: &mut Services,
        opener: &mut Opener,
        recipient: &Name,
        arrival: &Arrival,
    ) -> Option<bool> {
        let sender = arrival.transfer.envelope.header.sender;
        if !services.context.access_rules.may_allow_delegates() {
            return Some(false);
        }
        if let Some(chain) = self.0.get(&sender)
            && check_allowed_links(services, recipient, sender, chain) == Some(true)
        {
            return Some(true);
        }
        let Some(chain) = read_chain(services, opener, arrival) else { return Some(false) };
        let is_allowed = check_allowed_links(services, recipient, sender, &chain)?;
        if is_allowed {
            self.0.insert(sender, chain);
        }
        Some(is_allowed)
    }
}

/// Checks the links from the allowed delegator downwards, so that each lookup is for an allowed agent.
fn check_allowed_links(
    services: &mut Services,
    recipient: &Name,
    sender: AgentId,
    chain: &DelegationChain,
) -> Option<bool> {
    let delegators = chain.list_delegators();
    let is_allowed = |&length: &usize| {
        contacts::is_allowed(services.context, recipient, sender, &delegators[..length])
    };
    if chain.check_structure(sender).is_err() || !is_allowed(&delegators.len()) {
        return Some(false);
    }
    let length = (1..delegators.len()).find(is_allowed).unwrap_or(delegators.len());
    let check_link = |index| services.pins.check_link(services.context, sender, chain, index);
    match (0..length).rev().try_for_each(check_link) {
        Err(ChainError::Pending) => None,
        result => Some(result.is_ok()),
    }
}

fn read_chain(
    services: &mut Services,
    opener: &mut Opener,
    arrival: &Arrival,
) -> Option<DelegationChain> {
    let envelope = &arrival.transfer.envelope;
    let EnvelopeHeader { kind, sender, sender_tip, .. } = envelope.header;
    if !kind.is_message_copy() {
        return None;
    }
    let content = arrival.content.clone().or_else(|| {
        let pin = services.pins.get_peer(services.context, sender);
        let pinned_key = pin.filter(|peer| peer.tip == sender_tip).map(|peer| peer.signing_key);
        let sender_key = pinned_key.or_else(|| {
            Some(Credentials::decode(&envelope.credentials).ok()?.events.last()?.signing_key())
        })?;
        let decryption_key = get_decryption_key(services, &envelope.header)?;
        let cost = Cost::of_signatures(1) + Cost::of_bytes(arrival.size_bytes);
        services.context.io.budget.charge(TRIAL_OPENING, cost);
        let request = OpenRequest { envelope: envelope.clone(), decryption_key, sender_key };
        opener.open_batch(vec![request]).pop()
    })?;
    match kind {
        EnvelopeKind::Endorsement => {
            codec::decode::<Endorsement>(&content.ok()?).ok()?.content.chain
        }
        _ => codec::decode_shared::<MessageContent>(&content.ok()?).ok()?.chain,
    }
}
