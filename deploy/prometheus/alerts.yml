# docs/operations.md has the response to each alert. The rules assume one cluster per job.
groups:
  - name: asterism-cluster
    rules:
      - alert: AsterismProcessDown
        expr: up{job=~"asterism.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Prometheus cannot scrape {{ $labels.instance }}." }
      - alert: AsterismQuorumLost
        # The second term covers a node that restarts without a majority, and the third all nodes.
        expr: >-
          max by (job) (asterism_leaderless_groups) > 0
          or max by (job) (asterism_node_ready) == 0
          or max by (job) (up{job="asterism"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "A Raft group has no majority." }
      - alert: AsterismRevealLag
        expr: asterism_pipeline_lag_seconds > 120
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Reports have waited {{ $value | humanizeDuration }} to be counted." }
      - alert: AsterismEpochUnreadable
        expr: max by (job, epoch) (asterism_epoch_readable) == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "No node can read epoch {{ $labels.epoch }}." }
      - alert: AsterismCloseOverdue
        expr: max by (job) (asterism_close_overdue_seconds) > 600
        labels: { severity: critical }
        annotations: { summary: "An epoch's close is {{ $value | humanizeDuration }} overdue." }
      - alert: AsterismDeletionOverdue
        expr: max by (job) (asterism_pending_deletions + asterism_local_pending_deletions) > 0
        for: 15m
        labels: { severity: critical }
        annotations: { summary: "A node still holds sealed data of a closed epoch." }
      - alert: AsterismDiskFull
        expr: asterism_disk_low == 1
        labels: { severity: critical }
        annotations: { summary: "Free space on {{ $labels.instance }} is below disk_reserve_mib." }
      - alert: AsterismDiskFilling
        expr: predict_linear(asterism_disk_available_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a day." }
      - alert: AsterismDiskDamaged
        expr: increase(asterism_repairs_total[1h]) + increase(asterism_disk_errors_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} returned an error or damaged data." }
      - alert: AsterismResultsMissing
        expr: asterism_missing_results > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} lacks {{ $value }} result files." }
      - alert: AsterismClockOffset
        expr: abs(asterism_clock_offset_seconds) > 30 or abs(asterism_randomness_clock_offset_seconds) > 30
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}." }
      - alert: AsterismCertificateExpiring
        expr: asterism_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within 30 days." }

  - name: asterism-randomness
    rules:
      - alert: AsterismKeyDisagreement
        expr: >-
          max by (job) (asterism_collector_randomness_key_disagreements) > 0
          or max by (job) (asterism_randomness_key_fingerprint)
          != min by (job) (asterism_randomness_key_fingerprint)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The randomness replicas have different keys." }
      - alert: AsterismRandomnessUnavailable
        expr: >-
          asterism_randomness_serving == 0
          or min by (job) (asterism_collector_randomness_unreachable_replicas) > 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A randomness replica does not serve keys." }
