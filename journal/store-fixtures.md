# Store fixtures that test an upgrade, and not a restore

## Problem

0.4 replaces the session log and the rows of tasks, and the fixtures of 0.1 and 0.2 hold little of either. They also cannot show that a log
survives. A hub of 0.3 compares its data directory's creation time with a stored one, so every extracted archive is a copy, whose logs it discards.
The script's own trick of putting a backup in place of the data counted as a restore of all processes, and hung.

## Options

| Option | Result |
|---|---|
| Upgrade only running processes of the old release | It needs the git history and a build. It is kept as a second test. |
| Hide creation times from the old release | The stored time is then absent, which also differs from the extracted directory's. |
| Write the new time into the two rows of format 3 that hold it | Chosen. It makes the tests depend on those rows, which a released format cannot change. |

The fixtures `stopped` and `killed` also hold the old release's last API responses, and the new one must return every field of them, except the renewed
notices. So the tests need no list of the fields that a migration could lose.

## Checks

With the hubs' stored time left unchanged, so that they discard their logs, 6 of the 7 tests of these fixtures fail. The seventh is the graceful stop, which needs no log.

The first fixture had its unread mail in the queue that a consumer had polled. One node of five had already claimed the next message for that consumer, so a restore
rightly failed it. Unread mail now has a queue of its own.

## Limit

After all hubs have stopped, a group waits for all its members ([7.11](bugs/7.11-groups-wait-for-absent-hubs.md)). So one test starts a hub late and checks that this costs only
time, and another kills a hub after the hubs' upgrade and before the nodes'.
