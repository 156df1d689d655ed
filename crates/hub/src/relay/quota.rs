//! Charges stored envelopes to the disk's ledger, by their source and by their destination.
//!
//! A quota refuses new envelopes and never evicts one. The default for a sender is below that for
//! a peer hub, which is below that for a mailbox. So one sender cannot use up its hub's share, and
//! one hub cannot fill a mailbox. The ledger's shares of a small disk have the same order.

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use zoweave_protocol::wire::relay::Refusal;
use zoweave_protocol::{AgentId, HubId, Timestamp};
use zoweave_runtime::Store;
use zoweave_runtime::store::{self, Account, AccountKind, AdmissionError};

use super::Relay;
use super::backlog::EnvelopeSummary;
use super::queue::Destination;
use crate::{Context, Quotas};

const RELAY: AccountKind = AccountKind("relay");
const SOURCE_HUB: AccountKind = AccountKind("source hub");
/// It has only a share of the disk, since one node may host all agents of the hub.
const INVITATION: AccountKind = AccountKind("invitation");
const SENDER: AccountKind = AccountKind("sender");
const MAILBOX: AccountKind = AccountKind("mailbox");
const PEER_QUEUE: AccountKind = AccountKind("peer queue");
const GUEST_GROUPS: AccountKind = AccountKind("guest groups");
const GUEST_GROUP: AccountKind = AccountKind("guest group");
/// These two only count: the envelopes of a group's agents that another hub than its home has passed on.
const INDIRECT_COPIES: AccountKind = AccountKind("indirect copies");
const INDIRECT_SOURCE: AccountKind = AccountKind("indirect source");

const MAILBOXES_PER_PAGE: usize = 1024;

pub(super) fn check_quotas(
    context: &Context,
    destination: Destination,
    summary: &EnvelopeSummary,
) -> Result<(), Refusal> {
    check_admission(&context.io.store, &context.config.quotas, destination, summary)
}

pub(super) fn charge_envelope(
    store: &mut Store,
    destination: Destination,
    summary: &EnvelopeSummary,
) {
    let accounts = list_accounts(&Quotas::default(), destination, summary);
    for account in accounts.chain(find_indirect_account(summary)) {
        store.charge_account(&account, summary.size_bytes);
    }
}

pub(super) fn release_envelope(
    store: &mut Store,
    destination: Destination,
    summary: &EnvelopeSummary,
) {
    let accounts = list_accounts(&Quotas::default(), destination, summary);
    for account in accounts.chain(find_indirect_account(summary)) {
        store.release_account(&account, summary.size_bytes);
    }
}

/// Returns those of `hubs` from which an envelope with `sender_hub` may be stored. Outside a failover
/// that is only `sender_hub`, which saves each stored envelope ten lookups of other copies.
pub(super) fn filter_sources(
    store: &Store,
    sender_hub: HubId,
    hubs: impl Iterator<Item = HubId>,
) -> impl Iterator<Item = HubId> {
    let account = Account::root().child(INDIRECT_COPIES, &sender_hub);
    let has_indirect_copies = store.get_usage(&account).item_count > 0;
    hubs.filter(move |hub| {
        *hub == sender_hub
            || (has_indirect_copies
                && store.get_usage(&account.clone().child(INDIRECT_SOURCE, hub)).item_count > 0)
    })
}

pub(super) fn find_indirect_account(summary: &EnvelopeSummary) -> Option<Account> {
    let EnvelopeSummary { sender_hub, source_hub, .. } = summary;
    (source_hub != sender_hub).then(|| {
        Account::root().child(INDIRECT_COPIES, sender_hub).child(INDIRECT_SOURCE, source_hub)
    })
}

fn check_admission(
    store: &Store,
    quotas: &Quotas,
    destination: Destination,
    summary: &EnvelopeSummary,
) -> Result<(), Refusal> {
    let mut accounts = list_accounts(quotas, destination, summary);
    let result =
        accounts.try_for_each(|account| store.check_admission(&account, summary.size_bytes));
    result.map_err(|error| match error {
        AdmissionError::DiskFull { .. } => Refusal::DiskFull,
        AdmissionError::ShareExceeded { kind, .. } | AdmissionError::QuotaExceeded { kind, .. } => {
            match kind {
                SENDER | INVITATION => Refusal::SenderQuota,
                SOURCE_HUB | PEER_QUEUE | GUEST_GROUP => Refusal::PeerQuota,
                MAILBOX => Refusal::MailboxQuota,
                _ => Refusal::DiskFull,
            }
        }
    })
}

/// A sender's account is below its source, which cannot therefore charge another source's agent.
fn list_accounts(
    quotas: &Quotas,
    destination: Destination,
    summary: &EnvelopeSummary,
) -> impl Iterator<Item = Account> + use<> {
    let build_quota = |item_count, ByteSize(byte_count)| store::Usage { item_count, byte_count };
    let peer_quota = build_quota(quotas.peer_messages, quotas.peer_bytes);
    let source = match summary.invitation {
        Some(invitation) => build_relay_account().child(INVITATION, &invitation.0),
        None => build_relay_account().child(SOURCE_HUB, &summary.sender_hub).with_quota(peer_quota),
    };
    let sender_quota = build_quota(quotas.sender_messages, quotas.sender_bytes);
    let destination_quota = match destination {
        Destination::Mailbox(_) => build_quota(quotas.mailbox_messages, quotas.mailbox_bytes),
        Destination::Peer(_) => peer_quota,
    };
    let guest_account = summary.guest_group.map(|home| {
        Account::root().child(GUEST_GROUPS, &()).child(GUEST_GROUP, &home).with_quota(peer_quota)
    });
    [
        source.child(SENDER, &summary.key.sender).with_quota(sender_quota),
        build_destination_account(destination).with_quota(destination_quota),
    ]
    .into_iter()
    .chain(guest_account)
}

fn build_relay_account() -> Account {
    Account::root().child(RELAY, &())
}

fn build_destination_account(destination: Destination) -> Account {
    match destination {
        Destination::Mailbox(agent) => Account::root().child(MAILBOX, &agent),
        Destination::Peer(hub) => Account::root().child(PEER_QUEUE, &hub),
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub envelope_count: u64,
    pub byte_count: u64,
    pub oldest_stored_at: Option<Timestamp>,
}

/// What is stored, for operators.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BacklogUsage {
    pub total: Usage,
    pub queued_for_peers: Vec<(HubId, Usage)>,
    pub oldest_in_mailbox_stored_at: Option<Timestamp>,
}

impl Usage {
    /// Returns how long the oldest envelope has been stored, or zero without one.
    pub fn compute_age(&self, now: Timestamp) -> std::time::Duration {
        now.duration_since(self.oldest_stored_at.unwrap_or(now))
    }

    fn new(usage: store::Usage, oldest_stored_at: Option<Timestamp>) -> Self {
        Self { envelope_count: usage.item_count, byte_count: usage.byte_count, oldest_stored_at }
    }
}

impl Relay {
    /// Whether the hub stores envelopes that it must still pass on, apart from its own group's mailboxes.
    /// Receipts for a removed hub do not count: a sender that lacks one repeats its message.
    pub fn has_mail_in_transit(&self, context: &Context) -> bool {
        let first_peer_queue = *Destination::Peer(HubId::MIN).queue_range().start();
        let is_listed = |hub| context.federation.get_hub(hub).is_some();
        // The messages of a removed hub's group have moved to its peer queue.
        let has_guest_mail = context.federation.hubs().iter().any(|hub| {
            let account = Account::root().child(GUEST_GROUPS, &()).child(GUEST_GROUP, &hub.id);
            context.io.store.get_usage(&account).item_count > 0
        });
        has_guest_mail
            || self.scheduler.list_queues(first_peer_queue..).any(|queue| {
                !queue.has_receipts()
                    || matches!(queue.destination, Destination::Peer(hub) if is_listed(hub))
            })
    }

    pub fn read_backlog_usage(&self, store: &Store) -> BacklogUsage {
        let mailboxes = ..=*Destination::Mailbox(AgentId::MAX).queue_range().end();
        BacklogUsage {
            total: Usage::new(
                store.get_usage(&build_relay_account()),
                self.scheduler.find_oldest_stored_at(..),
            ),
            queued_for_peers: self.list_peer_usage(store),
            oldest_in_mailbox_stored_at: self.scheduler.find_oldest_stored_at(mailboxes),
        }
    }

    pub fn list_peer_usage(&self, store: &Store) -> Vec<(HubId, Usage)> {
        let peers = store.list_usage(&Account::root(), PEER_QUEUE, None, usize::MAX).into_iter();
        peers.map(|(hub, usage)| (hub, self.add_age(Destination::Peer(hub), usage))).collect()
    }

    pub fn read_mailbox_usage(&self, store: &Store, agent: AgentId) -> Usage {
        let destination = Destination::Mailbox(agent);
        self.add_age(destination, store.get_usage(&build_destination_account(destination)))
    }

    /// Returns one page of the mailboxes that hold an envelope, for the agents above `after`.
    pub fn list_mailbox_usage(
        &self,
        store: &Store,
        after: Option<AgentId>,
    ) -> Vec<(AgentId, Usage)> {
        let rows = store.list_usage(&Account::root(), MAILBOX, after.as_ref(), MAILBOXES_PER_PAGE);
        let add_age = |(agent, usage)| (agent, self.add_age(Destination::Mailbox(agent), usage));
        rows.into_iter().map(add_age).collect()
    }

    fn add_age(&self, destination: Destination, usage: store::Usage) -> Usage {
        Usage::new(usage, self.scheduler.find_oldest_stored_at(destination.queue_range()))
    }
}

#[cfg(test)]
mod tests {
    use zoweave_protocol::{EnvelopeKey, EnvelopeKind, InvitationId, MessageId};

    use super::*;

    #[test]
    fn agents_of_one_invitation_cannot_fill_the_disk() {
        const ENVELOPE_BYTES: u64 = 1 << 20;
        let mut store = Store::in_memory();
        store.set_available_bytes(90 * ENVELOPE_BYTES);
        let mut store_envelope = |invitation: u8, agent: u8| {
            let (agent, kind) = (AgentId([agent; 32]), EnvelopeKind::Message);
            let summary = EnvelopeSummary {
                key: EnvelopeKey {
                    sender: agent,
                    recipient: agent,
                    message_id: MessageId::MIN,
                    kind,
                },
                sender_hub: HubId::MAX,
                recipient_hub: HubId::MAX,
                expires_at: Timestamp(0),
                size_bytes: ENVELOPE_BYTES,
                invitation: Some(InvitationId([invitation; 8])),
                source_hub: HubId::MAX,
                guest_group: None,
                queue_tag: 0,
                stored_at: None,
                copy_stored_at: None,
            };
            check_admission(&store, &Quotas::default(), Destination::Mailbox(agent), &summary)?;
            charge_envelope(&mut store, Destination::Mailbox(agent), &summary);
            store.set_available_bytes(store.available_bytes() - ENVELOPE_BYTES);
            Ok::<_, Refusal>(())
        };
        assert_eq!((0..90).filter(|&agent| store_envelope(1, agent).is_ok()).count(), 60);
        assert_eq!(store_envelope(2, 90), Ok(()));
    }
}
