# Prometheus alert rules. Scrape each fleet in a job of its own, whose name starts with "dundb".
# Check them with `promtool test rules dundb-alerts-test.yml`.
groups:
  - name: dundb
    rules:
      - alert: DunDbDown
        expr: up{job=~"dundb.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: DunDbSlowJoins
        expr: histogram_quantile(0.99, rate(dundb_join_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of joins on {{ $labels.instance }} is above 0.1 s."
      - alert: DunDbSlowReconnects
        expr: histogram_quantile(0.99, rate(dundb_reconnect_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of reconnects on {{ $labels.instance }} is above 0.1 s."
      - alert: DunDbHostOverloaded
        expr: sum without (class) (rate(dundb_admission_refusals_total{class=~"join|reconnect"}[2m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses joins or reconnects; add hosts."
      - alert: DunDbUnderReplicated
        expr: dundb_groups_under_replicated > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Groups on {{ $labels.instance }} have an unreachable owner."
      - alert: DunDbRepairStalled
        expr: dundb_groups_pending_repair > 0 and dundb_groups_pending_repair >= min_over_time(dundb_groups_pending_repair[15m] offset 1m)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The repairs of {{ $labels.instance }} make no progress."
      - alert: DunDbCorruptGroups
        expr: dundb_groups_corrupt > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair a corrupt record."
      - alert: DunDbDiskReplaced
        expr: changes(dundb_disk_intact_since_seconds[30m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found its data directory empty, restored or damaged."
      - alert: DunDbHostListsDiffer
        expr: max by (job) (dundb_host_list_version) > min by (job) (dundb_host_list_version)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The hosts of {{ $labels.job }} use different host lists."
      - alert: DunDbQuotaRefusals
        expr: increase(dundb_quota_refusals_total{reason="group_quota"}[1h]) > 0
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.instance }} has refused a full group; see `dundb fleet group list --sort fullest`."
      - alert: DunDbDiskFilling
        expr: dundb_disk_available_bytes < 0.5 * dundb_disk_used_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has little room left for compactions; add disk space or hosts."
      - alert: DunDbDiskFull
        expr: dundb_disk_available_bytes == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses all commits, because its disk is full."
      - alert: DunDbPushFailing
        expr: rate(dundb_push_failures_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot post to its push URL."
      - alert: DunDbFewDescriptors
        expr: process_files_open_files{job=~"dundb.*"} > 0.85 * process_files_max_files
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will soon close new TCP connections; raise its open-file limit."
      - alert: DunDbRelayOverloaded
        expr: rate(dundb_relay_refusals_total{reason="overloaded"}[2m]) > 100
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} discards packets; add relays."
