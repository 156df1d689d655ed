# Health is whether rounds complete

## Problem

With three cosigners stopped and one of them started again, the console said "Rounds still complete" while a rotation timed
out. With the hub's clock ten minutes behind, it said "Healthy". Four places each had their own definition: the status
counted open links, the console interpreted the status, `doctor` counted its own dials, and the alert counted links again.
A recovering cosigner accepts a link and signs nothing, and so does one that rejects the proposal's time.

Every quantile in Prometheus was also NaN. The last bucket's bound was `f64::MAX`, and the library writes `+Inf` only for
infinity.

## Why no test found either

- The health tests only killed cosigners, for which a link and a signature are the same thing. None compared the verdict
  with a rotation. One `doctor` test even asserted the wrong answer: a working quorum with two skewed cosigners of three.
- The simulator, the lab and the audit check promises and alerts with a cause. None asked whether a status was true.
- The rule tests fed promtool invented series, which had the `+Inf` bucket. `promtool check metrics` passed without it.

Now the simulator and the real-process tests require the verdict to predict a rotation, and a real Prometheus must
activate every rule and fill every panel.

## Options for the signal

| Option | Result |
|---|---|
| Open links, plus each cosigner's reported state and clock offset | Rejected by argument. It predicts a signature from its known preconditions, so each new precondition is a new wrong answer. The offset is also measured only when a link opens. |
| Only real rounds | An idle hub has none, and the operator needs to know before the emergency rotation. Kept as a second condition. |
| A test round for each status request | No idle cost. But the answer is stale, or the request waits for the timeout while a cosigner is paused, and `hub status --wait` and the lab poll that route. |
| An empty round every 2 s while idle | Chosen. It takes the real path through each cosigner and writes nothing. It costs a hub with five cosigners 1.6 KB/s, whatever the federation's size. |

An empty round needs no confirmations between cosigners, so broken paths among them show only when a real round waits.
The simulator checks once a minute, because its runs cover days.

## Wrong guesses

- I expected test rounds to change nothing else. A removed hub then never learned of its removal: it proposed a round as
  soon as a link opened, and its former cosigners closed the link before its request for the next version arrived. A busy
  hub could have met the same fault before. A hub now sends an unlisted hub its next version at the hello.
- The first plan for finding a hub that runs twice compared start numbers. Only the older process would have noticed, and
  a clock step could have faked it. Cosigners instead see test rounds from two process ids in three intervals, which a
  dead process's last frames cannot cause. The hub believes two cosigners, so one dishonest hub causes no alert.

## Slow messages

The sender's node knows the hop from its probes, but not why a hub is unreachable. `doctor` therefore dials that hub
itself, and reads the round report that anyone may request. That separates down, paused, cut off and without a quorum.
Series per peer exist only while mail waits for that peer, so 1,000 idle hubs export none.

## Alerts

One cloned node with 61 agents raised 122 alerts. Merging them at the source would lose the list of agents, which the
webhook's readers need. A stored summary would need a migration and a second write per alert. The admin server instead
groups the stored alerts at the first request, and then reads only the new ones.
