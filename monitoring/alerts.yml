# Prometheus alert rules for one RidgeFS cluster. Every metadata node reports the cluster's metrics, hence max().
groups:
  - name: ridgefs
    rules:
      - alert: RidgeFilesLost
        expr: max(ridge_cluster_lost_files) > 0
        for: 0m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have lost bytes. Run 'ridge lost list'."
      - alert: RidgeFilesUnavailable
        expr: max(ridge_cluster_unavailable_files) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files cannot be read until their servers return. Run 'ridge lost list'."
      - alert: RidgeShardHasNoLeader
        expr: max by (shard) (ridge_replica_is_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Metadata shard {{ $labels.shard }} has no leader. Run 'ridge metadata replicas'."
      - alert: RidgeStatusUnknown
        expr: absent(ridge_cluster_files)
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "No metadata node reports the cluster's status."
      - alert: RidgeShardsDoNotAnswer
        expr: min(ridge_cluster_unavailable_shards) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} metadata shards do not answer. Run 'ridge metadata replicas'."
      - alert: RidgeCountsStayIncomplete
        expr: min(ridge_cluster_counts_are_lower_bounds) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "It is unknown whether all files are protected. Run 'ridge status'."
      - alert: RidgeMassOutage
        expr: max(ridge_cluster_mass_outage) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "So many failure domains are down that repair is delayed. Run 'ridge server list'."
      - alert: RidgeResyncIsBehind
        expr: max(ridge_cluster_oldest_queued_age_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A file has waited {{ $value | humanizeDuration }} for resync. Run 'ridge resync status'."
      - alert: RidgeResyncIsPaused
        expr: max(ridge_cluster_resync_paused) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "New data is not being protected. Run 'ridge resync resume'."
      - alert: RidgeFilesCannotBePlaced
        expr: max(ridge_cluster_unplaceable_files) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files lack failure domains or space for their mirrors. Add servers."
      - alert: RidgeFilesStayDegraded
        expr: max(ridge_cluster_degraded_files) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} files are still degraded. Run 'ridge repair wait'."
      - alert: RidgeServersAreDown
        expr: max(ridge_cluster_down_servers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage servers are down. Run 'ridge server list'."
      - alert: RidgeServersHaveFailed
        expr: max(ridge_cluster_failed_servers - min_over_time(ridge_cluster_failed_servers[1d])) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage servers failed in the last day. Run 'ridge server list'."
      - alert: RidgeDiskHasFailed
        expr: max by (server, directory) (ridge_cluster_disk_failed) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The disk {{ $labels.directory }} of {{ $labels.server }} has failed. Run 'ridge status'."
      - alert: RidgeServersAreSlow
        expr: max(max_over_time(ridge_cluster_slow_servers[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} storage servers have a slow target. Run 'ridge server list --targets'."
      - alert: RidgeServersAreHalfConnected
        expr: max(ridge_cluster_half_connected_servers) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only part of the cluster reaches {{ $value }} storage servers. Run 'ridge server list --targets'."
      - alert: RidgeMetadataNodesAreDown
        expr: max(ridge_cluster_down_meta_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} metadata nodes are down. Run 'ridge metadata list'."
      - alert: RidgeMetadataSpaceIsLow
        expr: max(ridge_cluster_low_space_meta_nodes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disks of {{ $value }} metadata nodes are filling. Run 'ridge status'."
      - alert: RidgeMetadataDiskIsFull
        expr: max(ridge_cluster_full_meta_nodes) > 0
        labels: {severity: critical}
        annotations:
          summary: "A metadata disk is full, so new files are refused. Run 'ridge status'."
      - alert: RidgeSpaceIsLow
        expr: max(ridge_cluster_available_bytes / ridge_cluster_capacity_bytes) < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the capacity is available for writes."
      - alert: RidgeNodeIsNotServing
        expr: ridge_node_serving == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs, but one of its threads does not serve. Read its log."
      - alert: RidgeTargetsAreNotServed
        expr: ridge_node_unserved_targets > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs without {{ $value }} of its disks. Its log names them."
      - alert: RidgeTargetWriteFailed
        expr: ridge_target_write_failed > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} takes no writes. Check the disk."
      - alert: RidgeTargetHasDamagedBlobs
        expr: delta(ridge_target_damaged_blobs[1h]) > 0
        for: 0m
        labels: {severity: warning}
        annotations:
          summary: "Scrub found damaged blobs in {{ $labels.directory }} on {{ $labels.instance }}. Check the disk."
