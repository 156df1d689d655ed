groups:
  - name: zoweave
    rules:
      - alert: ZoweaveDown
        expr: up{job="zoweave"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Run zoweave doctor on its directory.

      - alert: ZoweaveNotReady
        expr: zoweave_ready == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is not ready"
          description: It is recovering or disconnected. Run zoweave doctor.

      - alert: ZoweaveQuorumLost
        expr: zoweave_hub_spare_cosigners < 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} completes no rounds"
          description: Agents cannot attach or rotate. zoweave doctor names the cosigners and the cause.

      - alert: ZoweaveNoSpareCosigner
        expr: zoweave_hub_spare_cosigners == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot lose another cosigner"
          description: Postpone restarts in its group, and run zoweave doctor.

      - alert: ZoweaveClockRejected
        expr: increase(zoweave_hub_clock_rejections_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "A cosigner rejects the time of {{ $labels.instance }}"
          description: zoweave doctor says which clock is wrong.

      - alert: ZoweaveIdentityIncident
        expr: >-
          time() - zoweave_last_alert_timestamp_seconds{kind=~"duplicity|clone|hub_clone|rollback|unverifiable"} < 1800
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} raised the alert {{ $labels.kind }}"
          description: Read it in the console or the log.

      - alert: ZoweaveNodeRestored
        expr: time() - zoweave_last_alert_timestamp_seconds{kind=~"restored|unconfirmed"} < 1800
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} raised the alert {{ $labels.kind }}"
          description: Agents have rotated and ended their tasks. Check that the restore was planned.

      - alert: ZoweaveStandbyMissing
        expr: zoweave_node_replica_synchronized == 0 and on (instance) zoweave_node_replica_active == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The replica {{ $labels.replica }} cannot take over from {{ $labels.instance }}"
          description: Start it, or remove it and add another.

      - alert: ZoweaveReplicaWaiting
        expr: zoweave_node_replica_waiting == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is neither active nor a standby"
          description: zoweave doctor says what it waits for.

      - alert: ZoweaveHubRestored
        expr: time() - zoweave_last_alert_timestamp_seconds{kind=~"hub_restored|cold_start"} < 1800
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} raised the alert {{ $labels.kind }}"
          description: Check that the restore, or the restart of its whole group, was planned.

      - alert: ZoweaveAgentsBlocked
        expr: zoweave_node_agents{state=~"conflict|needs_secret"} > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has agents in the state {{ $labels.state }}"
          description: They need an operator. Run zoweave doctor.

      - alert: ZoweaveDiskLow
        expr: >-
          zoweave_disk_available_bytes < 2 ^ 30 or zoweave_disk_available_bytes / zoweave_disk_size_bytes < 0.1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is running out of disk space"
          description: With a full disk it refuses new messages.

      - alert: ZoweaveSlowDisk
        expr: histogram_quantile(0.99, rate(zoweave_commit_duration_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Commits at {{ $labels.instance }} take over 250 ms"
          description: Move the data directory to a faster or less busy disk.

      - alert: ZoweaveBacklogGrowing
        expr: zoweave_hub_queued_envelopes > 100000 and delta(zoweave_hub_queued_envelopes[10m]) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The backlog of {{ $labels.instance }} keeps growing"
          description: The console shows the largest mailboxes and the queue for each peer.

      - alert: ZoweaveEnvelopesRefused
        expr: rate(zoweave_hub_envelopes_total{event="refused"}[5m]) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses envelopes"
          description: Check its quotas, its largest mailboxes and its disk.

      - alert: ZoweaveLimitReached
        expr: increase(zoweave_hub_limit_refusals_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} enforces the limit {{ $labels.limit }}"
          description: Its limit_reached alert names the invitation or the hub.

      - alert: ZoweaveMessagesFailing
        expr: >-
          rate(zoweave_node_outcomes_total{state="failed"}[5m])
          > ignoring (state) 0.05 * sum without (state) (rate(zoweave_node_outcomes_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Over 5% of the messages from {{ $labels.instance }} fail"
          description: The metric zoweave_node_failures_total has the reasons.

      - alert: ZoweaveDeadLetters
        expr: increase(zoweave_node_dead_letters_total[30m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has new dead letters"
          description: Run zoweave message dead-letters list.

      - alert: ZoweaveWebhookFailing
        expr: zoweave_webhook_pending_alerts > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot deliver alerts to its webhook"
          description: Its log has the cause.

      - alert: ZoweaveNoPrimary
        expr: zoweave_hub_health{check="view"} == 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} serves no agents"
          description: Its group has accepted no view. zoweave doctor names the awaited hubs.

      - alert: ZoweaveFailover
        expr: zoweave_hub_health{check="failover"} > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} serves another hub's agents"
          description: They stop once their notices expire. zoweave doctor names their hub.

      - alert: ZoweavePeerDelayed
        expr: zoweave_hub_peer_oldest_age_seconds > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Mail at {{ $labels.instance }} waits for {{ $labels.peer }}"
          description: Check the network, then contact that hub's operator.

      - alert: ZoweaveMessagesDelayed
        expr: zoweave_node_oldest_age_seconds > 900
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Messages wait in the {{ $labels.queue }} of {{ $labels.instance }}"
          description: zoweave doctor names the hop, the peer and the age.

      # The thresholds are for the default notice_ttl. A node that can evacuate does so with about 2 h left.
      - alert: ZoweaveNoticesExpiring
        expr: zoweave_node_notice_time_left_seconds < 12600 - 7200 * zoweave_node_can_evacuate
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The agents of {{ $labels.instance }} will stop, since their hub renews no notices"
          description: Get the hub restored, or move them. See docs/runbooks/survive-a-lost-hub.md.

      - alert: ZoweaveBackupOverdue
        expr: zoweave_backup_age_seconds > 2 * zoweave_backup_interval_seconds
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has missed a backup"
          description: Its log and zoweave doctor have the cause.
