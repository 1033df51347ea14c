groups:
  - name: sluice
    rules:
      - alert: SluiceStoreUnreachable
        expr: max by (job, instance) (sluice_blob_failing_seconds) > 5
        for: 20s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} gets no answer from the blob store"
          runbook: docs/operate/runbook.md#the-store-is-down
      - alert: SluiceNodeProblem
        expr: max by (job, instance) (sluice_node_problems) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot do part of its work; the cluster's health says why"
          runbook: docs/operate/runbook.md#health-lists-a-problem
      - alert: SluiceCopiesRefusing
        expr: sum by (job, index) (sluice_copies_refusing) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Copies of {{ $labels.index }} refuse searches"
          runbook: docs/operate/runbook.md#a-replica-lags
      - alert: SluiceRegionLagging
        expr: max by (job) (sluice_region_lag_seconds) > 3
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: An index is over 3 s behind the region that it follows
          runbook: docs/operate/runbook.md#a-region-lags-or-is-lost
      - alert: SluiceReplicaLagging
        expr: max by (job, index) (sluice_replica_lag_seconds) > 3
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A replica of {{ $labels.index }} is over 3 s behind"
          runbook: docs/operate/runbook.md#a-replica-lags
      - alert: SluiceRequestsFailing
        expr: >-
          sum by (job) (rate(sluice_http_requests_seconds_count{status=~"5.."}[2m]))
          / sum by (job) (rate(sluice_http_requests_seconds_count[2m])) > 0.001
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Over 0.1% of requests fail"
          runbook: docs/operate/runbook.md#first-look
      - alert: SluiceNodeDown
        expr: up{job=~"sluice.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operate/runbook.md#a-failover
      - alert: SluiceNoController
        expr: max by (job) (sluice_controller) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No node is the controller, so nothing fails over"
          runbook: docs/operate/runbook.md#a-failover
      - alert: SluicePrimariesInactive
        expr: sum by (job) (sluice_primaries_inactive) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Shards have been changing their primary for minutes"
          runbook: docs/operate/runbook.md#a-failover
      - alert: SluiceWritersEnding
        expr: sum by (job) (increase(sluice_writers_ended_total[15m])) > 2
        labels: { severity: ticket }
        annotations:
          summary: "Running nodes keep losing their primaries"
          runbook: docs/operate/runbook.md#a-failover
      - alert: SluiceStoreThrottling
        expr: >-
          sum by (job) (rate(sluice_blob_requests_total{outcome="throttled"}[5m]))
          / sum by (job) (rate(sluice_blob_requests_total[5m])) > 0.02
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The blob store throttles over 2% of requests"
          runbook: docs/operate/runbook.md#a-merge-wave
      - alert: SluiceSearchesSlow
        expr: >-
          sum by (job) (rate(sluice_http_requests_seconds_bucket{route=~"search|msearch|count",status="200",le="0.5"}[2m]))
          / sum by (job) (rate(sluice_http_requests_seconds_count{route=~"search|msearch|count",status="200"}[2m])) < 0.99
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over 1% of searches take more than 500 ms"
          runbook: docs/operate/runbook.md#searches-are-slow
      - alert: SluiceSearchesRejected
        expr: sum by (job) (rate(sluice_search_rejected_total[5m])) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Nodes are too busy for their searches"
          runbook: docs/operate/runbook.md#overload
      - alert: SluiceWritesRejected
        expr: sum by (job) (rate(sluice_write_rejected_items_total[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Writes are answered with 429"
          runbook: docs/operate/runbook.md#overload
      - alert: SluiceCleanupBehind
        expr: max by (job, instance) (sluice_cleanup_backlog_objects) > 10000
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is behind with its deletions"
          runbook: docs/operate/runbook.md#the-bucket-or-a-disk-fills-up
      - alert: SluiceCheckpointsHeld
        expr: max by (job, instance) (sluice_cleanup_held_checkpoints) > 3600
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A copy keeps old checkpoints of {{ $labels.instance }} in the bucket"
          runbook: docs/operate/runbook.md#the-bucket-or-a-disk-fills-up
      - alert: SluiceDiskFilling
        expr: sluice_disk_free_bytes / sluice_disk_size_bytes < 0.15
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free"
          runbook: docs/operate/runbook.md#the-bucket-or-a-disk-fills-up
