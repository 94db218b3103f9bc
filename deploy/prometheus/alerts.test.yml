# Run with `promtool test rules alerts.test.yml`. Each alert is inactive at 9m and fires later.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="asterism",instance="a"}', values: 1x9 0x99 }
    alert_rule_test:
      - { alertname: AsterismProcessDown, eval_time: 9m }
      - alertname: AsterismProcessDown
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "Prometheus cannot scrape a." }
  - interval: 1m
    input_series:
      - { series: 'asterism_leaderless_groups{job="asterism",instance="a"}', values: 0x9 7x99 }
    alert_rule_test:
      - { alertname: AsterismQuorumLost, eval_time: 9m }
      - alertname: AsterismQuorumLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "A Raft group has no majority." }
  - interval: 1m
    input_series:
      - { series: 'asterism_pipeline_lag_seconds{job="asterism",instance="a"}', values: 120x9 180x99 }
    alert_rule_test:
      - { alertname: AsterismRevealLag, eval_time: 9m }
      - alertname: AsterismRevealLag
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: critical }
            exp_annotations: { summary: "Reports have waited 3m 0s to be counted." }
  - interval: 1m
    input_series:
      - { series: 'asterism_epoch_readable{job="asterism",epoch="7"}', values: 1x9 0x99 }
    alert_rule_test:
      - { alertname: AsterismEpochUnreadable, eval_time: 9m }
      - alertname: AsterismEpochUnreadable
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: asterism, epoch: "7", severity: critical }
            exp_annotations: { summary: "No node can read epoch 7." }
  - interval: 1m
    input_series:
      - { series: 'asterism_close_overdue_seconds{job="asterism",instance="a"}', values: 600x9 660x99 }
    alert_rule_test:
      - { alertname: AsterismCloseOverdue, eval_time: 9m }
      - alertname: AsterismCloseOverdue
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "An epoch's close is 11m 0s overdue." }
  - interval: 1m
    input_series:
      - { series: 'asterism_pending_deletions{job="asterism",instance="a"}', values: 1x99 }
      - { series: 'asterism_local_pending_deletions{job="asterism",instance="a"}', values: 0x99 }
    alert_rule_test:
      - { alertname: AsterismDeletionOverdue, eval_time: 9m }
      - alertname: AsterismDeletionOverdue
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "A node still holds sealed data of a closed epoch." }
  - interval: 1m
    input_series:
      - { series: 'asterism_disk_low{job="asterism",instance="a"}', values: 0x9 1x99 }
    alert_rule_test:
      - { alertname: AsterismDiskFull, eval_time: 9m }
      - alertname: AsterismDiskFull
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: critical }
            exp_annotations: { summary: "Free space on a is below disk_reserve_mib." }
  - interval: 1m
    input_series:
      - { series: 'asterism_disk_available_bytes{job="asterism",instance="a"}', values: 1000-1x99 }
    alert_rule_test:
      - { alertname: AsterismDiskFilling, eval_time: 9m }
      - alertname: AsterismDiskFilling
        eval_time: 65m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "The disk of a will be full within a day." }
  - interval: 1m
    input_series:
      - { series: 'asterism_repairs_total{job="asterism",instance="a"}', values: 0x9 1x99 }
      - { series: 'asterism_disk_errors_total{job="asterism",instance="a"}', values: 0x99 }
    alert_rule_test:
      - { alertname: AsterismDiskDamaged, eval_time: 9m }
      - alertname: AsterismDiskDamaged
        eval_time: 11m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "The disk of a returned an error or damaged data." }
  - interval: 1m
    input_series:
      - { series: 'asterism_missing_results{job="asterism",instance="a"}', values: 2x99 }
    alert_rule_test:
      - { alertname: AsterismResultsMissing, eval_time: 9m }
      - alertname: AsterismResultsMissing
        eval_time: 31m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "a lacks 2 result files." }
  - interval: 1m
    input_series:
      - { series: 'asterism_clock_offset_seconds{job="asterism",instance="a"}', values: 1x9 -45x99 }
    alert_rule_test:
      - { alertname: AsterismClockOffset, eval_time: 9m }
      - alertname: AsterismClockOffset
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "The clock of a is off by 45s." }
  - interval: 1m
    input_series:
      - { series: 'asterism_certificate_expiry_timestamp_seconds{job="asterism",instance="a"}', values: 2592600x99 }
    alert_rule_test:
      - { alertname: AsterismCertificateExpiring, eval_time: 9m }
      - alertname: AsterismCertificateExpiring
        eval_time: 17m
        exp_alerts:
          - exp_labels: { job: asterism, instance: a, severity: warning }
            exp_annotations: { summary: "A certificate of a expires within 30 days." }
  - interval: 1m
    input_series:
      - { series: 'asterism_randomness_key_fingerprint{job="asterism-randomness",instance="a"}', values: 5x99 }
      - { series: 'asterism_randomness_key_fingerprint{job="asterism-randomness",instance="b"}', values: 5x9 6x99 }
    alert_rule_test:
      - { alertname: AsterismKeyDisagreement, eval_time: 9m }
      - alertname: AsterismKeyDisagreement
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: asterism-randomness, severity: critical }
            exp_annotations: { summary: "The randomness replicas have different keys." }
  - interval: 1m
    input_series:
      - { series: 'asterism_randomness_serving{job="asterism-randomness",instance="a"}', values: 1x9 0x99 }
    alert_rule_test:
      - { alertname: AsterismRandomnessUnavailable, eval_time: 9m }
      - alertname: AsterismRandomnessUnavailable
        eval_time: 13m
        exp_alerts:
          - exp_labels: { job: asterism-randomness, instance: a, severity: warning }
            exp_annotations: { summary: "A randomness replica does not serve keys." }
