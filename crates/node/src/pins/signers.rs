//! The key check on a signature that outlasts its signer's routine rotations.

use zoweave_protocol::{AgentId, HubId, PublicKey, Tip};

use super::{Pins, Resolution, ResolveError, table};
use crate::Context;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum SignerError {
    /// The agent's log has another event at that sequence number.
    WrongTip,
    /// An emergency rotation follows the tip, or the agent is duplicitous.
    Revoked,
    /// Check again after [`Event::LookupFinished`](crate::Event::LookupFinished), or after a second.
    Pending,
}

impl Pins {
    /// Returns the signing key of `agent` at `tip`, if its current log shows no emergency since.
    pub fn check_signer(
        &mut self,
        context: &mut Context,
        (agent, hub_hint): (AgentId, HubId),
        tip: Tip,
    ) -> Result<PublicKey, SignerError> {
        if context.federation.is_removed(hub_hint) && self.get_peer(context, agent).is_none() {
            self.search_agent(context, agent, hub_hint);
        }
        let hub_hint = context.federation.get_hub(hub_hint).map(|hub| hub.id);
        match self.resolve_peer(context, agent, hub_hint) {
            Resolution::Ready(_) | Resolution::Failed(ResolveError::Retired) => {}
            Resolution::Failed(ResolveError::Duplicitous) => return Err(SignerError::Revoked),
            Resolution::Pending | Resolution::Failed(ResolveError::Unknown) => {
                return Err(SignerError::Pending);
            }
        }
        let peer = self.get_peer(context, agent).ok_or(SignerError::Pending)?;
        if peer.tip == tip {
            return Ok(peer.signing_key);
        }
        let Some(event) = table::get_event(&context.io.store, agent, tip.sequence_number) else {
            self.fetch_log(context, agent, peer.home, tip);
            return Err(SignerError::Pending);
        };
        if event.tip() != tip {
            return Err(SignerError::WrongTip);
        }
        match self.has_later_emergency(context, (agent, peer), tip) {
            Some(false) => Ok(event.signing_key()),
            Some(true) => Err(SignerError::Revoked),
            None => Err(SignerError::Pending),
        }
    }
}
