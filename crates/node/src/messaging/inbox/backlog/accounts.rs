//! Counts the node's unfinished messages, and charges the disk for all that a sender leaves behind.

use zoweave_protocol::{AgentId, HubId, Name};
use zoweave_runtime::store::{self, Account, AccountKind, AdmissionError, Store};

use crate::messaging::inbox::tables::{AcceptedCopy, InboxKey};
use crate::messaging::tasks::build_transcripts_account;
use crate::messaging::usage::{Usage, UsageMap};

/// An agent, and one of its queues.
pub type QueueKey = (AgentId, Option<Name>);

#[derive(Default)]
pub struct Accounts {
    total: Usage,
    recipients: UsageMap<AgentId>,
    queues: UsageMap<QueueKey>,
    /// The claimed part of `queues`.
    claims: UsageMap<QueueKey>,
    /// The stranded messages, which `queues` omits.
    stranded: Usage,
    senders: UsageMap<AgentId>,
    /// A hub and its nodes can invent any number of senders.
    sender_hubs: UsageMap<HubId>,
}

impl Accounts {
    pub(super) fn charge_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.total.add_message(copy.size_bytes);
        self.recipients.add_message(key.agent, copy.size_bytes);
        self.queues.add_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.add_message(key.sender, copy.size_bytes);
        self.sender_hubs.add_message(copy.sender_hub, copy.size_bytes);
    }

    pub(super) fn release_message(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.total.remove_message(copy.size_bytes);
        self.recipients.remove_message(key.agent, copy.size_bytes);
        self.queues.remove_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.senders.remove_message(key.sender, copy.size_bytes);
        self.sender_hubs.remove_message(copy.sender_hub, copy.size_bytes);
    }

    pub(super) fn add_claim(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.claims.add_message((key.agent, copy.queue.clone()), 0);
    }

    pub(super) fn remove_claim(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.claims.remove_message((key.agent, copy.queue.clone()), 0);
    }

    pub(super) fn add_stranded(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.queues.remove_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.stranded.add_message(copy.size_bytes);
    }

    pub(super) fn remove_stranded(&mut self, key: InboxKey, copy: &AcceptedCopy) {
        self.queues.add_message((key.agent, copy.queue.clone()), copy.size_bytes);
        self.stranded.remove_message(copy.size_bytes);
    }

    /// Returns the sum of all queues.
    pub fn total_usage(&self) -> Usage {
        Usage {
            message_count: self.total.message_count - self.stranded.message_count,
            byte_count: self.total.byte_count - self.stranded.byte_count,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.total.message_count == 0
    }

    pub fn has_recipient(&self, agent: AgentId) -> bool {
        self.recipients.has_messages(&agent)
    }

    pub fn has_sender(&self, sender: AgentId) -> bool {
        self.senders.has_messages(&sender)
    }

    pub fn get_recipient_usage(&self, agent: AgentId) -> Usage {
        self.recipients.get_usage(&agent)
    }

    pub fn get_sender_usage(&self, sender: AgentId) -> Usage {
        self.senders.get_usage(&sender)
    }

    pub fn get_hub_usage(&self, hub: HubId) -> Usage {
        self.sender_hubs.get_usage(&hub)
    }

    pub fn get_queue_usage(&self, queue: &QueueKey) -> Usage {
        self.queues.get_usage(queue)
    }

    pub fn count_claims(&self, queue: &QueueKey) -> u64 {
        self.claims.get_usage(queue).message_count
    }

    pub fn iter_recipients(&self) -> impl Iterator<Item = AgentId> {
        self.recipients.keys().copied()
    }

    pub fn iter_senders(&self) -> impl Iterator<Item = AgentId> {
        self.senders.keys().copied()
    }

    pub fn iter_queues(&self) -> impl Iterator<Item = &QueueKey> {
        self.queues.keys()
    }

    /// A start reads all unfinished messages anyway, so they need no rows in the ledger.
    pub fn check_disk_share(
        &self,
        store: &Store,
        hub: HubId,
        sender: AgentId,
        size_bytes: u64,
    ) -> Result<(), AdmissionError> {
        let levels = [
            ("inbox", self.total),
            ("hub", self.sender_hubs.get_usage(&hub)),
            ("sender", self.senders.get_usage(&sender)),
        ];
        store.check_levels(
            levels.map(|(kind, usage)| (AccountKind(kind), usage.into(), store::Usage::MAX)),
            size_bytes,
        )
    }
}

pub fn build_finished_root() -> Account {
    Account::root().child(AccountKind("finished"), &())
}

/// Holds dead letters and deduplication records.
pub fn build_finished_account(hub: HubId, sender: AgentId) -> Account {
    build_finished_root().child(AccountKind("hub"), &hub).child(AccountKind("sender"), &sender)
}

/// Holds superseded copies and unverified dead letters, so that a stolen key blocks no genuine mail.
pub fn build_unverified_account(hub: HubId, sender: AgentId) -> Account {
    let root = Account::root().child(AccountKind("unverified"), &());
    root.child(AccountKind("hub"), &hub).child(AccountKind("sender"), &sender)
}

/// It has the same depth, and so the same share of the disk, as one sender.
pub fn build_results_account() -> Account {
    build_transcripts_account().child(AccountKind("results"), &())
}

pub fn build_read_updates_account() -> Account {
    build_transcripts_account().child(AccountKind("updates"), &())
}

/// It ignores the free space, since a shortage can pass and a deleted message does not return.
pub fn exceeds_retention_quota(store: &store::Store, account: &Account) -> bool {
    const QUOTA: store::Usage = store::Usage { item_count: 1 << 20, byte_count: 1 << 30 };
    let usage = store.get_usage(account);
    usage.item_count > QUOTA.item_count || usage.byte_count > QUOTA.byte_count
}
