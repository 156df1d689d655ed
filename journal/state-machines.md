# One state machine per process

## Problem

The promises depend on orderings: a claim must be durable before its version is reported, a log
must be adopted in the same commit that ends the tasks, a cosigner must store before it signs. Each
of the 24 rule removals from model checking is such an ordering. The simulator has to run the real
code, and the server has to batch syncs.

## Options

| Option | For | Against |
|---|---|---|
| Async tasks per agent or link, simulated with a deterministic executor | Reads like ordinary network code | Every `await` is an interleaving. An atomic change to identity, inbox and tasks needs locks or a transaction across awaits. A task per agent does not fit 2 KiB per agent. |
| One machine per component, joined by channels | Uses several cores | The recovery commit spans three components, so they would need a commit protocol between them. |
| One machine per process, with components as plain structs (chosen) | One step is one atomic commit. No lock. The simulator is a loop around `step`. | One core per process for protocol logic. |

Only the third was built, so the first two have no numbers.

## Design

`Machine::handle_input` only queues or applies, and `Machine::flush` does the batched work once per
step. `Runner` holds each output until the commit before it is durable. That is the only
implementation of "durable before visible": a component opts out by name (`send_early`), never in.
Batches grow with the load, since a step takes whatever has arrived, and nothing waits for a batch
to fill. Public-key work leaves the thread through `parallel::map`, which keeps the order of its
results and therefore determinism.

## What it cost

- The single thread was not the limit in any run on 8 cores. At the highest message rate the busiest
  node's thread had 75% of a core, and the machine as a whole was full. A node that needs more is
  split into two.
- `std`'s hash maps iterate in a random order, which breaks replay. All machines use `IndexMap`, at
  one more cache miss per lookup.
- Wrong guess: we expected CPU time to follow the message count. It follows the step count. Both
  nodes together spend 2.3 ms per message at 833 messages a second and 0.18 ms at 24,000, because a
  step on cold caches costs about the same for 1 message as for 10.
