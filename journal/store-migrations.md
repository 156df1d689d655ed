# Migrating and creating stores

## The problem

Release 0.1 had no migration. It accepted any older `FORMAT`, never rewrote it, and its `backup` and `restore` labelled a copy
with the program's version instead of the source's. Rows are postcard-encoded, so one new field makes a table unreadable. A
restore can bring any released format back, so each migration stays for ever.

## The options

None was benchmarked. The choice follows from the space that each needs.

| Design | Why not |
|---|---|
| A version tag in each row, decoded on demand | Format 1 has no tag. New indexes and the ledger's totals need a pass anyway, and every reader would keep every old type. |
| Rewrite into a second directory, then rename | It needs twice the disk space, and the hub that most needs to start has the largest backlog. |
| One commit for everything | The memory and the log record would grow with the store. |
| **Passes in place, each batch committed with its position** | Chosen. A pass need not be idempotent. |

## The order of the steps

The obvious order rewrites the rows and then `FORMAT`. After a kill in between, release 0.1 would open rows that it cannot decode.
The reverse order loses the fact that the rows are old. So the progress rows come first, then `FORMAT`, then the passes.

A backup reads `FORMAT` and the rows at different times, so it can pair version 1 with migrated rows. Deleting a progress row at
the end of its pass would then run the pass twice. The rows therefore stay.

`crates/cli/tests/cli/upgrades.rs` opens stores and backups that release 0.1 wrote, and has `strace` kill the process at each
write, sync and rename of the migration. Those stores fit in one batch, so `disk_store/migration.rs` interrupts longer passes at each row.

## Only `init` and `restore` create a store

`run` used to create a missing store. With an unmounted volume or `data_directory = "~/data"`, every agent then rotated and its
tasks ended. The simulator, the lab and the audit missed this because the protocol handled it correctly. The lab's `wipe` even
deleted the directory and required the process to start. No test asked whether the operator had meant it.

Release 0.1's `init` left no data directory, and its `restore --empty` an empty one. Those look exactly like an unmounted volume
and a bare mount point. A marker beside the configuration would let them start, but it would leave the first start after an upgrade
unprotected, and also a new host that got only the configuration and the secrets. They are refused too, and the message leads to
`restore --empty`, which works on a mount point.
