# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a leader that certifies nothing alerts
    interval: 10s
    input_series:
      - {series: 'troth_leader{organization="north"}', values: 1x6}
      - {series: 'troth_ready{organization="north"}', values: 1 1 0x4}
    alert_rule_test:
      - {alertname: TrothNoReadyReplica, eval_time: 10s, exp_alerts: []}
      - alertname: TrothNoReadyReplica
        eval_time: 2m
        exp_alerts:
          - exp_labels: {organization: north, severity: critical}
            exp_annotations:
              summary: north has a leader, but no ready replica
              description: Its rounds may not close. GET /v1/status gives the wait_reason.

  - name: a missing copy alerts only while no replica counts them all
    interval: 1m
    input_series:
      - {series: 'troth_missing_copies{organization="north",instance="a"}', values: 2x6}
      - {series: 'troth_missing_copies{organization="north",instance="b"}', values: 0 0 0 1x3}
    alert_rule_test:
      - {alertname: TrothMissingCopies, eval_time: 2m, exp_alerts: []}
      - alertname: TrothMissingCopies
        eval_time: 5m
        exp_alerts:
          - exp_labels: {organization: north, severity: warning}
            exp_annotations:
              summary: north has fewer complete copies of its history than members
              description: Erase no disk. GET /v1/status lists the members that are incomplete or not reporting.

  - name: a late effect alerts after an outage, and not again when a restart re-executes it
    interval: 10m
    input_series:
      - series: 'troth_last_late_effect_time_seconds{organization="north"}'
        values: 0 stale 1190 stale 1190
    alert_rule_test:
      - alertname: TrothLateEffects
        eval_time: 20m
        exp_alerts:
          - exp_labels: {organization: north, severity: critical}
            exp_annotations: {summary: north told an agent to act after its window began}
      - {alertname: TrothLateEffects, eval_time: 40m, exp_alerts: []}

  - name: a notice alerts for 15 minutes, at its owner by reason and at the round's home
    interval: 10m
    input_series:
      - series: 'troth_last_notice_time_seconds{organization="north", reason="CONDITION_LOST"}'
        values: 0 0 1190 1190 1190
      - series: 'troth_last_notice_time_seconds{organization="north", reason="EXPIRED"}'
        values: 0x4
      - series: 'troth_last_round_notice_time_seconds{organization="south"}'
        values: 0 0 1190 1190 1190
    alert_rule_test:
      - alertname: TrothEffectNotice
        eval_time: 20m
        exp_alerts:
          - exp_labels: {organization: north, reason: CONDITION_LOST, severity: critical}
            exp_annotations:
              summary: A committed effect of north has a CONDITION_LOST notice
              description: GET /v1/effects lists it under notices.
      - alertname: TrothRoundLostCapacity
        eval_time: 20m
        exp_alerts:
          - exp_labels: {organization: south, severity: critical}
            exp_annotations:
              summary: A finalized round of south will deliver less than it committed
              description: GET /v1/rounds?decided=true shows its remaining_kw.
      - {alertname: TrothEffectNotice, eval_time: 40m, exp_alerts: []}
      - {alertname: TrothRoundLostCapacity, eval_time: 40m, exp_alerts: []}

  - name: a warning alerts for 15 minutes, at its owner by reason and at the round's home, but its clearing does not
    interval: 10m
    input_series:
      - series: 'troth_last_warning_time_seconds{organization="north", reason="HOME_UNREACHABLE"}'
        values: 0 0 1190 1190 1190
      - series: 'troth_last_warning_time_seconds{organization="north", reason="CLEARED"}'
        values: 0 0 1195 1195 2390
      - series: 'troth_last_warning_time_seconds{organization="north", reason="UNACKNOWLEDGED"}'
        values: 0x4
      - series: 'troth_last_round_warning_time_seconds{organization="south"}'
        values: 0 0 1190 1190 1190
    alert_rule_test:
      - alertname: TrothEffectWarning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {organization: north, reason: HOME_UNREACHABLE, severity: warning}
            exp_annotations:
              summary: A committed effect of north got a HOME_UNREACHABLE warning
              description: GET /v1/effects?include_warnings=true lists it, and shows whether it was cleared.
      - alertname: TrothRoundUnacknowledged
        eval_time: 20m
        exp_alerts:
          - exp_labels: {organization: south, severity: warning}
            exp_annotations:
              summary: An effect of a finalized round of south was not acknowledged in time
              description: GET /v1/rounds?decided=true shows its assured_kw and unconfirmed_organizations.
      - {alertname: TrothEffectWarning, eval_time: 40m, exp_alerts: []}
      - {alertname: TrothRoundUnacknowledged, eval_time: 40m, exp_alerts: []}

  - name: one unacknowledged message alerts, although an isolated replica has not seen it
    interval: 1m
    input_series:
      - {series: 'troth_ready{instance="a"}', values: 1x3}
      - series: &acknowledged_a 'troth_peer_acknowledged_messages{instance="a", organization="north", peer="south"}'
        values: 7 7 7 8
      - series: &outbox_a 'troth_peer_outbox_messages{instance="a", organization="north", peer="south"}'
        values: 0 1 1 50
      - {series: 'troth_ready{instance="b"}', values: 0x3}
      - series: &acknowledged_b 'troth_peer_acknowledged_messages{instance="b", organization="north", peer="south"}'
        values: 7x3
      - series: &outbox_b 'troth_peer_outbox_messages{instance="b", organization="north", peer="south"}'
        values: 0x3
    alert_rule_test:
      - {alertname: TrothOutboxLag, eval_time: 1m, exp_alerts: []}
      - alertname: TrothOutboxLag
        eval_time: 2m
        exp_alerts:
          - exp_labels: {organization: north, peer: south, severity: warning}
            exp_annotations: {summary: south has not acknowledged 1 messages older than a minute from north}
      - {alertname: TrothOutboxLag, eval_time: 3m, exp_alerts: []}

  - name: the overestimate of a restarted replica does not alert
    interval: 1m
    input_series:
      - {series: 'troth_ready{instance="a"}', values: 1x3}
      - {series: *acknowledged_a, values: 7x3}
      - {series: *outbox_a, values: 0x3}
      - {series: 'troth_ready{instance="b"}', values: 1x3}
      - {series: *acknowledged_b, values: 7x3}
      - {series: *outbox_b, values: 1x3}
    alert_rule_test:
      - {alertname: TrothOutboxLag, eval_time: 3m, exp_alerts: []}

  - name: a peer with older rules alerts until it has activated ours
    interval: 1m
    input_series:
      - {series: 'troth_rules_version{instance="a", organization="north"}', values: 2x120}
      - {series: 'troth_peer_rules_version{instance="a", organization="north", peer="south"}', values: 1x100 2x20}
      - {series: 'troth_peer_rules_version{instance="a", organization="north", peer="west"}', values: 2x120}
    alert_rule_test:
      - alertname: TrothPeerHasOldRules
        eval_time: 90m
        exp_alerts:
          - exp_labels: {organization: north, peer: south, severity: warning}
            exp_annotations:
              summary: south holds the rounds of north at rules version 1
              description: A round whose audience includes that organization lacks the guarantees of later versions.
      - {alertname: TrothPeerHasOldRules, eval_time: 2h, exp_alerts: []}

  - name: a certificate alerts 60 days before it expires
    interval: 1m
    input_series:
      - {series: 'troth_certificate_expiry_time_seconds{instance="a", certificate="replica"}', values: 5184060x5}
    alert_rule_test:
      - {alertname: TrothCertificateExpires, eval_time: 1m, exp_alerts: []}
      - alertname: TrothCertificateExpires
        eval_time: 2m
        exp_alerts:
          - exp_labels: {instance: a, certificate: replica, severity: warning}
            exp_annotations: {summary: The replica certificate of a expires in 59d 23h 59m 0s}

  - name: a disk alerts below a tenth of its size
    interval: 1m
    input_series:
      - {series: 'troth_disk_free_bytes{instance="a"}', values: 100 100 50x3}
      - {series: 'troth_disk_size_bytes{instance="a"}', values: 1000x5}
    alert_rule_test:
      - {alertname: TrothDiskSpaceLow, eval_time: 1m, exp_alerts: []}
      - alertname: TrothDiskSpaceLow
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: a has 5% of its disk free
              description: A replica halts when its disk is full, and the disks of a group fill at the same rate.

  - name: spare copies alert above a tenth of the free space
    interval: 1m
    input_series:
      - {series: 'troth_spare_bytes{instance="a"}', values: 50 100 200x3}
      - {series: 'troth_disk_free_bytes{instance="a"}', values: 1000x5}
    alert_rule_test:
      - {alertname: TrothSpareCopiesFillDisk, eval_time: 2m, exp_alerts: []}
      - alertname: TrothSpareCopiesFillDisk
        eval_time: 4m
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: Copies for an absent member equal 20% of the free disk of a
              description: They grow until every member is complete. Start or replace that member, or add space.

  - name: a disk alerts if it fills in 10 days, and not if it fills in 100
    interval: 5m
    input_series:
      - {series: 'troth_disk_free_bytes{instance="a"}', values: 2880-1x96}
      - {series: 'troth_disk_free_bytes{instance="b"}', values: 28800-1x96}
    alert_rule_test:
      - alertname: TrothDiskFilling
        eval_time: 8h
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: The disk of a will be full within 14 days}

  - name: a history store's error alerts for 15 minutes
    interval: 5m
    input_series:
      - {series: 'troth_history_store_errors_total{instance="a"}', values: 0 0 1x6}
    alert_rule_test:
      - alertname: TrothHistoryStoreErrors
        eval_time: 10m
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: A history store of a fails, or has returned a wrong copy
              description: The replica's log and troth replica scrub give the cause.
      - {alertname: TrothHistoryStoreErrors, eval_time: 30m, exp_alerts: []}
