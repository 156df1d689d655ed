# 87.9 A channel's owner can repeat a post to a restored reader

State: open

## Found by

[The review of delegation and channels](../organizations-review.md).

## Symptom

The application has processed a post and stored its index. Its node is restored to before that post, and the owner sends it another order, with the same post at a later index. The application gets it again, as verified.
Leaving and joining a channel deletes the node's copy too.

## Cause

A read's cursor is only an index, so the node cannot compare the new order with the one that the application has read.

## Possible fix

Let a read pass the `digest` of its last post too, and answer `channel_forked` if the stored one differs.

## Workaround

Store each processed post's `author` and `id`, or read the last processed post again after a restore and compare its `digest`.

## Tests

`crates/sim/tests/scripted/channels/dishonest/gaps.rs`: `owner_cannot_repeat_a_post_to_a_restored_reader`.
