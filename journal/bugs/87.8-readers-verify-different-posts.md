# 87.8 Readers of an honest owner's channel verify different posts

State: fixed

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

A member named a hub outside the federation in its post, so readers without its pin got `author_unavailable`. An honest post got that too, at once, if a lookup of its author had timed out in the last 10 minutes.
After the fix of bug 87.7, the owner also appended a backdated post, which by reading of the code only some readers take for a duplicate.

## Cause

The owner checked neither `home_hub` nor `created_at`. A reader's timeout for an author kept running while nothing repeated the lookup.

## Fix

The owner checks both fields. The timeout restarts after 10 s without a check.

## Tests

`crates/sim/tests/scripted/channels/dishonest/gaps.rs`: `member_cannot_hide_its_post_from_some_readers_with_a_wrong_hub`, `owner_refuses_a_backdated_post`,
`earlier_outage_does_not_make_an_authors_next_post_unverified`.

## Cost

An author that stays unavailable delays a read by 10 s again after each such pause.
