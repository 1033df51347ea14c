rule_files:
  - alerts.yml

# One job for each cluster, named sluice or sluice-SOMETHING.
scrape_configs:
  - job_name: sluice
    scrape_interval: 10s
    metrics_path: /_metrics
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/sluice-ca.pem
    basic_auth:
      username: read
      password_file: /etc/prometheus/sluice-password
    static_configs:
      - targets: ["node-1.search.example.com:9200", "node-2.search.example.com:9200"]
