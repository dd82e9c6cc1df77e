# Every voting hub exports the metrics of all nodes, with the label node. Scrape all of them, so that
# one may be lost; the rules and the dashboard take the maximum for each node.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: serinth
    scheme: https
    tls_config: {ca_file: /etc/prometheus/serinth/ca.pem}
    authorization: {credentials_file: /etc/prometheus/serinth/reader.token}
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
