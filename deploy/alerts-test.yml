# Run with: promtool test rules deploy/alerts-test.yml
rule_files: [alerts.yml]
tests:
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
