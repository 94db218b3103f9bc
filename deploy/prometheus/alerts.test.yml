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
      - { series: 'asterism_health_cause{job="asterism",instance="a",code="disk_full",severity="critical"}', values: _x10 1x99 }
      - { series: 'asterism_health_cause{job="asterism",instance="b",code="disk_full",severity="critical"}', values: _x10 1x99 }
      - { series: 'asterism_health_cause{job="asterism",instance="a",code="node_draining",severity="info"}', values: 1x99 }
    alert_rule_test:
      - { alertname: AsterismCritical, eval_time: 9m }
      - alertname: AsterismCritical
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: asterism, code: disk_full, severity: critical }
            exp_annotations: { summary: "disk_full: `asterism status` prints the details and the remedy." }
  - interval: 1m
    input_series:
      - { series: 'asterism_health_cause{job="asterism",instance="a",code="node_down",severity="warning"}', values: _x10 1x99 }
      - { series: 'asterism_health_cause{job="asterism",instance="b",code="node_down",severity="warning"}', values: _x10 1x99 }
      - { series: 'asterism_health_cause{job="asterism",instance="a",code="node_draining",severity="info"}', values: 1x99 }
    alert_rule_test:
      - { alertname: AsterismDegraded, eval_time: 9m }
      - alertname: AsterismDegraded
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: asterism, code: node_down, severity: warning }
            exp_annotations: { summary: "node_down: `asterism status` prints the details and the remedy." }
  - interval: 1m
    input_series:
      - { series: 'up{job="asterism",instance="a"}', values: 0x99 }
      - { series: 'up{job="asterism",instance="b"}', values: 1x9 0x99 }
    alert_rule_test:
      - { alertname: AsterismClusterDown, eval_time: 9m }
      - alertname: AsterismClusterDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "Prometheus cannot scrape any node." }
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
      - { series: 'asterism_randomness_clock_offset_seconds{job="asterism-randomness",instance="a"}', values: 1x9 -45x99 }
    alert_rule_test:
      - { alertname: AsterismClockOffset, eval_time: 9m }
      - alertname: AsterismClockOffset
        eval_time: 16m
        exp_alerts:
          - exp_labels: { job: asterism-randomness, instance: a, severity: warning }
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
      - { series: 'asterism_randomness_key_fingerprint{job="asterism-randomness",instance="a"}', values: 5x9 }
      - { series: 'asterism_randomness_key_fingerprint{job="asterism-randomness",instance="b"}', values: 0x9 }
      - { series: 'asterism_randomness_serving{job="asterism-randomness",instance="b"}', values: 0x9 }
    alert_rule_test:
      - { alertname: AsterismKeyDisagreement, eval_time: 9m }
  - interval: 1m
    input_series:
      - { series: 'asterism_randomness_serving{job="asterism-randomness",instance="b"}', values: 1x99 }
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
      - { series: 'asterism_curve_disagreement{job="asterism-randomness",instance="a"}', values: 0x9 1x99 }
    alert_rule_test:
      - { alertname: AsterismCurveDisagreement, eval_time: 9m }
      - alertname: AsterismCurveDisagreement
        eval_time: 10m
        exp_alerts:
          - exp_labels: { job: asterism-randomness, instance: a, severity: critical }
            exp_annotations: { summary: "The SIMD curve arithmetic of a gave a wrong result, and is turned off." }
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
  # Traffic stops, except for one report a minute.
  - interval: 1m
    input_series:
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="a"}', values: 0+600000x9 5400000x1500 }
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="b"}', values: 0+1x1509 }
    alert_rule_test:
      - { alertname: AsterismTrafficStopped, eval_time: 9m }
      - alertname: AsterismTrafficStopped
        eval_time: 45m
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "Reports arrive at under 1% of the week's average rate." }
      - alertname: AsterismTrafficStopped
        eval_time: 25h
        exp_alerts:
          - exp_labels: { job: asterism, severity: critical }
            exp_annotations: { summary: "Reports arrive at under 1% of the week's average rate." }
  # Traffic moves to the other collector when one restarts.
  - interval: 1m
    input_series:
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="a"}', values: 0+600000x9 0x99 }
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="b"}', values: 0+600000x109 }
    alert_rule_test:
      - { alertname: AsterismTrafficStopped, eval_time: 99m }
  # A new cluster has had no traffic yet.
  - interval: 1m
    input_series:
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="a"}', values: 0x99 }
      - { series: 'asterism_collector_acknowledged_reports_total{job="asterism",instance="b"}', values: 0x99 }
    alert_rule_test:
      - { alertname: AsterismTrafficStopped, eval_time: 99m }
