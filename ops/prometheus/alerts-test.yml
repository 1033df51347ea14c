# promtool test rules alerts-test.yml
rule_files:
  - alerts.yml
evaluation_interval: 10s
tests:
  - name: a short lag is no alert, and a lasting one is
    interval: 10s
    input_series:
      - series: sluice_replica_lag_seconds{job="sluice", instance="a", index="items"}
        values: 0 5 5 0 0 0 4+1x12
    alert_rule_test:
      - { alertname: SluiceReplicaLagging, eval_time: 90s }
      - alertname: SluiceReplicaLagging
        eval_time: 150s
        exp_alerts:
          - exp_labels: { job: sluice, index: items, severity: ticket }
            exp_annotations:
              summary: A replica of items is over 3 s behind
              runbook: docs/operate/runbook.md#a-replica-lags
  - name: throttling is judged over the whole cluster
    interval: 1m
    input_series:
      - series: sluice_blob_requests_total{job="sluice", instance="a", outcome="answered"}
        values: 0+1000x30
      - series: sluice_blob_requests_total{job="sluice", instance="b", outcome="throttled"}
        values: 0+5x15 175+100x14
    alert_rule_test:
      - { alertname: SluiceStoreThrottling, eval_time: 15m }
      - alertname: SluiceStoreThrottling
        eval_time: 28m
        exp_alerts:
          - exp_labels: { job: sluice, severity: ticket }
            exp_annotations:
              summary: The blob store throttles over 2% of requests
              runbook: docs/operate/runbook.md#a-merge-wave
  - name: slow searches alert once they are over one in a hundred
    interval: 1m
    input_series:
      - series: sluice_http_requests_seconds_count{job="sluice", route="search", status="200"}
        values: 0+1000x30
      - series: sluice_http_requests_seconds_bucket{job="sluice", route="search", status="200", le="0.5"}
        values: 0+995x15 15875+950x14
    alert_rule_test:
      - { alertname: SluiceSearchesSlow, eval_time: 15m }
      - alertname: SluiceSearchesSlow
        eval_time: 28m
        exp_alerts:
          - exp_labels: { job: sluice, severity: page }
            exp_annotations:
              summary: Over 1% of searches take more than 500 ms
              runbook: docs/operate/runbook.md#searches-are-slow
