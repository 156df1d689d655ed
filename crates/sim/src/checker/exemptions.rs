//! The cases in which a failed check is no violation. journal/simulator-exemptions.md gives their scopes.

use std::collections::BTreeMap;

/// How many checks passed only because of each exemption.
pub type ExemptionCounts = BTreeMap<Exemption, u64>;

/// An open bug, a limit of docs/guarantees.md, or a fact that the history lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Exemption {
    /// Bug 4.9: a node and its group have both lost a handler run.
    UnnoticedRestoreOfMessage,
    /// Bug 4.9: such a node attaches without a recovery, or with a lower fence.
    UnnoticedRestoreAtAttach,
    /// Bug 4.9: such a node continues a task, or its peer does.
    UnnoticedRestoreOfTask,
    /// Bug 4.9: such a node owns a channel, or a member has lost a key event in that way.
    UnnoticedRestoreOfChannel,
    /// Bug 4.9: a later alert exposes such a restore.
    AlertAfterUnnoticedRestore,
    /// Bug 4.9: peers keep a key that a node and its group have both lost.
    StallAfterLostKeyEvent,
    /// A retired agent never logs in, so a group that has lost it withholds it.
    StallAfterLostRetirement,
    /// Bug 87.5: mail for a sub-agent that a restore has lost waits until its expiry.
    MailForLostSubAgent,
    /// Bugs 4.5, 4.6 and 4.9: all signers of a tip have lost it.
    TipLostByAllSigners,
    /// A dishonest home hub has used two restored cosigners.
    DishonestHomeWithRestoredCosigners,
    /// Bug 4.9: all cosigners of an epoch have lost it.
    EpochLostByAllSigners,
    /// Each hub that had the evidence of a fork was restored or removed.
    EvidenceLostByAllHolders,
    /// Bugs 2.7 and 2.11: unclaimed mail fails after a recovery with a missing or full entry.
    IncompleteEntry,
    /// Bug 2.11: that recovery preceded the message or its task.
    EarlierIncompleteEntry,
    /// Bug 2.7: a recovered sender may have repeated a key whose claim a watermark has replaced.
    RepetitionBelowWatermark,
    /// Bug 19.3: a crashed sender recovers with such an entry, and fails an untransmitted message.
    PossiblyLostCancellation,
    /// A group does not wait for the session log of a hub that has left it.
    EntryAtUnreachableFormerMember,
    /// An `unconfirmed` alert follows any earlier restore of the home hub and `t` cosigners.
    UnconfirmedAfterGroupLoss,
    /// A running node gets that alert, since the reply to its attach and its attachment are both lost.
    LostAttach,
    /// A clone explains that alert or a lost claim for the rest of a run.
    ClonedAgent,
    /// Bug 4.9: a node signs a second branch after it and its group have both lost a rotation.
    ForkAfterLostKeyEvent,
    /// Bug 4.10: a recipient is unknown after an unreported restore of its group.
    AgentLostByAllSigners,
    /// Restores have erased an agent from its node and from every hub, so it is created again.
    AgentLostByAllStores,
    /// A retired recipient is unknown once its hub has left the federation.
    RemovedHomeOfRetiredAgent,
    /// No hub has reported a fork that was submitted under faults, so it is submitted again.
    UnreportedFork,
    /// The owner never attached at the fork's sequence number, so its agent is not checked further.
    UnwitnessedFork,
    /// An agent noticed the last fault only during the final exchange, which is then repeated.
    RecoveryAfterHealing,
    /// Bug 5.16: in a pool of consumers, a task's update overtakes an earlier message.
    OrderInPool,
    /// The history does not identify a message's recipient or a task's worker.
    UnidentifiedPeer,
    /// A lost rotation that was in transit exposes a restore after an attach.
    LateRestoreAlert,
    /// A wrong clock of a host that takes part explains the time. For a worker's task, bug 5.15.
    ClockError,
    /// Downtime beyond `max_clock_skew` counts only after a hub's answer or a minute.
    UnconfirmedDowntime,
    /// Order holds within one outbox.
    OrderAcrossOutboxes,
    /// The history does not say whether an expired update was transmitted.
    UnloggedExpiryOfUpdate,
    /// A fork followed the key of a copy that its restored sender has lost.
    LostMailOfForkedSender,
    /// Such a copy was only at hubs, and a hub was restored or removed, or corrupted it.
    LostMailAtFaultyHub,
    /// A node and a majority of its group have both lost an access rule.
    RuleLostByMajority,
    /// Bug 3.6: a node that was rolled back in place may change its key before it has read its list.
    RuleLostByUnnoticedRollback,
    /// An emergency rotation or a clone followed the send record of a message that had waited.
    RevokedSendRecord,
    /// An emergency rotation followed an endorsement that the recipient had, so only its sender reports the failure.
    RevokedEndorsement,
    /// The history lacks the faults of links and disks that explain a health alert.
    UncheckedHealthAlert,
}
