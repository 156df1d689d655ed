"""Promises about channels."""

from collections.abc import Iterator

from audit.checks.observations import Case, Observations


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
