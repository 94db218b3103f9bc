# Run with `promtool test rules result-alerts.test.yml`.
rule_files: [result-alerts.yml]

tests:
  # Version 1.1 regresses after 40 minutes. Version 1.2 is mostly sealed, and 1.3 has few clients.
  - interval: 1m
    input_series:
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.0",value="yes",bound="min"}', values: 0.02x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.0",value="yes",bound="max"}', values: 0.03x99 }
      - { series: 'asterism_result_clients{metric="health",by="version",group="1.0",value="yes",bound="min"}', values: 900x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.1",value="yes",bound="min"}', values: 0.04x39 0.05x59 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.1",value="yes",bound="max"}', values: 0.06x99 }
      - { series: 'asterism_result_clients{metric="health",by="version",group="1.1",value="yes",bound="min"}', values: 900x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.2",value="yes",bound="min"}', values: 0.01x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.2",value="yes",bound="max"}', values: 0.9x99 }
      - { series: 'asterism_result_clients{metric="health",by="version",group="1.2",value="yes",bound="min"}', values: 900x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.3",value="yes",bound="min"}', values: 0.5x99 }
      - { series: 'asterism_result_share_ratio{metric="health",by="version",group="1.3",value="yes",bound="max"}', values: 0.5x99 }
      - { series: 'asterism_result_clients{metric="health",by="version",group="1.3",value="yes",bound="min"}', values: 60x99 }
    alert_rule_test:
      - { alertname: ReleaseRegression, eval_time: 69m }
      - alertname: ReleaseRegression
        eval_time: 71m
        exp_alerts:
          - exp_labels: { metric: health, group: "1.1", severity: warning }
            exp_annotations: { summary: "Version 1.1 crashes for at least 1.5 times the share of clients of another version." }
