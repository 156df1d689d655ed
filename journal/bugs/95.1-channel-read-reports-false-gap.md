# 95.1 A channel's read reports a gap where no post is missing

State: fixed

## Found by

[The release audit](../release-audit.md), in about one of 600 reads.

## Symptom

The first post of a page had `follows_gap`, although it directly followed the reader's last post. No fault was needed: a routine rotation of that
post's author sufficed. So did a restore of the reader's node.

## Cause

A read checks the post at its cursor again, since an unverified one counts as a gap. It took a pending check for a failed one.

## Fix

The page waits for that check, as it does for those of its own posts.

## Tests

`crates/sim/tests/scripted/channels/mod.rs`: `rotation_of_the_last_read_author_is_no_gap`. The audit's `check_post_gaps`.

## Cost

The author of the post at the cursor can delay a read, by at most the same 10 s.
