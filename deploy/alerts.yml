# Prometheus alert rules. docs/monitoring.md has the scrape configuration, which adds the `organization` label.
groups:
  - name: troth
    rules:
      - alert: TrothReplicaNotReady
        expr: up{job="troth"} == 0 or troth_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready"
          description: "GET /v1/status gives the wait_reason."

      - alert: TrothMissingCopies
        expr: min by (organization) (troth_missing_copies) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.organization }} has fewer complete copies of its history than members"
          description: "Erase no disk. GET /v1/status lists the members that are incomplete or not reporting."

      - alert: TrothNoLeader
        expr: max by (organization) (troth_leader or 0 * up{job="troth"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.organization }} has no leader"
          description: "It accepts no pledge and applies no outcome until a majority of its replicas is back."

      - alert: TrothNoReadyReplica
        expr: max by (organization) (troth_ready) == 0 and max by (organization) (troth_leader) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.organization }} has a leader, but no ready replica"
          description: "Its rounds may not close. GET /v1/status gives the wait_reason."

      - alert: TrothRoundUndecided
        expr: max by (organization) (troth_oldest_undecided_round_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.organization }} has no outcome {{ $value | humanizeDuration }} after a round's deadline"
          description: "GET /v1/rounds lists the round first. Its home reports waiting_for."

      - alert: TrothEscrowHeld
        expr: max by (organization) (troth_oldest_hold_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.organization }} holds escrow {{ $value | humanizeDuration }} after a round's deadline"
          description: "Only the home releases it. GET /v1/resources/{name} lists the holders."

      # The first term is where the outbox ended a minute ago. A restarted replica can overestimate it.
      - alert: TrothOutboxLag
        expr: >
          min by (organization, peer) (
            troth_peer_acknowledged_messages offset 1m + troth_peer_outbox_messages offset 1m
              and on (instance) troth_ready offset 1m == 1
          ) - max by (organization, peer) (troth_peer_acknowledged_messages) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} has not acknowledged {{ $value }} messages older than a minute from {{ $labels.organization }}"

      - alert: TrothPeerUnreachable
        expr: max by (organization, peer) (troth_peer_reachable) == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.organization }} cannot reach {{ $labels.peer }}"
          description: "New pledges to that organization's rounds get 503."

      - alert: TrothLeaderLinkDown
        expr: max by (organization, peer) (troth_peer_proxied) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The leader of {{ $labels.organization }} reaches {{ $labels.peer }} only through a follower"

      - alert: TrothClockSkew
        expr: abs(troth_clock_skew_seconds) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} s from its organization's majority"

      - alert: TrothPeerHasOldRules
        expr: >
          max by (organization, peer) (troth_peer_rules_version)
          < on (organization) group_left max by (organization) (troth_rules_version)
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} holds the rounds of {{ $labels.organization }} at rules version {{ $value }}"
          description: "A round whose audience includes that organization lacks the guarantees of later versions."

      - alert: TrothPeerClockSkew
        expr: max by (organization, peer) (abs(troth_peer_clock_skew_seconds)) > 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clocks of {{ $labels.organization }} and {{ $labels.peer }} differ by {{ $value }} s"
          description: "A deadline follows the clock of the round's home."

      # The counter cannot be used: after an outage it rises before the first scrape, and a restart counts old effects again.
      - alert: TrothLateEffects
        expr: time() - max by (organization) (troth_last_late_effect_time_seconds) < 15 * 60
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.organization }} told an agent to act after its window began"

      - alert: TrothEffectNotice
        expr: time() - max by (organization, reason) (troth_last_notice_time_seconds) < 15 * 60
        labels: {severity: critical}
        annotations:
          summary: "A committed effect of {{ $labels.organization }} has a {{ $labels.reason }} notice"
          description: "GET /v1/effects lists it under notices."

      - alert: TrothRoundLostCapacity
        expr: time() - max by (organization) (troth_last_round_notice_time_seconds) < 15 * 60
        labels: {severity: critical}
        annotations:
          summary: "A finalized round of {{ $labels.organization }} will deliver less than it committed"
          description: "GET /v1/rounds?decided=true shows its remaining_kw."

      - alert: TrothEffectWarning
        expr: time() - max by (organization, reason) (troth_last_warning_time_seconds{reason!~"CLEARED|STAND_DOWN"}) < 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "A committed effect of {{ $labels.organization }} got a {{ $labels.reason }} warning"
          description: "GET /v1/effects?include_warnings=true lists it, and shows whether it was cleared."

      - alert: TrothRoundUnacknowledged
        expr: time() - max by (organization) (troth_last_round_warning_time_seconds) < 15 * 60
        labels: {severity: warning}
        annotations:
          summary: "An effect of a finalized round of {{ $labels.organization }} was not acknowledged in time"
          description: "GET /v1/rounds?decided=true shows its assured_kw and unconfirmed_organizations."

      - alert: TrothConflictingCertificates
        expr: max by (organization, peer) (troth_peer_conflicts) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.peer }} certified two contradictory blocks"
          description: "GET /v1/status has both certificates."

      - alert: TrothOverloaded
        expr: rate(troth_admission_refusals_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests with 429"

      - alert: TrothCertificateExpires
        expr: troth_certificate_expiry_time_seconds - time() < 60 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: TrothDiskSpaceLow
        expr: troth_disk_free_bytes / troth_disk_size_bytes < 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
          description: "A replica halts when its disk is full, and the disks of a group fill at the same rate."

      - alert: TrothSpareCopiesFillDisk
        expr: troth_spare_bytes / troth_disk_free_bytes > 0.1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Copies for an absent member equal {{ $value | humanizePercentage }} of the free disk of {{ $labels.instance }}"
          description: "They grow until every member is complete. Start or replace that member, or add space."

      - alert: TrothHistoryStoreErrors
        expr: increase(troth_history_store_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A history store of {{ $labels.instance }} fails, or has returned a wrong copy"
          description: "The replica's log and troth replica scrub give the cause."

      - alert: TrothDiskFilling
        expr: predict_linear(troth_disk_free_bytes[6h], 14 * 86400) < 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within 14 days"
