# The memory of a hub

## Problem

The 40 hubs of `hub-restore.toml` peaked at 2.7 GiB, or 69 MiB each. The requirement is 1.7 GB.

## Where it was

Under jemalloc's heap profiler, a hub had about 40 MiB of live heap once the key histories were built. The rest was freed memory
that glibc kept: creating agents fills a 16 MiB memtable, between whose chunks lie allocations that stay.

| Live heap | MiB per hub | Change |
|---|---|---|
| The index of all rotations | 7.5 | Sorted arrays of 20-byte entries replace 4,096 B-trees. |
| The store's cached blocks and filters | 6.1 | A decoded block has 32-bit ranges, and no spare capacity for keys. |
| The session logs' heads | 3.2 | |
| Sessions | 2.5 | |
| The list of bulletins | 2.4 | |
| Confirmed tips | 2.4 | |

The store also calls `malloc_trim` after it has dropped a memtable, on that task's thread. It does not while checkpoints are under 3 s apart.

## Result

| Peak of all hubs, MiB | Before | After |
|---|---|---|
| `hub-restore.toml` | 2,660 to 2,870 | 1,549, 1,466 |
| Three scenarios with 23 hubs and 20,000 agents; "before" is 0.1, at the same time | 402, 403, 375 | 297, 300, 310 |
| `two-hubs.toml` at saturation, at the same time | 121 | 99 |

The three changes were measured only together. The last pair delivered 7,930 and 7,980 messages a second. Both full runs were on a machine
that the traffic saturated, and in the first, without link-time optimization, messages expired.

## Not adopted

- **Keeping caches across checkpoints** was our first lead. The store already did.
- **One arena** for all threads delivered 7,190 messages a second against 7,830 beside it.
- **jemalloc** with two arenas saved 6% of the CPU time at 10,000 messages a second, and took 22% more memory.

The goal of 0.85 GB is below the live heap. It needs the rotation index and the heads on disk.
