# Known issues

These are all the open and partly fixed [bugs](README.md), worst first. They are exceptions to the [guarantees](../../docs/guarantees.md),
which name the cases that [no protocol can avoid](../../docs/guarantees.md#what-no-protocol-can-do).

## A revoked key, token or sender is accepted, or an identity is damaged

- [4.9](4.9-key-logs-after-rollback-in-place.md) A revoked key gets a notice if all its rotation's signers are rolled back in place and no reachable hub or peer has evidence of it.
- [4.4](4.4-group-restore-revives-revoked-key.md) If a node is restored empty and its restored group forgot all its agents, creating one of those names again yields its first key, even a revoked one.
- [4.5](4.5-cosigner-restore-loses-rotation.md) With two hubs, an emergency rotation made while the home hub is away is lost if the other hub is restored before it or the owner returns.
- [4.6](4.6-old-federation-file.md) Hubs that return with an old federation file can cosign a revoked key if they and the home hub missed two changes of its group, which takes `--skip-group-checks`, or one change if the rotation timed out unconfirmed.
- [4.8](4.8-shown-rotation-lost.md) If the holders of an unconfirmed rotation are restored or away, its group signs the old key until the owner or a peer that saw it connects.
- [34.1](34.1-returning-hub-signs-revoked-key.md) A hub that is added again with other cosigners can sign a revoked key if its former cosigners all lost the revocation, or no hub has the federation version that lists them.
- [1.12](1.12-delivery-before-merge.md) A recipient gets mail under a revoked key, until its notice expires, if its hub lost the rotation and the hubs that it reaches have neither that nor a later rollback counter, or two thirds of them lack it.
- [57.2](57.2-first-message-sealed-for-revoked-key.md) For up to 5 s after a partition, a first message to a popular agent can be sealed for a key that was revoked behind it.
- [7.14](7.14-dishonest-hub-or-flood.md) Peers accept a revoked key until its notice expires after a flood from the agent's own node or hub, or at a first contact if their own hub hides the rotation.
- [7.14](7.14-dishonest-hub-or-flood.md) A revoked key gets a notice if a dishonest cosigner hides a rotation that two others lack from a restored home hub, or if the home hub is dishonest and one cosigner is too or two are restored.
- [3.6](3.6-restore-revives-access.md) After a whole directory's restore, a revoked default token works until the node reaches its group; for keys, rules and dead letters only if that takes over 3 s. A rollback in place loses later blocks if an emergency rotation precedes that contact.
- [34.4](34.4-token-revoked-before-upgrade-returns.md) An older directory revives a default token that 0.1 replaced, and also a revoked named token if it is restored before the upgrade.
- [29.9](29.9-replaced-secret-starts-generation.md) After a directory's restore, the holder of a replaced secret can lift blocks if 0.2 replaced it and the upgraded node never had its secret.
- [93.4](93.4-unconfirmed-revocation-lets-thief-lift-block.md) A thief of a node's whole directory can lift a block if the node changes its access key, no hub stores that change, and its directory is then restored.
- [29.5](29.5-upgrade-applies-revoked-copys-rules.md) The upgrade from 0.2 applies the access rules of a revoked copy if the node's secret is off its host, or if the node is restored or recovers first.
- [29.11](29.11-former-lists-fill-access-quota.md) About 80 emergency rotations with 100,000 rules fill the hub's quota. Later blocks then stay unconfirmed, so a directory's restore lifts them.
- [1.8](1.8-retired-agent-returns.md) `move --without-old-hub` forks an abandoned agent's log if its node's whole directory and all former cosigners were restored to before two rotations.
- [13.4](13.4-second-identity-after-move.md) After a restore to before a move that most of the old group has lost too, creating a later agent's name yields a second identity.
- [22.6](22.6-restore-accepts-foreign-snapshot.md) `restore` accepts another hub's snapshot without `backup.json` if 0.1 or 0.2 wrote it.
- [39.4](39.4-emptied-node-lacks-frozen-agent.md) A restored node does not regain a frozen agent if its home hub was restored too, and both backups lack that agent.
- [7.14](7.14-dishonest-hub-or-flood.md) After a flood from an agent's own node or hub, evidence of its duplicity reaches only its group.

## Work runs twice, continues after its end, or is incomplete

- [4.9](4.9-session-log-of-a-rolled-back-majority.md) A handler can run twice if its node is restored while a majority of its group is rolled back in place, and no running node of those hubs has a later counter.
- [70.1](70.1-partly-marked-rollback-runs-twice.md) The same can happen if only some of that majority are rolled back in place, and the others are restored with `hub restore`. Release 0.3 noticed more of these cases.
- [96.6](96.6-later-backup-repeats-sub-agents-message.md) A sub-agent's running handler can run again if its node is restored to before that sub-agent, and then to its latest state.
- [87.9](87.9-owner-repeats-post-to-restored-reader.md) A channel's dishonest owner can repeat a post to a member whose node has lost it in a restore.
- [7.14](7.14-dishonest-hub-or-flood.md) A handler runs twice if a dishonest hub hides its node's restore, and a hub together with a thief can report a false `delivered`.
- [4.13](4.13-memory-snapshot.md) A message is offered again if a memory snapshot of its node resumes, unless its clocks show a gap of over 30 s.
- [26.3](26.3-restore-revives-earlier-outcome.md) A query without `send_id` can get the outcome of another message with its idempotency key, after an undetected rollback in place or two restores.
- [35.2](35.2-restore-revives-earlier-task-result.md) After a restore, a query by a task's id without `request_send_id` can return the result of an earlier task with the same idempotency key.
- [35.3](35.3-repeated-a2a-message-revives-task.md) An A2A task can continue after a restore if its agent has reused its id within `--timeout`, `connect` has restarted, and its client repeats the first message. It also shows as unfinished if the connector's node was restored to before it.
- [39.3](39.3-restore-loses-untransmitted-messages.md) A node's restore loses the contacts and the untransmitted messages and task requests since its backup, with no alert if it lost nothing else.
- [39.2](39.2-other-backup-breaks-order.md) A message that only a clone, another backup or a hub holds can arrive after later ones, even if it was reported as `sender_restored`.
- [30.10](30.10-answer-leaves-question-open.md) After a worker withdraws a received question, an answer without `reply_to` or `read_range` reaches it, but the task keeps showing the next question as open.
- [14.1](14.1-upgraded-retry-runs-twice.md) A restored sender's retry runs twice if it was sealed before the upgrade to 0.3, waited at a hub, and arrives after the first expiry.
- [2.12](2.12-fast-clock-runs-twice.md) A message that 0.1, or a store of 0.2 from its creation on, accepted under a clock days ahead runs twice if its sender is restored in the week before the wrong expiry.
- [6.7](6.7-a2a-task-continues-after-restore.md) An A2A task continues if both nodes are restored and both gateways restart, or if the restore follows `--timeout` or 16,384 later tasks.
- [20.1](20.1-late-handler-completes-next-task.md) A late update without `request_send_id`, from a worker that has settled its request or lost its lease, applies to the next task that reuses its idempotency key.
- [5.2](5.2-canceled-task-starts.md) A canceled task starts if its cancellation is still in transit, or waits behind a full inbox.
- [34.5](34.5-failover-hides-cancellation.md) A canceled task starts if the worker's hub crashes with the cancellation in its mailbox, and the worker returns while the requester is offline.
- [5.15](5.15-late-outcomes-and-deadlines.md) Under a requester's fast clock, a request that waited in a mailbox can start after its timeout, and a claimed task outlasts its timeout by its node's downtime.
- [5.16](5.16-update-leaves-stream-order.md) A task's update overtakes earlier messages if its owner is busy, and is overtaken if its owner does not poll.

## Messages or tasks fail needlessly

- [95.2](95.2-detached-revocation-ends-tasks.md) An agent that revokes a delegation while it is not attached, as just after its hub's crash, ends its own open tasks.
- [87.4](87.4-former-key-ends-delegations.md) A thief of an agent's former signing key can end the delegations that the agent issued before that key.
- [7.13](7.13-unoffered-claims-fail.md) A node's restore fails the claims of its last round trip as `outcome_unknown`, although no handler saw them.
- [70.3](70.3-late-counter-discards-later-log.md) After a majority's restore, a running node that reconnected late can make the home hub's next restart discard the session log again.
- [70.4](70.4-retry-matches-expired-import.md) After restores of both nodes, a `retry` fails as `outcome_unknown` if it reuses the expired key of a message that its recipient has lost.
- [96.2](96.2-second-start-repeats-restore.md) A hub that was rolled back in place, and crashes before its own group has answered, counts as restored again at its next start.
- [96.3](96.3-forged-counter-discards-log.md) A cosigner that hides its rollback counter counts as restored, so one restore fewer discards the session log.
- [57.3](57.3-cosigners-restore-fails-crashed-nodes-mail.md) A crashed node's waiting mail fails if a majority of its group is restored while the primary restarts or is among them, even with the backup's disk intact.
- [34.7](34.7-restore-at-upgrade-fails-mail.md) If a node of 0.1 is restored before its first start with 0.3, the waiting mail of each agent that acted after the backup fails as `outcome_unknown`.
- [73.6](73.6-stopped-node-depends-on-session-log.md) A stopped node's waiting mail fails if a majority of its group is wiped in turn, each hub before the previous one is ready.
- [10.10](10.10-restore-fails-released-messages.md) A restore fails a released message as `outcome_unknown` after its ninth release, a release by an agent that did not attach again, or one beyond 1,024 per agent.
- [2.7](2.7-restore-fails-waiting-mail.md) The restore of an agent with over 32,768 claims can fail waiting mail if those came from over 32,768 streams, or were out of order in theirs.
- [14.8](14.8-restore-fails-long-lived-message.md) A restore can fail an untransmitted message of about 7 days that was accepted before any hub contact, if its agent had another such message or a missing or full entry.
- [2.11](2.11-earlier-recovery-fails-new-mail.md) For 7 days after a sender's recovery, its new messages with `retry` fail if their recipient has recovered with a missing or full entry.
- [2.11](2.11-earlier-recovery-fails-new-mail.md) A message to an agent that recovered without an entry also fails if its sender pins an earlier key, or queued it without knowing of that recovery and recovered before transmitting it. A recovered requester's new task with `retry` can fail as `restored`.
- [33.6](33.6-expired-import-fails-retry.md) For 7 days after a sender's recovery, its `retry` with an expired idempotency key fails as `outcome_unknown` if a recovered recipient has lost that key's delivery record.
- [2.12](2.12-fast-clock-runs-twice.md) A message accepted under a clock days ahead fails as `restored` if its sender is restored to before the clock's correction.
- [42.4](42.4-shared-clock-correction-expires-request.md) If the slow clocks of a node and its hub are both corrected at the node's restart, a waiting task fails early by that correction.
- [19.3](19.3-recovery-fails-untransmitted-messages.md) If an agent recovers without an entry, or after 32,768 markers, its untransmitted messages from before a restore or crash fail as `sender_restored`.
- [19.2](19.2-delayed-retry-fails.md) A recovered sender's `retry` can fail as `sender_restored` if it is in transit for over `max_clock_skew`, or repeats a finished message of 0.1 or 0.2.
- [5.10](5.10-silent-connection-loses-lease.md) A Python handler that holds the GIL for longer than its lease ends as `outcome_unknown`.
- [11.8](11.8-stale-attempt-ends-task.md) A former HTTP worker that omits `attempt` can complete a redelivered task, or fail it after its successor's acknowledgement.
- [13.9](13.9-rotation-discards-receipts.md) An offline sender gets `expired` if the recipient rotates and stays stopped, and the message had failed there, the recipient has over 4,096 finished messages, or it stopped during the rotation or on a very slow link.
- [16.4](16.4-mcp-server-takes-other-reply.md) An MCP server that starts while another has lost its connection to the node can take that one's reply.

## Work stalls, or resources run out

- [7.11](7.11-groups-wait-for-absent-hubs.md) Mail waits for an absent hub if three other hubs of its group restart together, its agent rotates, or an agent logs in among 2 or 3 hubs.
- [7.11](7.11-groups-wait-for-absent-hubs.md) Agents stop after 5 to 6 h without their home hub, unless their node has a [fallback invitation](../../docs/runbooks/survive-a-lost-hub.md) and its secret, and a new or emptied node waits for it.
- [89.1](89.1-agents-stay-at-lost-hub.md) Even then sub-agents stop, and so does a creation that no acting primary has accepted.
- [7.11](7.11-groups-wait-for-absent-hubs.md) A group waits for an absent cosigner if two others restart among five hubs, and for a former one if most of it restarts during a change.
- [34.9](34.9-upgrade-waits-for-absent-hub.md) After an upgrade from 0.1 or 0.2, or an unscheduled one from 0.3, no agent of a group attaches until all its members have run the new release.
- [34.6](34.6-envelopes-wait-for-removed-hub.md) If an agent moves only after `--abandon-agents` removed its hub, the mail that other hubs store for it waits for its sender.
- [40.1](40.1-emptied-node-blocks-new-agents.md) If its group was ever restored, an emptied node whose agents have all retired or moved attaches no new agent without `--lost-rotations`.
- [33.4](33.4-conflicting-send-blocks-successor.md) If a restored sender reuses an idempotency key whose message is unfinished or expires later, the stream's later mail waits until both nodes are online.
- [28.2](28.2-update-waits-behind-refused-message.md) On a full disk, a task's update waits behind a message of over 16 KiB, or behind more than 1 MiB of smaller ones.
- [6.9](6.9-a2a-stop-leaks-slots.md) A killed `a2a connect`'s streams keep their slots at `expose` until they end or time out, unless it restarts at the same address.
- [7.14](7.14-dishonest-hub-or-flood.md) An invitation can slow its hub with forwarded envelopes, and a flood can deny lookups to unauthenticated clients.
- [7.14](7.14-dishonest-hub-or-flood.md) A dishonest hub can keep a node with over 10,000 active pins from connecting, or make a member store two million session log entries.
- [3.14](3.14-expired-message-blocks-stream.md) If seven or more pending messages have ever earlier expiries, a stream can wait for its offline sender between two of those expiries.
- [7.14](7.14-dishonest-hub-or-flood.md) A group gets no notices once a flood has filled its quota at cosigners with less space than its home hub, and stalls while a member disturbs its views.
- [47.1](47.1-refused-stream-saturates-link.md) With slow links and disks of a few MiB, a stuck stream can delay another by seconds, or drain at a few messages a minute.
- [70.2](70.2-withheld-claim-blocks-reused-key.md) A restored sender's message can wait until it expires if it reuses the key of a lost one that its recipient had claimed just before a restart.
- [96.4](96.4-recently-restored-cosigner-joins.md) A cosigner that joins a group within `max_clock_skew` of its restore counts as restored there, which can withhold its agents until they log in.
- [72.8](72.8-small-files-exceed-quota.md) Files of up to 256 KiB that a handler does not save exceed `file_quota` for 10 minutes.
- [93.5](93.5-missing-body-blocks-stream.md) A restored sender's new mail waits 60 s if a restore of a hub or of the recipient has erased the only body of an earlier message in its stream.
- [93.3](93.3-hub-misuses-aggregation.md) Among more than 129 hubs, a dishonest one can delay a revocation by over a second, and have 1.4 GiB stored beyond its quota.
- [94.1](94.1-slow-peer-fills-first-hop-window.md) After its own hub has stalled for 1.5 s, a node's flood over a slow link can delay its other mail by seconds.
- [73.5](73.5-congestion-window-holds-mail.md) Mail for hundreds of agents of a paused node delays other mail to that hub by a second.
- [58.5](58.5-unread-tasks-block-the-read-one.md) A requester that reads its tasks one at a time stalls if one worker has more unread tasks with 1 MiB of output than its share of the inbox holds: about 8,000, or one for each 5 MiB of free disk.
- [87.6](87.6-sub-agents-use-up-the-share.md) Retired sub-agents use their invitation's share at the hubs for ever, so a node that has created enough of them can create no agent. An agent's token can create only as many as its operator allows.
- [87.5](87.5-mail-waits-for-lost-sub-agent.md) Mail for a sub-agent that its node lost in a restore waits until it expires.
- [7.15](7.15-node-disk-grows.md) A node's disk grows with every new peer and every rotation of a peer.

## A report is wrong

- [8.6](8.6-export-without-receipts.md) `log verify` rejects the exported log of an agent whose hub was removed before it gave its receipts.
- [38.1](38.1-slow-clock-delays-expiry.md) A node that starts with a slow clock reports an expiry late, by up to the smaller of its downtime and the clock's error.
- [96.7](96.7-checker-rejects-stated-limits.md) The simulator fails about one seed in 10,000 whose run stays within the stated limits.
- [96.10](96.10-early-alert-of-lost-hub.md) A link to the home hub that lasts under 5 s may not restart the 2 h after which that hub counts as lost.
