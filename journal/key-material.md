# Randomness, weak keys and damaged secrets

## A snapshot that resumes twice

aws-lc keeps a generator per thread, and mixes in the CPU's randomness only when it is built with CPU jitter. Two copies of
one memory image therefore drew the same stream: as a cleartext TLS session id in one, and as an HPKE private key in the
other. The machine's own generator repeated message ids for up to a second. The simulator restores disks but never memory,
and the lab and the audit never look at ciphertext.

| Option | Result |
|---|---|
| Build with CPU jitter again | Adds 50 ms to each start, and does nothing on a CPU without a random instruction. |
| Our own X25519 and HPKE with supplied keys | aws-lc-rs has no such interface for ML-KEM, and it means writing cryptography. |
| A new thread for each key exchange, since it gets a newly seeded generator | Safe Rust, but a thread per handshake. Not built. |
| Mix the kernel's bytes into aws-lc's generator before each draw | Chosen. It is the project's only `unsafe` block. |

Everything else calls the kernel directly, and the simulator passes a seeded generator instead. The test copies a child
process's memory and writes it back. It expects an ordinary in-memory generator to repeat, which shows that the copy works.

## Points of small order

aws-lc follows RFC 8032 and accepts the identity point as a key, for which anyone can sign. libsodium, and so keripy, rejects
such a key or `R`. One function now adds those comparisons for every check; switching to dalek's `verify_strict` would have
added a second implementation. X25519 already refused them. Every fixture and fuzz seed had been signed by a real key, and
random mutation does not reach these encodings.

## A damaged rotation secret

Any 64 hexadecimal digits are a secret, and the node read the file only to sign. No test damaged the secrets directory.

| Option | Result |
|---|---|
| A checksum in the file | Finds a changed digit but not an outdated file, and breaks scripts that read the line. |
| The owner tags in the journal | Finds both, but an operator may restore the secret without the journal. |
| Compare with the owner tags of the stored agents | Chosen. It needs no new format. On a node without agents a changed digit stays unnoticed. |

Only a malformed file prevents the start. A mismatch can be legitimate: a backup from before a replacement, with a file
from which the operator removed the old secret, recovers by itself.
