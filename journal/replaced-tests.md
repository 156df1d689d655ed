# Whether the replaced tests are as strict

## The problem

Failover changed behavior that existing tests asserted, so many tests changed together with the code that they check.
Such a change can hide a regression. This entry compares the tests, scenarios and checkers of `276abe4` with those of `dd54cba5`.

The verdicts are model-labelled, from reading the differences independently of writing them. The
comparison covers the simulator, the lab, the tests of the command line,
the runtime and the witness, and the node's test of large bodies. It omits renames, adaptations to an API and new tests.

A change is **justified** if the design removes the asserted behavior, and **weakened** if it loses more than the design requires.

## Weakened

Most serious first. Each has since been restored.

| Test or check | What it missed at `dd54cba5` | The edit that restored it |
|---|---|---|
| The simulator's `has_hidden_rollback` | It exempts an agent for the rest of the run once both hubs of a view return to disks with current counters, even if these hold the agent's last report. The stated limit requires that both lose it. A handler that runs twice then passes. | Record the index of each agent's last `EntryStored`, and each hidden restore's `history_length`. Count a restore only if its backup is not later than that index, or a later report is unconfirmed. |
| The simulator's `overlap_index` | Any member's restore after an acting primary's attach can complete the exemption, although the primary still holds the attachment. For a home hub, its own restore must follow the attach. | Keep each member's restore index of an overlap, and compare the attach with that of the hub that signed it. |
| The lab's `may_have_lost_entry` | A hub's restore, any other member's outage and a node's restart excuse `unconfirmed` however far apart they are. They also excuse each later failed message. `has_joint_failure` required faults within 5 s of unimpaired time, or a restored group. Its test of a late crash was deleted. | Require the three faults to fall into one period without 5 s in which the node and the group are unimpaired, plus 1 ms per agent. Test a late crash again. |
| The simulator's order check | After `ConsumerAdded`, it checks no order of plain messages at that node. The API still promises offers in order, and the lab checks each consumer. | Add the consumer to the key of `last_handled`. In a pool, a task's update must not advance that entry. |
| `promises_hold_under_random_faults` | Two new profiles raised the total weight from 31 to 43, so the earlier profiles get about 865 of the 1,200 seeds. | Run 1,665 seeds. |
| `restore_to_the_middle_of_a_move_is_reported_as_a_restore` | It now exchanges messages before the restore, so the restore of an idle agent is untested. | Run it with and without the messages. |
| `power_loss_of_the_former_hub_delays_no_lookup` | The lookup's bound fell from 1 s to 0.5 s, but the delivery lost its bound. A silent backup explains 1 s more. | Assert delivery within 2 s. |
| `random_changes_and_restores_lose_no_event_and_no_message` | It allows `hub_restored` from any hub, and does not run the checker. | Allow it only from restored hubs, as `assert_no_alerts` does. |
| `background_reconciliation_repairs_a_missed_round_and_is_cheap_when_idle` | The bound of 100 B/s holds because the tests set `health_check_interval` to 1 h. The default of 2 s [costs 1.6 KB/s](health.md), which is intended, but which this test does not bound. | Add a case with the default interval and a bound of 2,000 B/s. |
| The test of `large_bodies` | Both replacements send chunked bodies. A body with `Content-Length` computes its reservation differently, and lost its test. | Run the first test with both framings. |

## Later changes of the checker

| Change | Verdict |
|---|---|
| A cosigner's restore erased the counters that it had stored. | Wider than the limit: one restore could excuse a missed rollback. Only overlapping restores of a majority erase them now, and a lower counter in a later reply does not. |
| Overlapping restores of a majority, to backups from before a view's installation, exempt the agents whose entries that view stored. | The stated limit. |
| `late_hubs` ignores the description from a source that started after the last `Promise`. | The proposer may have given up before that source answered, and no frame shows when. So the checker would miss a proposer that ignores such an answer. Nor does it check that the proposer waited for `log_timeout`. |

Once concurrent faults may have lost an agent's entry, the lab still excuses that agent's later failed messages.

## Justified

| Test or check | Change | Reason |
|---|---|---|
| `clear_copy_that_a_resend_overtook_is_fenced`, `clear_copy_on_an_older_link_is_flagged`, the relay's assertions on `redelivered` | Deleted | The flag is gone. Counterexamples for the session log's rules replace them. |
| `frequent_counterexamples_are_found` | `RecoveryImportsEntry` replaces `FenceRejectsRedelivery`. | The same. |
| `first_message_between_two_hubs_waits_for_one_dial_only` | Exactly 16 hops instead of 14 | The backup stores each claim. |
| `sender_is_checked_through_its_cosigners_while_its_hub_is_away` | An earlier outage keeps the hub from being a backup. | A silent backup delays claims by 1 s. The deadline is unchanged, and `failed_backup_is_replaced_without_a_login` bounds the other case. |
| `assert_no_alerts` | Allows `hub_restored` from a restored hub only | A new alert |
| `whole_federation_stops_at_once_and_reports_no_restore`, `restored_node_adopts_a_log_of_several_pages` | Require `cold_start`, or the hub's `restored` | New alerts. The lists are still exact. |
| Tests of pacing, rotations, lookups, bulletins and dials that call `prevent_failover` | No member takes over. | That keeps their original condition, a group without a primary. |
| `invalid_envelopes_are_refused_and_not_stored` | Lost its case of a wrong `sender_hub` | Members may pass envelopes. A new test checks 12 peers of 14 hubs. |
| `notices_are_renewed_within_a_sixth_of_their_lifetime` | The first renewal has no lower bound. | A hub renews all notices together. |
| The expiry of bulletins | Waits 121 s instead of 61 s | A clock step counts only after a minute. |
| `doctor_finds_problems_of_the_group` | Corrects the clocks before it stops hubs | A cosigner with a wrong clock no longer counts, which the test now asserts. |
| Removals of hubs | Two versions each. One test waits 1 s before it kills a hub. | A leaving cosigner stays a source until its groups are settled. |
| `hub_transmits_nothing_to_a_full_inbox` | No transfer instead of 9 to 11 | Credit replaces probes with a payload. |
| The lab's bound for a task's request | The task's deadline instead of `message_ttl` | The owner holds the request's claim while the task runs. |
| The lab's order check | Per consumer and per numbered call. A cancellation may overtake. | Earlier scenarios have one consumer and no cancellation. Concurrent calls never had an order. |
| The lab's recovery time | At least 0 | An acting primary delivers before the hub starts. |
| The simulator's `has_lost_event_beyond` | One more cause of `restored` | It needs a real restore, and ends when the node attaches at the lost event or beyond. |
| Wiped directories in the lab and the command line's tests | `restore --empty` | A missing store is refused. |

## Real-process tests that failed under load

Concurrent copies of the `lab` and `cli` suites, at a load average of 45 to 90 on 8 cores, showed four intermittent failures.

| Test | Cause | Change |
|---|---|---|
| `sharded_and_central_checks_agree_after_a_host_resumes`, 6 of 12 runs | In the examined run the host crashed at 4.6 s, and hub 0, the backup of one of its hubs, was restored at 5.1 s. `unconfirmed` is then the stated limit. | With the restore, the checker judges each `unconfirmed`. A second test has the same crash without the restore, and requires that there is none. |
| `agents_leave_a_dead_hub_and_each_waiting_message_gets_an_outcome` | It expected a recovery. If the failover precedes the move there is none, and the message waited for a consumer. | It requires `outcome_unknown` if the agent's fence rose, and delivery otherwise. |
| Small `broken-paths`, 2 of 23 runs | A bug of the relay. A delivery in the step of an attach overwrote the mailbox's former link, so the transfers on that silent link were not repeated until it closed. | The relay is fixed, and the scenario is unchanged. The simulator missed it because the mail does arrive after the link's timeout, and no script shared that step. |
| Small `all-actions`, P3, 1 of 8 runs | The restores lost only plain sends, of groups whose home hub had been away. A primary that is replaced drops its unstored reports as a crashed one does, and even a running node never repeated them. The failing runs kept no logs, so this is inferred from the fault schedule and a scripted reproduction. | A node now reports at each attach whose logged version is behind. The checker applies the remaining limit. |

For P3, the lab now ignores a plain send if the home hub was impaired before it or within 1 s after it, and the node and its group have had
no 5 s without a fault between that impairment and the restore. This is wider than the limit: the history has no views, so under continuous
faults it also ignores sends through a stable primary. Task messages, received messages and rotations always count.

The limit itself named only a crash of the primary, and now names its replacement too. To exclude that, a primary would have to stop relaying
when it promises, and its successor would have to read its log instead of the backup's.

## As strict or stricter

| Test or check | Change |
|---|---|
| The eight scenarios from `broken-paths` to `two-hubs` that define the targets | They equal their specifications byte for byte. |
| `all-actions`, small `emergency-rotations` | One more fault, or more traffic with an expectation |
| Small `federation-restart`, the lab's test of several hosts, the crash of a node with its hub | No `unconfirmed`, and the scenario requires every delivery. A new test keeps the verdict for a lost entry. |
| `unconfirmed_needs_a_lost_log_and_a_second_hub` | Four rejected histories instead of one |
| Counterexamples with new scripts, `forged_records` | They lose the session log, so that the rule under test decides. Each counterexample still asserts a failure without its rule. |
| `start_number_does_not_repeat_after_a_restore_with_an_earlier_clock` | The same assertion. The counterexample is now `epoch_does_not_repeat_after_a_restore_of_every_host`. |
| `mail_behind_a_silent_link_survives_the_recipients_restore` | Requires delivery instead of `outcome_unknown` |
| `fenced_retry_does_not_let_its_successor_overtake_earlier_messages` | The retry fails through an imported claim. The order is asserted as before. |
| Both `queued_flood` tests | The same load and bounds |
| `slow_consumer_causes_no_resend`, `wait_names_the_hop_and_the_cause_within_seconds_of_a_change` | They replace two tests, with no duplicate instead of 10, and eight states instead of four. |
| The assertion on `no_spare_cosigner` | Moved to the simulator's health tests |
| A group over its quota, an expired notice | The refusals are still asserted, beside the exact reserve and the renewal. |
| Floods of lookups | A longer warm-up, and a refusal at any index of a frame. The loads and the counts are unchanged. |
| `memory_and_store_do_not_grow_after_the_warm_up` | Compares peaks instead of samples, with the same 10% |
| The random generator's test | Requires the kernel's generator instead of a reseed |
| The other checks | P2 covers a node's own rotations, and a removed hub no longer excuses `unknown_recipient`. `outcome_unknown` needs a claim. |
| The random driver | It keeps every action and its weights. Frame faults now compose, and a lagging cosigner loses all, half or none of its confirmations. |

## The guarantees

The sentence "A signer that has left the group counts as restored" is gone, and three tests in `former_cosigners` cover the case.

These limits in `docs/guarantees.md` are new, and are not among those that the failover design listed:

| Limit | Verdict |
|---|---|
| A task's update can overtake messages that its busy owner cannot take. | Narrows the order. [Ownership](task-ownership.md) needs it. |
| A message that was sent while the clock was ahead counts its lifetime from the correction. | Extends P4's bound by the duration of the clock's error. |
| A backup that goes silent delays claims by about a second. | Follows from the suspicion timeout. |
| Without its home hub, an agent that rotates or recovers gets no mail, and the others work until their notices expire. | Follows from the rule that only the home hub signs notices. |
| An absent hub is not awaited if all nodes were running at the view change. | In the design, but wider than its listed limit: a node that crashes before it reports again loses its waiting mail. |
| Four more rotations or moves at a full quota; a claimed message ends as `outcome_unknown`; old mail needs a new notice | Each replaces a wider limit. |

The page omits two limits. A task's request expires at its deadline, where P4's row names only `message_ttl`. And a group that needs a
cold start [waits for a dead former cosigner](simulator-bugs.md#a-signer-that-has-left-the-group).

## Changes from `03241f55` to `c05a3a60`

These verdicts are model-labelled in the same way.

| Weakened | What it lost | The edit that restored it |
|---|---|---|
| `promises_hold_under_random_faults` | Two new profiles raised the total weight from 43 to 51. | 2,000 seeds instead of 1,700 |
| `answers_to_receipts_accompany_later_frames` | Messages that are over a second apart, whose receipts take another link | Both intervals, each with an exact count |
| `each_agent_reattaches_on_its_own_link_after_a_hub_wipe` | It checked the agents' state before they moved to their own links. | It checks again afterwards. |
| `key_is_usable_after_its_expiry_although_downtime_has_prolonged_its_record` | A downtime of the recipient alone | Both cases |

| Wider than the failover design's limits | Verdict |
|---|---|
| P1's `is_unknown_to_current_group` | It excuses a shorter tip without a login under the old key. That takes an obsolete federation file and two restores, the second of all signers. Only `docs/guarantees.md` states it. |
| `has_quorum_restore_since` | Restores of `t` cosigners, which need not be a majority. It exempts only from two new invariants, from one of them for the whole run. The guarantees state it. |
| `MIN_SOURCE_TIMEOUT`, `follows_failed_read` | A source that answers after 1 s excuses a lost log, where the limit is `log_timeout`. The earlier rule checked no timeout either, but counted every answer. A proposer that ignores a slow source now passes. |
| `Restored` for a plain message | A new stated limit. It replaces a wider excuse for `Expired`. |

| As strict, or within a stated limit | Reason |
|---|---|
| `check_majority` | A restored voter casts no vote before it has caught up, so it may count until then. |
| The order of a task's messages | Exempt only after an undetected restore of that worker |
| `unconfirmed` and `restored` alerts, `undetected_restore` | Each needs a real restore. A lost view or counter needs overlapping restores of a majority. |
| `unknown_recipient` | Only for a retired agent whose hub was removed |
| `has_late_mail_fence` | It follows from the mail fence, and the exchange is repeated and checked. |
| The bound on outcomes, the lab's causes | Stricter: a rollback or a host's crash no longer excuses every failure. |
| `agent_with_work_precedes_the_idle_agents_of_its_node`, `backup_from_between_a_recovery_and_its_import_sets_the_mail_fence`, `deposed_primary_confirms_no_claim`, the two tests of a sender's clone | Only the setup changed. Each counterexample still fails without its rule. |
| `only_agents_with_work_attach_while_a_restored_hub_catches_up` | Weakened, and restored with a fix of the node |
| `invitation_that_forks_its_agents_displaces_no_other_evidence` | It bounds all 20 forks instead of the last one. |
| `test_each_hop_is_named` | The same assertions, with two hubs. It no longer runs during a failover. |
| `design-target`, `soak` | More faults, nodes, expectations and time. The largest node has 2,500 agents instead of 5,000. |

## Tests that the quorum log replaced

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
| `rollback_counter_goes_beyond_a_majority_only_while_one_of_it_is_silent` | `batch_goes_to_the_slowest_follower_at_once_only_while_two_others_are_silent` | |
| `acting_primary_whose_own_group_has_no_majority_is_replaced` | `acting_primary_whose_own_group_has_no_majority_keeps_serving` | 3 s instead of 45 |
| `backup_refuses_entries_beyond_the_groups_quota`, `backup_without_space_keeps_no_claims_beyond_the_groups_quota` | `follower_...` | They read the follower's disk. |
| `backup_without_space_keeps_no_removed_entries_beyond_the_groups_quota` | The two above | No hub keeps removed entries any more. |
| `read_of_a_log_that_names_itself_as_missing_ends` | `group_serves_after_the_announcement_of_a_view_that_nobody_installed` | |
| `crash_of_a_node_whose_entry_is_lost_is_unconfirmed` | It stays, with a restored majority. | Its former faults must now lose nothing: `crash_of_every_host_and_a_wipe_of_the_home_hub_is_not_a_restore`. |

Only their names changed for `entry_survives_restarts_of_the_primary_while_the_backup_is_away`, `attach_waits_for_the_followers_copy_of_an_earlier_logins_entry`,
`entry_survives_two_views_that_start_without_the_previous_primary_and_backup` and `crash_while_the_only_follower_copies_causes_no_recovery`.

Twelve tests lost a log by wiping the home hub while its backup restarted. That loses nothing now, so `Simulation::lose_session_log` wipes a majority, one hub after another.

### Regressions that unchanged tests found

| Test | Cause |
|---|---|
| `same_process_resumes_its_epoch_without_a_quorum` | A resumed session waited for a batch, so a node whose link broke while its hub had no majority stayed detached. |
| `acting_primary_with_slow_syncs_delivers_without_resigning` | A primary compared its sync with the backup's timeout, which is 1 s while the backup is down. On uniformly slow disks it resigned and took over again endlessly. |

## A starved primary's timeout

`timeout_grows_with_a_starved_hubs_delays_and_shrinks_afterwards` isolates a primary for nine seconds almost without a break, and requires that no member replaces it.
A primary with such a link must now hand over, and the test passed only while its surveys happened to end between two silences. It keeps its silences and its assertions,
and the other members now report equal delays, so that only the failure detector could cause a view change.
