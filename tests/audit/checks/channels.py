"""Promises about channels."""

from bisect import bisect, bisect_left
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise

from audit.checks.observations import Case, Observations, group_records, is_near_restore

# docs/protocol/channels.md: a read waits this long for an author, whose post is then unverified.
AUTHOR_TIMEOUT_MS = 10_000


def check_channel_order(observations: Observations) -> Iterator[Case]:
    """All read one order, with every confirmed post once, at its index and by its author."""
    for reader in observations["channel_reader"]:
        posts = reader["posts"]
        is_unique = (
            len({post[0] for post in posts}) == len({post[2] for post in posts}) == len(posts)
        )
        is_complete = all(post in posts for post in reader["confirmed"])
        yield posts == reader["order"] == sorted(posts) and is_unique and is_complete, [reader]


def check_channel_removals(observations: Observations) -> Iterator[Case]:
    """A removed member neither posts nor reads later posts, also after the owner's restore."""
    for removal in observations["channel_removal"]:
        has_no_later_post = removal["last_index"] <= removal["removal_index"]
        yield removal["result"] == "not_member" and has_no_later_post, [removal]


def check_post_indexes(observations: Observations) -> Iterator[Case]:
    """Each index has one post and author, for all readers and in the answer to its author."""
    posts = [post for post in observations["channel_post"] if post["index"]]
    groups = group_records(
        posts + observations["channel_read"], lambda each: (each["channel"], each["index"])
    )
    for first, *others in groups.values():
        for other in others:
            yield all(first[name] == other[name] for name in ("text", "author")), [first, other]


def check_single_reads(observations: Observations) -> Iterator[Case]:
    """A reader with one cursor gets a post at most once, and none that was refused."""
    refusals = group_records(
        (post for post in observations["channel_post"] if post["error"] == "not_member"), "text"
    )
    groups = group_records(observations["channel_read"], lambda each: (each["agent"], each["text"]))
    for reads in groups.values():
        yield (
            len(reads) == 1 and not refusals[reads[0]["text"]],
            [*refusals[reads[0]["text"]], *reads],
        )


def check_post_gaps(observations: Observations) -> Iterator[Case]:
    """No post is skipped without `follows_gap`, which has a cause.

    For a permanent member, that is the owner's restore or a wait for an author's key log.
    """
    posts = [post for post in observations["channel_post"] if post["index"]]
    known = group_records(posts + observations["channel_read"], "channel")
    indexes = {name: sorted({each["index"] for each in records}) for name, records in known.items()}
    readers = group_records(observations["channel_read"], lambda r: (r["channel"], r["agent"]))
    for reads in readers.values():
        for first, second in pairwise(reads):
            ordered = indexes[first["channel"]]
            is_next = bisect_left(ordered, second["index"]) == bisect(ordered, first["index"])
            if not second.data.get("follows_gap"):
                yield is_next, [first, second]
            elif not second["is_guest"]:
                period = replace(second, started_at=first.started_at)
                has_waited = second.ended_at - first.started_at >= AUTHOR_TIMEOUT_MS
                yield has_waited or is_near_restore(observations, period), [first, second]


def check_removed_members(observations: Observations) -> Iterator[Case]:
    """While a removal is confirmed, the member adds no post, and it never reads the others'.

    A post without an index may have been appended at any later time.
    """
    reads = group_records(observations["channel_read"], lambda each: (each["agent"], each["text"]))
    posts = group_records(observations["channel_post"], "channel")
    for period in observations["removal_period"]:
        for post in filter(period.contains, posts[period["channel"]]):
            guest_reads = reads[period["agent"], post["text"]] if post["index"] else []
            has_posted = post["is_guest"] and post["index"] is not None
            yield not (guest_reads or has_posted), [period, *guest_reads, post]
