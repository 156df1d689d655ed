# Backup, restore and storage faults

## A backup reads the files from outside

| Option | Result |
|---|---|
| An API call that makes the process write a snapshot | It needs a running process, gives a token holder a way to write files, and needs a writable path inside the service's sandbox. |
| Pause the process and copy the files | The pause grows with the store, one over 30 s counts as a restore, and damage is copied unnoticed. |
| Open the store read-only, and write a new one | Chosen. Every checksum is verified, and `restore` is the same code in the other direction. A read that races with the process looks like damage, so it is repeated. |

Only the last was built. `restore` tells the process nothing, since a volume rollback would not either.

A backup's manifest first named a hub by its key, and a node only as "a node". Restoring the wrong node's backup thus
created a clone. A node has no key of its own and its invitation can change, so the manifest lists the tags of its
rotation secrets. A node whose secret is off the host cannot be checked.

## Replaying after a failed sync

At start the store synced the log that it had replayed. That covers SIGKILL, but not a restart after an I/O error:
Linux marks pages as clean when their writeback fails, so the record is readable, the second sync succeeds, and the disk
still lacks it. The store now writes the last record again first. A test checks the order of the system calls with
`strace`. The kernel's behaviour itself is not reproduced, since an injected error never reaches the page cache.

## Damage at the end of the log

Recovery told a torn write from damage by looking for a later record marker. The repair test flips a bit in every
seventh byte, which destroys all markers. That went unnoticed while the same damage also broke a database file. Once a
young store was only a log, the hub started without a word, and without its commits. One bad sector over the last
record would do the same. The protocol treats the result as a restore, so no answer is wrong, but a node's outbox loses
messages and nobody learns that the disk is failing.

Storing the log's length with every commit would add a second page to every sync. The header now gets it with every
64 records, and at close. After a crash, damage that covers only the records since then still reads as a torn write.

## Faults without hooks in the store

A fault-injection layer would test the layer's idea of a full disk. The tests run the unchanged binary on a tmpfs in a
private mount namespace, and under `strace --inject`.

Background traffic that survives an I/O error proves little: senders resend whatever a hub loses, so a hub that
acknowledged a failed write would pass. The test stops the sender's node before the hub restarts.

## What running the runbooks found

Each command had passed its own test. These failed, or had no command, only as a sequence.

| Sequence | Fault |
|---|---|
| Move the agents, remove the old hub, send to an old address | Refused for its unknown hub name, although the sender had the log that names the new hub. |
| The same, then `federation fetch` and restart the node | The start required the file to list the hub that first invited the node. |
| Change the federation, then make an emergency rotation | The report asked the hubs of the node's first federation version. |
| Back up only `hub.key`, as `init` advises, and lose the host | `init` refused an existing key. |

## Fixtures of old formats

A fixture's messages expire within a week and its notices in six hours. Reading its rows through the store would avoid
the clock, but would not show that the machines can use them. The test starts real processes with their clocks set back
to the fixture's creation. It receives the mailbox's message while the sender's node is still down, so that no resend
can replace a lost row.
