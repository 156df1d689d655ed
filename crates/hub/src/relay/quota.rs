//! Counts stored envelopes per mailbox, sender, invitation and peer hub, and enforces the quotas.
//!
//! A quota refuses new envelopes and never evicts one. The default for a sender is below that for
//! a peer hub, which is below that for a mailbox. So one sender cannot use up its hub's share, and
//! one hub cannot fill a mailbox. On a small disk the byte quotas shrink with the free space, in the
//! same order, so that none of them lets one party fill the disk.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use zoweave_protocol::collections::HashMap;
use zoweave_protocol::wire::relay::Refusal;
use zoweave_protocol::{AgentId, HubId, InvitationId};
use zoweave_runtime::{Store, Table};

use super::backlog::EnvelopeSummary;
use crate::table_ids;

/// The kind of account, then the agent and the hub that it belongs to (`MIN` where it has none).
type Account = (u8, AgentId, HubId);

const TOTAL_ACCOUNT: Account = (0, AgentId::MIN, HubId::MIN);
const MAILBOX: u8 = 1;
const SENDER: u8 = 2;
const FROM_PEER: u8 = 3;
const TO_PEER: u8 = 4;
/// The invitation's id takes the first bytes of the agent. It has only a share of the disk as its
/// quota, since one node may host all agents of the hub.
const INVITATION: u8 = 5;

/// A peer hub or an invitation may hold this many times the space that is left.
const SOURCE_DISK_FACTOR: u64 = 2;

const USAGE: Table<Account, Usage> = Table::new(table_ids::RELAY_USAGE);

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Quotas {
    pub sender_messages: u64,
    pub sender_bytes: ByteSize,
    /// Applies separately to the envelopes from a peer hub and to those for it.
    pub peer_messages: u64,
    pub peer_bytes: ByteSize,
    pub mailbox_messages: u64,
    pub mailbox_bytes: ByteSize,
    /// The key logs of each group that the hub cosigns for, unless more than that is free.
    pub group_bytes: ByteSize,
}

impl Default for Quotas {
    /// One sender can queue a million 1 KiB messages for an offline recipient.
    fn default() -> Self {
        Self {
            sender_messages: 1_500_000,
            sender_bytes: ByteSize::gib(4),
            peer_messages: 3_000_000,
            peer_bytes: ByteSize::gib(8),
            mailbox_messages: 4_500_000,
            mailbox_bytes: ByteSize::gib(12),
            group_bytes: ByteSize::gib(1),
        }
    }
}

impl Quotas {
    /// An account that may hold `n` times the space that is left stops at `n / (n + 1)` of the disk.
    fn limit_to_disk(self, usable_disk_bytes: u64) -> Self {
        let limit_quota =
            |quota: ByteSize, factor| quota.min(ByteSize(usable_disk_bytes.saturating_mul(factor)));
        Self {
            sender_bytes: limit_quota(self.sender_bytes, 1),
            peer_bytes: limit_quota(self.peer_bytes, SOURCE_DISK_FACTOR),
            mailbox_bytes: limit_quota(self.mailbox_bytes, 3),
            ..self
        }
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub envelope_count: u64,
    pub byte_count: u64,
}

pub(super) struct Accounts {
    own_hub: HubId,
    quotas: Quotas,
    /// The accounts read in this step. [`Self::flush`] writes each of them once.
    cached: HashMap<Account, Usage>,
}

impl Accounts {
    pub fn new(own_hub: HubId, quotas: Quotas) -> Self {
        Self { own_hub, quotas, cached: HashMap::default() }
    }

    pub fn check_quotas(
        &mut self,
        store: &Store,
        summary: &EnvelopeSummary,
        usable_disk_bytes: u64,
    ) -> Result<(), Refusal> {
        let quotas = self.quotas.limit_to_disk(usable_disk_bytes);
        for account in self.list_accounts(summary) {
            let (max_count, max_bytes, refusal) = match account.0 {
                MAILBOX => (quotas.mailbox_messages, quotas.mailbox_bytes, Refusal::MailboxQuota),
                SENDER => (quotas.sender_messages, quotas.sender_bytes, Refusal::SenderQuota),
                FROM_PEER | TO_PEER => {
                    (quotas.peer_messages, quotas.peer_bytes, Refusal::PeerQuota)
                }
                INVITATION => {
                    let max_bytes = usable_disk_bytes.saturating_mul(SOURCE_DISK_FACTOR);
                    (u64::MAX, ByteSize(max_bytes), Refusal::SenderQuota)
                }
                _ => continue,
            };
            let usage = self.load_usage(store, account);
            if usage.envelope_count >= max_count
                || usage.byte_count + summary.size_bytes > max_bytes.0
            {
                return Err(refusal);
            }
        }
        Ok(())
    }

    pub fn charge_envelope(&mut self, store: &Store, summary: &EnvelopeSummary) {
        for account in self.list_accounts(summary) {
            let usage = self.load_usage(store, account);
            usage.envelope_count += 1;
            usage.byte_count += summary.size_bytes;
        }
    }

    pub fn release_envelope(&mut self, store: &Store, summary: &EnvelopeSummary) {
        for account in self.list_accounts(summary) {
            let usage = self.load_usage(store, account);
            usage.envelope_count = usage.envelope_count.saturating_sub(1);
            usage.byte_count = usage.byte_count.saturating_sub(summary.size_bytes);
        }
    }

    pub fn flush(&mut self, store: &mut Store) {
        for (account, usage) in self.cached.drain(..) {
            if usage.envelope_count == 0 {
                store.delete(&USAGE, &account);
            } else {
                store.put(&USAGE, &account, &usage);
            }
        }
    }

    fn load_usage(&mut self, store: &Store, account: Account) -> &mut Usage {
        self.cached
            .entry(account)
            .or_insert_with(|| store.get(&USAGE, &account).unwrap_or_default())
    }

    /// A sender's account includes its hub, which cannot therefore charge another hub's agent.
    fn list_accounts(&self, summary: &EnvelopeSummary) -> [Account; 4] {
        let destination = if summary.recipient_hub == self.own_hub {
            (MAILBOX, summary.key.recipient, HubId::MIN)
        } else {
            (TO_PEER, AgentId::MIN, summary.recipient_hub)
        };
        let source = if summary.sender_hub == self.own_hub {
            let (mut padded_id, id) =
                (AgentId::MIN, summary.invitation.unwrap_or(InvitationId::MIN));
            padded_id.0[..id.0.len()].copy_from_slice(&id.0);
            (INVITATION, padded_id, HubId::MIN)
        } else {
            (FROM_PEER, AgentId::MIN, summary.sender_hub)
        };
        [(SENDER, summary.key.sender, summary.sender_hub), source, destination, TOTAL_ACCOUNT]
    }
}

/// What is stored, for operators.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogUsage {
    pub total: Usage,
    pub queued_for_peers: Vec<(HubId, Usage)>,
}

impl BacklogUsage {
    pub fn read(store: &Store) -> Self {
        let accounts = store.scan_prefix(&USAGE, &TO_PEER, usize::MAX).into_iter();
        Self {
            total: store.get(&USAGE, &TOTAL_ACCOUNT).unwrap_or_default(),
            queued_for_peers: accounts.map(|(account, usage)| (account.2, usage)).collect(),
        }
    }
}

pub(crate) fn read_mailbox_usage(store: &Store, agent: AgentId) -> Usage {
    store.get(&USAGE, &(MAILBOX, agent, HubId::MIN)).unwrap_or_default()
}

/// Returns one page of the mailboxes that hold an envelope, for the agents above `after`.
pub(crate) fn list_mailbox_usage(store: &Store, after: Option<AgentId>) -> Vec<(AgentId, Usage)> {
    const MAILBOXES_PER_PAGE: usize = 1024;
    let start =
        after.map_or((MAILBOX, AgentId::MIN, HubId::MIN), |agent| (MAILBOX, agent, HubId::MAX));
    let rows = store.scan(&USAGE, start..=(MAILBOX, AgentId::MAX, HubId::MAX), MAILBOXES_PER_PAGE);
    rows.into_iter().map(|(account, usage)| (account.1, usage)).collect()
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::{EnvelopeKey, EnvelopeKind, MessageId, Timestamp};

    use super::*;

    #[test]
    fn agents_of_one_invitation_cannot_fill_the_disk() {
        let (hub, store, mut usable_disk_bytes) = (HubId::MAX, Store::in_memory(), 90);
        let mut accounts = Accounts::new(hub, Quotas::default());
        let mut store_envelope = |invitation: u8, agent: u8| {
            let (agent, kind) = (AgentId([agent; 32]), EnvelopeKind::Message);
            let summary = EnvelopeSummary {
                key: EnvelopeKey {
                    sender: agent,
                    recipient: agent,
                    message_id: MessageId::MIN,
                    kind,
                },
                sender_hub: hub,
                recipient_hub: hub,
                expires_at: Timestamp(0),
                size_bytes: 1,
                invitation: Some(InvitationId([invitation; 8])),
                clear_for: None,
            };
            accounts.check_quotas(&store, &summary, usable_disk_bytes)?;
            accounts.charge_envelope(&store, &summary);
            usable_disk_bytes -= 1;
            Ok::<_, Refusal>(())
        };
        assert_eq!((0..90).filter(|&agent| store_envelope(1, agent).is_ok()).count(), 60);
        assert_eq!(store_envelope(2, 90), Ok(()));
    }
}
