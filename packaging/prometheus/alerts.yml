# Scrape the metrics_listen address of every node, with one job per cluster. docs/troubleshooting.md has responses.
groups:
  - name: zonestore
    rules:
      - alert: ZoneStoreUnavailable
        expr: min by (job) (zonestore_cluster_health{state="unavailable"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Some objects cannot be read or written. Run `zonestore status`."

      - alert: ZoneStoreNoController
        # absent() alone would miss one of several clusters. It remains for the case that no node is scraped.
        expr: >-
          (count by (job) (zonestore_events_total) unless count by (job) (zonestore_cluster_health))
          or on () absent(zonestore_cluster_health)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is scraped. Without one, nothing fails over."

      - alert: ZoneStoreDegraded
        expr: max by (job, code) (zonestore_cluster_problems) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The problem {{ $labels.code }} persists. Run `zonestore status`."

      - alert: ZoneStoreRepairStalled
        expr: >-
          max by (job) (zonestore_cluster_under_replicated_segments)
          >= (max by (job) (zonestore_cluster_under_replicated_segments offset 10m) > 0)
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "Segments lack replicas, and their number is not falling."

      - alert: ZoneStoreAlmostFull
        expr: max by (job) (zonestore_cluster_live_bytes / (zonestore_cluster_capacity_bytes > 0)) > 0.88
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Live data exceeds 88% of the capacity. Delete objects or add targets."

      - alert: ZoneStoreWritesRefused
        expr: sum by (job, reason) (rate(zonestore_writes_refused_total[5m])) > 0
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "Gateways refuse writes for the reason {{ $labels.reason }}."

      - alert: ZoneStoreServerErrors
        expr: >-
          sum by (job) (rate(zonestore_s3_requests_total{status=~"5..", status!="501"}[5m]))
          / sum by (job) (rate(zonestore_s3_requests_total[5m])) > 0.01
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: "Over 1% of the requests fail with status 5xx."

      - alert: ZoneStoreSlowAppends
        expr: >-
          histogram_quantile(0.99,
          sum by (job, le) (rate(zonestore_s3_request_seconds_bucket{operation="AppendObject"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of appends, including the upload of the body, exceeds 1 s."

      - alert: ZoneStoreRepeatedFailovers
        expr: max by (job) (changes(zonestore_cluster_failovers[30m])) > 5
        labels: {severity: warning}
        annotations:
          summary: "Ranges keep failing over. Look for crashing or overloaded gateways."

      - alert: ZoneStoreDamagedReplicas
        expr: sum by (job, instance) (increase(zonestore_damaged_replicas_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged replicas. Check its disks."

      - alert: ZoneStoreAccessLogIncomplete
        expr: max by (job, instance) (increase(zonestore_s3_access_log_dropped_lines[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full or too slow for its access log."

      - alert: ZoneStoreEventsDelayed
        expr: max by (job, bucket, webhook) (zonestore_event_backlog_age_seconds) > 300
        labels: {severity: warning}
        annotations:
          summary: "Events of bucket {{ $labels.bucket }} have awaited webhook {{ $labels.webhook }} for five minutes."

      - alert: ZoneStoreEventsDropped
        expr: sum by (job) (increase(zonestore_events_dropped_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "A backlog of events is full, so its receiver has to list keys. Run `zonestore status`."

      - alert: ZoneStoreNodeLogIncomplete
        expr: max by (job, instance) (increase(zonestore_node_log_dropped_lines[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "The standard error of {{ $labels.instance }} is blocked or broken."

      - alert: ZoneStoreHostResourceMissing
        expr: max by (job, instance, event) (zonestore_events_total{event=~"host[.].*"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has met {{ $labels.event }} since it started. Its log has the cause."

      - alert: ZoneStoreCertificateExpiring
        expr: min by (job, instance) (zonestore_certificate_expiration_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 14 days."

      - alert: ZoneStoreEtcdCertificateExpiring
        expr: min by (job, member) (zonestore_etcd_certificate_expiration_timestamp_seconds) - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of the etcd member {{ $labels.member }} expires within 14 days."

      - alert: ZoneStoreControlPlaneAtRisk
        expr: max by (job, code) (zonestore_cluster_problems{code=~"controller_down|etcd_.*"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The problem {{ $labels.code }} endangers failover and writes. Run `zonestore status`."
