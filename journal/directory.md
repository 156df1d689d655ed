# Where the directory lives

Agents on one hub must find agents on others. The federation has no central service, any one hub may lie, and a restore may
erase what a hub stored.

## Options

Only the last was built. The sizes are computed for the design target of 1,000 hubs and 5,000,000 agents, if a tenth of the agents
publish a card of 1 KiB.

| Option | Why not |
|---|---|
| One search service | A central party that sees every query and can hide anyone. |
| Copy every card to every hub | 500 MiB per hub, and each rotation signs a card again, so a mass rotation would flood the broadcast when it is needed most. |
| A distributed hash table by word | One hub would own a word and could censor it. Prefix search does not fit, and a restore needs repair traffic. |
| Each hub lists its own agents, and the node asks the hubs | Chosen. A hub can hide only its own agents. A search for a rare word asks every hub, 64 at a time. |

A card is soft state. The node signs and sends it at each attach, and both a rotation and a hub's restore cause an attach, so one
rule covers both and the group replicates nothing. The cost: after a restore, an offline agent's card is that of the backup until
the agent returns, and is hidden if its key has rotated since.

## What verification costs

The node resolves each result's log and notice before it returns the card. Measured on an 8-core VM over loopback, with three hubs
and 5,000 cards of 23 words on a hub other than the searcher's. Medians and ranges of 20 to 50 searches from the Python client:

| Query | Results | Agents new to the node | Agents known |
|---|---|---|---|
| A word in one card | 1 | 5.0 ms (3.1 to 49.5) | 2.4 ms (1.3 to 5.3) |
| A word in 20 cards | 20 | 8.5 ms (6.0 to 10.8) | 4.7 ms (3.3 to 8.6) |
| A word in all cards | 20 | | 4.9 ms (4.1 to 9.8) |
| That word and a word in one card | 1 | | 3.2 ms (1.9 to 6.3) |

Verifying 20 unknown agents adds about 4 ms, so there is no unverified mode. The last row shows that the limit of 1,000 cards
per search does not hide a match behind a common word: the hub starts from a selective word. A search across 1,000 hubs was not
measured.
