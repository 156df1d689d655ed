//! Switches that remove one safety rule each, to measure what the simulator finds unaided.
//!
//! They gain nothing at run time and are only ever set by tests. Without `debug_assertions`,
//! [`is_removed`] is the constant `false`, so a release build contains none of the mutated code.

use std::cell::Cell;

macro_rules! define_rules {
    ($($(#[$attribute:meta])* $name:ident,)*) => {
        /// A protocol rule whose removal breaks a promise or causes a false alert.
        #[derive(Debug, Clone, Copy, PartialEq, Eq)]
        pub enum Rule {
            $($(#[$attribute])* $name,)*
        }

        impl Rule {
            pub const ALL: &[Self] = &[$(Self::$name,)*];
        }
    };
}

define_rules! {
    HomeHubSignsLast,
    HomeHubRechecksTip,
    HomeHubCatchesUp,
    CosignerCatchesUp,
    AgentReadNeedsQuorum,
    ReadQuorumExcludesRecoveringMembers,
    CosignerConfirmsReplication,
    ColdStartReadsFormerCosigner,
    LoginAfterColdStart,
    ColdStartNumberNeverRepeats,
    LoginMarkerReplicatesWithLog,
    MembersVerifyRecords,
    RenewalExcludesChangedTips,
    ActingPrimaryIsCertified,
    CosignerRefusesLowerViews,
    NewPrimaryCatchesUp,
    NewPrimaryReadsAfterPromise,
    DeposedHomeHubClearsNoCosigner,
    StoredNoticeNeedsTipCheck,
    PopularAgentIsWithdrawn,
    DeposedHomeHubDiscardsNotices,
    ClaimRechecksKey,
    ChainChecksRevocations,
    SupersededCopyIsKept,
    StrandedMessageIsReported,
    WaitingSendIsRecorded,
    MissingBodyIsProbed,
    EmergencyEndsEndorsing,
    HubConfirmsClaim,
    StoredClaimIsReportedAgain,
    ClaimChecksImports,
    UnprocessedOutcomeIsLogged,
    ExtendedRecordIsLogged,
    MailFenceRejectsMessages,
    RecipientSequenceNumberIsFixed,
    RoundWritesRecordAtAttach,
    StateVersionIncludesEpoch,
    EpochsNeverRepeat,
    RecordHoldsFence,
    LogAdoptedInRecoveryCommit,
    TipReachesFenceBeforeAttach,
    RotationIsNewAttach,
    DetachedRotationIsRecovery,
    ConsumerKeepsIdUntilConfirmed,
    SameProcessAttaches,
    ResumeNeedsLatestEpoch,
    ResumeAwaitsConfirmation,
    NodeKeepsHighestView,
    VoterCatchesUp,
    VotersAnswerAgain,
    CatchUpRequiresRepeatedVote,
    PromiseEndsFeed,
    MajorityConfirmsBatch,
    StartClearsTrust,
    ReadQuorumIsComplete,
    DirtyLogIsCompared,
    InstallReplacesEntries,
    FormerGroupIsRead,
    RestoredMajorityDiscardsLog,
    VerdictAwaitsConfirmation,
    CounterDetectsRestore,
    HorizonCoversDroppedClaims,
    WatermarkCoversDroppedClaims,
    RecoveryImportsEntry,
    OutdatedEntryIsReportedAgain,
    AttachRequiresMailFence,
    EntryFromBeforeMoveIsIgnored,
    CompleteReportHasImports,
    EntryPrecedesAttachRound,
    CommitAwaitsStandbys,
    RemovalIsConfirmed,
    RestartAwaitsEveryMember,
    HighestCommitWins,
}

thread_local! {
    static REMOVED_RULE: Cell<Option<Rule>> = const { Cell::new(None) };
}

/// Returns whether the calling thread runs without `rule`.
#[inline(always)]
pub fn is_removed(rule: Rule) -> bool {
    cfg!(debug_assertions) && REMOVED_RULE.get() == Some(rule)
}

/// Removes `rule` on the calling thread, or reinstates all rules. It has no effect in a release build.
pub fn set_removed_rule(rule: Option<Rule>) {
    REMOVED_RULE.set(rule);
}

/// Asserts that `is_safe` holds, and that it fails without `rule`, which shows that a test's script
/// exercises that rule.
#[track_caller]
pub fn assert_rule_is_needed(rule: Rule, is_safe: impl Fn() -> bool) {
    assert!(is_safe(), "the script breaks a promise with all rules enabled");
    if cfg!(debug_assertions) {
        set_removed_rule(Some(rule));
        assert!(!is_safe(), "the script is safe without {rule:?}");
        set_removed_rule(None);
    }
}
