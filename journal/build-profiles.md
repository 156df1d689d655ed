# Build profiles

## Problem

The README's first command used the release profile. Its link-time optimization saves a tenth of the CPU per message, but
a clean clone compiled for 6.4 minutes on 8 cores before a demo of one second.

## Options

Each is one clean build of `zoweave` on 8 cores, with the crates already downloaded, without link-time optimization and with 64
code generation units. Other builds shared the machine, so the CPU times compare better than the elapsed ones.

| `opt-level` | Elapsed | CPU | Demo |
|---|---|---|---|
| 0 | 71 s | 316 s | 1.5 s |
| 1 | 160 s | 599 s | 1.4 s |
| 3 | 121 s | 739 s | 0.6 s |

## Decision

The profile `quick` has level 0. I had chosen level 1 before measuring, since unoptimized cryptography slows the tests
many times. But the demo does so little of it that optimizing saves under a second, for twice the compile time.

`--release`, `cargo install`, the packages and the image keep all optimizations, so a figure measured with them is the
product's. They also check integer overflow now: a wrapped counter would be stored, and a restart would not clear it.

## A profile for timing work

A release build took 11 minutes on 32 cores, because its link-time optimization runs on one of them. That is too long between an edit and
a measurement. The profile `timing` keeps level 3, the overflow checks and `panic = "abort"`. It has 16 code generation units, and
optimizes across them only within a crate. A clean build of `zoweave` and `zoweave-lab` at 8e19ad32 took 168 s with 8 jobs on a busy machine, and
1,092 s of CPU.

Compare two commits only in the same profile, and publish the figures of `--release`.
