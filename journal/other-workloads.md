# Workloads other than steady 1 KiB messages

## The problem

Every feature worked in tests with a few small inputs. The first run of `scenarios/benchmarks` on real sizes
went badly. Three 16 MiB messages a second delayed all other messages of the two nodes by 2.7 s. The overload
scenario did not finish within 100 s, nor the mailbox of 1,000,000 within 400 s.

To find work that grows faster than its input, each row of `zoweave-bench` now runs twice: at full size and at
a tenth, or with and without its difficulty. The current figures are in `docs/performance.md`.

## What each change gained

Most pairs below are single runs on 8-core virtual machines, and other work landed between some of them.
Differences under 30% are ties.

| Change | Figure | Before | After |
|---|---|---|---|
| Sorted runs instead of SQLite ([storage.md](storage.md)), together with amortized sealing | p99 beside a slow consumer | 284 ms | 69 ms |
| | p99 of 10,000 task updates | 3.3 s | 2.1 s |
| | p99 beside 16 MiB payloads | 2.7 s | 2.8 s |
| No copy when a frame or a row is decoded or a large value is logged, SIMD base64, and the next row | p99 beside 16 MiB payloads | 2.8 s | 0.68 s |
| Large JSON bodies are converted on another thread, together with the store's arena | One 16 MiB message | 476 ms | 453 ms |
| | A stream of 1 MiB messages | 150 MiB/s | 172 MiB/s |
| | A stream of 100 B messages | 15,400/s | 20,100/s |
| Base64 is written as raw JSON, without the escape pass | One 16 MiB message, on different machines | 453 ms | 325 ms |
| Unknown senders' logs are verified in parallel | p99 of first contacts | 156 ms | 115 ms, a tie |
| Dead letters are listed without payloads | 100,000 of 1 KiB | 4.5 s | 2.9 s |
| A backup leaves the page cache alone beyond 256 MiB | `hub backup` with 1,000,000 envelopes | 14-16 s | 4.4-6.3 s |
| A copy reads and writes on separate threads | The same, the first under a profiler | 7.3 s | 4.5 s |
| That, and a restore drops the backup's pages behind it | `hub restore` with 1,000,000 envelopes | 16.7 s | 4.0 s |
| Listing without payloads reads no body, and formats only one output | `dead-letters list` of 100,000 | 2.8 s | 1.3 s |
| | `dead-letters retry --all` | 3.1 s | 1.8 s |

[Large payloads](large-payloads.md) and [backpressure](backpressure.md) have their own entries. Four more changes came
from reading the code, and have no figure from before:

- `message show` without `--agent` made one HTTP call for each agent. It now makes one per 10,000.
- `receive` claimed one message at a time, which takes two syncs each. `--max-in-flight` lifts that.
- Every 2 s a hub sent up to 3 MiB to each full inbox, only to have it refused. It now sends one envelope.
- Concurrent large requests had no memory bound. They now wait in their sockets beyond 66 MiB.

## Wrong guesses

- **The store limits large payloads.** The new store tripled their rate in isolation and changed nothing end to
  end. The time was in some twenty passes over each payload on the nodes' single threads.
- **A regression made first contacts five times slower.** An older binary was then just as slow on the same
  machine, whose host was stealing 22% of its CPU time. There, the p99 of the six traffic patterns was 438, 1,490,
  574, 1,080, 124 and 1,080 ms. The published figures are from a machine with 2% stolen.
- **The backup's time grew faster than its size.** Ten times the data took 23 times as long. No loop was
  quadratic: the profile showed the kernel preparing new page-cache pages, which is slow on these virtual
  machines. `restore` had the same cost again for the pages that it read.

## What is left

- A first contact with a log of 10,000 events takes five times as long as a stranger's lookup of it. The hub
  also pushes recent rotations, 16 at a time, which the node verifies one by one. We suspect that path, and did
  not confirm it.
- A sender's start reads every pending row, and then resends its whole outbox, because it cannot know whether a
  hub was restored meanwhile.
