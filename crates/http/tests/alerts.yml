# Checks docs/alerts.yml: promtool test rules crates/http/tests/alerts.yml
rule_files: [../../../docs/alerts.yml]
tests:
  - name: features that S3 clients try, and that we lack, page nobody
    interval: 1m
    input_series:
      - { series: 'oncekv_http_requests_total{operation="s3_get", status="200"}', values: 0+100x20 }
      - { series: 'oncekv_http_requests_total{operation="s3_other", status="501"}', values: 0+100x20 }
    alert_rule_test:
      - { eval_time: 15m, alertname: OncekvRequestsFail }
  - name: other failures do
    interval: 1m
    input_series:
      - { series: 'oncekv_http_requests_total{operation="s3_get", status="200"}', values: 0+100x20 }
      - { series: 'oncekv_http_requests_total{operation="put", status="503"}', values: 0+5x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: OncekvRequestsFail
        exp_alerts: [{ exp_labels: { severity: page }, exp_annotations: { summary: Over 1% of requests fail } }]
  - name: failed batch deletes page, however busy the cluster is
    interval: 1m
    input_series:
      - { series: 'oncekv_http_requests_total{operation="get", status="200"}', values: 0+1000000x20 }
      - { series: 'oncekv_http_requests_total{operation="s3_delete_many", status="503"}', values: 0+1x20 }
    alert_rule_test:
      - eval_time: 15m
        alertname: OncekvBatchDeletesFail
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations: { summary: "Over 1% of batch deletes fail, in whole or in part" }
  - name: a certificate gets a ticket first, and a page later
    interval: 1m
    input_series:
      - { series: 'oncekv_certificate_left_seconds{instance="kv1"}', values: 2000000 100 }
      - { series: 'oncekv_cluster_certificate_left_seconds{node="kv1"}', values: 2000000 100 }
    alert_rule_test:
      - eval_time: 0m
        alertname: OncekvCertificateEnding
        exp_alerts:
          - exp_labels: { severity: ticket, instance: kv1 }
            exp_annotations: { summary: The certificate of kv1 ends within 30 days }
      - { eval_time: 0m, alertname: OncekvCertificateEnded }
      - eval_time: 1m
        alertname: OncekvCertificateEnded
        exp_alerts:
          - exp_labels: { severity: page, node: kv1 }
            exp_annotations: { summary: "The certificate of kv1 has ended, or will within 3 days" }
  - name: a drive that goes from away to lost keeps its one ticket
    interval: 1m
    input_series:
      - { series: 'oncekv_drive_state{instance="kv1", drive="/hdd/1", state="up"}', values: 1x10 }
      - { series: 'oncekv_drive_state{instance="kv1", drive="/hdd/2", state="away"}', values: 1x3 0x6 }
      - { series: 'oncekv_drive_state{instance="kv1", drive="/hdd/2", state="lost"}', values: 0x3 1x6 }
    alert_rule_test:
      - eval_time: 6m
        alertname: OncekvDriveDown
        exp_alerts:
          - exp_labels: { severity: ticket, instance: kv1, drive: /hdd/2 }
            exp_annotations: { summary: The drive /hdd/2 of kv1 is away or lost }
