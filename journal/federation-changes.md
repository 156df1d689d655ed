# Changing groups without consensus

## Which file verifies an old notice

A notice lives for six hours and names a federation version.

| Option | Result |
|---|---|
| Every verifier keeps all recent versions | A new node and `zoweave resolve` have one file, and would have to fetch older ones, which nothing in the newer file authenticates. |
| A change invalidates the group's notices at once | Mail from offline senders is rejected at every change, and so is all traffic until the renewals arrive. |
| Each hub entry carries its former groups | Chosen. About 170 bytes per change, dropped at a later change once 12 hours have passed. |

Rounds name the version that last changed their group, not the latest version. Otherwise an address change anywhere
would abort every open round, and make every new notice unverifiable for nodes that are one version behind.

## When the next change may follow

Changing one cosigner keeps old write quorums and new read quorums intersecting. Changing two in a row does not: an
event signed by A, B and C has only one holder after B and C are replaced. Something must copy it in between.

| Option | Result |
|---|---|
| Wait a fixed time | Time proves nothing during a partition. |
| Make every cosigner `Recovering` at a change | Simplest, but a change while the home hub is down turns its next start into a cold start. |
| Cosigners copy from any one current member | A current cosigner has all that it signed, not all that the group signed. It may have missed the round. |
| Cosigners repeat the catch-up quorum while they keep signing | Chosen. `t` of them then hold every earlier event. |

Two mistakes came up while working through cases on paper, and both have tests now.

- The first draft made a transitioning cosigner hear from `r` others. With six hubs of which two are dead, removing the
  first leaves three live cosigners and a transitional `r` of 3, so the group never settled and the second could never
  be removed. A cosigner that has not restarted has lost nothing, so it counts itself.
- The first draft had the tool count caught-up cosigners when it publishes. In a group of two that changed long ago
  and has since lost a cosigner, that count is never reached again, which blocks the very change that repairs it.
  Settlement is now a replicated number.

## Who enforces the wait

Hubs cannot: one that is restored to version 1 must apply versions 2 to 9 in a row, and cannot tell that from a hasty
maintainer. So the tool does, from the hubs' reports. Maintainers can replace every cosigner anyway.

## Distribution

Pushing the file on every link would deliver it once per link. Hubs announce the version number, and each peer requests
the file once. A notice of a changed group can then arrive before the file, and its envelope is rejected and resent.

A version's date is fixed when it is planned, and collecting signatures can take days. By then the old group's latest
notices are "issued over `notice_ttl` after the date". Refusing to publish a late plan would send the maintainers round
again; instead the home hub renews exactly the notices that the version invalidates.

## The file on disk

A process first kept later versions only in its store. After the loss of that store it started from version 1, with old
addresses and without the newer hubs, and `peer_addresses` could not name one of those.

| Option | Result |
|---|---|
| A second file beside the secrets | It works with a read-only configuration, but commands that read `federation.json` still get version 1. |
| Replace `federation_file` | Chosen. The write is skipped if someone else has changed the file, and a failure is only logged. |

Two consequences showed only while writing it. An unknown name in `peer_addresses` had to become a warning, since the removal of that
hub would otherwise prevent the next start. And a hub that starts from version 5 with an empty store no longer fetches versions 2 to
4, so it cannot pass them to a node that was offline. That node now asks other hubs.

## Locations

Putting the region into each hub's entry would have changed the signed encoding of every existing file. A separate map,
signed only if it has an entry, leaves those valid. A group gets one near cosigner, not two: with three of its six members in
one region, the loss of that region would leave no majority for a view change.
