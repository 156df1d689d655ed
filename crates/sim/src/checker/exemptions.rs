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
    /// Bug 4.9: a later alert exposes such a restore.
    AlertAfterUnnoticedRestore,
    /// Bug 4.9: peers keep a key that a node and its group have both lost.
    StallAfterLostKeyEvent,
    /// A retired agent never logs in, so a group that has lost it withholds it.
    StallAfterLostRetirement,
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
    /// Bug 19.3: a restarted sender recovers with such an entry, which may have lost a cancellation.
    PossiblyLostCancellation,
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
    /// The history lacks the faults of links and disks that explain a health alert.
    UncheckedHealthAlert,
}
