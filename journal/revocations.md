# Revocations and blocks that survive a restore

`node restore` undid `contact block`, because rules lived only in the store. A restore of the whole directory also revived
tokens and invitations, because we had assumed that nobody rolls back `secrets/`. Volume snapshots do. Every test restored
only `data/`, and the simulator kept a host's configuration across a restore, so neither could see it.

## A hub's invitations

| Option | Result |
|---|---|
| One signed row per revocation, in the buckets | Needs a second kind of entry in pulls and fingerprints, for a list that usually has under ten items. |
| Part of the signed counters | Those travel in every round. |
| One signed policy, in summaries and until a round has stored it | Chosen. It also carries the limits, which an acting primary needs. |

Our first ranking of policies was by size alone. A restored hub that revokes two invitations before it has caught up would
then replace a policy with one, and lose it. So a hub signs a policy only after it has merged a read quorum's, and the start
number ranks first.

## A node's rules and tokens

| Option | Result |
|---|---|
| `node restore` copies the rules from the replaced data | Fails when the disk is lost, and for a snapshot. |
| The rotation journal | It is read whole for each append, and a damaged line disables rotations. |
| Count each change as a state version | The hub would detect the restore, end the agents' tasks, and still not know what was lost. |
| One encrypted blob at the hub | A restored node that changes a rule offline overwrites the later blob. |
| An own journal in `secrets/`, and encrypted entries with revisions at each joined hub | Chosen. The hub merges them without reading them. |

The entries are not in the group's replica. The node writes them to every hub that it joins, and to a restored hub again,
which costs no round. Revisions use the clock only to order a change after ones that were lost. A wrong clock cannot
pin a rule, since the next change has a higher revision in any case.
