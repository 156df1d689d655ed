# Bugs

Each file has a bug's symptom, cause, fix, tests and cost. Two files with one id cover different
components. `scripts/check_bug_index.py --write` generates this page. The
[known issues](known-issues.md) rank the unfixed bugs.

## Open

- [7.11](7.11-groups-wait-for-absent-hubs.md) Groups wait for an absent hub
- [7.13](7.13-unoffered-claims-fail.md) A restore fails claims that no handler saw
- [7.15](7.15-node-disk-grows.md) A node's disk grows without bound
- [19.2](19.2-delayed-retry-fails.md) A recovered sender's delayed retry fails
- [34.5](34.5-failover-hides-cancellation.md) A canceled task starts after a failover
- [34.7](34.7-restore-at-upgrade-fails-mail.md) A restore during the upgrade from 0.1 fails the waiting mail
- [34.9](34.9-upgrade-waits-for-absent-hub.md) The upgrade from 0.2 stops all groups while one of six hubs is down
- [38.1](38.1-slow-clock-delays-expiry.md) A node that starts with a slow clock reports an expiry late
- [39.2](39.2-other-backup-breaks-order.md) A message from another backup arrives after later ones
- [39.3](39.3-restore-loses-untransmitted-messages.md) A restore loses untransmitted messages and contacts without an alert
- [39.4](39.4-emptied-node-lacks-frozen-agent.md) An emptied node does not regain a frozen agent after its hub's restore
- [40.1](40.1-emptied-node-blocks-new-agents.md) An emptied node blocks new agents after any earlier restore of its group
- [42.4](42.4-shared-clock-correction-expires-request.md) The correction of a host's slow clock expires a live request
- [57.3](57.3-cosigners-restore-fails-crashed-nodes-mail.md) The restore of four cosigners fails the waiting mail of a node that only crashed
- [70.1](70.1-partly-marked-rollback-runs-twice.md) A majority that is partly restored and partly rolled back in place hides a node's rollback
- [70.2](70.2-withheld-claim-blocks-reused-key.md) A stored claim under a revoked key blocks the next message with its id
- [70.4](70.4-retry-matches-expired-import.md) A retry with a reused key fails on the imported claim of an expired message
- [72.8](72.8-small-files-exceed-quota.md) Files of up to 256 KiB exceed `file_quota`
- [73.6](73.6-stopped-node-depends-on-session-log.md) A stopped node recovers if a majority is wiped faster than it copies the session log
- [87.4](87.4-former-key-ends-delegations.md) A former signing key can end an agent's delegations
- [87.5](87.5-mail-waits-for-lost-sub-agent.md) Mail for a sub-agent that a restore has lost waits until it expires
- [87.9](87.9-owner-repeats-post-to-restored-reader.md) A channel's owner can repeat a post to a restored reader
- [89.1](89.1-agents-stay-at-lost-hub.md) Sub-agents and waiting creations stay at a lost hub
- [93.5](93.5-missing-body-blocks-stream.md) A missing body blocks its stream's new mail for 60 s
- [94.1](94.1-slow-peer-fills-first-hop-window.md) A slow peer fills the window of a node's whole link
- [95.2](95.2-detached-revocation-ends-tasks.md) A delegation's revocation ends the tasks of a delegator that is not attached
- [96.2](96.2-second-start-repeats-restore.md) A hub that crashes just after its restore counts as restored again
- [96.3](96.3-forged-counter-discards-log.md) A cosigner that hides its counter makes one restore count as a majority's
- [96.4](96.4-recently-restored-cosigner-joins.md) A cosigner that joins a group soon after its restore counts as restored there
- [96.6](96.6-later-backup-repeats-sub-agents-message.md) A second restore, to a later backup, repeats a lost sub-agent's message
- [96.7](96.7-checker-rejects-stated-limits.md) The simulator fails some runs that stay within the stated limits
- [96.10](96.10-early-alert-of-lost-hub.md) A brief link does not restart a hub's outage

## Partly fixed

- [1.8](1.8-retired-agent-returns.md) A retired agent of a removed hub returns on a conflicting log
- [1.12](1.12-delivery-before-merge.md) A restored hub delivers before it has merged the broadcast
- [2.7](2.7-restore-fails-waiting-mail.md) A busy agent's restore fails its waiting mail
- [2.11](2.11-earlier-recovery-fails-new-mail.md) After an earlier recovery, a crash or a retry fails new messages and tasks
- [2.12](2.12-fast-clock-runs-twice.md) A message from a clock that was days ahead runs twice
- [3.6](3.6-restore-revives-access.md) Revoked tokens and blocked senders work again after a directory's restore
- [3.14](3.14-expired-message-blocks-stream.md) An expired message blocks its stream while its sender is offline
- [4.4](4.4-group-restore-revives-revoked-key.md) A restore of a whole group revives a revoked key
- [4.5](4.5-cosigner-restore-loses-rotation.md) A restore of three cosigners loses a rotation that the home hub missed
- [4.6](4.6-old-federation-file.md) Hubs with an old federation file sign an old tip
- [4.8](4.8-shown-rotation-lost.md) A partitioned hub confirms a rotation and loses it
- [4.9](4.9-key-logs-after-rollback-in-place.md) A rollback in place of all signers revives a revoked key
- [4.9](4.9-session-log-of-a-rolled-back-majority.md) A node and a majority of its group are rolled back in place (session log)
- [4.13](4.13-memory-snapshot.md) A memory snapshot is not detected unless its clocks show the gap
- [5.2](5.2-canceled-task-starts.md) A task that was canceled while its worker was down starts
- [5.10](5.10-silent-connection-loses-lease.md) A silently dropped connection loses a live worker's lease
- [5.15](5.15-late-outcomes-and-deadlines.md) Outcomes and deadlines are late
- [5.16](5.16-update-leaves-stream-order.md) A task's update leaves its stream's order
- [6.7](6.7-a2a-task-continues-after-restore.md) An A2A task continues after a restore
- [6.9](6.9-a2a-stop-leaks-slots.md) Restarting `connect` leaks the slots of `expose`, and stopping `expose` stalls calls
- [7.14](7.14-dishonest-hub-or-flood.md) One dishonest hub or one flood can hide facts and block work
- [8.6](8.6-export-without-receipts.md) An exported log is invalid, and an alias of a removed hub is unreachable
- [10.10](10.10-restore-fails-released-messages.md) A restore fails messages that were released before the backup
- [11.8](11.8-stale-attempt-ends-task.md) A worker that lost its task to a redelivery can end it
- [13.4](13.4-second-identity-after-move.md) A directory from before a move creates a second identity
- [13.9](13.9-rotation-discards-receipts.md) A rotation and a clean stop discard receipts
- [14.1](14.1-upgraded-retry-runs-twice.md) A timely retry that waits during the upgrade runs twice
- [14.8](14.8-restore-fails-long-lived-message.md) A restore fails a 7-day message although all clocks agree
- [16.4](16.4-mcp-server-takes-other-reply.md) A second MCP server takes the reply of a running `send_request`
- [19.3](19.3-recovery-fails-untransmitted-messages.md) A recovery without a complete entry fails untransmitted messages
- [20.1](20.1-late-handler-completes-next-task.md) A late handler completes the next task with the same key
- [22.6](22.6-restore-accepts-foreign-snapshot.md) `restore` accepts the snapshot of another hub or kind of process
- [26.3](26.3-restore-revives-earlier-outcome.md) A restore gives a reused key the outcome of its earlier message
- [28.2](28.2-update-waits-behind-refused-message.md) On a full disk, a task's update waits behind a refused message
- [29.5](29.5-upgrade-applies-revoked-copys-rules.md) The upgrade applies the rules of a copy that 0.2 revoked
- [29.9](29.9-replaced-secret-starts-generation.md) The holder of a replaced secret lifts a restored node's blocks
- [29.11](29.11-former-lists-fill-access-quota.md) Former access lists fill the hub's quota, and later revocations reach no hub
- [30.10](30.10-answer-leaves-question-open.md) An answer goes to an obsolete question, and the task keeps showing the open one
- [33.4](33.4-conflicting-send-blocks-successor.md) A restored sender's conflicting send blocks its stream while that sender is offline
- [33.6](33.6-expired-import-fails-retry.md) An expired imported claim fails a new message with `retry`
- [34.1](34.1-returning-hub-signs-revoked-key.md) A hub that is added again signs a revoked key
- [34.4](34.4-token-revoked-before-upgrade-returns.md) A token that 0.1 revoked works again after a directory's restore
- [34.6](34.6-envelopes-wait-for-removed-hub.md) Envelopes wait for a removed hub, and block their holder's removal
- [35.2](35.2-restore-revives-earlier-task-result.md) After a restore, a task shows the result of an earlier task with its key
- [35.3](35.3-repeated-a2a-message-revives-task.md) A repeated A2A message revives a task that a restore has failed
- [47.1](47.1-refused-stream-saturates-link.md) A refused stream saturates a slow link
- [57.2](57.2-first-message-sealed-for-revoked-key.md) A first message to a popular agent is sealed for a revoked key
- [58.5](58.5-unread-tasks-block-the-read-one.md) Unread tasks block the task that is being read
- [70.3](70.3-late-counter-discards-later-log.md) A counter that a running node returned too late discards the log at a later restart
- [73.5](73.5-congestion-window-holds-mail.md) A congestion window holds mail back for one node's fault
- [87.6](87.6-sub-agents-use-up-the-share.md) Retired sub-agents use up their invitation's share for ever
- [93.3](93.3-hub-misuses-aggregation.md) A dishonest hub misuses aggregation
- [93.4](93.4-unconfirmed-revocation-lets-thief-lift-block.md) A thief lifts a block in a former list whose revocation the restored node does not find

## Fixed

- [1.1](1.1-revocation-skips-later-agents.md) A revocation of all agents skips those that are newer than the backup
- [1.2](1.2-restore-reverts-secret.md) A restore repeats a replacement of the secret, or a move, that was since superseded
- [1.3](1.3-pending-rotation-dropped.md) An emergency rotation that timed out is dropped
- [1.4](1.4-stored-mail-trusts-old-pin.md) Stored mail is offered under a revoked key after a long stop or a restore
- [1.5](1.5-stored-claim-skips-key-check.md) A stored claim is first offered under a revoked key
- [1.6](1.6-copies-alternate-in-failover.md) Two copies alternate, and fork their logs, while the home hub is down
- [1.7](1.7-forced-move-forks-after-rebuild.md) A forced move on a rebuilt node forks every log
- [1.9](1.9-second-identity-after-restore.md) A node that is restored without its home hub creates a second identity for a later agent
- [1.10](1.10-export-removes-newer-secret.md) `export-secret --remove` deletes a secret that it has not exported
- [1.11](1.11-watch-list-at-removed-hub.md) A node keeps its watch list at a removed hub
- [1.13](1.13-dead-letter-with-revoked-key.md) A retried dead letter is offered under a revoked key
- [1.14](1.14-other-nodes-backup-or-secret.md) A node takes in another node's backup or secret
- [2.1](2.1-reused-key-falsely-delivered.md) A new message with an expired key is delivered and never offered
- [2.2](2.2-canceled-message-sent-after-restore.md) A canceled message is processed after its sender's restore
- [2.3](2.3-timely-retry-runs-twice.md) A restored sender's timely retry runs twice
- [2.4](2.4-retry-after-message-ttl.md) A retry runs twice if its lifetime exceeds message_ttl
- [2.5](2.5-other-payload-falsely-delivered.md) A used key with another payload is delivered and never offered
- [2.6](2.6-retry-gets-expired-outcome.md) A new send with retry gets an expired message's outcome
- [2.8](2.8-reused-key-mixes-messages.md) A reused key gets another message's result, reply or position
- [2.9](2.9-reused-key-fails-after-restore.md) A reused key fails after the recipient's restore
- [2.10](2.10-read-result-reported-unprocessed.md) A result that was read fails as unprocessed
- [3.1](3.1-failed-sender-check-deletes-mail.md) A passing failure of the sender check deletes an offline sender's mail
- [3.2](3.2-move-strands-mailbox.md) A move leaves an offline sender's mail at the old hub
- [3.3](3.3-move-before-new-group-holds-log.md) A move is signed before the new group holds the log
- [3.4](3.4-close-strands-claims.md) A clean close fails messages that no handler saw
- [3.5](3.5-update-expires-before-deadline.md) A cancellation or a result expires before its task
- [3.7](3.7-revoked-token-in-open-calls.md) A revoked token's open poll claims mail, and its late body sends
- [3.8](3.8-invitation-revoked-during-failover.md) An invitation that is revoked while its hub is down keeps working
- [3.9](3.9-low-space-deletes-results.md) Briefly low disk space deletes all task results
- [3.10](3.10-quota-evicts-acknowledged-mail.md) The next hub's quota makes a hub delete acknowledged mail
- [3.11](3.11-read-error-fails-message.md) One read error deletes an intact message
- [3.12](3.12-upgrade-loses-task-result.md) The upgrade from 0.1 loses a result in the requester's inbox
- [3.13](3.13-receipt-overtakes-result.md) A receipt overtakes a task's result
- [3.15](3.15-live-lease-expires.md) A live consumer loses its lease
- [3.16](3.16-fast-clock-fails-mail.md) A clock that is ahead fails waiting mail, and later new mail
- [3.17](3.17-dead-letters-lost.md) Dead letters are not stored, lost or hidden
- [4.1](4.1-final-version-of-restored-hubs.md) Restored hubs vouch for a restored node
- [4.2](4.2-report-confirmed-before-its-counter.md) A report is confirmed before a rollback counter covers it
- [4.3](4.3-proposer-discards-the-session-log.md) Crashes with intact disks lose the session log
- [4.7](4.7-restore-that-loses-only-sends.md) A restore that loses only sends is not detected
- [4.10](4.10-forgotten-agent-is-unknown.md) An agent that its restored group forgot is `unknown`
- [4.11](4.11-mixed-store.md) Old segments open with a newer redo log
- [4.12](4.12-failing-simulator-seeds.md) A mail fence falls, and a false `unconfirmed` is raised
- [4.13](4.13-catch-up-rotation-not-republished.md) A rotation from a catch-up is never republished
- [5.1](5.1-malformed-id-stops-tracker.md) One malformed id disables an agent handle
- [5.3](5.3-long-outage-discards-result.md) A long outage discards a handler's result
- [5.4](5.4-closing-worker-rejects-input.md) A closing worker fails tasks that no handler saw
- [5.5](5.5-blocking-client-rejects-backlog.md) The blocking Python client rejects its backlog after the main thread returns
- [5.6](5.6-libraries-invent-outcome.md) The libraries report an ended task as `outcome_unknown` or `too_large`
- [5.7](5.7-task-updates-lost.md) A task's updates are lost or reordered
- [5.8](5.8-numbers-rounded.md) A handler gets another number than was sent
- [5.9](5.9-restore-stops-library-workers.md) Library workers stop after a restore that predates their agent
- [5.11](5.11-worker-stops-for-good.md) A worker stops for good
- [5.12](5.12-pool-reorders-messages.md) Messages are reordered after a crash, a release or a cancellation
- [5.13](5.13-answered-call-fails.md) An answered call is reported as failed
- [5.14](5.14-concurrency-exceeded.md) More handlers run than `concurrency` allows, and Python's `close` mishandles tasks
- [6.1](6.1-a2a-stream-loses-events.md) An A2A stream loses events and still ends as completed
- [6.1](6.1-libraries-skip-updates.md) A library's task completes with missing updates
- [6.2](6.2-a2a-completed-task-reported-failed.md) A completed A2A task is reported as failed
- [6.3](6.3-mcp-repeated-key.md) After an MCP restart and restores, a repeated key is processed twice
- [6.4](6.4-mcp-claims-replies-early.md) MCP claims replies early
- [6.5](6.5-mcp-acknowledges-unseen-messages.md) MCP acknowledges messages that its client never saw
- [6.6](6.6-a2a-many-headers.md) A peer's 25,000 headers abort `a2a expose`
- [6.8](6.8-a2a-wrong-failure-reports.md) An executed request is reported as not sent, and a subscriber's restore cancels a task
- [6.10](6.10-numbers-and-headers-altered.md) `ListTasks` and card details alter doubles, and non-ASCII headers are dropped
- [6.11](6.11-withdrawn-card-returns.md) A withdrawn card returns, and a search depends on letter case
- [7.1](7.1-restart-selects-wrong-invitation.md) After a move, a restart selects a revoked invitation, or loses one
- [7.2](7.2-node-never-ready-after-removal.md) After a move or a retirement, the node never becomes ready
- [7.3](7.3-publish-removes-hub-with-agents.md) `publish` removes a hub that has agents
- [7.4](7.4-lost-federation-versions.md) Restores lose federation versions, and an installed file is ignored
- [7.5](7.5-full-disk-cannot-drain.md) A node with a full disk cannot finish its accepted work
- [7.6](7.6-slow-links.md) A slow link never delivers a large message or confirms a settlement
- [7.7](7.7-one-stream-blocks-others.md) One stream blocks a sender's other mail
- [7.8](7.8-stalled-disk-exhausts-memory.md) A node's memory grows while its disk stalls
- [7.9](7.9-no-failover-after-cold-start.md) An agent has no failover until it logs in after a cold start
- [7.10](7.10-moves-redials-and-lookups-stall.md) Moves, redials and lookups stall beside a working path
- [7.12](7.12-failures-on-a-starved-machine.md) Messages and tasks fail on a starved machine
- [7.16](7.16-ipv6-address-with-ipv4-listener.md) An IPv6 `--address` gets an IPv4 listener
- [7.17](7.17-notice-ttl-without-lower-bound.md) `notice_ttl` has no lower bound
- [8.1](8.1-foreign-invitations-listed.md) Other hubs' standby links are listed as invitations that were not issued here
- [8.2](8.2-revoked-invitation-listed-as-valid.md) After a directory's restore, a revoked invitation is listed as valid
- [8.3](8.3-healthy-cosigners-blamed.md) A stalled rotation blames the healthy cosigners
- [8.4](8.4-mailbox-after-failover.md) A mailbox is misreported during and after a failover
- [8.5](8.5-metrics-alerts-and-timeout.md) Metrics fail, an alert is dropped, and a timeout is ignored
- [8.7](8.7-documents-contradict.md) The documents contradict each other
- [10.1](10.1-answered-retry-runs-twice.md) A retry that was answered in time runs twice
- [10.2](10.2-mailbox-receipt-overtakes-update.md) A mailbox's receipts overtake results and cancellations
- [10.3](10.3-stop-after-rotation-discards-mail.md) A rotation and then a clean stop discard mail that a hub had acknowledged
- [10.4](10.4-lost-response-strands-claim.md) One lost response stops a consumer that polls agents in turn
- [10.5](10.5-restore-blocks-offline-senders-mail.md) A restore blocks an offline sender's mail
- [10.6](10.6-new-agent-unknown-after-failover.md) Mail to an agent that was created during a failover fails as unknown
- [10.7](10.7-new-agent-cannot-leave-dead-hub.md) An agent that was created during a failover can neither move nor rotate
- [10.8](10.8-former-owner-fails-task.md) The former owner's death fails a transferred task
- [10.9](10.9-wrong-hub-fails-stream.md) One wrong address fails correctly addressed messages
- [10.11](10.11-dead-letter-deletion-removes-result.md) Deleting a dead letter deletes its task's result
- [10.12](10.12-short-pause-counts-against-lease.md) A node's short pause counts against a lease
- [10.13](10.13-waiting-settlement-loses-lease.md) A lease expires during its consumer's settlement call
- [10.14](10.14-retried-dead-letter-rejects-new-message.md) A retried dead letter fails a new message with its key
- [10.15](10.15-restore-revives-failed-message.md) A restore makes a dead letter of an unprocessed message
- [10.16](10.16-replacement-drops-retirement.md) A replacement of the secret discards a pending retirement or move
- [10.17](10.17-alias-shadows-new-agent.md) A new agent can take an alias's name
- [10.18](10.18-no-consumer-fails-early.md) `no_consumer` after 1 s instead of 10
- [10.19](10.19-ready-while-awaiting-notice.md) A node is ready although its agents await a notice
- [10.20](10.20-cancellation-depends-on-clocks.md) A cancellation withdraws nothing under clock skew
- [10.21](10.21-other-payload-format-falsely-delivered.md) A used key with another payload format or task state gets the first outcome
- [11.1](11.1-redelivered-task-gets-stale-answer.md) A redelivered task completes with swapped answers
- [11.2](11.2-redelivered-task-loses-input.md) A task's input is `delivered` unread, and lost in a redelivery
- [11.3](11.3-subtask-error-leaves-task-open.md) TypeScript swallows a handler's exception, and its task stays open
- [11.4](11.4-expose-stop-fails-unsent-calls.md) A clean stop of `a2a expose` fails calls that never reached the agent
- [11.5](11.5-queued-send-reported-unapplied.md) A queued send is reported as not applied
- [11.6](11.6-mcp-claims-beyond-limit.md) MCP claims messages beyond `limit`
- [11.9](11.9-invalid-address-stops-batcher.md) One Python send to a list hangs all later sends
- [11.11](11.11-a2a-timeout-ignored.md) `a2a connect` ignores `--timeout` while its node is down
- [11.12](11.12-receive-discards-binary-payload.md) `receive` acknowledges a binary payload without printing it
- [11.13](11.13-a2a-private-card-cached.md) A card that was fetched with an `X-A2A-*` credential is cached as public
- [11.14](11.14-a2a-disconnected-request-dropped.md) `a2a connect` drops a complete request whose client closes at once
- [11.15](11.15-done-callback-deadlocks.md) A blocking call in a done callback deadlocks the Python client
- [11.16](11.16-eager-tasks-strand-item.md) With eager tasks, Python never repeats a blocked item
- [11.17](11.17-requests-exhaust-descriptors.md) Concurrent requests by alias exhaust the file descriptors
- [11.18](11.18-gateway-logs-show-payloads.md) The gateways log payloads
- [11.19](11.19-list-queues-truncated.md) `list_queues` stops at 1,000 queues
- [11.20](11.20-stale-cards-fill-search.md) Retired agents' cards fill a search without words
- [11.21](11.21-mcp-parallel-reads.md) Parallel `read_inbox` calls exceed their wait
- [12.1](12.1-old-federation-file-deletes-mail.md) A node that was stopped during federation changes deletes its waiting mail
- [12.2](12.2-late-publication-deletes-mail.md) A cosigner change that is published long after its planning deletes waiting mail
- [12.3](12.3-replaced-primary-loses-mail.md) Replacing or removing an acting primary deletes its mailboxes
- [12.4](12.4-replaced-secret-revives-token.md) A restore from before a secret's replacement revives a revoked token
- [12.5](12.5-restore-fails-tasks-as-no-consumer.md) After a restore, new tasks fail as `no_consumer`
- [12.6](12.6-second-failover-without-alert.md) A second failover raises no alert
- [12.7](12.7-restore-in-failover-without-alert.md) No hub reports a node's restore during a failover
- [12.8](12.8-going-back-fails.md) An earlier release cannot start after "Going back"
- [12.9](12.9-upgraded-node-has-no-access-key.md) A node whose secret left the host under 0.1 never replicates its revocations
- [12.10](12.10-verify-accepts-damaged-manifest.md) `backup verify` accepts a damaged `backup.json`
- [12.11](12.11-removed-hub-is-ready.md) A removed hub reports that it is ready
- [12.12](12.12-killed-init-leaves-empty-secret.md) A killed `init` leaves an empty secret or a broken store
- [13.1](13.1-pending-claim-blocks-consumer.md) A stored claim whose sender has no notice stops a consumer
- [13.2](13.2-restored-hub-in-majority-delivers-nothing.md) A restored hub in the majority delivers nothing
- [13.3](13.3-replaced-secret-takes-name.md) A holder of the replaced secret displaces an agent at a restore
- [13.5](13.5-restore-before-move-revives-token.md) A directory from before a move revives a revoked token
- [13.6](13.6-failover-block-lost.md) A block from a failover does not hold after a restore
- [13.7](13.7-repeated-revocation-transmits-sends.md) Revoking a revived token again lets its sends go out
- [13.8](13.8-revoked-token-reads-and-cancels.md) After a known restore a revoked token reads results and cancels messages
- [13.10](13.10-restored-alias-shadows-agent.md) A restored alias shadows a regained agent
- [13.11](13.11-creation-at-refusing-hub.md) An agent is created at a hub that refuses the node, and a rotation warns falsely
- [14.2](14.2-upgraded-record-other-payload.md) After the upgrade, a retry with another payload is delivered and never offered
- [14.3](14.3-markers-fill-session-log.md) Markers fill the session log, so a restore fails unclaimed mail
- [14.4](14.4-stop-discards-withdrawal.md) A stop discards a withdrawal
- [14.5](14.5-detached-cancellation-undone.md) A restore undoes a cancellation that was made without a hub connection
- [14.6](14.6-release-after-restore.md) A release after a restore makes a dead letter
- [14.7](14.7-retry-rewrites-outcome.md) A retry rewrites `delivered` as `outcome_unknown`
- [14.9](14.9-upgrade-hides-claimed-result.md) The upgrade from 0.1 hides a claimed result
- [15.1](15.1-pending-change-among-lost-rotations.md) A pending change is signed among the lost rotations
- [15.2](15.2-forgotten-agent-runs-handler-twice.md) A handler runs twice for an agent that its restored group forgot
- [15.3](15.3-single-restore-stops-five-hubs.md) With one of five hubs down, one restore stops the other groups
- [15.4](15.4-init-with-existing-key.md) Hubs that are recreated with `hub init` revive a revoked key
- [15.5](15.5-offline-secret-after-group-restore.md) An agent created with an offline secret during a failover does not attach
- [15.6](15.6-acting-primary-without-own-group.md) An acting primary whose own group has no majority is not replaced
- [16.1](16.1-redelivery-discards-input.md) A redelivered task discards unread input as `delivered`
- [16.2](16.2-mcp-claim-blocks-after-restart.md) After a node's restart, an unacknowledged MCP message hides its sender's later mail
- [16.3](16.3-a2a-probe-cuts-live-streams.md) `a2a expose` cuts the streams of live clients while a call waits for a slot
- [16.5](16.5-a2a-mixed-releases.md) A 0.3 `connect` reports the streamed tasks of a 0.2 `expose` as failed
- [16.6](16.6-resumed-worker-skips-attempt.md) A task hangs if it returns to a paused worker after another worker's attempt
- [16.7](16.7-lease-thread-starts-late.md) A TypeScript worker loses its first lease if the renewal thread starts late
- [17.1](17.1-home-hub-drops-newer-copy.md) A home hub drops the former primary's newer copy
- [17.2](17.2-stale-copy-replaces-newer-copy.md) A returning home hub's stale copy replaces a newer one
- [17.3](17.3-stored-versions-are-not-archived.md) Earlier and regained federation versions are not archived
- [18.1](18.1-moved-agent-restricts-tokens.md) One agent in `conflict` restricts all named tokens after a restore
- [18.2](18.2-discovery-removes-new-alias.md) Regaining an agent removes an alias that was added after the restore
- [18.3](18.3-long-lived-cancellation-undone.md) A restore undoes the cancellation of a 7-day message
- [19.1](19.1-one-acceptance-releases-refused-backlog.md) One acceptance makes a hub retransmit a whole refused backlog
- [20.2](20.2-expired-cancellation-ends-next-task.md) An expired cancellation ends the next task with the same key
- [20.3](20.3-delivered-message-blocks-stream.md) After a rotation, a stream waits for a delivered message
- [20.4](20.4-failed-messages-block-stream.md) Nine messages that fail on arrival block their stream
- [20.5](20.5-restart-fails-running-claim.md) A restart makes a dead letter of a live consumer's claim
- [20.6](20.6-damaged-payload-reported-rejected.md) A damaged inbox payload is reported as rejected
- [21.1](21.1-late-cancellation-repeats-message.md) A late MCP cancellation makes the model process a message twice
- [21.2](21.2-answer-goes-to-unread-question.md) An answer from MCP or the command line goes to an unread question
- [21.3](21.3-late-reply-hides-mail.md) A late reply without a current notice hides all other mail from `read_inbox`
- [21.4](21.4-task-update-has-no-key.md) `task update` asks for a repetition that it cannot deduplicate
- [21.5](21.5-reused-a2a-task-id.md) A new A2A task with a reused id is reported as failed
- [21.6](21.6-offline-update-blocks-clients.md) Without a hub, MCP calls exceed 50 s and `task open --wait` ignores signals
- [21.7](21.7-read-hides-node-outage.md) `read_inbox` reports an empty inbox while the node is down
- [21.8](21.8-correction-answers-other-question.md) A redelivered attempt takes the correction of an earlier answer as its own answer
- [21.9](21.9-card-details-change.md) A card's details change without an error
- [21.10](21.10-a2a-call-fails-after-five-minutes.md) An A2A call fails after five minutes without its node
- [22.1](22.1-leaked-backup-changes-rules.md) A leaked backup changes the owner's access rules after an emergency rotation
- [22.2](22.2-restore-refuses-own-backup.md) `node restore` refuses a backup whose secret an earlier release replaced
- [22.3](22.3-empty-node-adopts-other-secret.md) After `restore --empty`, a wrong `--secret-file` takes over another node
- [22.4](22.4-empty-restore-forgets-former-keys.md) After `restore --empty`, a directory's restore revives a revoked token
- [22.5](22.5-old-directory-lifts-block.md) Restoring a directory of 0.1 lifts a later block
- [22.7](22.7-rebuilt-node-loses-name.md) A node that is rebuilt from its secret file gives a name to the replaced secret's holder
- [22.8](22.8-failed-reset-removes-token.md) After a failed `token --reset`, the node does not start
- [23.1](23.1-replies-exhaust-memory.md) Replies to one step's requests exhaust a hub's memory
- [23.2](23.2-removed-hub-keeps-tunnels.md) A removed hub keeps its tunnels and its tickets' links
- [23.3](23.3-unbounded-view-state.md) A dishonest member causes unbounded state and work in views
- [23.4](23.4-policy-stalls-cosigner.md) A large invitation policy stalls the cosigners
- [24.1](24.1-unseen-claims-of-revoked-key-block-later-mail.md) New claims behind a withheld one block their sender's later mail
- [24.2](24.2-checker-refuses-bound-after-majority-restore.md) The simulator refuses `--lost-rotations` after a restore of two of three hubs
- [24.3](24.3-reused-key-overwrites-pending-row.md) A reused key overwrites a pending row, and cuts its stream
- [24.4](24.4-open-poll-misses-unblocked-claims.md) An open poll does not get the claims of an unblocked sender
- [24.5](24.5-idle-time-counts-as-downtime.md) Idle time before a restart counts as downtime, and delays expiries
- [26.1](26.1-revoked-claims-block-later-mail.md) Stored claims under a revoked key block their sender's later mail
- [26.2](26.2-checker-rejects-group-restore-alert.md) The simulator's checker rejects a justified `cold_start` alert
- [27.1](27.1-rebuilt-node-waits-for-former-hub.md) A rebuilt node waits for a stopped hub that its agents have left
- [27.2](27.2-second-restore-loses-rotation-bound.md) A second restore loses the bound on lost rotations
- [28.1](28.1-fast-hub-clock-deletes-mail.md) A hub with a fast clock deletes acknowledged mail
- [28.3](28.3-refused-key-event-is-not-fetched-again.md) A key event that a full disk refused is not fetched again
- [28.4](28.4-slow-syncs-prevent-failover.md) With slow syncs, each acting primary resigns before it delivers
- [28.5](28.5-no-failover-from-wrong-clock.md) A home hub with a wrong clock keeps agents that it cannot attach
- [28.6](28.6-small-result-refused-in-reserve.md) A small result is refused once half of the reserve is used
- [28.7](28.7-refused-card-is-not-sent-again.md) A card that a full hub refused is not sent again
- [29.1](29.1-revoked-copy-fails-stored-mail.md) A revoked copy's block fails a restored node's mail
- [29.2](29.2-rotation-after-restore-loses-blocks.md) An emergency rotation on a restored node loses the blocks since the backup
- [29.3](29.3-generation-of-replaced-secret.md) A restored node applies a replaced secret's generation to its successor
- [29.4](29.4-second-restore-erases-rotation-bound.md) A second restore erases the bound on lost rotations, and revives a revoked key
- [29.6](29.6-upgraded-node-has-no-former-keys.md) An upgraded node does not write the list of a secret that 0.2 replaced
- [29.7](29.7-upgraded-node-adopts-other-secret.md) After `restore --empty`, an upgraded node accepts another node's secret
- [29.8](29.8-killed-reset-removes-token.md) After a killed `token --reset`, the node does not start
- [29.10](29.10-list-under-agent-key-is-lost.md) A rebuilt node misses the access list that it wrote under an agent's key
- [29.12](29.12-emptied-node-trusts-revoked-token.md) An emptied node without its secret gives a revoked token all its rights
- [30.1](30.1-earlier-handle-takes-next-task.md) The handle of a failed task returns the next task's result, or cancels that task
- [30.2](30.2-update-repeats-earlier-tasks-update.md) An update is reported as delivered because an earlier task had the same one
- [30.3](30.3-cached-outcome-of-earlier-send.md) `wait_for_outcome` returns the cached outcome of an earlier message with the same key
- [30.4](30.4-mcp-stop-releases-read-message.md) An MCP server's stop returns a read message to the inbox as new
- [30.5](30.5-mcp-answers-discarded-question.md) The model's answer goes to a question in a discarded result
- [30.6](30.6-mcp-repetition-consumes-next-question.md) A repeated `update_task` marks the next question as answered
- [30.7](30.7-mcp-cancelled-reply-lost.md) The reply of a `send_request` is lost if its cancellation takes 1 to 2 s
- [30.8](30.8-answered-question-is-answered-again.md) A resumed requester answers a question again, and the worker takes that for its next question
- [30.9](30.9-input-bound-to-unread-question.md) Input from a handle that has read no question is skipped after a redelivery
- [30.11](30.11-earlier-owner-takes-cancellation.md) A canceled task runs because the owner of an earlier task with its id takes the cancellation
- [30.12](30.12-earlier-owner-takes-next-tasks-updates.md) The process that resumed an earlier task takes the updates of the next task with its id
- [30.13](30.13-resumed-worker-takes-foreign-answer.md) A paused worker takes the answer to another attempt's question as its own
- [30.14](30.14-restore-revives-damaged-message.md) A restore makes a dead letter of a message that failed as damaged and unprocessed
- [30.15](30.15-mcp-calls-exceed-limit.md) MCP calls take 60 to 110 s while the node is paused
- [32.1](32.1-waiting-update-blocks-named-sends.md) A waiting task update blocks a named token's other sends
- [32.2](32.2-named-token-gets-no-outcome.md) A library with a named token gets no outcome after a restart without hubs
- [33.1](33.1-canceled-message-blocks-successor.md) A canceled, untransmitted message blocks its stream while its sender is offline
- [33.2](33.2-damaged-message-blocks-successor.md) A damaged payload in an outbox blocks its stream while its sender is offline
- [33.3](33.3-withdrawal-misses-copy-after-failover.md) A withdrawal replaces no stored copy after a failover of the sender's hub
- [33.5](33.5-restore-revives-damaged-send.md) A sender's restore delivers a message that had failed as `payload_damaged`
- [34.2](34.2-forced-move-loses-access-list.md) A restored node's move from a removed hub lifts blocks and revives tokens
- [34.3](34.3-unused-secret-hides-access-list.md) A `--replace-secret` that reaches no node makes a recovery lose the blocks
- [34.8](34.8-absent-hub-blocks-removal.md) A stopped hub without running nodes blocks the removal of its cosigners
- [34.10](34.10-new-cosigner-lacks-access-list.md) A new cosigner lacks the access list of a stopped node
- [34.11](34.11-node-returns-to-revoked-list.md) A node returns to an access list that it has revoked
- [35.1](35.1-deferred-input-is-skipped.md) A task completes with a gap in its input
- [35.4](35.4-answered-question-takes-next-answer.md) An answered question in the MCP inbox takes the next answer
- [35.5](35.5-mcp-input-closes-unread-question.md) A model's input closes a question that it has not read
- [35.6](35.6-mcp-refuses-answer-for-next-task.md) The MCP server refuses an answer for an open task as `task_ended`
- [35.7](35.7-library-cannot-cancel-listed-message.md) A library cannot cancel a message that it lists as pending
- [35.8](35.8-revoked-updates-stall-resumed-task.md) The iteration of a completed task waits until its deadline after the worker's restore
- [35.9](35.9-rejected-message-blocks-stream-after-restore.md) After a restore, a rejected message blocks its offline sender's next one
- [35.10](35.10-mcp-answers-question-of-discarded-query.md) The model's answer goes to a question in a discarded `get_task` result
- [36.1](36.1-relay-drops-read-of-new-member.md) A primary drops the read of a member that it does not know yet
- [37.1](37.1-crash-undoes-end-of-restore.md) A crash just after a recovery leaves an agent marked as restored
- [38.2](38.2-deleted-a2a-marker-hides-later-ones.md) A deleted A2A marker hides the later generations
- [39.1](39.1-hub-restore-fails-crashed-nodes-mail.md) One hub's restore fails the waiting mail of a node that only crashed
- [40.2](40.2-restarted-node-signs-no-rotation.md) A restarted node signs no emergency rotation after an unsettled change
- [41.1](41.1-checker-expects-erased-agent.md) The simulator expects an agent that no store has
- [41.2](41.2-late-deadline-after-power-loss.md) A worker's task outlives its deadline after a power loss
- [41.3](41.3-stored-claim-overtakes-predecessor.md) A stored claim overtakes its predecessor after a rotation
- [41.4](41.4-restored-hubs-disagree-on-threshold.md) A group stalls after two restores to different federation versions
- [42.1](42.1-silent-former-cosigner-delays-rules.md) A silent former cosigner makes a restored node use stale rules
- [42.2](42.2-upgraded-node-ignores-own-rules.md) An upgraded node without its secret ignores its own rules after a restore
- [42.3](42.3-mcp-answer-reaches-next-task.md) A model's answer for an ended task reaches the next task with its key
- [43.1](43.1-receipt-blocks-acting-primarys-removal.md) A receipt for a removed hub blocks the removal of its former acting primary
- [44.1](44.1-skipped-answers-deadlock-server.md) Settling skipped answers can deadlock the Rust server
- [45.1](45.1-handle-skips-resealed-updates.md) A handle skips the updates that a restored worker seals again
- [48.1](48.1-lab-starts-as-restored.md) The lab starts every process as a restored one
- [49.1](49.1-large-federation-file.md) A large federation file cannot be published
- [50.1](50.1-restore-discards-held-mail.md) A sender's restore silently discards the mail that a hub or an inbox holds
- [50.2](50.2-claimed-message-shown-as-queued.md) `message list` shows a claimed message as waiting for a consumer
- [53.1](53.1-idle-log-hides-scarce-space.md) Garbage keeps a small disk more than half full
- [54.1](54.1-backup-to-url-stays-local.md) A backup to a URL stays on the machine
- [54.2](54.2-unserved-node-delays-expiry.md) A restored node that no hub serves reports an expiry late
- [54.3](54.3-readiness-ignores-mail.md) A node's readiness does not say whether it serves mail
- [54.4](54.4-creation-returns-retired-agent.md) Creating an agent under a retired name succeeds
- [54.5](54.5-lost-receipt-delays-outcome.md) A lost receipt delays an outcome for minutes
- [54.6](54.6-false-reports-after-failover.md) A failover causes false reports in the console
- [54.7](54.7-wrong-assumptions.md) Four assumptions differ from their sources
- [55.1](55.1-joined-group-counts-as-restored.md) A new group counts as restored if its cosigners ever were
- [55.2](55.2-restored-home-never-confirms-version.md) A group stalls if its restored home hub catches up before two restored cosigners
- [55.3](55.3-failback-serves-outdated-notice.md) A returning home hub serves a notice that it signed while deposed
- [55.4](55.4-leave-overtakes-transfers.md) A stopping node's `Leave` overtakes its last transfers
- [55.5](55.5-unreplicated-counter-empties-log.md) A counter that only a restored minority stored empties the session log
- [57.1](57.1-closed-links-keep-buffers.md) Closed links of unauthenticated clients keep their buffers
- [58.1](58.1-chunk-fails-task.md) A large chunk or half a surrogate pair fails its task
- [58.2](58.2-reported-attempt-is-ignored.md) Two attempts under one consumer name are concatenated
- [58.3](58.3-command-exits-at-restart.md) `task open --wait` exits when the worker restarts
- [58.4](58.4-deleted-dead-letters-keep-space.md) Deleted unverified dead letters block their sender's later mail
- [58.6](58.6-invalid-index-fails-other-tasks.md) One invalid index fails the reads of all tasks
- [58.7](58.7-retired-worker-loses-output.md) A worker's retirement loses its unread output
- [58.8](58.8-emergency-rotation-discards-lost-mail.md) A restore and an emergency rotation discard mail without a dead letter
- [59.1](59.1-finished-message-waits-behind-gap.md) A restored inbox counts a finished message that it never offers
- [59.2](59.2-pre-vote-restarts-before-far-reply.md) A group with a round trip of over 1 s starts no view after a cold start
- [59.3](59.3-restart-repeats-recovery.md) A restart repeats the recovery of an agent that awaits a bound on its lost rotations
- [60.1](60.1-cold-start-during-drain-withholds-notices.md) A cold start during a drain withholds the notices of attached agents
- [60.2](60.2-drained-hub-does-not-add-lost-agent.md) A drained hub does not add an agent that its group has lost
- [60.3](60.3-drained-group-of-two-serves-nobody.md) A group that shrinks to two during a drain attaches no agent
- [60.4](60.4-waiting-rotation-hides-restore-reason.md) A waiting rotation hides the need for `--lost-rotations`
- [62.1](62.1-new-invitation-gets-no-tickets.md) A node with a new invitation from a drained hub gets no tickets
- [71.1](71.1-former-active-rewrites-register.md) A former active replica rewrites a lost register
- [71.2](71.2-founder-mark-forces-term.md) A rolled-back founder mark forces a term
- [71.3](71.3-promotion-discards-later-store.md) `promote` accepts an empty or outdated replica beside a current one
- [71.4](71.4-promotion-repeats-term.md) A promotion after a group restore starts again at term 1
- [71.5](71.5-former-active-stays-ready.md) An idle former active replica stays ready and accepts revoked tokens
- [71.6](71.6-token-command-confirms-lost-change.md) A token command confirms a change that a takeover has dropped
- [71.7](71.7-send-command-fails-in-takeover.md) `zoweave send` fails during a takeover
- [71.8](71.8-copy-ends-damaged-active-replica.md) A standby's copy ends an active replica that has a damaged row
- [72.1](72.1-retried-task-loses-input.md) A retried task loses its input, or takes other input for an answer
- [72.2](72.2-concurrent-saves-replace-each-other.md) Concurrent saves to one path replace each other
- [72.3](72.3-unread-file-is-deleted.md) An unread file is deleted, and a read one is kept
- [72.4](72.4-dead-letter-lacks-its-file.md) A dead letter without its file is offered to a handler
- [72.5](72.5-restart-reorders-waiting-files.md) After a restart, two files that wait for space block each other
- [72.6](72.6-canceled-task-fetches-its-file.md) A canceled task's file is still transferred, and blocks later messages
- [72.7](72.7-suspended-request-outlasts-recovery.md) A suspended request stays claimed after its worker's restore
- [73.1](73.1-announcement-of-mail-is-lost.md) An announcement of mail is lost with its link
- [73.2](73.2-revoked-thief-gets-announcements.md) A thief gets a node's announcements after its key is revoked
- [73.3](73.3-thief-learns-of-other-agents-mail.md) A thief of one agent learns which other agents have mail
- [73.4](73.4-forged-attachment-is-resumed.md) An honest primary resumes a forged attachment
- [75.1](75.1-backlogged-cosigner-reports-clone.md) Backlogged cosigners report a restored hub as a clone
- [83.1](83.1-cold-start-under-acting-primary.md) An agent at an acting primary gets no notice after a cold start
- [85.1](85.1-erased-message-stays-pending.md) An erased message stays pending after a restore
- [85.2](85.2-endorsement-changes-final-outcome.md) An endorsement changes a final outcome
- [85.3](85.3-old-notice-declares-hub-lost.md) An old notice makes a restarted node declare its hub lost
- [86.1](86.1-primary-deletes-access-entries.md) A dishonest primary erases a block at all members
- [86.2](86.2-node-misses-rule-behind-primary.md) A node that reaches only its primary misses a rule from before the upgrade
- [86.3](86.3-former-group-lifts-block.md) A thief lifts a block through the group that the node has left
- [86.4](86.4-root-runs-services-binary.md) A command of root executes a file that the service can write
- [86.5](86.5-task-result-shows-file-to-old-client.md) A task's result and a dead letter show a file to a client of 0.3
- [87.1](87.1-delegate-splices-its-chain.md) A delegate can replace, add and omit the links above its own
- [87.2](87.2-forged-link-delays-delegates.md) A stranger's forged link delays the lookup of a delegator
- [87.3](87.3-sub-agent-evades-access-rules.md) A sub-agent accepts the senders that its parent blocks
- [87.7](87.7-owner-repeats-post-or-hides-gap.md) A channel's owner can repeat a post, and hide a gap
- [87.8](87.8-readers-verify-different-posts.md) Readers of an honest owner's channel verify different posts
- [87.10](87.10-owner-keeps-pending-stranger.md) A channel's owner looks up a stranger's forged chain without end
- [88.1](88.1-aggregator-suppresses-revocation.md) A dishonest aggregator suppresses a revocation
- [88.2](88.2-copy-wins-after-lost-link.md) An emergency rotation after a lost link leaves the agent to a copy
- [88.3](88.3-held-lookups-starve-first-contact.md) Held lookups starve a first contact with another agent
- [88.4](88.4-emergency-rotation-returns-unwitnessed.md) An emergency rotation returns unwitnessed although its notice is on the way
- [89.2](89.2-planted-backup-is-restored.md) A backup that someone else wrote to the bucket is restored
- [91.1](91.1-switch-replaces-late-hubs-backup.md) A view change during a scheduled upgrade stops a late hub's group
- [93.1](93.1-repeated-call-follows-lost-mail.md) A call that is repeated during a recovery follows later mail
- [93.2](93.2-unknown-answers-abort-node.md) A hub's answers to a lookup abort the node
- [93.6](93.6-removed-hub-ends-delegations.md) The removal of a hub ends the delegations of the agents that have left it
- [93.7](93.7-root-runs-binary-in-shared-directory.md) A command of root executes the service's file in a directory that root owns
- [94.2](94.2-held-lookups-delay-first-contacts.md) Two held lookups delay other first contacts by seconds
- [95.1](95.1-channel-read-reports-false-gap.md) A channel's read reports a gap where no post is missing
- [95.3](95.3-added-member-reads-regained-posts.md) A member that a restored owner adds reads earlier posts
- [96.1](96.1-lost-task-file-withholds-credit.md) A lost task's file blocks its restored sender's later mail
- [96.5](96.5-ended-chain-blocks-later-mail.md) A stored claim whose chain has ended blocks its sender's later mail
- [96.8](96.8-failed-endorsement-drops-body.md) A body that follows its failed endorsement is dropped
- [96.9](96.9-owner-proof-waits-for-renewal.md) A drained hub withholds a notice for hours after its group's restore
- [96.11](96.11-release-without-logged-claim.md) Two backups process a message whose release was logged without its claim
- [98.1](98.1-expired-copy-follows-later-mail.md) An expired copy makes a claim valid after later mail has passed it
- [99.1](99.1-successor-waits-for-replaced-hub.md) A hub's successor waits for the hub that it replaces
