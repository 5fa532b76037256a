groups:
  - name: hivefs
    rules:
      - alert: HivefsPoolUnavailable
        expr: max(hivefs_pool_health) == 2 or absent(hivefs_pool_health)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Some shards have no leader, or no node answers. Run `hivefs status`.
      - alert: HivefsPoolDegraded
        expr: max(hivefs_pool_health) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Redundancy is reduced, or some writes or GC cannot proceed. Run `hivefs status`.
      - alert: HivefsNodeDown
        expr: min(hivefs_pool_down_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes are down. Start or remove them."
      - alert: HivefsDiskFailed
        expr: hivefs_node_failed_disks > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a failed disk. Replace it."
      - alert: HivefsChunksDamaged
        expr: increase(hivefs_node_damaged_chunks_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged chunks. Check its disks."
      - alert: HivefsLowSpace
        expr: hivefs_node_available_bytes / hivefs_node_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is over 90% full. Delete files or add a node."
      - alert: HivefsGcStalled
        expr: max(hivefs_pool_gc_running) == 1 and max(changes(hivefs_pool_gc_epochs_total[5m])) == 0
        for: 25m
        labels: {severity: warning}
        annotations:
          summary: A GC epoch has not finished in 30 minutes. Run `hivefs status`.
      - alert: HivefsWriterOffline
        expr: min(hivefs_pool_offline_writers) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} offline hosts may hold uncommitted data. Run `hivefs host list`."
      - alert: HivefsBacklogOld
        expr: hivefs_mount_backlog_age_seconds > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot commit its writes. Check its log and network."
      - alert: HivefsWritesFailing
        expr: hivefs_mount_writes_failing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "All writes fail on {{ $labels.instance }}. Check its log and journal disk."
      - alert: HivefsCredentialExpiring
        expr: hivefs_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires soon. Run `hivefs credential renew`."
