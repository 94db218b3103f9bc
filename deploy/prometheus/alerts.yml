# docs/operations.md has the response to each alert. The rules assume one cluster per job.
groups:
  - name: asterism-cluster
    rules:
      - alert: AsterismProcessDown
        expr: up{job=~"asterism.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Prometheus cannot scrape {{ $labels.instance }}." }
      # These two follow the health verdict, so they cover every cause that `asterism status` prints.
      - alert: AsterismCritical
        expr: max by (job, code) (asterism_health_cause{severity="critical"})
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.code }}: `asterism status` prints the details and the remedy." }
      - alert: AsterismDegraded
        expr: max by (job, code) (asterism_health_cause{severity="warning"})
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.code }}: `asterism status` prints the details and the remedy." }
      - alert: AsterismClusterDown
        expr: max by (job) (up{job="asterism"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "Prometheus cannot scrape any node." }
      # Clients that refuse the configuration send nothing, so no server sees an error. The baseline
      # is a week long, so that the alert outlasts a weekend.
      - alert: AsterismTrafficStopped
        expr: >-
          sum by (job) (rate(asterism_collector_acknowledged_reports_total[30m]))
          < sum by (job) (rate(asterism_collector_acknowledged_reports_total[7d])) / 100
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "Reports arrive at under 1% of the week's average rate." }
      - alert: AsterismDiskFilling
        expr: predict_linear(asterism_disk_available_bytes[6h], 86400) < 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} will be full within a day." }
      - alert: AsterismDiskDamaged
        expr: increase(asterism_repairs_total[1h]) + increase(asterism_disk_errors_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} returned an error or damaged data." }
      - alert: AsterismCertificateExpiring
        expr: asterism_certificate_expiry_timestamp_seconds{job=~"asterism.*"} - time() < 30 * 86400
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within 30 days." }

  - name: asterism-randomness
    rules:
      - alert: AsterismKeyDisagreement
        expr: >-
          max by (job) (asterism_randomness_key_fingerprint unless asterism_randomness_serving == 0)
          != min by (job) (asterism_randomness_key_fingerprint unless asterism_randomness_serving == 0)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The randomness replicas have different keys." }
      - alert: AsterismCurveDisagreement
        expr: asterism_curve_disagreement == 1
        labels: { severity: critical }
        annotations: { summary: "The SIMD curve arithmetic of {{ $labels.instance }} gave a wrong result, and is turned off." }
      - alert: AsterismRandomnessUnavailable
        expr: asterism_randomness_serving == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "A randomness replica does not serve keys." }
      - alert: AsterismClockOffset
        expr: abs(asterism_randomness_clock_offset_seconds) > 30
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The clock of {{ $labels.instance }} is off by {{ $value | humanizeDuration }}." }
