# promtool test rules alerts.test.yml
# Each rule must fire for the instance "failing" only, and not at the adjacent minute.
rule_files:
  - alerts.yml

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="zoweave",instance="failing"}', values: "0x60" }
      - { series: 'up{job="zoweave",instance="healthy"}', values: "1 0 1x58" }
    alert_rule_test:
      - { alertname: ZoweaveDown, eval_time: 1m }
      - alertname: ZoweaveDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical, job: zoweave }
            exp_annotations:
              summary: failing does not answer
              description: Run zoweave doctor on its directory.

  - interval: 1m
    input_series:
      - { series: 'zoweave_ready{instance="failing"}', values: "0x60" }
      - { series: 'zoweave_ready{instance="healthy"}', values: "0x3 1x56" }
    alert_rule_test:
      - { alertname: ZoweaveNotReady, eval_time: 4m }
      - alertname: ZoweaveNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations:
              summary: failing is not ready
              description: It is recovering or disconnected. Run zoweave doctor.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_spare_cosigners{instance="failing"}', values: "-1x60" }
      - { series: 'zoweave_hub_spare_cosigners{instance="healthy"}', values: "0x60" }
    alert_rule_test:
      - { alertname: ZoweaveQuorumLost, eval_time: 0m }
      - alertname: ZoweaveQuorumLost
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations:
              summary: failing completes no rounds
              description: Agents cannot attach or rotate. zoweave doctor names the cosigners and the cause.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_spare_cosigners{instance="failing"}', values: "0x60" }
      - { series: 'zoweave_hub_spare_cosigners{instance="healthy"}', values: "1x60" }
    alert_rule_test:
      - { alertname: ZoweaveNoSpareCosigner, eval_time: 9m }
      - alertname: ZoweaveNoSpareCosigner
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: failing cannot lose another cosigner
              description: Postpone restarts in its group, and run zoweave doctor.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_clock_rejections_total{instance="failing"}', values: "0+5x60" }
      - { series: 'zoweave_hub_clock_rejections_total{instance="healthy"}', values: "0 5x59" }
    alert_rule_test:
      - { alertname: ZoweaveClockRejected, eval_time: 10m }
      - alertname: ZoweaveClockRejected
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: A cosigner rejects the time of failing
              description: zoweave doctor says which clock is wrong.

  - interval: 1m
    input_series:
      - { series: 'zoweave_last_alert_timestamp_seconds{kind="clone",instance="failing"}', values: "0x60" }
      - { series: 'zoweave_last_alert_timestamp_seconds{kind="clone",instance="healthy"}', values: "-1800x60" }
    alert_rule_test:
      - { alertname: ZoweaveIdentityIncident, eval_time: 30m }
      - alertname: ZoweaveIdentityIncident
        eval_time: 29m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical, kind: clone }
            exp_annotations:
              summary: failing raised the alert clone
              description: Read it in the console or the log.

  - interval: 1m
    input_series:
      - { series: 'zoweave_last_alert_timestamp_seconds{kind="restored",instance="failing"}', values: "0x60" }
      - { series: 'zoweave_last_alert_timestamp_seconds{kind="restored",instance="healthy"}', values: "-1800x60" }
    alert_rule_test:
      - { alertname: ZoweaveNodeRestored, eval_time: 30m }
      - alertname: ZoweaveNodeRestored
        eval_time: 29m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, kind: restored }
            exp_annotations:
              summary: failing raised the alert restored
              description: Agents have rotated and ended their tasks. Check that the restore was planned.

  - interval: 1m
    input_series:
      - { series: 'zoweave_node_agents{state="conflict",instance="failing"}', values: "0 2x59" }
      - { series: 'zoweave_node_agents{state="conflict",instance="healthy"}', values: "0x60" }
    alert_rule_test:
      - { alertname: ZoweaveAgentsBlocked, eval_time: 0m }
      - alertname: ZoweaveAgentsBlocked
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical, state: conflict }
            exp_annotations:
              summary: failing has agents in the state conflict
              description: They need an operator. Run zoweave doctor.

  - interval: 1m
    input_series:
      - { series: 'zoweave_disk_available_bytes{instance="failing"}', values: "9e9x60" }
      - { series: 'zoweave_disk_available_bytes{instance="healthy"}', values: "11e9x60" }
      - { series: 'zoweave_disk_size_bytes{instance="failing"}', values: "100e9x60" }
      - { series: 'zoweave_disk_size_bytes{instance="healthy"}', values: "100e9x60" }
    alert_rule_test:
      - { alertname: ZoweaveDiskLow, eval_time: 4m }
      - alertname: ZoweaveDiskLow
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: failing is running out of disk space
              description: With a full disk it refuses new messages.

  - interval: 1m
    input_series:
      - { series: 'zoweave_commit_duration_seconds_bucket{le="0.131072",instance="failing"}', values: "0+90x60" }
      - { series: 'zoweave_commit_duration_seconds_bucket{le="0.131072",instance="healthy"}', values: "0+100x60" }
      - { series: 'zoweave_commit_duration_seconds_bucket{le="0.524288",instance="failing"}', values: "0+100x60" }
      - { series: 'zoweave_commit_duration_seconds_bucket{le="0.524288",instance="healthy"}', values: "0+100x60" }
      - { series: 'zoweave_commit_duration_seconds_bucket{le="+Inf",instance="failing"}', values: "0+100x60" }
      - { series: 'zoweave_commit_duration_seconds_bucket{le="+Inf",instance="healthy"}', values: "0+100x60" }
    alert_rule_test:
      - { alertname: ZoweaveSlowDisk, eval_time: 10m }
      - alertname: ZoweaveSlowDisk
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: Commits at failing take over 250 ms
              description: Move the data directory to a faster or less busy disk.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_queued_envelopes{instance="failing"}', values: "200000+10x60" }
      - { series: 'zoweave_hub_queued_envelopes{instance="healthy"}', values: "200000-10x60" }
    alert_rule_test:
      - { alertname: ZoweaveBacklogGrowing, eval_time: 30m }
      - alertname: ZoweaveBacklogGrowing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: The backlog of failing keeps growing
              description: The console shows the largest mailboxes and the queue for each peer.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_envelopes_total{event="refused",instance="failing"}', values: "0+600x60" }
      - { series: 'zoweave_hub_envelopes_total{event="refused",instance="healthy"}', values: "0+30x60" }
    alert_rule_test:
      - { alertname: ZoweaveEnvelopesRefused, eval_time: 10m }
      - alertname: ZoweaveEnvelopesRefused
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, event: refused }
            exp_annotations:
              summary: failing refuses envelopes
              description: Check its quotas, its largest mailboxes and its disk.

  - interval: 1m
    input_series:
      - { series: 'zoweave_node_outcomes_total{state="failed",instance="failing"}', values: "0+6x60" }
      - { series: 'zoweave_node_outcomes_total{state="failed",instance="healthy"}', values: "0+4x60" }
      - { series: 'zoweave_node_outcomes_total{state="delivered",instance="failing"}', values: "0+94x60" }
      - { series: 'zoweave_node_outcomes_total{state="delivered",instance="healthy"}', values: "0+96x60" }
    alert_rule_test:
      - { alertname: ZoweaveMessagesFailing, eval_time: 10m }
      - alertname: ZoweaveMessagesFailing
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: Over 5% of the messages from failing fail
              description: The metric zoweave_node_failures_total has the reasons.

  - interval: 1m
    input_series:
      - { series: 'zoweave_node_dead_letters_total{instance="failing"}', values: "3 3 4x58" }
      - { series: 'zoweave_node_dead_letters_total{instance="healthy"}', values: "3x60" }
    alert_rule_test:
      - { alertname: ZoweaveDeadLetters, eval_time: 1m }
      - alertname: ZoweaveDeadLetters
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: failing has new dead letters
              description: Run zoweave message dead-letters list.

  - interval: 1m
    input_series:
      - { series: 'zoweave_webhook_pending_alerts{instance="failing"}', values: "1x60" }
      - { series: 'zoweave_webhook_pending_alerts{instance="healthy"}', values: "1 0x59" }
    alert_rule_test:
      - { alertname: ZoweaveWebhookFailing, eval_time: 9m }
      - alertname: ZoweaveWebhookFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: failing cannot deliver alerts to its webhook
              description: Its log has the cause.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_limit_refusals_total{limit="agents",instance="failing"}', values: "0 1x59" }
      - { series: 'zoweave_hub_limit_refusals_total{limit="agents",instance="healthy"}', values: "1x60" }
    alert_rule_test:
      - { alertname: ZoweaveLimitReached, eval_time: 32m }
      - alertname: ZoweaveLimitReached
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, limit: agents }
            exp_annotations:
              summary: failing enforces the limit agents
              description: Its limit_reached alert names the invitation or the hub.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_health{instance="failing",check="view"}', values: "2x60" }
      - { series: 'zoweave_hub_health{instance="healthy",check="view"}', values: "1x60" }
    alert_rule_test:
      - { alertname: ZoweaveNoPrimary, eval_time: 0m }
      - alertname: ZoweaveNoPrimary
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical, check: view }
            exp_annotations:
              summary: failing serves no agents
              description: Its group has accepted no view. zoweave doctor names the awaited hubs.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_health{instance="failing",check="failover"}', values: "1x60" }
      - { series: 'zoweave_hub_health{instance="healthy",check="failover"}', values: "1x9 0x50" }
    alert_rule_test:
      - { alertname: ZoweaveFailover, eval_time: 14m }
      - alertname: ZoweaveFailover
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, check: failover }
            exp_annotations:
              summary: failing serves another hub's agents
              description: They stop once their notices expire. zoweave doctor names their hub.

  - interval: 1m
    input_series:
      - { series: 'zoweave_hub_peer_oldest_age_seconds{instance="failing",peer="lima"}', values: "301x60" }
      - { series: 'zoweave_hub_peer_oldest_age_seconds{instance="healthy",peer="lima"}', values: "300x60" }
    alert_rule_test:
      - { alertname: ZoweavePeerDelayed, eval_time: 4m }
      - alertname: ZoweavePeerDelayed
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, peer: lima }
            exp_annotations:
              summary: Mail at failing waits for lima
              description: Check the network, then contact that hub's operator.

  - interval: 1m
    input_series:
      - { series: 'zoweave_node_oldest_age_seconds{instance="failing",queue="outbox"}', values: "901x60" }
      - { series: 'zoweave_node_oldest_age_seconds{instance="healthy",queue="outbox"}', values: "900x60" }
    alert_rule_test:
      - { alertname: ZoweaveMessagesDelayed, eval_time: 4m }
      - alertname: ZoweaveMessagesDelayed
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, queue: outbox }
            exp_annotations:
              summary: Messages wait in the outbox of failing
              description: zoweave doctor names the hop, the peer and the age.

  - interval: 1m
    input_series:
      - series: zoweave_last_alert_timestamp_seconds{instance="failing",kind="hub_restored"}
        values: "0x60"
      - series: zoweave_last_alert_timestamp_seconds{instance="healthy",kind="restored"}
        values: "0x60"
    alert_rule_test:
      - { alertname: ZoweaveHubRestored, eval_time: 30m }
      - alertname: ZoweaveHubRestored
        eval_time: 29m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, kind: hub_restored }
            exp_annotations:
              summary: failing raised the alert hub_restored
              description: Check that the restore, or the restart of its whole group, was planned.

  - interval: 1m
    input_series:
      - series: zoweave_node_replica_synchronized{instance="failing",replica="second"}
        values: "0x20"
      - series: zoweave_node_replica_active{instance="failing"}
        values: "1x20"
      - series: zoweave_node_replica_synchronized{instance="waiting",replica="second"}
        values: "0x20"
      - series: zoweave_node_replica_active{instance="waiting"}
        values: "0x20"
      - series: zoweave_node_replica_waiting{instance="waiting"}
        values: "1x20"
    alert_rule_test:
      - { alertname: ZoweaveStandbyMissing, eval_time: 9m }
      - alertname: ZoweaveStandbyMissing
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning, replica: second }
            exp_annotations:
              summary: The replica second cannot take over from failing
              description: Start it, or remove it and add another.
      - { alertname: ZoweaveReplicaWaiting, eval_time: 1m }
      - alertname: ZoweaveReplicaWaiting
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: waiting, severity: critical }
            exp_annotations:
              summary: waiting is neither active nor a standby
              description: zoweave doctor says what it waits for.

  - interval: 1m
    input_series:
      - series: zoweave_node_notice_time_left_seconds{instance="failing"}
        values: "12000-60x20"
      - series: zoweave_node_can_evacuate{instance="failing"}
        values: "0x20"
      - series: zoweave_node_notice_time_left_seconds{instance="healthy"}
        values: "12000-60x20"
      - series: zoweave_node_can_evacuate{instance="healthy"}
        values: "1x20"
    alert_rule_test:
      - { alertname: ZoweaveNoticesExpiring, eval_time: 4m }
      - alertname: ZoweaveNoticesExpiring
        eval_time: 5m
        exp_alerts:
          - exp_labels: { instance: failing, severity: critical }
            exp_annotations:
              summary: The agents of failing will stop, since their hub renews no notices
              description: Get the hub restored, or move them. See docs/runbooks/survive-a-lost-hub.md.

  - interval: 1m
    input_series:
      - series: zoweave_backup_age_seconds{instance="failing"}
        values: "7260+60x20"
      - series: zoweave_backup_interval_seconds{instance="failing"}
        values: "3600x20"
      - series: zoweave_backup_age_seconds{instance="healthy"}
        values: "3600+60x20"
      - series: zoweave_backup_interval_seconds{instance="healthy"}
        values: "3600x20"
    alert_rule_test:
      - { alertname: ZoweaveBackupOverdue, eval_time: 9m }
      - alertname: ZoweaveBackupOverdue
        eval_time: 10m
        exp_alerts:
          - exp_labels: { instance: failing, severity: warning }
            exp_annotations:
              summary: failing has missed a backup
              description: Its log and zoweave doctor have the cause.
