# One wrong clock reading at a hub

We listed each value that the witness, the broadcast, lookups and the directory derive from the wall clock and keep.

| Value | Effect of a clock that was days ahead for seconds | Now |
|---|---|---|
| `start_number`, `cold_start_number` | Later numbers were `old + 1` until that date, so they repeated after a restore of the group. | The members' median replaces a clock that is ahead of it. |
| Deletion of bulletins, at the start and each minute | The hub lost all recent revocations, and refused to fetch them. | Its own clock and the median must both agree. Either suffices for admission. |
| Bulletins and charges dated in the future | They used up a share until that date. | They are deleted like expired ones. |
| A notice's `issued_at` | None: `t` cosigners check it. | A renewal dated in the future is repeated. |
| A card's `published_at`; lookups | None: it orders nothing, and lookups use the monotonic clock. | |

The run time with which nodes delete records does not suit the numbers, which must grow across a restore, nor bulletins that a
restored hub fetches. Both need a second clock, and each `Summary` now carries one.

The simulator's clock steps were at most 40 minutes, against a retention of 12 hours, and the lab's were within the skew.
