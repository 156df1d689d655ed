# Backups in a bucket

## The problem

A backup could only be a local directory, with a node's messages and keys in plaintext. An operator scripted six steps: backup, verify, encrypt, upload, prune and alert.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is uploaded? | The live rows in key order, as one object | A tar of a local backup needs the store's size in free space, which a full disk lacks when a backup matters most. A tar of the open segments has dead values, and checks no row. One object per file needs a commit marker, which multipart uploads already are. |
| Who runs the schedule? | The server, through a child process | A backup holds every segment open, and the server's descriptors have fixed shares. A timer unit would not follow a takeover. |
| When was the last backup? | The bucket's listing | A local file is wrong after a restore, at a new active replica, and when someone has emptied the bucket. |
| Whose backup is it? | The name has a digest of the hub's key, or of the node's oldest secret | With bare times, two processes with one `url` would delete each other's backups. |
| HTTP | `object_store` without `reqwest`, on the project's hyper and rustls, in 60 lines | Its own client adds a second TLS setup, and obeys proxy variables and redirects. |
| Credentials | One file in `secrets/` | The library's default asks the instance metadata service when it has none. |
| Keys | age's post-quantum recipients, whose public key has about 2,000 characters | age 0.13 calls X25519 legacy, and backups are kept for years. |
| `secrets/` | Never uploaded | The holder of the backup key could then rotate every agent, and a restore would roll the journals back with the data. |
| Which replica? | The running active one, which confirms its term before the object appears | A standby cannot know that it has left the set, and a stopped replica knows nothing. |

## Authentication

The first version trusted any object that decrypted ([89.2](bugs/89.2-planted-backup-is-restored.md)). The question was which key an operator still has after losing the machine.

| Key | Why not |
|---|---|
| From `hub.key` or the rotation secret | A node may keep its secret off the host. After a replacement, either the old secret's thief can still plant backups, or all earlier backups are refused. |
| Random, created by the first backup | The offline copy of `secrets/` is usually older, so restores would need a switch that skips the check, which a forger's victim would use too. |
| One for all who share the public key | One hub or node could write another's backups. |
| **Derived from the private key and a name** | Chosen. No backup can be read without that key, so whoever can restore can derive it again. No switch skips the check. |

A secret token in the manifest would have done against a writer, but the holder of a second recipient's key could have read and reused it. So there are two keyed BLAKE3 MACs. The first refuses a
foreign backup before any row is parsed. The manifest does not show the secret's name, since a forger would name its own.

A writer can still delete backups, and plant names that delay the schedule or make `restore` of the prefix fail. `restore` does not fall back to an older backup silently.
The measurements below precede the MACs.

## Measurements

A node and SeaweedFS 4.18 on loopback, on 8 cores of a busy machine, with the `timing` profile. All runs are listed.

| Command | 1,000 agents, 705 KiB | Three files of 1 GiB | Peak memory, large |
|---|---|---|---|
| `backup` to the bucket | 0.25, 13.2, 0.04 s | 12.6, 11.0 s (8.5 s of CPU) | 83 MiB |
| `backup` to a directory | 0.03 s | 4.7 s | 35 MiB |
| `backup verify` | 0.02 s | 3.8 s | 22 MiB |
| `restore` | 0.04 s, three times | 8.4, 7.5 s | 22 MiB |

The run of 13.2 s used 0.02 s of CPU, so it waited, in the server's first seconds. I did not find out for what.
An upload holds four parts of 16 MiB. Parts grow once the store exceeds 64 GiB, since S3 allows 10,000.

`object_store` adds 38 packages to the lock file, half of them through `url`. The `timing` binary grew from 42.8 to 47.3 MB, together with the other work of those hours. Its build time was not measured apart.

## Not done

- Every backup is a full one, and is not compressed.
- Only SeaweedFS over plain HTTP was tested. HTTPS uses the webhook's connector.
- Requests are path-style only, and credentials are static.
