# Tests that the quorum log replaced

The [quorum log](../docs/protocol/quorum-log.md) deleted the backup's copy, missing logs and the counter per batch. Each scripted test of those
has a successor that checks the same promise under the same faults. All are in `crates/sim/tests/scripted`.

| Test in 0.3 | Successor | Difference |
|---|---|---|
| `failed_backup_is_replaced_without_a_login` | `failed_backup_causes_no_delay_no_view_change_and_no_login` | 100 ms instead of 500 and 1,500 |
| `slow_syncs_do_not_delay_the_replacement_of_a_paused_backup` | `paused_backup_delays_no_message_after_slow_syncs` | 100 ms instead of 1,250 |
| `restarted_node_waits_for_the_absent_primary_instead_of_recovering` | `restarted_node_attaches_without_a_recovery_while_the_primary_is_absent` | It must attach meanwhile. |
| `restarted_node_waits_for_the_log_that_a_view_started_without` | `restarted_node_attaches_while_the_primary_and_the_backup_are_down` | The same, and a lost disk must cause no recovery. |
| `restore_of_the_node_and_both_hubs_is_detected`, `..._right_after_a_report` | `restore_of_the_node_and_three_hubs_is_detected`, `..._right_after_a_report` | One more hub is rolled back. |
| `claim_whose_counter_no_majority_stores_runs_no_handler` | `claim_survives_a_rollback_that_no_counter_shows` | The handler must run, and only once. |
| `claim_that_only_the_primary_stores_runs_no_handler` | `claim_that_only_a_minority_stores_runs_no_handler` | Also with three holders |
| `restarted_backups_log_does_not_suffice` | `claim_survives_a_rollback_of_the_backup_while_the_primary_is_down` | |
| `backup_that_is_still_copying_is_no_source` | `member_that_is_still_copying_hides_no_claim` | It asserts that the copy is in progress. |
| `former_backups_obsolete_entry_causes_no_second_recovery` | `absent_members_obsolete_entry_causes_no_second_recovery` | |
| `restored_voters_do_not_elect_a_former_backup` | `restored_voters_do_not_follow_a_deposed_primary` | Trust alone now prevents that election, so the catch-up needed another counterexample. |
| `vote_of_a_restored_member_installs_no_view`, `vote_that_a_catch_up_has_missed_installs_no_view` | `..._starts_no_view` | The vote is the promise, since `Accept` is gone. |
| `rollback_counter_goes_beyond_a_majority_only_while_one_of_it_is_silent` | `batch_goes_to_the_slowest_follower_at_once_only_while_another_is_silent` | |
| `acting_primary_whose_own_group_has_no_majority_is_replaced` | `acting_primary_whose_own_group_has_no_majority_keeps_serving` | 3 s instead of 45 |
| `backup_refuses_entries_beyond_the_groups_quota`, `backup_without_space_keeps_no_claims_beyond_the_groups_quota` | `follower_...` | They read the follower's disk. |
| `backup_without_space_keeps_no_removed_entries_beyond_the_groups_quota` | The two above | No hub keeps removed entries any more. |
| `read_of_a_log_that_names_itself_as_missing_ends` | `group_serves_after_the_announcement_of_a_view_that_nobody_installed` | |
| `crash_of_a_node_whose_entry_is_lost_is_unconfirmed` | It stays, with a restored majority. | Its former faults must now lose nothing: `crash_of_every_host_and_a_wipe_of_the_home_hub_is_not_a_restore`. |

Only their names changed for `entry_survives_restarts_of_the_primary_while_the_backup_is_away`, `attach_waits_for_the_followers_copy_of_an_earlier_logins_entry`,
`entry_survives_two_views_that_start_without_the_previous_primary_and_backup` and `crash_while_the_only_follower_copies_causes_no_recovery`.

Twelve tests lost a log by wiping the home hub while its backup restarted. That loses nothing now, so `Simulation::lose_session_log` wipes a majority, one hub after another.

## Regressions that unchanged tests found

| Test | Cause |
|---|---|
| `same_process_resumes_its_epoch_without_a_quorum` | A resumed session waited for a batch, so a node whose link broke while its hub had no majority stayed detached. |
| `acting_primary_with_slow_syncs_delivers_without_resigning` | A primary compared its sync with the backup's timeout, which is 1 s while the backup is down. On uniformly slow disks it resigned and took over again endlessly. |
