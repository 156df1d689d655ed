# Which rule removals the simulator found

At `c754634b`, before 0.3, [`zoweave-sim mutate`](../docs/testing.md#rule-removals) found 44 of 57 removals within 10,000 seeds. The seeds of the first table replay only at that commit.
The driver does not know which rule is missing, but was written with knowledge of the rules. Other rules [mask some removals](simulator-design.md#masked-removals).

| Rule | First failing seed | Scripted test |
|---|---|---|
| `HomeHubSignsLast` | 0 | `home_hub_signs_nothing_before_the_cosigners` |
| `HomeHubRechecksTip` | 7839 | `rounds_that_finish_in_reverse_order_sign_no_older_tip` |
| `HomeHubCatchesUp` | 2 | `restored_home_hub_recovers_the_record_before_it_is_current` |
| `CosignerCatchesUp` | 2 | `restored_cosigners_catch_up_before_they_count` |
| `AgentReadNeedsQuorum` | 4969 | `agent_is_withheld_until_a_read_quorum_has_answered` |
| `ReadQuorumExcludesRecoveringMembers` | 2 | `recovering_members_do_not_count_towards_the_read_quorum` |
| `CosignerConfirmsReplication` | 2429 | `cosigner_signs_only_after_two_others_store_the_tip` |
| `LoginAfterColdStart` | 2 | `notice_is_withheld_after_a_cold_start` |
| `ColdStartNumberNeverRepeats` | | `login_from_an_earlier_cold_start_does_not_satisfy_a_later_one` |
| `LoginMarkerReplicatesWithLog` | 953 | `member_never_holds_a_login_without_its_log` |
| `MembersVerifyRecords` | 183 | `cosigner_cannot_hide_a_restore` |
| `ColdStartReadsFormerCosigner` | | `wiped_node_gets_its_agent_back` |
| `RenewalExcludesChangedTips` | | `renewal_does_not_cover_a_tip_that_was_superseded_meanwhile` |
| `StoredNoticeNeedsTipCheck` | 5375 | `acting_primary_withholds_a_notice_that_other_cosigners_know_to_be_revoked` |
| `PopularAgentIsWithdrawn` | | `rotation_that_the_broadcast_misses_withdraws_a_popular_agent` |
| `ActingPrimaryIsCertified` | 72 | `cosigner_cannot_certify_itself_as_the_primary` |
| `CosignerRefusesLowerViews` | 0 | `deposed_primary_completes_no_attach` |
| `NewPrimaryCatchesUp` | 11 | `next_primary_reads_an_acting_primarys_attachment` |
| `NewPrimaryReadsAfterPromise` | | `new_primary_does_not_read_from_cosigners_that_can_still_sign_for_the_old_one` |
| `DeposedHomeHubClearsNoCosigner` | | `deposed_home_hub_does_not_make_restored_cosigners_current` |
| `DeposedHomeHubDiscardsNotices` | | `deposed_home_hub_serves_no_notice_for_a_key_that_was_revoked_meanwhile` |
| `NodeKeepsHighestView` | | `node_does_not_return_to_a_lower_view` |
| `OutdatedEntryIsReportedAgain` | 288 | `running_node_repairs_the_log_after_a_restore_of_every_hub` |
| `AttachRequiresMailFence` | 570 | `backup_from_between_a_recovery_and_its_import_sets_the_mail_fence` |
| `EntryFromBeforeMoveIsIgnored` | 1058 | `agent_that_moves_back_does_not_import_its_former_entry` |
| `EntryPrecedesAttachRound` | 111 | `crash_after_the_first_attach_causes_no_recovery` |
| `SupersededCopyIsKept`, `StrandedMessageIsReported` | Added later | `checker_finds_a_silent_loss` |
| `ClaimRechecksKey` | 198 | `key_that_is_revoked_between_arrival_and_claim_is_rejected` |
| `HubConfirmsClaim` | 0 | `unconfirmed_claim_is_not_offered` |
| `RecoveryImportsEntry` | 6 | `resend_of_an_imported_claim_is_not_processed` |
| `MailFenceRejectsMessages` | 131 | `resend_to_a_node_that_recovered_without_an_entry_is_fenced` |
| `ClaimChecksImports` | 256 | `message_that_a_backup_holds_as_unclaimed_is_checked_at_its_claim` |
| `StoredClaimIsReportedAgain` | 495 | `claim_whose_report_was_lost_is_reported_before_its_offer` |
| `CompleteReportHasImports` | 33 | `new_entry_keeps_the_imported_claims` |
| `HorizonCoversDroppedClaims` | 2674 | `claim_that_a_full_log_dropped_is_covered_by_the_horizon` |
| `UnprocessedOutcomeIsLogged` | 0 | `message_that_was_answered_as_unprocessed_stays_unprocessed` |
| `ExtendedRecordIsLogged` | | `retry_that_outlives_its_first_message_is_logged_before_its_answer` |
| `RecipientSequenceNumberIsFixed` | 131 | `resend_keeps_the_recipients_first_sequence_number` |
| `RoundWritesRecordAtAttach` | 0 | `attachment_without_an_entry_admits_no_restored_node` |
| `StateVersionIncludesEpoch` | | `copy_that_counted_further_in_an_earlier_epoch_is_stale` |
| `EpochsNeverRepeat` | 2 | `epoch_does_not_repeat_after_a_restore_of_every_host` |
| `RecordHoldsFence` | 450 | `backup_with_the_key_but_not_the_fence_of_a_recovery_is_stale` |
| `LogAdoptedInRecoveryCommit` | 1300 | `crash_before_the_recovery_commit_leaves_the_node_stale` |
| `TipReachesFenceBeforeAttach` | 61 | `backup_of_the_recovery_commit_attaches_only_once` |
| `RotationIsNewAttach` | | `copy_that_fences_at_the_number_of_a_rotation_is_stale` |
| `DetachedRotationIsRecovery` | 8088 | `restored_node_that_rotates_while_detached_recovers` |
| `ConsumerKeepsIdUntilConfirmed` | 28 | `restore_to_before_an_acknowledgement_runs_no_handler` |
| `SameProcessAttaches` | 5 | `loss_of_the_session_log_alone_causes_no_recovery` |
| `ResumeNeedsLatestEpoch` | Added later | `resume_after_a_clones_attach_reveals_the_clone` |
| `ResumeAwaitsConfirmation` | Added later | `new_primary_without_a_majority_resumes_no_epoch` |

For the rules of views and the quorum log, the search began at seed 2000000000000. The counts are the seeds that one search took, up to 3,000.

| Rule | Seeds | Scripted test |
|---|---|---|
| `MajorityConfirmsBatch` | 1 | `claim_that_only_a_minority_stores_runs_no_handler` |
| `StartClearsTrust` | 1 | `position_of_a_restarted_member_does_not_count` |
| `InstallReplacesEntries` | 10 | `returning_primary_drops_the_report_that_a_view_started_without` |
| `ReadQuorumIsComplete` | 44 | `positions_of_two_trusted_members_do_not_suffice` |
| `PromiseEndsFeed` | 55 | `deposed_primary_confirms_no_claim` |
| `VoterCatchesUp` | 167 | `restored_voters_do_not_follow_a_deposed_primary` |
| `VerdictAwaitsConfirmation` | 186 | `recovered_node_imports_no_unconfirmed_report` |
| `DirtyLogIsCompared` | 1,728 | `interrupted_copy_is_not_continued_by_a_replay` |
| `FormerGroupIsRead` | | `claim_that_only_a_replaced_cosigner_still_has_survives` |
| `VotersAnswerAgain` | | `vote_of_a_restored_member_starts_no_view` |
| `CatchUpRequiresRepeatedVote` | | `vote_that_a_catch_up_has_missed_starts_no_view` |
| `RestoredMajorityDiscardsLog`, `CounterDetectsRestore` | Needs a majority's rollback | `majority_that_knows_of_its_rollback_discards_its_log` |

For the rules of replicas, it began at seed 8000000000000.

| Rule | Seeds | Scripted test |
|---|---|---|
| `RestartAwaitsEveryMember`, `HighestCommitWins` | 75 | `restarted_member_must_wait_for_the_others_and_yield_to_a_later_commit` |
| `CommitAwaitsStandbys` | 86 | `commit_must_wait_for_the_standby` |
| `RemovalIsConfirmed` | 97 | `commit_must_wait_for_the_confirmation_of_a_removal` |
