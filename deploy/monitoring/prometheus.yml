# A start for Prometheus's settings. Its token comes from:
#   braid credentials --token prometheus --allow 'prometheus observe *'
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: braid
    static_configs:
      - targets: [10.0.1.1:8400, 10.0.2.1:8400, 10.0.3.1:8400]
    # Leave these three out if the nodes have no credentials.
    scheme: https
    tls_config: {ca_file: /etc/prometheus/braid/ca.crt}
    authorization: {credentials_file: /etc/prometheus/braid/token}
