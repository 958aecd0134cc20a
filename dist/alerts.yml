# Prometheus rules. Scrape the nodes of one cluster as one job. docs/operations.md says what to do.
groups:
  - name: leasegrid
    rules:
      - alert: LeasegridClusterDown
        expr: max by (job) (max_over_time(leasegrid_links[1d])) unless max by (job) (leasegrid_links)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node answers."}
      - alert: LeasegridNoLeader
        expr: min by (job) (leasegrid_nodes{state="unknown"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No leader answers. Start the voters that are down."}
      - alert: LeasegridNodeDown
        expr: max by (job) (leasegrid_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A node is down. Start it, or remove it."}
      - alert: LeasegridNodeSetAside
        expr: leasegrid_set_aside == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is set aside as slow or stalled."}
      - alert: LeasegridTabletsClosed
        expr: leasegrid_tablets_opening > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Tablets on {{ $labels.instance }} do not open. leasegrid status says why."}
      - alert: LeasegridDiskTrouble
        expr: leasegrid_disk_trouble == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The disk of {{ $labels.instance }} is full, stalled or failed."}
      - alert: LeasegridDiskNearlyFull
        expr: leasegrid_disk_free_bytes / leasegrid_disk_total_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is over 85% full."}
      - alert: LeasegridDiskSlow
        expr: 1 - rate(leasegrid_disk_write_seconds_bucket{le="0.05"}[5m])
          / ignoring (le) rate(leasegrid_disk_write_seconds_count[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of disk writes on {{ $labels.instance }} take more than 50 ms."}
      - alert: LeasegridDiskDamaged
        expr: increase(leasegrid_shards_damaged_total[1h]) + increase(leasegrid_journals_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged files. Replace its disk."}
      - alert: LeasegridScrubOverdue
        expr: leasegrid_scrub_overdue == 1
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not check its files in time."}
      - alert: LeasegridArchiveLags
        expr: max by (job) (leasegrid_archive_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Commits do not reach the archive. Is leasegrid archive follow running?"}
      - alert: LeasegridRenewalsSlow
        expr: 1 - rate(leasegrid_renewal_seconds_bucket{le="0.2"}[5m])
          / ignoring (le) rate(leasegrid_renewal_seconds_count[5m]) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of renewals on {{ $labels.instance }} take more than 200 ms."}
      - alert: LeasegridStatementsSlow
        expr: 1 - rate(leasegrid_statement_seconds_bucket{le="0.5"}[5m])
          / ignoring (le) rate(leasegrid_statement_seconds_count[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Over 10% of statements on {{ $labels.instance }} take more than 0.5 s."}
      - alert: LeasegridStatementsFail
        expr: sum without (class) (increase(leasegrid_sql_errors_total{class=~"53|58|XX"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Statements on {{ $labels.instance }} keep failing for lack of resources, or by a fault of the cluster."}
      - alert: LeasegridRepairStuck
        expr: min_over_time(leasegrid_missing_shard_bytes[15m]) > 0
          and leasegrid_missing_shard_bytes >= leasegrid_missing_shard_bytes offset 15m
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "The missing shards of {{ $labels.instance }} are not being rebuilt."}
      - alert: LeasegridCompactionBehind
        expr: avg_over_time(leasegrid_compaction_backlog_bytes[10m]) > 0.1 * leasegrid_shard_bytes + 1e9
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Compaction on {{ $labels.instance }} does not keep up with its writes."}
