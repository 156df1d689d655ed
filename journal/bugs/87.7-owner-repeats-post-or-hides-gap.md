# 87.7 A channel's owner can repeat a post, and hide a gap

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

A reader got one post twice, both times verified. Another got no `follows_gap` after the owner had begun a chain without the earlier posts.

## Cause

A waiting call signs its post again with each new head. The owner skipped the author ahead for a second signature, and then made the reader delete the first id, since it controlled both the index and the
retention. A page that ended on an entry without a predecessor counted as the channel's start.

## Fix

A reader keeps ids by its own clock, and refuses posts that are old enough to repeat a deleted one. Only index 1 counts as the start.

## Tests

`crates/sim/tests/scripted/channels/dishonest/gaps.rs`: `owner_cannot_repeat_a_post_by_skipping_its_author_ahead`, `owner_cannot_hide_a_gap_at_the_end_of_a_page`.

## Cost

Each post's link and id stay for a day beyond the retention.
