//! Chooses what an envelope carries for the recipient's check of its sender.

use bytes::Bytes;
use zoweave_protocol::collections::Cache;
use zoweave_protocol::{AgentId, Credentials, Instant, Settings, Timestamp, Tip};
use zoweave_runtime::Store;

use crate::identity::{Attached, Identity};

/// About 1 KiB each. A miss costs a read of the agent's last events.
const ENCODING_CACHE_CAPACITY: usize = 8192;
/// About 100 bytes each. A miss makes one envelope carry its sender's log.
const PEER_CACHE_CAPACITY: usize = 32_768;
/// A log of at most this many events accompanies each envelope until the peer is known to hold it.
const MAX_REPEATED_EVENT_COUNT: usize = 4;

pub(super) struct CredentialCache {
    /// By agent, and by whether the credentials are for a peer that holds its tip.
    encodings: Cache<(AgentId, bool), Encoding>,
    /// For an agent and a peer, the agent's sequence number to which the peer last sealed. `None`
    /// records only that a long log has been sent.
    peer_sequence_numbers: Cache<(AgentId, AgentId), Option<u32>>,
}

struct Encoding {
    tip: Tip,
    notice_issued_at: Timestamp,
    credentials: Bytes,
}

impl Default for CredentialCache {
    fn default() -> Self {
        Self {
            encodings: Cache::new(ENCODING_CACHE_CAPACITY),
            peer_sequence_numbers: Cache::new(PEER_CACHE_CAPACITY),
        }
    }
}

impl CredentialCache {
    pub fn record_peer_pin(&mut self, agent: AgentId, peer: AgentId, sequence_number: u32) {
        self.peer_sequence_numbers.insert((agent, peer), Some(sequence_number));
    }

    pub fn evict_unused_entries(&mut self, now: Instant, settings: &Settings) {
        self.encodings.evict_unused(now, settings.notice_refresh_interval());
        self.peer_sequence_numbers.evict_unused(now, settings.notice_ttl);
    }

    /// Returns the notice, with key events unless `peer` is known to hold the agent's tip.
    pub fn get_credentials(
        &mut self,
        store: &Store,
        identity: &Identity,
        attached: &Attached,
        peer: AgentId,
    ) -> Bytes {
        let Attached { tip, notice, .. } = *attached;
        let (agent, notice_issued_at) = (notice.agent, notice.issued_at());
        let event_count = tip.sequence_number as usize + 1;
        let is_short = event_count <= MAX_REPEATED_EVENT_COUNT;
        let peer_number = self.peer_sequence_numbers.get(&(agent, peer)).copied();
        // The log saves a new contact a round trip to this agent's hub.
        if peer_number.is_none() && !is_short && event_count <= Credentials::MAX_EVENT_COUNT {
            self.peer_sequence_numbers.insert((agent, peer), None);
            return Credentials::encode(notice, &identity.read_log(store, agent, 0, event_count));
        }
        let has_tip = peer_number.flatten() == Some(tip.sequence_number);
        if let Some(encoding) = self.encodings.get(&(agent, has_tip))
            && (encoding.tip, encoding.notice_issued_at) == (tip, notice_issued_at)
        {
            return encoding.credentials.clone();
        }
        // Of a long log, the last event is enough for a peer that the latest rotation's broadcast
        // has not yet reached.
        let first = if is_short { 0 } else { tip.sequence_number };
        let events = match has_tip {
            true => Vec::new(),
            false => identity.read_log(store, agent, first, MAX_REPEATED_EVENT_COUNT),
        };
        let credentials = Credentials::encode(notice, &events);
        let encoding = Encoding { tip, notice_issued_at, credentials: credentials.clone() };
        self.encodings.insert((agent, has_tip), encoding);
        credentials
    }
}
