# Prometheus's rules for a job named braid. docs/monitoring.md says what to do at each.
groups:
  - name: braid
    rules:
      - alert: BraidNodeDown
        expr: up{job="braid"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}

      - alert: BraidClusterDown
        expr: absent(up{job="braid"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node answers, so no other alert can say what is wrong."}

      - alert: BraidNodeListedAsDown
        expr: max by (job) (braid_cluster_nodes{state="down"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The controller lists a node as down, and has not replaced it or its zone."}

      - alert: BraidNodeNotReady
        expr: braid_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} has not joined, has not caught up, or has a full, hung or damaged disk."}

      - alert: BraidConnectionsExhausted
        expr: increase(braid_over_limit_connections_total[2m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses clients: it has all the connections that it may."}

      - alert: BraidCertificateExpiring
        expr: braid_certificate_renewal_due == 1
        labels: {severity: warning}
        annotations: {summary: "A certificate that {{ $labels.instance }} needs is near its end."}

      - alert: BraidCertificateExpired
        expr: braid_certificate_remaining_seconds <= 0
        labels: {severity: critical}
        annotations: {summary: "A certificate that {{ $labels.instance }} needs has expired."}

      - alert: BraidCertificateRefused
        expr: braid_certificate_refused == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use its new credentials, and could not restart."}

      - alert: BraidLogWithoutLeader
        expr: max by (job) (braid_cluster_logs) - count by (job) (max by (job, log) (braid_log_leader) == 1) > 0
          or max by (job) (braid_log_leader) == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "Some log has no leader, so its lanes take no messages."}

      - alert: BraidLogUnderReplicated
        expr: braid_log_in_sync_replicas < braid_log_wanted_replicas
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Log {{ $labels.log }} has only {{ $value }} replicas in sync."}

      - alert: BraidReplicaWaiting
        expr: braid_replicas{role="waiting"} > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has restarted, and waits to hear from its peers."}

      - alert: BraidElectionsFrequent
        expr: sum by (job) (increase(braid_elections_total[10m])) > 3 * max by (job) (braid_cluster_logs)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Logs keep changing leaders."}

      - alert: BraidDiskFilling
        expr: braid_disk_free_bytes < braid_disk_reserved_bytes + 768 * 2^20 or predict_linear(braid_disk_free_bytes[30m], 2 * 3600) < braid_disk_reserved_bytes
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is nearly full, or will be within two hours."}

      - alert: BraidDiskDamaged
        expr: braid_disk_damage_total > 0 unless braid_disk_damage_total == braid_disk_damage_total offset 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found a failed checksum on its disk."}

      - alert: BraidClockSkewed
        expr: abs(braid_clock_skew_seconds) > 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} is {{ $value }} s from its peers'."}

      - alert: BraidSavesSlow
        expr: histogram_quantile(0.99, rate(braid_save_duration_seconds_bucket[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} takes over 50 ms to save 1% of messages."}

      - alert: BraidPushingBack
        expr: rate(braid_pushed_back_appends_total[1m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} is refusing messages, for producers to retry."}

      - alert: BraidPrincipalNearQuota
        expr: max by (job, principal, resource) (braid_quota_used / braid_quota_limit{resource=~".*bytes.*"}) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.principal }} is near its quota of {{ $labels.resource }}, or past it."}

      - alert: BraidTopicNearQuota
        expr: max by (job, topic) (braid_topic_quota_ratio) > 0.8
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.topic }} is near its quota of bytes, where its writes are refused."}

      - alert: BraidTopicHasTooManyProducers
        expr: max by (job, topic) (braid_topic_deduplication_ratio) > 0.9
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.topic }} is near its limit on deduplication state, where new producers are refused."}

      - alert: BraidLaneStaysHot
        expr: braid_topic_heat_ratio > 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A lane of {{ $labels.topic }} is over its limit, and has not been split."}

      - alert: BraidGroupLagging
        expr: max by (job, topic, group) (braid_group_lag_seconds) > 60
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} is over a minute behind on {{ $labels.topic }}."}

      - alert: BraidArchiveBehind
        expr: sum by (job, group) (max by (job, topic, group) (braid_group_lag_seconds{group=~"archive-[0-9a-f]{8}"})) > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} is over 10 s behind its topic."}

      - alert: BraidMirrorBehind
        expr: max by (job, topic, group) (braid_group_lag_seconds{group=~"mirror-[0-9a-f]{8}"}) > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The standby of {{ $labels.topic }} is over 10 s behind."}

      - alert: BraidPartitionsBehind
        expr: max by (job, topic) (braid_group_lag_seconds{group=".partitions"}) > 10
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The partitioned copy of {{ $labels.topic }} is over 10 s behind."}

      - alert: BraidGroupNearLimit
        expr: max by (job, topic, group) (braid_group_lag_limit_ratio) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} is half way to the lag at which retention overtakes it."}

      - alert: BraidGroupOvertaken
        expr: max by (job, topic, group) (braid_group_overtaken) == 1
        labels: {severity: critical}
        annotations: {summary: "Retention has overtaken {{ $labels.group }}, which is stopped until it is sought."}

      - alert: BraidGroupHeldByParent
        expr: sum by (job, topic, group) (braid_group_waiting_lanes) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has not finished a sealed lane of {{ $labels.topic }}, which holds up its children."}

      - alert: BraidMessageStuck
        expr: topk by (job, topic, group) (1, braid_group_stuck_seconds) > 60
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} throws {{ $labels.exception }} on message {{ $labels.id }} of {{ $labels.topic }}: key {{ $labels.key }}, sub-key {{ $labels.sub_key }}, offset {{ $labels.offset }}."}

      - alert: BraidStuckMessageHoldsChildren
        expr: sum by (job, topic, group) (braid_group_parent_stuck_messages) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.group }} is stuck on a message in a sealed lane of {{ $labels.topic }}, so every key in that lane's children waits."}

      - alert: BraidWorkersFailing
        expr: max by (job, topic, group) (max_over_time(braid_group_failing_workers[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} workers of {{ $labels.group }} throw on every message of {{ $labels.topic }}."}

      - alert: BraidSubKeysParked
        expr: sum by (job, topic, group) (braid_group_parked_sub_keys) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.group }} has parked {{ $value }} sub-keys of {{ $labels.topic }}, whose messages go to its dead-letter topic."}
