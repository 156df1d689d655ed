# Giving large groups large cosigners

## Problem

The tool balanced seats, so a hub with 500,000 agents could get five cosigners that were sized for 5,000. Each of them stores every agent and verifies every rotation.
The file had no agent counts, and maintainers plan without asking the hubs, so the sizes had to be hints.

## Options

None was measured. We compared the groups that each gives in `scenarios/fleet/platform.toml`, by reasoning.

| Rule | Result |
|---|---|
| One hint, and a cosigner must be as large as its home hub | A large machine that only offers capacity demands it too. The one large hub of the second area would get five remote cosigners. |
| Two hints, and a penalty if the hub's groups no longer fit | The reassignment has no potential function then, so we could not show that it ends. |
| Two hints, and the added excess as the penalty | It ends. But if no hub is large enough, the emptiest ones anywhere win, and the group loses its near majority for nothing. |
| **The same, but a group that exceeds a hub by itself has a fixed penalty there** | Chosen. Both terms are exact differences of one sum. |

Capacity ranks after the operators and before the limits per region: a cosigner that cannot keep up is lost all the time, and a region rarely.
Without hints every penalty is 0, so earlier files keep their groups and their signatures.

## What `doctor` knows

A hub's `doctor` has the real counts of the hub's own groups, and takes the larger of each count and its hint. A node's has only the hints, since a hub's public report does not reveal its agent count.
The capacity is the operator's statement. A follower that is slow in spite of it fails the check `followers`.
