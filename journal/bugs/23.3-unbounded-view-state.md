# 23.3 A dishonest member causes unbounded state and work in views

State: fixed

## Found by

A model's [security review](../security-review.md#tunnels-tickets-and-views).

## Symptom

- By installing empty logs, it moved any number of entries into the former logs, which had no account.
- As the source of a copy, it could list 100 million agents, all held in memory.
- A log that named itself as missing was read for ever, and logins without an entry waited for it.
- One `RecordLoss` with a high number made every later attachment untrusted.

## Cause

Those values were trusted, and the quota counted only stored entries.

## Fix

Removed entries have an account. Beyond `group_bytes` and its share of the disk, the former logs count as lost. A backup records at most 65,536 logs.
A copy fails once its listed agents exceed the quota. A chain of missing views must descend. A proposer starts above the least trusted number.

## Tests

In `dishonest_members.rs`, each seen to fail first: `backup_without_space_keeps_no_removed_entries_beyond_the_groups_quota`,
`read_of_a_log_that_names_itself_as_missing_ends` and `view_after_a_false_report_of_a_loss_is_trusted`.
`copy_fails_if_the_source_lists_more_entries_than_the_quota_admits` was written with its fix. The limit of 65,536 has no test.

## Cost

One more account write per removed entry.
