# Prometheus alert rules for a scrape job named dockslip. Adjust the thresholds to your load.
groups:
  - name: dockslip
    rules:
      - alert: DockslipNodeNotReady
        expr: dockslip_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} is catching up, or one of its partitions has no leader"

      - alert: DockslipNodeDown
        expr: up{job="dockslip"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} does not answer scrapes"

      - alert: DockslipPartitionWithoutLeader
        expr: dockslip_replicas_leaderless > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader"

      - alert: DockslipTimersLate
        expr: dockslip_timer_lag_seconds > 5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Timers of partition {{ $labels.partition }} are {{ $value }} s late; see 'dockslip key list-blocked-timers'"

      - alert: DockslipCallOpenTooLong
        expr: dockslip_call_age_seconds > 300
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A call of partition {{ $labels.partition }} has had no result for {{ $value }} s; see 'dockslip key list-open-calls'"

      - alert: DockslipDiskSpaceLow
        expr: dockslip_disk_space_low == 1
        for: 0s
        labels: {severity: critical}
        annotations:
          summary: "Node {{ $labels.instance }} refuses input for lack of disk space"

      - alert: DockslipKeysPaused
        expr: sum(dockslip_paused_keys) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys wait for an operator"

      - alert: DockslipDeadLetters
        expr: sum(increase(dockslip_dead_letters_total[10m])) > 0
        for: 0s
        labels: {severity: warning}
        annotations:
          summary: "Invocations went to the dead letters"

      - alert: DockslipInputRefused
        expr: sum(rate(dockslip_refusals_total{reason="overloaded"}[5m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Partitions refuse input because a queue or quota is full"

      - alert: DockslipBacklogLarge
        expr: dockslip_backlog_bytes > 512 * 2^20
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Partition {{ $labels.partition }} holds {{ $value | humanize1024 }}B of backlog"

      - alert: DockslipSubscriptionLagging
        expr: sum by (output, subscription) (dockslip_subscription_lag_emits) > 1e6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Subscription {{ $labels.subscription }} of {{ $labels.output }} lags by {{ $value }} emits"

      - alert: DockslipCircuitOpen
        expr: max by (service) (dockslip_circuit_open) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Service {{ $labels.service }} fails every attempt"

      - alert: DockslipCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(dockslip_commit_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency is {{ $value }} s"

      - alert: DockslipFsyncSlow
        expr: histogram_quantile(0.99, rate(dockslip_log_fsync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 fsync latency of {{ $labels.instance }} is {{ $value }} s"

      - alert: DockslipNoBackup
        expr: min(dockslip_archive_enabled) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A partition has no backup, because its leader has no archive.uri"

      - alert: DockslipErasureOverdue
        expr: dockslip_erasure_lag_seconds > dockslip_erasure_deadline_seconds
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has missed erasure.deadline; its log names the cause"

      - alert: DockslipArchiveLagging
        expr: max by (partition) (dockslip_archive_lag_seconds) > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The backup of partition {{ $labels.partition }} is {{ $value }} s behind"

      - alert: DockslipCertificateExpiring
        expr: (dockslip_certificate_expiry_timestamp_seconds > 0) - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"

      - alert: DockslipSecurityReloadFailed
        expr: dockslip_security_reload_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has invalid files, and could not restart; its log names the cause"
