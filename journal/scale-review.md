# A review of the changes for scale

A model that wrote none of them read [aggregation](aggregation.md), the savings for [starved machines](starved-machines.md) and [lone messages](lone-message-cost.md), and the changes for
[a large group](large-group.md). It attacked them in scripted simulations. Nothing here was measured on real processes, and "read" means that no test was run for it.

## Aggregation

| Attempt | Result |
|---|---|
| An aggregator displaces the true event with two false ones that expire before they spread | **It suppressed the revocation.** Fixed ([88.1](bugs/88.1-aggregator-suppresses-revocation.md)). |
| It fills its quota at a restored hub, after the submitter's only check | **The same.** Fixed. |
| A hub invents 16 home hubs, so that a small federation aggregates | **It worked.** Fixed, so federations of under 16 hubs have the bounds of 0.3 again. |
| An aggregator gives its bulletin only to the agent's group, after 0.9 s | Offers brought it to all 24 hubs 70 ms later. With pending offers, each hop can take 0.5 s. |
| A submitter uses up an honest aggregator's quota | Read: impossible. It declines from an eighth on, and its pools take three quarters. The submitters then publish under their own quotas. |
| A submitter's false version blocks the true one | An existing test shows that the home hub then publishes at once. |
| An aggregator is dead, paused, restored, or has a wrong clock | The first two have tests. Read: the others end in `Declined` or the timeout of 1 s. |
| An aggregator leaves the federation | Read: at a restored hub its bulletins then share limits with any key. They no longer count as covering. |
| A lagging hub drops a `Publish` | Read: its subtree depends on offers for that bulletin, as after a dead parent. |

The first attack failed three times before it worked. The cosigners published the rotation if only the home hub got the aggregator's bulletin, and a pending batch of offers carried a false version to them.

**Two bounds remain weaker than in 0.3, among 16 or more hubs.** One hub's false events can make all others busy, since no hub can verify them.

- It can have 1.4 GiB stored per retention under other hubs' names: 16 KiB a second, for 125 s at each of 720 aggregators. Only signed submissions could charge that to its own quota, and their verification is the cost that aggregation removes.
- For about one minute in each round of turns, it can delay a revocation by 1 s and the offers' hops. In 0.3 only the agent's own hub could do that.

Each of aggregation's six earlier tests, and that of `CancelOffers`, failed in a build with the rules that they check removed. **The lagging hub's test passed without its rule,**
since it stayed below the limit that closes a link. It now sends twice as much, and fails without the rule.

## Unwitnessed rotations

The inference was that a hub which has handed over signs no notice. It does. On 121 hubs, some stayed followers for over 90 s, and no message took more than 6.4 s.
The call merely returned before the notice ([88.4](bugs/88.4-emergency-rotation-returns-unwitnessed.md)), in all 24 simulated rotations at a slow but working hub.

| The home hub's fault | The rotated agent's mail waited, ms |
|---|---|
| Syncs take 100 ms | 120 to 180 |
| Its round trips are 400 ms longer | 620 |
| Paused for 80 ms of each 100, or 300 of each 600 | 20 to 300 |
| Syncs take 20 s | 35,000, and over 60,000 for the next |

So that mail waits for a round of the slow hub, and a stalled disk is as bad as an absent hub. That is the [known limit](bugs/7.11-groups-wait-for-absent-hubs.md). A rotation during an outage of the home hub still returns unwitnessed.

## Starved machines

All of this was read.

| Change | Judgement |
|---|---|
| Nodes verify counters at a join | The same counters return, unless their sender forges a higher one. It could have withheld them. |
| Spare followers get batches once a second | A confirmation still needs a majority, and an overdue one sends to all. But a second of reports now waits in the 16 MiB of recent batches, instead of a quarter. At 50,000 reports a second that is half, and a follower beyond it needs a copy. **Not fixed:** the delay should also end at a byte count. |
| No acknowledgement for `Counters` and a standby's `Watch` | A dead standby link is noticed at its next keepalive, up to 5 s later. Nothing waits for that link. |
| Keepalives every 3 minutes | A frame on a dead link stalls it as soon as before. A link can be dead unnoticed for three times as long, so more first messages pay that second. Broadcast neighbors keep 5 s. |

| Commit | Is its test lighter? |
|---|---|
| `fb00ac46` | No. It follows the new rule, adds the case of one overdue confirmation, and adds a test for a paused follower. |
| `9a084c65` | No. The test is an expected failure, and the change keeps it failing. |
| `d8ea20cc` | **Yes.** The scenario dropped the one peer with three starved cosigners. No majority avoids those, but its bound of 150 ms now says nothing about such a group. |
| `6c249063` | No. The fixture waits 10 ms before the tests begin, and no assertion changed. |
| `545b7a1b` | It is stricter: it can only remove a cause. Its allowance is summed over all of a node's rollbacks, so one restore can use another's. |

## A large group

| Change | Result |
|---|---|
| An emergency rotation during a lost link is no recovery | **A copy with the secret that has attached meanwhile keeps the agent.** Reverted ([88.2](bugs/88.2-copy-wins-after-lost-link.md)). P3 and P4 held: if the copy has claimed mail, the next login forces a recovery. A restored node has started, and so never takes this path. |
| The window of lookups | **Held queries starved other first contacts.** Fixed ([88.3](bugs/88.3-held-lookups-starve-first-contact.md)). Under a lasting overload, a lookup that waits for 15 s still loses its turn. |
| Renewals in pages | Read: each is a whole round with its own exclusions, and a pass counts from its first. |
| Capacity hints | Read: they rank above failure domains and regions, so a hint can cost a group its spread. They rank below operators. |
