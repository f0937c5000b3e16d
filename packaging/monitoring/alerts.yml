# Prometheus alert rules. docs/administrator/operations.md has a runbook for each alert.
# Only the control leader exports the cluster-wide gauges. Without max, each election would restart an alert's "for".
groups:
  - name: vulcan
    rules:
      - alert: VulcanNoControlLeader
        expr: absent(vulcan_control_map_version)
        for: 1m
        labels: { severity: critical }
        annotations: { summary: The control group has no leader. }
      - alert: VulcanShardWithoutLeader
        expr: vulcan_meta_raft_leaderless_groups > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has replicas that know no leader." }
      - alert: VulcanMetadataNodeDown
        expr: max by (job) (vulcan_control_metadata_nodes_up) < max by (job) (vulcan_control_metadata_nodes)
        for: 5m
        labels: { severity: critical }
        annotations: { summary: A metadata node is down. }
      - alert: VulcanMetadataDiskLow
        expr: vulcan_meta_raft_disk_low > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The metadata disk of {{ $labels.instance }} is almost full." }
      - alert: VulcanMetadataDiskFull
        expr: vulcan_meta_raft_disk_full > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The metadata disk of {{ $labels.instance }} has only its reserve left." }
      - alert: VulcanMetadataDiskStalled
        expr: vulcan_meta_raft_disk_stalled > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The metadata disk of {{ $labels.instance }} does not complete writes." }
      - alert: VulcanMetadataDiskDamaged
        expr: vulcan_meta_raft_disk_damaged > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The metadata disk of {{ $labels.instance }} has damaged files." }
      - alert: VulcanStorageNodeDown
        expr: max by (job) (vulcan_control_storage_nodes_up) < max by (job) (vulcan_control_storage_nodes)
        for: 10m
        labels: { severity: warning }
        annotations: { summary: A storage node is down or impaired. }
      - alert: VulcanStorageRedundancyLow
        expr: max by (job) (vulcan_control_storage_nodes_needed) >= 2
        for: 2m
        labels: { severity: critical }
        annotations: { summary: Several storage nodes are down and their blocks are not yet repaired. }
      - alert: VulcanBlocksUnavailable
        expr: max by (job) (vulcan_control_unavailable_blocks) > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: Saved blocks have no copy on any storage node that is up. }
      - alert: VulcanUnhealthy
        expr: max by (job) (vulcan_control_problems) > 0
        for: 2h
        labels: { severity: warning }
        annotations: { summary: "vulcan status has reported a problem for two hours." }
      - alert: VulcanWarningPersists
        expr: max by (job) (vulcan_control_warnings) > 0
        for: 6h
        labels: { severity: warning }
        annotations: { summary: "vulcan status has warned for six hours, for example of too few failure domains." }
      - alert: VulcanSpaceLow
        expr: max by (job) (vulcan_control_available_bytes) / max by (job) (vulcan_control_capacity_bytes) < 0.2
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Less than 20% of the space is available. History is trimmed at 15%." }
      - alert: VulcanHistoryDiscarded
        expr: increase(vulcan_control_history_discarded_items_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "History was discarded early for lack of space. vulcan status names the projects." }
      - alert: VulcanStorageDiskFailed
        expr: vulcan_storage_disk_failed > 0
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.directory }} on {{ $labels.instance }} is unusable." }
      - alert: VulcanCorruptBlocks
        expr: increase(vulcan_storage_corrupt_blocks_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} found corrupt copies." }
      - alert: VulcanSavesFailing
        expr: increase(vulcan_client_failed_writers_total[10m]) > 0 or increase(vulcan_mount_io_errors_total[10m]) > 0
        labels: { severity: critical }
        annotations: { summary: "Applications on {{ $labels.instance }} got I/O errors." }
      - alert: VulcanSavesDiscarded
        expr: increase(vulcan_client_discarded_saves_total[1h]) > 0
        labels: { severity: warning }
        annotations: { summary: "A save on {{ $labels.instance }} discarded another writer's save." }
      - alert: VulcanGarbageCollectionStalled
        expr: changes(max(vulcan_control_gc_horizon)[10m:1m]) == 0
        for: 4h
        labels: { severity: warning }
        annotations: { summary: The GC horizon has not advanced for four hours. }
      - alert: VulcanBackupStale
        expr: time() - min by (job) (vulcan_meta_backup_timestamp_seconds) > 2 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: The cluster holds no backup from the last two days. }
      - alert: VulcanQuotaNearlyFull
        expr: >-
          max by (job, project, resource) (vulcan_control_quota_used)
          / max by (job, project, resource) (vulcan_control_quota_limit) > 0.9
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "Project {{ $labels.project }} uses over 90% of its {{ $labels.resource }}." }
      - alert: VulcanMirrorLagging
        expr: max by (job) (vulcan_meta_mirror_lag_seconds) > 2 * 86400
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "A mirror lacks the snapshots of two days. Run 'vulcan mirror status'." }
      - alert: VulcanCodingStalled
        expr: max(vulcan_control_coding_pending_bytes) > 0 and changes(max(vulcan_control_coded_bytes)[30m:1m]) == 0
        for: 6h
        labels: { severity: warning }
        annotations: { summary: "No waiting block has been converted for six hours. Run 'vulcan coding status'." }
      - alert: VulcanCertificateExpiring
        expr: vulcan_certificate_expiry_timestamp_seconds - time() < 60 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires within 60 days." }
