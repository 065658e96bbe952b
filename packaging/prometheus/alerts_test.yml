# Each input has one sample per minute: an hour of normal operation, then an hour with the fault.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: zonestore_cluster_health{job="z", instance="a", state="unavailable"}
        values: 0x60 1x60
      - series: zonestore_cluster_health{job="z", instance="isolated", state="unavailable"}
        values: 1x121
    promql_expr_test:
      - &no_alert {expr: &firing 'sum without (alertstate) (ALERTS{alertstate="firing"})', eval_time: 60m}
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreUnavailable", severity="critical", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - series: zonestore_cluster_health{job="z", state="ok"}
        values: 1x60 stale
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreNoController", severity="critical"}', value: 1}

  - interval: 1m
    input_series:
      - series: zonestore_cluster_health{job="z", state="ok"}
        values: 1x60 stale
      - series: zonestore_events_total{job="z"}
        values: 0x121
      - series: zonestore_cluster_health{job="other", state="ok"}
        values: 1x121
      - series: zonestore_events_total{job="other"}
        values: 0x121
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreNoController", severity="critical", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - &controller {series: 'zonestore_cluster_health{job="z"}', values: 1x121}
      - series: zonestore_cluster_problems{job="z", code="target_lost"}
        values: 0x55 1x65
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreDegraded", severity="warning", job="z", code="target_lost"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_cluster_under_replicated_segments{job="z"}
        values: 700-10x60 100x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreRepairStalled", severity="critical", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_cluster_live_bytes{job="z"}
        values: 85x60 89x60
      - series: zonestore_cluster_capacity_bytes{job="z"}
        values: 100x121
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreAlmostFull", severity="warning", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_writes_refused_total{job="z", reason="full"}
        values: 5x60 5+9x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreWritesRefused", severity="critical", job="z", reason="full"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_s3_requests_total{job="z", status="200"}
        values: 0+1000x121
      - series: zonestore_s3_requests_total{job="z", status="501"}
        values: 0+100x121
      - series: zonestore_s3_requests_total{job="z", status="503"}
        values: 0+1x60 90+30x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreServerErrors", severity="critical", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_s3_request_seconds_bucket{job="z", operation="AppendObject", le="1"}
        values: 0+100x60 6090+90x60
      - series: zonestore_s3_request_seconds_bucket{job="z", operation="AppendObject", le="2.5"}
        values: 0+100x121
      - series: zonestore_s3_request_seconds_bucket{job="z", operation="AppendObject", le="+Inf"}
        values: 0+100x121
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreSlowAppends", severity="warning", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_cluster_failovers{job="z"}
        values: 0x50 32x9 32+1x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreRepeatedFailovers", severity="warning", job="z"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_damaged_replicas_total{job="z", instance="t"}
        values: 0x60 1x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreDamagedReplicas", severity="warning", job="z", instance="t"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_s3_access_log_dropped_lines{job="z", instance="g"}
        values: 0x60 7x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreAccessLogIncomplete", severity="warning", job="z", instance="g"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_node_log_dropped_lines{job="z", instance="g"}
        values: 0x60 7x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreNodeLogIncomplete", severity="warning", job="z", instance="g"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_events_total{job="z", instance="g", event="host.accept_failed"}
        values: 0x60 1x60
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreHostResourceMissing", severity="warning", job="z", instance="g", event="host.accept_failed"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_certificate_expiration_timestamp_seconds{job="z", instance="g"}
        values: 1214400+0x120
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreCertificateExpiring", severity="warning", job="z", instance="g"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_etcd_certificate_expiration_timestamp_seconds{job="z", instance="c", member="e:2379"}
        values: 1214400+0x120
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreEtcdCertificateExpiring", severity="warning", job="z", member="e:2379"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_cluster_problems{job="z", code="etcd_full"}
        values: 0x85 1x30
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreControlPlaneAtRisk", severity="critical", job="z", code="etcd_full"}', value: 1}

  - interval: 1m
    input_series:
      - *controller
      - series: zonestore_event_backlog_age_seconds{job="z", bucket="b", webhook="w"}
        values: 1x80 60+60x30
      - series: zonestore_events_dropped_total{job="z", instance="g"}
        values: 0x85 5x30
    promql_expr_test:
      - *no_alert
      - expr: *firing
        eval_time: 90m
        exp_samples:
          - {labels: '{alertname="ZoneStoreEventsDelayed", severity="warning", job="z", bucket="b", webhook="w"}', value: 1}
          - {labels: '{alertname="ZoneStoreEventsDropped", severity="critical", job="z"}', value: 1}
