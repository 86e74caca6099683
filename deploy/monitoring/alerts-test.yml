# For `promtool test rules`. A cluster is well for an hour, and then everything goes wrong.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="braid", instance="b"}', values: 1x60 0x30}
      - {series: 'up{job="braid", instance="a"}', values: 1x90}
      - {series: 'braid_cluster_nodes{job="braid", state="down"}', values: 0x60 1x30}
      - {series: 'braid_ready{job="braid"}', values: 1x60 0x30}
      - {series: 'braid_over_limit_connections_total{job="braid"}', values: 7x60 7+50x30}
      - {series: 'braid_certificate_renewal_due{job="braid"}', values: 0x60 1x30}
      - {series: 'braid_certificate_remaining_seconds{job="braid"}', values: 4800-60x90}
      - {series: 'braid_certificate_refused{job="braid"}', values: 0x60 1x30}
      - {series: 'braid_cluster_logs{job="braid"}', values: 2x90}
      - {series: 'braid_log_leader{job="braid", log="0"}', values: 1x90}
      - {series: 'braid_log_leader{job="braid", log="1"}', values: 1x60 0x30}
      - {series: 'braid_log_in_sync_replicas{job="braid", log="0"}', values: 3x60 2x30}
      - {series: 'braid_log_wanted_replicas{job="braid", log="0"}', values: 3x90}
      - {series: 'braid_replicas{job="braid", role="waiting"}', values: 0x60 1x30}
      - {series: 'braid_elections_total{job="braid"}', values: 2x60 2+2x30}
      - {series: 'braid_disk_free_bytes{job="braid"}', values: 9e10x60 9e10-2e9x30}
      - {series: 'braid_disk_reserved_bytes{job="braid"}', values: 3e8x91}
      - {series: 'braid_disk_damage_total{job="braid"}', values: 0x60 1x30}
      - {series: 'braid_clock_skew_seconds{job="braid"}', values: 0.01x60 -90x30}
      - {series: 'braid_save_duration_seconds_bucket{job="braid", le="0.05"}', values: 0+100x60 6000+50x30}
      - {series: 'braid_save_duration_seconds_bucket{job="braid", le="0.1"}', values: 0+100x90}
      - {series: 'braid_save_duration_seconds_bucket{job="braid", le="+Inf"}', values: 0+100x90}
      - {series: 'braid_pushed_back_appends_total{job="braid"}', values: 0x60 0+500x30}
      - {series: 'braid_quota_used{job="braid", principal="p", resource="stored-bytes"}', values: 50x60 90x30}
      - {series: 'braid_quota_limit{job="braid", principal="p", resource="stored-bytes"}', values: 100x90}
      - {series: 'braid_topic_quota_ratio{job="braid", topic="t"}', values: 0.5x60 0.9x30}
      - {series: 'braid_topic_deduplication_ratio{job="braid", topic="t"}', values: 0.5x60 1x30}
      - {series: 'braid_topic_heat_ratio{job="braid", topic="t"}', values: 0.4x60 1.5x30}
      - {series: 'braid_group_lag_seconds{job="braid", topic="t", group="archive-0123abcd"}', values: 1x60 6x30}
      - {series: 'braid_group_lag_seconds{job="braid", topic="t.archive-0123abcd", group="archive-0123abcd"}', values: 1x60 6x30}
      - {series: 'braid_group_lag_seconds{job="braid", topic="t", group="mirror-0123abcd"}', values: 1x60 12x30}
      - {series: 'braid_group_lag_seconds{job="braid", topic="t", group=".partitions"}', values: 1x60 12x30}
      - {series: 'braid_group_lag_seconds{job="braid", topic="t", group="g"}', values: 0x60 0+60x30}
      - {series: 'braid_group_lag_limit_ratio{job="braid", topic="t", group="g"}', values: 0x60 0.6x30}
      - {series: 'braid_group_overtaken{job="braid", topic="t", group="g"}', values: 0x60 1x30}
      - {series: 'braid_group_waiting_lanes{job="braid", topic="t", group="g"}', values: 0x60 4x30}
      - {series: 'braid_group_stuck_seconds{job="braid", topic="t", group="g", key="k"}', values: _x60 0+60x30}
      - {series: 'braid_group_parent_stuck_messages{job="braid", topic="t", group="g"}', values: 0x60 1x30}
      - {series: 'braid_group_failing_workers{job="braid", topic="t", group="g"}', values: 0x60 1x30}
      - {series: 'braid_group_parked_sub_keys{job="braid", topic="t", group="g"}', values: 0x60 1x30}
    promql_expr_test:
      - {eval_time: 60m, expr: 'max_over_time(ALERTS[1h])', exp_samples: []}
      - eval_time: 85m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {value: 1, labels: '{alertname="BraidNodeDown"}'}
          - {value: 1, labels: '{alertname="BraidNodeListedAsDown"}'}
          - {value: 1, labels: '{alertname="BraidNodeNotReady"}'}
          - {value: 1, labels: '{alertname="BraidConnectionsExhausted"}'}
          - {value: 1, labels: '{alertname="BraidCertificateExpiring"}'}
          - {value: 1, labels: '{alertname="BraidCertificateExpired"}'}
          - {value: 1, labels: '{alertname="BraidCertificateRefused"}'}
          - {value: 1, labels: '{alertname="BraidLogWithoutLeader"}'}
          - {value: 1, labels: '{alertname="BraidLogUnderReplicated"}'}
          - {value: 1, labels: '{alertname="BraidReplicaWaiting"}'}
          - {value: 1, labels: '{alertname="BraidElectionsFrequent"}'}
          - {value: 1, labels: '{alertname="BraidDiskFilling"}'}
          - {value: 1, labels: '{alertname="BraidDiskDamaged"}'}
          - {value: 1, labels: '{alertname="BraidClockSkewed"}'}
          - {value: 1, labels: '{alertname="BraidSavesSlow"}'}
          - {value: 1, labels: '{alertname="BraidPushingBack"}'}
          - {value: 1, labels: '{alertname="BraidPrincipalNearQuota"}'}
          - {value: 1, labels: '{alertname="BraidTopicNearQuota"}'}
          - {value: 1, labels: '{alertname="BraidTopicHasTooManyProducers"}'}
          - {value: 1, labels: '{alertname="BraidLaneStaysHot"}'}
          - {value: 1, labels: '{alertname="BraidGroupLagging"}'}
          - {value: 1, labels: '{alertname="BraidArchiveBehind"}'}
          - {value: 1, labels: '{alertname="BraidMirrorBehind"}'}
          - {value: 1, labels: '{alertname="BraidPartitionsBehind"}'}
          - {value: 1, labels: '{alertname="BraidGroupNearLimit"}'}
          - {value: 1, labels: '{alertname="BraidGroupOvertaken"}'}
          - {value: 1, labels: '{alertname="BraidGroupHeldByParent"}'}
          - {value: 1, labels: '{alertname="BraidMessageStuck"}'}
          - {value: 1, labels: '{alertname="BraidStuckMessageHoldsChildren"}'}
          - {value: 1, labels: '{alertname="BraidWorkersFailing"}'}
          - {value: 1, labels: '{alertname="BraidSubKeysParked"}'}

  - name: no log at all has a leader, and damage was found before the first scrape
    interval: 1m
    input_series:
      - {series: 'braid_cluster_logs{job="braid"}', values: 2x70}
      - {series: 'up{job="braid", instance="a"}', values: 1x70}
      - {series: 'braid_log_leader{job="braid", log="0"}', values: 0x70}
      - {series: 'braid_disk_damage_total{job="braid"}', values: 1x70}
    promql_expr_test:
      - eval_time: 5m
        expr: count by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {value: 1, labels: '{alertname="BraidLogWithoutLeader"}'}
          - {value: 1, labels: '{alertname="BraidDiskDamaged"}'}
      - {eval_time: 65m, expr: 'ALERTS{alertname="BraidDiskDamaged"}', exp_samples: []}

  - name: every node stops, and later leaves service discovery
    interval: 1m
    input_series:
      - {series: 'up{job="braid", instance="a"}', values: 1x10 0x10 stale}
      - {series: 'up{job="braid", instance="b"}', values: 1x5 0x15 stale}
    promql_expr_test:
      - {eval_time: 10m, expr: 'ALERTS{severity="critical"}', exp_samples: []}
      - eval_time: 15m
        expr: &critical count by (alertname) (ALERTS{alertstate="firing", severity="critical"})
        exp_samples: &down [{value: 1, labels: '{alertname="BraidClusterDown"}'}]
      - {eval_time: 40m, expr: *critical, exp_samples: *down}
