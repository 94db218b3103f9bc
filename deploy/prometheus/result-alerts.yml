# An example for the job asterism-results. Adapt the metric, the value and the factor.
groups:
  - name: asterism-results
    rules:
      # The lower bound of one version is compared with the upper bound of the best, so sealed reports
      # cannot raise the alert. The minimum of clients limits the sampling error.
      - alert: ReleaseRegression
        expr: |
          max by (metric, group) (asterism_result_share_ratio{metric="health", by="version", value="yes", bound="min"})
            > on (metric) group_left
          1.5 * min by (metric) (asterism_result_share_ratio{metric="health", by="version", value="yes", bound="max"})
            and on (metric, group)
          asterism_result_clients{metric="health", by="version", value="yes", bound="min"} >= 200
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Version {{ $labels.group }} crashes for at least 1.5 times the share of clients of another version."
