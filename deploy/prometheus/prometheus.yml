# Copy a node's ca.pem into this directory, and create the token file with:
#   asterism tokens show --role read --directory D > read.token
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - relay-alerts.yml
  - result-alerts.yml

scrape_configs:
  # The operator listeners.
  - job_name: asterism
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: read.token }
    static_configs:
      - targets: [a.example.com:7401, b.example.com:7401, c.example.com:7401]

  # The admin listeners. This job belongs to the randomness operator.
  - job_name: asterism-randomness
    static_configs:
      - targets: [r1.example.org:7501, r2.example.org:7501]

  # The metrics listeners of the relays. This job belongs to the relay operator.
  - job_name: relay
    static_configs:
      - targets: [m1.example.net:7601, m2.example.net:7601, m3.example.net:7601]

  # Published results: here the share of clients that crashed, for the five most common versions.
  # Every node answers for the whole cluster, so one target is enough.
  - job_name: asterism-results
    scrape_interval: 1m
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: read.token }
    metrics_path: /v1/epochs/current/metrics/health/series
    params: { attribute: [crashed], value: ["yes"], by: [version] }
    static_configs:
      - targets: [a.example.com:7401]
