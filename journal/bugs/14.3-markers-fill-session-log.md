# 14.3 Markers fill the session log, so a restore fails unclaimed mail

State: fixed

## Found by

An independent model that tested the send identity.

## Symptom

A restore failed all waiting mail after 2,000 messages were each released 8 times, or after 33,000 keyed tasks. The
fixes of 10.10 and 2.11 caused it.

## Cause

Markers share the 32,768 entries and the horizon with claims, and had no bound. Each claim repeated one marker for every
earlier release.

## Fix

A claim carries only the marker of the latest release. An agent logs at most 1,024 unexpired releases and 1,024
unexpired task requests. One marker stands for all further requests. Markers now also have their own limit, and those of the outbox their own [watermark](../watermarks.md).

## Tests

In `crates/sim/tests/scripted/messaging/markers.rs`: `releases_take_a_bounded_share_of_the_session_log`,
`keyed_tasks_take_a_bounded_share_of_the_session_log`, `retry_of_an_erased_task_beyond_the_marker_quota_fails`,
`markers_of_failures_displace_no_claims`.

## Cost

One more row is written for each marker. Beyond the quotas, a restore acts as in 0.2: it fails a released message, and
any task that is opened with `retry` until about an hour after the last unlogged request's expiry.

## Rejected option

A quota for failures was designed and not built. Beyond it, a restore would have to fail every untransmitted message of the backup, and would send
canceled ones again that had been transmitted. Both now begin at 32,768 entries, and would begin at the quota.
