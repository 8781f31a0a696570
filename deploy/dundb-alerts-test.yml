# Each alert fires for the instance "bad", and none for "good".
rule_files: [dundb-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="dundb",instance="bad"}', values: 0x40}
      - {series: 'dundb_admission_refusals_total{job="dundb",instance="bad",class="join"}', values: 0+9x40}
      - {series: 'dundb_groups_under_replicated{job="dundb",instance="bad"}', values: 3x40}
      - {series: 'dundb_groups_pending_repair{job="dundb",instance="bad"}', values: 7x40}
      - {series: 'dundb_groups_corrupt{job="dundb",instance="bad"}', values: 1x40}
      - {series: 'dundb_disk_intact_since_seconds{job="dundb",instance="bad"}', values: 1x30 2x10}
      - {series: 'dundb_host_list_version{job="dundb",instance="bad"}', values: 1x40}
      - {series: 'process_files_open_files{job="dundb",instance="bad"}', values: 900x40}
      - {series: 'process_files_max_files{job="dundb",instance="bad"}', values: 1000x40}
      - {series: 'dundb_relay_refusals_total{job="dundb",instance="bad",reason="overloaded"}', values: 0+9000x40}
      - {series: 'dundb_join_latency_seconds_bucket{job="dundb",instance="bad",le="0.1"}', values: 0x40}
      - {series: 'dundb_join_latency_seconds_bucket{job="dundb",instance="bad",le="1"}', values: 0+9x40}
      - {series: 'dundb_join_latency_seconds_bucket{job="dundb",instance="bad",le="+Inf"}', values: 0+9x40}
      - {series: 'dundb_reconnect_latency_seconds_bucket{job="dundb",instance="bad",le="0.1"}', values: 0x40}
      - {series: 'dundb_reconnect_latency_seconds_bucket{job="dundb",instance="bad",le="1"}', values: 0+9x40}
      - {series: 'dundb_reconnect_latency_seconds_bucket{job="dundb",instance="bad",le="+Inf"}', values: 0+9x40}
      - {series: 'dundb_quota_refusals_total{job="dundb",instance="bad",reason="group_quota"}', values: 0x20 1x20}
      - {series: 'dundb_disk_available_bytes{job="dundb",instance="bad"}', values: 0x40}
      - {series: 'dundb_disk_used_bytes{job="dundb",instance="bad"}', values: 900x40}
      - {series: 'dundb_push_failures_total{job="dundb",instance="bad"}', values: 0+9x40}
      - {series: 'dundb_quota_refusals_total{job="dundb",instance="good",reason="group_quota"}', values: 7x40}
      - {series: 'dundb_disk_available_bytes{job="dundb",instance="good"}', values: 500x40}
      - {series: 'dundb_disk_used_bytes{job="dundb",instance="good"}', values: 900x40}
      - {series: 'dundb_push_failures_total{job="dundb",instance="good"}', values: 7x40}
      - {series: 'up{job="dundb",instance="good"}', values: 1x40}
      - {series: 'dundb_admission_refusals_total{job="dundb",instance="good",class="optional"}', values: 0+9x40}
      - {series: 'dundb_groups_pending_repair{job="dundb",instance="good"}', values: 900-9x40}
      - {series: 'dundb_disk_intact_since_seconds{job="dundb",instance="good"}', values: 1x40}
      - {series: 'dundb_host_list_version{job="dundb",instance="good"}', values: 2x40}
      - {series: 'process_files_open_files{job="dundb",instance="good"}', values: 100x40}
      - {series: 'process_files_max_files{job="dundb",instance="good"}', values: 1000x40}
      - {series: 'dundb_relay_refusals_total{job="dundb",instance="good",reason="rate_limited"}', values: 0+9000x40}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{instance="bad"}', value: 14}
          - {labels: '{}', value: 1}
