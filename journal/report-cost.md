# What replicating each report costs

## Method

All builds had fat link-time optimization, and ran on one virtual machine with 8 cores. The variants were switches in one binary, which
predates the upgraded connection between application and node.

For lone messages, three federations ran at the same time. Each had 7 hubs, 8,000 agents at 80 per node, and 125 messages a second for 30 s, with
Zipf senders and recipients. Only figures from one such run are compared. `two-hubs.toml` ran alone, with the variants in turn.

## Results

| CPU per lone message, against release 0.1 | Hubs | Nodes |
|---|---|---|
| A batch for the claim, and another for the settlement | 2.21 | 1.17 |
| With the two changes that we kept, two runs | **1.79, 1.77** | 1.18, 1.18 |

| Change, by itself | Hub CPU | Node CPU | Kept |
|---|---|---|---|
| The settlement of a consumer that keeps polling shares a later batch | -18% | 0 | Yes |
| A sync that releases no output does not wake the machine | -2% | 0 | Yes |
| The log in two memories, without the two syncs (`447fe2f1`) | -14% | 0 | No |
| Syncs on the machine's thread | -6% | -8% | No |

The first row is derived from the second and from a run with both.

| `two-hubs.toml` | Release 0.1 | Two disks | Two memories |
|---|---|---|---|
| Handler latency at 833/s, p50 in ms | 3.8, 3.0 | 5.4, 3.9 | 3.8 |
| p99 | 11.2, 6.1 | 14.3, 7.2 | 7.9 |
| CPU seconds of the hubs | 11.5, 10.9 | 17.5, 16.5 | 12.7 |
| p99 at 10,000/s | 72 | 149 | |
| p99 at 16,000/s | 131 | 254, 214 | |

The hubs miss their target of 1.5 times the release, and the nodes theirs of 0.85. At 16,000 a second, one run without the two changes had a p99 of 173 ms, so
they may cost latency under such a load.

## Why not the other two

Two memories would bring the hubs close to their target. But two hubs that lose power together would then lose confirmed claims with intact disks.
Their logs could not be trusted after that, so the crash of a whole site would fail all waiting mail again.

Syncs on the machine's thread raised the p99 of lone messages from 45 to 62 ms, because a hub then relays nothing while it syncs. A stalled disk would also
stop the keepalives, unless a second thread took over the event loop.

## Where the time is

Before the changes, a message caused 9.5 syncs against 5.0, and the whole machine made 44% more context switches. The log thread had 21% of a hub's
samples, and the kernel another 26% on the machine's thread. No module of ours exceeded 2%. The cost is the number of wake-ups with cold caches, so
further gains need fewer frames. [hub-wake-ups.md](hub-wake-ups.md) has the next attempt.

## Wrong guesses

- **The first rule deferred a settlement only while a poll was open.** It removed 1.1 syncs per message instead of 2. A client sends its next poll and
  its acknowledgement together, and either can arrive first. The node now remembers whether the consumer's last poll overlapped a settlement. A consumer that
  waits for each answer, such as a `curl` loop, is not delayed.
- **Six federations at once** saturated the machine. Reports then shared batches anyway, and the deferral seemed to gain 3%.
- **An incremental build without link-time optimization** put the hubs at 2.6 times the release and the nodes at 1.4. That was partly the build.
