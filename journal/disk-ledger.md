# One ledger for the disk, and a budget for descriptors

## The problem

Eight concurrent sends of 16 MiB, with 130 MiB free, filled a node's volume. It stayed unusable after a restart, with acknowledged
mail inside. Three causes combined:

- The free space was sampled once a second, so all eight sends saw the same value.
- A payload was counted once, but is written twice: to the log, and by the checkpoint.
- The reserve was a constant. Deleting rows needs a merge, whose output grows with the store.

Four components each had a formula for shares of that sample, and dead letters, deduplication rows and pins had none. The simulator
could not find any of this: its disk was an ordered map, and "full" was a flag. The real-process tests filled the disk with
another file, and freed it by deleting that file.

## The ledger

| Option | Result |
|---|---|
| Preallocate a fixed budget, as TigerBeetle does | Not built. Every operator would have to choose a size, and hundreds of nodes share one disk in the lab. |
| Each component reports what it writes | Not built. That is how three kinds of row were forgotten. |
| **The store charges every write to the root, and components charge items to accounts** | A forgotten account then costs fairness, but cannot fill the disk unnoticed. |

A write costs three times its size until the next measurement, which follows after a second or after a sixteenth of the available
space. A measurement subtracts what the log, the memtables and a merge of all blocks will still write. A store of small rows can
therefore use half of its disk, which is the price of size-tiered runs. Payloads over 768 bytes need no such reserve.

An account may hold 4, 2, 1 or ½ times the available space, by its depth. The usage is a table, so a hub with millions of envelopes starts without a scan.

## What the store had to change

- **Blocks and values shared a segment.** A merge replaced the blocks but kept the file for its values, so it used up the reserve
  that the next merge needed. They now have separate files.
- **A restore wrote one segment.** Its space came back only if all live values fitted on the disk a second time. A segment of
  values now ends at a quarter of the fixed reserve, and a merge moves only as many as fit.
- **A merge started at three eighths of garbage.** A full disk with 30% delivered stayed full. When the store can grow by at most a
  quarter, one eighth sufficed. That still left garbage after a drain: of 1,430 KB, 417 KB came back. Starting once the segments take half of the
  space gave 677 KB, since 285 KB of live rows count twice, for their next merge. One eighth now suffices once the segments and that merge take half.

`store_that_filled_its_disk_deletes_any_rows_and_regains_their_space` then found two faults that we had not thought of, at seeds 23 and
211. Both left redo log files large for ever, because the writer inferred their lengths from the generations' sizes. The first fix
only lowered the threshold. The second uses the real lengths, and 3,000 seeds pass.

These changes have a cost. With 16 MiB envelopes, `store_benchmark` fell from 32-34 to 23-25 per second, in three alternating runs each. It writes as many bytes
as before. The extra time is the kernel's initialization of new pages in the store's tasks, and we have not found the cause. With glibc's heap trimming
off, the rates were 38 and 33. In one run each, batches of 16 and 250 were 6% and 11% slower, and filling, draining and outcomes were within 3%.

## Descriptors

Unauthenticated links could take 3/4 of the limit, one invitation 7/8, and HTTP 1/2. The store kept one descriptor per segment. A
checkpoint that could not create its file ended the process.

A shared pool with a reserve would not have been enough, since the store can outgrow any reserve after the links have taken the rest.
The shares are now fixed, and add up to the limit. The store keeps segments open up to its share, and opens the others for each read. So a
segment's file is now deleted with its last reader, and no longer by the compaction.
