# Prometheus alert rules for tiermem. They expect the scrape job `tiermem` of docs/operations/monitoring.md.
groups:
  - name: tiermem
    rules:
      - alert: TiermemNodeDown
        expr: up{job="tiermem"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The node does not answer. Restart it, or run `tiermem node declare-lost`.
      - alert: TiermemClusterDown
        expr: absent(up{job="tiermem"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node answers. Check the nodes, the network and the token of the scrape job.
      - alert: TiermemShardUnavailable
        expr: sum by (job) (tiermem_raft_leaderless_replicas) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Replicas have no leader. `tiermem status` names the unreachable nodes.
      - alert: TiermemShardDegraded
        expr: sum by (job) (tiermem_raft_degraded_shards + tiermem_pending_repairs) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Shards still lack voters or copies. `tiermem status` has the cause.
      - alert: TiermemProblem
        expr: max by (job, code) (tiermem_condition{kind="problem"} or tiermem_condition{code=~"archive_read_failing|disk_full"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A node reports {{ $labels.code }}. `tiermem status` has the cause and the remedy.
      - alert: TiermemWarning
        expr: max by (job, code) (tiermem_condition{kind="warning", code!~"archive_read_failing|backup_overdue|disk_full"})
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A node reports {{ $labels.code }}. `tiermem status` has the cause and the remedy.
      - alert: TiermemBackupOverdue
        expr: max by (job) (tiermem_backup_age_seconds) > max by (job) (tiermem_backup_max_age_seconds)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: A restore would lose more than backup.max_age of writes. `tiermem status` has the cause.
      - alert: TiermemNvmeFilling
        expr: tiermem_tier_bytes{tier="nvme"} / tiermem_tier_capacity_bytes > 0.7
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: NVMe is over 70% full, and eviction is near. Add nodes or raise nvme.capacity.
      - alert: TiermemRequestsFailing
        expr: >-
          sum by (job) (rate(tiermem_request_failures_total[5m]))
          > 0.01 * sum by (job) (rate(tiermem_request_duration_seconds_count[5m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of the requests fail. tiermem_request_errors_total has their kinds.
      - alert: TiermemReadsSlow
        expr: >-
          histogram_quantile(0.99, sum by (job, tier, le) (rate(tiermem_request_duration_seconds_bucket{operation="read"}[5m])))
          > max by (job, tier) (tiermem_tier_latency_target_seconds)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The read p99 of the {{ $labels.tier }} tier exceeds its target.
      - alert: TiermemCertificateExpiring
        expr: tiermem_certificate_expiry_time_seconds - time() < 7 * 86400
        labels: {severity: critical}
        annotations:
          summary: The certificate of the node expires within a week. Replace tls.crt and tls.key.
