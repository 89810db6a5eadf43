# Run with `promtool test rules deploy/alerts_test.yml`. Each case lists all alerts that fire.
rule_files: [alerts.yml]
tests:
  - name: healthy node
    interval: 1m
    input_series:
      - {series: 'up{job="tiermem"}', values: 1x40}
      - {series: 'tiermem_raft_leaderless_replicas', values: 0x40}
      - {series: 'tiermem_raft_degraded_shards', values: 0x40}
      - {series: 'tiermem_pending_repairs', values: 0x40}
      - {series: 'tiermem_backup_age_seconds', values: 650x40}
      - {series: 'tiermem_backup_max_age_seconds', values: 900x40}
      - {series: 'tiermem_tier_bytes{tier="dram"}', values: 100x40}
      - {series: 'tiermem_tier_capacity_bytes{tier="dram"}', values: 100x40}
      - {series: 'tiermem_request_failures_total', values: 0+1x40}
      - {series: 'tiermem_request_duration_seconds_count', values: 0+1000x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 40m, exp_samples: []}
  - name: no node answers
    interval: 1m
    input_series:
      - {series: 'up{job="tiermem"}', values: 0x40}
    promql_expr_test:
      - expr: &firing_alerts count by (alertname, code) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TiermemNodeDown"}', value: 1}
          - {labels: '{alertname="TiermemClusterDown"}', value: 1}
  - name: every fault of a running node
    interval: 1m
    input_series:
      - {series: 'up{job="tiermem"}', values: 1x40}
      - {series: 'tiermem_raft_leaderless_replicas', values: 1x40}
      - {series: 'tiermem_raft_degraded_shards', values: 0x40}
      - {series: 'tiermem_pending_repairs', values: 3x40}
      - {series: 'tiermem_backup_age_seconds', values: 0+60x40}
      - {series: 'tiermem_backup_max_age_seconds', values: 900x40}
      - {series: 'tiermem_condition{code="backup_overdue", kind="warning"}', values: 1x40}
      - {series: 'tiermem_condition{code="disk_full", kind="warning"}', values: 1x40}
      - {series: 'tiermem_condition{code="scrub_finding", kind="problem"}', values: 1x40}
      - {series: 'tiermem_condition{code="policy_mismatch", kind="warning"}', values: 1x40}
      - {series: 'tiermem_tier_bytes{tier="nvme"}', values: 71x40}
      - {series: 'tiermem_tier_capacity_bytes{tier="nvme"}', values: 100x40}
      - {series: 'tiermem_request_failures_total', values: 0+20x40}
      - {series: 'tiermem_request_duration_seconds_count', values: 0+1000x40}
      - {series: 'tiermem_tier_latency_target_seconds{tier="nvme"}', values: 0.05x40}
      - {series: 'tiermem_request_duration_seconds_bucket{operation="read", tier="nvme", le="0.05"}', values: 0+90x40}
      - {series: 'tiermem_request_duration_seconds_bucket{operation="read", tier="nvme", le="0.1"}', values: 0+100x40}
      - {series: 'tiermem_request_duration_seconds_bucket{operation="read", tier="nvme", le="+Inf"}', values: 0+100x40}
    promql_expr_test:
      - expr: *firing_alerts
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TiermemShardUnavailable"}', value: 1}
          - {labels: '{alertname="TiermemShardDegraded"}', value: 1}
          - {labels: '{alertname="TiermemProblem", code="disk_full"}', value: 1}
          - {labels: '{alertname="TiermemProblem", code="scrub_finding"}', value: 1}
          - {labels: '{alertname="TiermemWarning", code="policy_mismatch"}', value: 1}
          - {labels: '{alertname="TiermemNvmeFilling"}', value: 1}
          - {labels: '{alertname="TiermemRequestsFailing"}', value: 1}
          - {labels: '{alertname="TiermemReadsSlow"}', value: 1}
          - {labels: '{alertname="TiermemBackupOverdue"}', value: 1}
