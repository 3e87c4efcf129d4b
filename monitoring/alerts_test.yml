# Run with: promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'ridge_cluster_lost_files{instance="a"}', values: 0 0 3 3}
      - {series: 'ridge_cluster_lost_files{instance="b"}', values: 0 0 3 3}
      - {series: 'ridge_replica_is_leader{instance="a", shard="1"}', values: 1 0 0 0}
      - {series: 'ridge_replica_is_leader{instance="b", shard="1"}', values: 0 1 0 0}
      - {series: 'ridge_cluster_disk_failed{instance="a", server="s", directory="/d"}', values: 1 1 1 1}
      - {series: 'ridge_cluster_failed_servers{instance="a"}', values: 4 4 5 5}
    alert_rule_test:
      - eval_time: 3m
        alertname: RidgeDiskHasFailed
        exp_alerts:
          - exp_labels: {severity: warning, server: s, directory: /d}
            exp_annotations: {summary: "The disk /d of s has failed. Run 'ridge status'."}
      - {eval_time: 1m, alertname: RidgeServersHaveFailed, exp_alerts: []}
      - eval_time: 3m
        alertname: RidgeServersHaveFailed
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "1 storage servers failed in the last day. Run 'ridge server list'."}
      - {eval_time: 1m, alertname: RidgeFilesLost, exp_alerts: []}
      - eval_time: 2m
        alertname: RidgeFilesLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "3 files have lost bytes. Run 'ridge lost list'."}
      - {eval_time: 2m, alertname: RidgeShardHasNoLeader, exp_alerts: []}
      - eval_time: 3m
        alertname: RidgeShardHasNoLeader
        exp_alerts:
          - exp_labels: {severity: critical, shard: "1"}
            exp_annotations: {summary: "Metadata shard 1 has no leader. Run 'ridge metadata replicas'."}
