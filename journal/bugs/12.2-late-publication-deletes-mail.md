# 12.2 A cosigner change that is published long after its planning deletes waiting mail

State: fixed

## Found by

An independent model that tested the operator's tools.

## Symptom

After a signing round of 7 hours, each waiting message from the changed group was rejected and deleted. If the group's home hub
was down, nobody accepted its agents any more.

## Cause

The former group counts as replaced at the plan's date, so its current notices become invalid. The node renewed only expired
notices, and `publish` ignored the plan's age.

## Fix

The node renews such a notice too, and leaves the mail at the hub until it can. Only the home hub can issue new notices, so
`publish` refuses a plan that is older than the default `notice_ttl` while a changed group's home hub is not running. Counting
from the time at which a node learns of the version would instead let former cosigners sign for any node that was offline.

## Tests

`crates/sim/tests/scripted/messaging/offline_senders.rs`: `notice_that_a_late_publication_invalidates_is_renewed`.
`tests/regressions/test_late_publication.py`.

## Cost

A late plan waits for the home hub, or is planned again. `publish` does not know a shorter configured `notice_ttl`; with one, the
group's mail waits for its home hub.

## Failed attempts and wrong guesses

`publish` first compared the plan's date with its own clock, which missed a maintainer's clock that is behind. It uses the hubs' median.
It also required every member to report agents, although a round needs only some of them.
