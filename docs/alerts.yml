# Suggested Prometheus rules. operations.md says how to scrape, and what to do about each alert.
groups:
  - name: oncekv
    rules:
      - alert: OncekvKeysUnavailable
        expr: max(oncekv_cluster_ranges_unavailable) > 0 or absent(oncekv_cluster_ranges_unavailable)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Some ranges have no majority, or no node reports" }
      - alert: OncekvDiskFull
        expr: oncekv_disk_full == 1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} refuses puts for lack of space" }
      - alert: OncekvRequestsFail
        expr: >
          sum(rate(oncekv_http_requests_total{operation!="other", status=~"429|5..", status!="501"}[5m]))
          / sum(rate(oncekv_http_requests_total{operation!="other"}[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Over 1% of requests fail" }
      # One batch holds up to a thousand deletes, and among all requests its failures would go unseen.
      - alert: OncekvBatchDeletesFail
        expr: >
          sum(rate(oncekv_http_requests_total{operation=~"(s3_)?delete_many", status=~"429|5..", status!="501"}[5m]))
          / sum(rate(oncekv_http_requests_total{operation=~"(s3_)?delete_many"}[5m])) > 0.01
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Over 1% of batch deletes fail, in whole or in part" }
      - alert: OncekvCertificateEnded
        expr: min by (node) (oncekv_cluster_certificate_left_seconds) < 3 * 86400
        labels: { severity: page }
        annotations: { summary: "The certificate of {{ $labels.node }} has ended, or will within 3 days" }
      - alert: OncekvCertificateEnding
        expr: oncekv_certificate_left_seconds < 30 * 86400
        labels: { severity: ticket }
        annotations: { summary: "The certificate of {{ $labels.instance }} ends within 30 days" }
      - alert: OncekvRangesAtRisk
        expr: max(oncekv_cluster_ranges_at_risk) > 0
        for: 30m
        labels: { severity: ticket }
        annotations: { summary: "Some ranges have lacked a replica for half an hour" }
      - alert: OncekvNodeDown
        expr: max by (node) (oncekv_cluster_node_up) == 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is unreachable" }
      - alert: OncekvNodeSlow
        expr: max by (node) (oncekv_cluster_node_slow) == 1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.node }} is far slower than the others" }
      - alert: OncekvDiskFilling
        expr: oncekv_disk_available_bytes / oncekv_disk_capacity_bytes < 0.1
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has under 10% of its space left" }
      - alert: OncekvDiskFailing
        expr: increase(oncekv_damaged_values_total[1h]) > 0 or max_over_time(oncekv_disk_stalled[10m]) == 1
        labels: { severity: ticket }
        annotations: { summary: "The disk of {{ $labels.instance }} has damaged values, or has stalled" }
      - alert: OncekvDriveDown
        expr: max by (instance, drive) (oncekv_drive_state{state!="up"}) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The drive {{ $labels.drive }} of {{ $labels.instance }} is away or lost" }
      - alert: OncekvDriveBusy
        expr: rate(oncekv_drive_busy_seconds_total[10m]) > 0.9
        for: 1h
        labels: { severity: ticket }
        annotations: { summary: "The drive {{ $labels.drive }} of {{ $labels.instance }} has had no rest for an hour" }
      - alert: OncekvPutsSlow
        expr: >
          histogram_quantile(0.99,
          sum by (le) (rate(oncekv_http_request_seconds_bucket{operation=~"put|s3_put"}[5m]))) > 0.25
        for: 15m
        labels: { severity: ticket }
        annotations: { summary: "The slowest 1% of puts take over 250 ms" }
      - alert: OncekvMirrorBehind
        expr: min by (prefix) (oncekv_mirror_lag_seconds) > 30
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The mirror of '{{ $labels.prefix }}' is over 30 s behind, or has stopped" }
      - alert: OncekvMirrorConflicts
        expr: max by (prefix) (oncekv_mirror_conflicts) > 0
        for: 5m
        labels: { severity: ticket }
        annotations: { summary: "The copy of '{{ $labels.prefix }}' has diverged from its source, and waits for --overwrite" }
