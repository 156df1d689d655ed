# A walk through the manual of 0.4

A model that had written none of the code or the pages followed them on real processes: federations of three to six hubs on one host, with a debug build of 8997de20, and 0.3 for the upgrade.
The deviations were loopback addresses, and `notice_ttl = "90s"` for the lost hub.

## Findings

All are fixed. Each change of the binary has a test in `tests/regressions` that failed without it.

| Where | Finding |
|---|---|
| replace-a-hub-key | If the old hub no longer ran, the successor never started, and the removal stopped halfway ([99.1](bugs/99.1-successor-waits-for-replaced-hub.md)). |
| replace-a-hub-key | `doctor` found nothing at a node that could not leave its replaced hub. |
| drain | `doctor` failed on a drained hub, since `secrets/drained` had mode 644. The systemd unit's umask would hide that. |
| replicas | `node status --wait` succeeded at a standby while no replica was active. The table of reasons lacked the one that `doctor` then prints. |
| restore | The page sent the operator to `agent list`, which shows no reason. |
| files, delegation | One example needed a directory that it did not create, and the other a `contact publish`. |
| install | The packages lacked the changelog, to which their upgrade runbook refers. |

## What worked as written

| Page | Steps |
|---|---|
| replicas | A takeover, a return with no data, removal and a new standby, a rolling restart, a restore with a promotion, and each row of the table except "may have later commits" |
| survive-a-lost-hub, replace-a-hub-key | Both alerts, a move with `--secret-file`, the refused and the later removal, first contacts at old addresses, and an unlisted invitation's revocation |
| backup, restore | The schedule, verification from a minimal directory, a new host with a secret derived again, a replaced secret at a standby, a whole group, and only the rotation secret |
| drain, revoke-access | A drain across a restore, a revocation at a running and at a stopped hub, and all three tokens |
| upgrade | Schedule, postpone, switch, going back, forward again, and the steps before the switch as an unprivileged owner from the unpacked package |
| README, delegation, channels, files | Every code block, apart from `cargo` and `scripts/test` |
| install | `scripts/package` and `scripts/test-packages`, edited to take the debug binary instead of `cargo install`. The demo passed from the archive and from the Debian package. |

## Attempts on three recent fixes

None broke.

- **`--max-sub-agents`.** Concurrent requests of 200 and of 2,500 stayed within the limit, and a refused one created nothing. A token from 0.3, a repeated name prefix and trailing whitespace gained nothing.
  A takeover kept the count, and a restore returned it to the backup's. `tests/regressions/test_standbys.py` now checks those two.
- **`backup.secret`.** In SeaweedFS, `restore` and `verify` refused nine objects under the latest backup's name, and the node's directory stayed unchanged: one written with the public key and another secret,
  truncated, with two chunks swapped, with a byte appended, empty, plain text, an earlier backup, another node's, and a hub's.
  Planted objects count toward `keep`, so they displace real backups; their writer can delete those anyway. A name without a time, such as `latest.age`, is accepted if the operator types it.
  If two hubs share a secret against the runbook, `verify` accepts the other's backup, and prints whose it is.
- **Files for 0.3.** Its TypeScript library met files of 7 bytes and 1 MB as a message, a request, an update, a question, an answer, a result and a reply. No handler saw one, and later text calls worked.
  A result gives a `TaskError` in the state `completed`, a reply a `ReplyTimeoutError`, and all others `no_consumer`.

## Not run

The release profile, `cargo install`, systemd, Docker, a bucket with TLS, several machines, the upgrade from 0.1 and 0.2 or with late operators, and a replaced hub that lies instead of stopping.
