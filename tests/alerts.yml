# For promtool. Each rule meets a cluster that is well and one that is ill, and must fire only for the second.
rule_files: [../dist/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'leasegrid_links{job="well", instance="a"}', values: 7+0x100}
      - {series: 'leasegrid_links{job="well", instance="b"}', values: 7+0x10}
      - {series: 'leasegrid_links{job="ill", instance="a"}', values: 7+0x10}
    alert_rule_test:
      - alertname: LeasegridClusterDown
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, severity: critical}
            exp_annotations: {summary: "No node answers."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_archive_lag_seconds{job="well", instance="a"}', values: 3+0x100}
      - {series: 'leasegrid_archive_lag_seconds{job="ill", instance="a"}', values: 0+60x100}
    alert_rule_test:
      - alertname: LeasegridArchiveLags
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, severity: critical}
            exp_annotations: {summary: "Commits do not reach the archive. Is leasegrid archive follow running?"}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_nodes{job="well", instance="a", state="unknown"}', values: 0+0x100}
      - {series: 'leasegrid_nodes{job="ill", instance="a", state="unknown"}', values: 8+0x100}
    alert_rule_test:
      - alertname: LeasegridNoLeader
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, severity: critical}
            exp_annotations: {summary: "No leader answers. Start the voters that are down."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_nodes{job="well", instance="a", state="down"}', values: 0+0x87 1+0x12}
      - {series: 'leasegrid_nodes{job="ill", instance="a", state="down"}', values: 1+0x100}
    alert_rule_test:
      - alertname: LeasegridNodeDown
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, severity: warning}
            exp_annotations: {summary: "A node is down. Start it, or remove it."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_set_aside{job="well", instance="a"}', values: 0+0x100}
      - {series: 'leasegrid_set_aside{job="ill", instance="a"}', values: 1+0x100}
    alert_rule_test:
      - alertname: LeasegridNodeSetAside
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "a is set aside as slow or stalled."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_tablets_opening{job="well", instance="a"}', values: 0+0x89 3 0}
      - {series: 'leasegrid_tablets_opening{job="ill", instance="a"}', values: 3+0x100}
    alert_rule_test:
      - alertname: LeasegridTabletsClosed
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: critical}
            exp_annotations: {summary: "Tablets on a do not open. leasegrid status says why."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_disk_trouble{job="well", instance="a"}', values: 0+0x100}
      - {series: 'leasegrid_disk_trouble{job="ill", instance="a"}', values: 1+0x100}
    alert_rule_test:
      - alertname: LeasegridDiskTrouble
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: critical}
            exp_annotations: {summary: "The disk of a is full, stalled or failed."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_disk_free_bytes{job="well", instance="a"}', values: 16+0x100}
      - {series: 'leasegrid_disk_free_bytes{job="ill", instance="a"}', values: 14+0x100}
      - {series: 'leasegrid_disk_total_bytes{job="well", instance="a"}', values: 100+0x100}
      - {series: 'leasegrid_disk_total_bytes{job="ill", instance="a"}', values: 100+0x100}
    alert_rule_test:
      - alertname: LeasegridDiskNearlyFull
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "The disk of a is over 85% full."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_disk_write_seconds_bucket{job="well", instance="a", le="0.05"}', values: 0+995x100}
      - {series: 'leasegrid_disk_write_seconds_bucket{job="ill", instance="a", le="0.05"}', values: 0+980x100}
      - {series: 'leasegrid_disk_write_seconds_count{job="well", instance="a"}', values: 0+1000x100}
      - {series: 'leasegrid_disk_write_seconds_count{job="ill", instance="a"}', values: 0+1000x100}
    alert_rule_test:
      - alertname: LeasegridDiskSlow
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "Over 1% of disk writes on a take more than 50 ms."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_shards_damaged_total{job="well", instance="a"}', values: 1+0x100}
      - {series: 'leasegrid_shards_damaged_total{job="ill", instance="a"}', values: 0+0x80 1+0x20}
      - {series: 'leasegrid_journals_damaged_total{job="well", instance="a"}', values: 0+0x100}
      - {series: 'leasegrid_journals_damaged_total{job="ill", instance="a"}', values: 0+0x100}
    alert_rule_test:
      - alertname: LeasegridDiskDamaged
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "a has found damaged files. Replace its disk."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_scrub_overdue{job="well", instance="a"}', values: 0+0x100}
      - {series: 'leasegrid_scrub_overdue{job="ill", instance="a"}', values: 1+0x100}
    alert_rule_test:
      - alertname: LeasegridScrubOverdue
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "a does not check its files in time."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_renewal_seconds_bucket{job="well", instance="a", le="0.2"}', values: 0+995x100}
      - {series: 'leasegrid_renewal_seconds_bucket{job="ill", instance="a", le="0.2"}', values: 0+980x100}
      - {series: 'leasegrid_renewal_seconds_count{job="well", instance="a"}', values: 0+1000x100}
      - {series: 'leasegrid_renewal_seconds_count{job="ill", instance="a"}', values: 0+1000x100}
    alert_rule_test:
      - alertname: LeasegridRenewalsSlow
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: critical}
            exp_annotations: {summary: "Over 1% of renewals on a take more than 200 ms."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_statement_seconds_bucket{job="well", instance="a", le="0.5"}', values: 0+995x100}
      - {series: 'leasegrid_statement_seconds_bucket{job="ill", instance="a", le="0.5"}', values: 0+800x100}
      - {series: 'leasegrid_statement_seconds_count{job="well", instance="a"}', values: 0+1000x100}
      - {series: 'leasegrid_statement_seconds_count{job="ill", instance="a"}', values: 0+1000x100}
    alert_rule_test:
      - alertname: LeasegridStatementsSlow
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "Over 10% of statements on a take more than 0.5 s."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_sql_errors_total{job="well", instance="a", class="58"}', values: 0+0x85 9+0x15}
      - {series: 'leasegrid_sql_errors_total{job="ill", instance="a", class="58"}', values: 0+1x100}
      - {series: 'leasegrid_sql_errors_total{job="well", instance="a", class="23"}', values: 0+9x100}
      - {series: 'leasegrid_sql_errors_total{job="ill", instance="a", class="23"}', values: 0+9x100}
    alert_rule_test:
      - alertname: LeasegridStatementsFail
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "Statements on a keep failing for lack of resources, or by a fault of the cluster."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_missing_shard_bytes{job="well", instance="a"}', values: 1000-5x100}
      - {series: 'leasegrid_missing_shard_bytes{job="ill", instance="a"}', values: 1000+0x100}
    alert_rule_test:
      - alertname: LeasegridRepairStuck
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: critical}
            exp_annotations: {summary: "The missing shards of a are not being rebuilt."}
  - interval: 1m
    input_series:
      - {series: 'leasegrid_compaction_backlog_bytes{job="well", instance="a"}', values: 2e9+0x100}
      - {series: 'leasegrid_compaction_backlog_bytes{job="ill", instance="a"}', values: 2e10+0x100}
      - {series: 'leasegrid_shard_bytes{job="well", instance="a"}', values: 1e11+0x100}
      - {series: 'leasegrid_shard_bytes{job="ill", instance="a"}', values: 1e11+0x100}
    alert_rule_test:
      - alertname: LeasegridCompactionBehind
        eval_time: 90m
        exp_alerts:
          - exp_labels: {job: ill, instance: a, severity: warning}
            exp_annotations: {summary: "Compaction on a does not keep up with its writes."}
