# A cosigner as the primary

## Who may sign an attachment

Members accepted only records that the home hub had signed ([signed-records.md](signed-records.md)).

| Option | Result |
|---|---|
| Accept any member's signature | One dishonest cosigner could forge an attachment at any time, which an earlier fix had ruled out. |
| Check the signer against the local view | A restored member has no old views, and must accept old attachments. |
| The primary signs whole records | It could then forge login markers and registrations too. |
| `t` cosigners certify the view, and the attachment is a separate value | Chosen. The certificate comes from an empty round that overlaps the first agent reads, and adds about 250 bytes to a stored attachment. |

## The home hub no longer has every fact

A restored cosigner could become current from the current home hub and `r` other cosigners in any state. That relied on
the home hub storing every fact, and a partitioned home hub does not even know that it was deposed. Two restores then lost an
attachment that a third signer still held.

| Option | Result |
|---|---|
| Require `r` current cosigners, or all members | With one of six hubs down, two restarts would stop every group. |
| Keep the rule unless a member reports a later promise | Chosen. The cosigner now hears from `t` others, so one of them knows the view unless `t` were restored. |

`t` exceeds `r` only for an even `m`. So with exactly five hubs, two that restart while a third is down now wait for it.

## Waiting for the one hub that is down

With one of six hubs down, three others that restart together cannot catch up. The stopped hub and those three are a
complete set of signers, so the two that kept running cannot rule out a fact that only the stopped hub still has.

| Option | Result |
|---|---|
| A graceful stop leaves its final root with the running cosigners | Unsafe. A later process can have run without those two, and then have been restored to that stop. |
| A cold start without the stopped hub | Unsafe. A login with a revoked key gets a notice, although an honest signer has the rotation. |
| The group excludes an unreachable cosigner by a round | Safe, but readmission needs a round too. So if two more fail, its return no longer helps. |
| State the limit, and name the hub in `doctor` | Chosen. The maintainers can remove it, which is the third option with a person deciding. |

## Finding the primary

A view is unsigned, so one member's report could divert a group's lookups and mail. A hub follows a view that two members
report. Sending each unanswered query to all members was simpler, but multiplies the load by six exactly when a hub is slow.
