# For `promtool test rules`: each gateway has one trouble, and raises that alert alone. "well" has none,
# "young" is full only of batches, and "restarted" had one short halt, after which a restart has reset its count.
rule_files: [gateway-alerts.yml]
tests:
  - input_series:
      - { series: 'up{job="tidelog-gateway", instance="well"}', values: 1x30 }
      - { series: 'tidelog_gateway_halted{instance="well"}', values: 0x30 }
      - { series: 'tidelog_gateway_halts_total{instance="well"}', values: 0x15 1x14 }
      - { series: 'tidelog_gateway_halts_total{instance="restarted"}', values: 0x14 1x1 0x13 }
      - { series: 'tidelog_gateway_longest_wait_seconds{instance="well"}', values: 2x30 }
      - { series: 'tidelog_gateway_settled_total{instance="well", outcome="saved"}', values: 0+100x30 }
      - { series: 'tidelog_gateway_settled_total{instance="well", outcome="cancelled"}', values: 7x30 }
      - { series: 'tidelog_gateway_payments_total{instance="well", outcome="accepted"}', values: 0+100x30 }
      - { series: 'tidelog_gateway_disk_bytes{instance="well"}', values: 99x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="well"}', values: 100x30 }
      - { series: 'tidelog_gateway_disk_batch_bytes{instance="well"}', values: 0x30 }
      - { series: 'tidelog_gateway_takeovers_total{instance="well"}', values: 1x30 }
      - { series: 'tidelog_gateway_oldest_keys_timestamp_seconds{instance="well"}', values: -7200+30x30 }
      - { series: 'tidelog_gateway_keep_seconds{instance="well"}', values: 3600x30 }

      - { series: 'up{job="tidelog-gateway", instance="down"}', values: 0x30 }
      - { series: 'tidelog_gateway_halted{instance="halted"}', values: 1x30 }
      - { series: 'tidelog_gateway_halted{instance="relapsing"}', values: 1x17 0 1x11 }
      - { series: 'tidelog_gateway_halts_total{instance="relapsing"}', values: 0+20x30 }
      - { series: 'tidelog_gateway_halted{instance="quiet"}', values: 0x30 }
      - { series: 'tidelog_gateway_halts_total{instance="quiet"}', values: 0+1x30 }
      - { series: 'tidelog_gateway_disk_wait_seconds{instance="hanging"}', values: 0+30x30 }
      - { series: 'tidelog_gateway_cut_off{instance="replaced"}', values: 1x30 }
      - { series: 'tidelog_gateway_waiting_for_signers{instance="waiting"}', values: 1x30 }
      - { series: 'tidelog_gateway_unattested_reads_total{instance="unattested"}', values: 0+5x30 }
      - { series: 'tidelog_gateway_cannot_read{instance="blind"}', values: 1x30 }
      - { series: 'tidelog_gateway_reading_whole_batches{instance="whole"}', values: 1x30 }
      - { series: 'tidelog_gateway_faulty_mirrors{instance="misled"}', values: 1x30 }
      - { series: 'tidelog_gateway_dissenting_signers{instance="misled"}', values: 0x30 }
      - { series: 'tidelog_gateway_lying_payer_keys{instance="cheated"}', values: 1x30 }
      - { series: 'tidelog_gateway_broken_payments_total{instance="wronged"}', values: 0 1x29 }
      - { series: 'tidelog_gateway_behind_seconds{instance="behind"}', values: 0+30x30 }
      - { series: 'tidelog_gateway_takeovers_total{instance="contested"}', values: 0+2x30 }
      - { series: 'tidelog_gateway_full{instance="full"}', values: 1x30 }
      - { series: 'tidelog_gateway_longest_wait_seconds{instance="stuck"}', values: 0+30x30 }
      - { series: 'tidelog_gateway_payments_total{instance="busy", outcome="refused"}', values: 0+1x30 }
      - { series: 'tidelog_gateway_disk_bytes{instance="small"}', values: 80x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="small"}', values: 100x30 }
      - { series: 'tidelog_gateway_disk_batch_bytes{instance="small"}', values: 5x30 }
      - { series: 'tidelog_gateway_disk_bytes{instance="young"}', values: 90x30 }
      - { series: 'tidelog_gateway_disk_batch_bytes{instance="young"}', values: 70x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="young"}', values: 100x30 }
      - { series: 'tidelog_gateway_oldest_keys_timestamp_seconds{instance="young"}', values: 1x30 }
      - { series: 'tidelog_gateway_keep_seconds{instance="young"}', values: 3600x30 }
      - { series: 'tidelog_gateway_oldest_keys_timestamp_seconds{instance="small"}', values: 1x30 }
      - { series: 'tidelog_gateway_keep_seconds{instance="small"}', values: 3600x30 }
      - { series: 'tidelog_gateway_settled_total{instance="late", outcome="cancelled"}', values: 0 1x29 }
      - { series: 'tidelog_gateway_payments_total{instance="careless", outcome="conflict"}', values: 0 1x29 }
    interval: 30s
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="GatewayDown", instance="down"}', value: 1 }
          - { labels: '{alertname="GatewayHalted", instance="halted"}', value: 1 }
          - { labels: '{alertname="GatewayHalted", instance="relapsing"}', value: 1 }
          - { labels: '{alertname="GatewayHalted", instance="quiet"}', value: 1 }
          - { labels: '{alertname="GatewayDiskHangs", instance="hanging"}', value: 1 }
          - { labels: '{alertname="GatewayCutOff", instance="replaced"}', value: 1 }
          - { labels: '{alertname="GatewayLacksAttestations", instance="waiting"}', value: 1 }
          - { labels: '{alertname="GatewayLacksAttestations", instance="unattested"}', value: 1 }
          - { labels: '{alertname="GatewayCannotRead", instance="blind"}', value: 1 }
          - { labels: '{alertname="GatewayReadsWholeBatches", instance="whole"}', value: 1 }
          - { labels: '{alertname="GatewayMirrorLies", instance="misled"}', value: 1 }
          - { labels: '{alertname="GatewayPayerLies", instance="cheated"}', value: 1 }
          - { labels: '{alertname="GatewayBrokenPayment", instance="wronged"}', value: 1 }
          - { labels: '{alertname="GatewayBehind", instance="behind"}', value: 1 }
          - { labels: '{alertname="GatewayTakesOverOften", instance="contested"}', value: 1 }
          - { labels: '{alertname="GatewayFull", instance="full"}', value: 1 }
          - { labels: '{alertname="GatewayStuck", instance="stuck"}', value: 1 }
          - { labels: '{alertname="GatewayRefuses", instance="busy"}', value: 1 }
          - { labels: '{alertname="GatewayDiskTooSmall", instance="small"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsCancelled", instance="late"}', value: 1 }
          - { labels: '{alertname="GatewayKeyReused", instance="careless"}', value: 1 }

  # Disks that fail a payment only now and then. One passing error pages at no time.
  - input_series:
      - { series: 'tidelog_gateway_disk_free_bytes{instance="idle"}', values: 4096x300 }
      - { series: 'tidelog_gateway_halts_total{instance="seldom"}', values: 0x10 1x200 2x88 }
      - { series: 'tidelog_gateway_disk_free_bytes{instance="once"}', values: 60000000x10 0 60000000x288 }
      - { series: 'tidelog_gateway_halts_total{instance="once"}', values: 0x10 1x289 }
    interval: 1m
    promql_expr_test:
      - expr: group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[5h]))
        eval_time: 5h
        exp_samples:
          - { labels: '{alertname="GatewayDiskFull", instance="idle"}', value: 1 }
          - { labels: '{alertname="GatewayHaltsAgain", instance="seldom"}', value: 1 }

  # A quota, at a firm that pays only every few days.
  - input_series:
      - { series: 'tidelog_gateway_halts_total{instance="quota"}', values: 0x10 1x4307 2x2 }
      - { series: 'tidelog_gateway_halts_total{instance="once"}', values: 0x10 1x4310 }
    interval: 1m
    promql_expr_test:
      - expr: group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[3d]))
        eval_time: 3d
        exp_samples:
          - { labels: '{alertname="GatewayHaltsAgain", instance="quota"}', value: 1 }

  - name: a certificate that is rejected
    interval: 1m
    input_series:
      - { series: 'tidelog_gateway_certificate_rejected{instance="bad"}', values: 1x5 }
      - { series: 'tidelog_gateway_certificate_rejected{instance="good"}', values: 0x5 }
    alert_rule_test:
      - alertname: GatewayCertificateRejected
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "Applications reject the certificate of bad"
              description: "It has expired, or is not made for a server. The log says which. Replace it, and reload the gateway."
              runbook: docs/runbooks/certificates.md#gatewaycertificaterejected

  - name: a certificate that expires tomorrow, but not a later one or none
    interval: 1m
    input_series:
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="bad"}', values: 86400x5 }
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="good"}', values: 9000000x5 }
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="plain"}', values: 0x5 }
    alert_rule_test:
      - alertname: GatewayCertificateExpires
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "The certificate of bad expires within two weeks"
              description: "Renew it, and reload the gateway."
              runbook: docs/runbooks/certificates.md#gatewaycertificateexpires

  - name: lines that are being dropped, but not those of long ago
    interval: 1m
    input_series:
      - { series: 'tidelog_gateway_log_dropped_lines_total{instance="bad"}', values: 0+50x5 }
      - { series: 'tidelog_gateway_log_dropped_lines_total{instance="good"}', values: 7x5 }
    alert_rule_test:
      - alertname: GatewayDropsLogLines
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "Nobody takes the log of bad"
              description: "It works on, and its warnings are lost. See to whatever collects its output."
              runbook: docs/runbooks/gateway.md#gatewaydropsloglines

  - name: one scrape a minute is enough, a single refusal pages nobody, and each alert ends with its cause
    interval: 61s
    input_series:
      - { series: 'tidelog_gateway_longest_wait_seconds{instance="stuck"}', values: 0+61x14 0x9 }
      - { series: 'tidelog_gateway_can_pay{instance="unready"}', values: 0x14 1x9 }
      - { series: 'tidelog_gateway_payments_total{instance="busy", outcome="refused"}', values: 0+1x14 14x9 }
      - { series: 'tidelog_gateway_can_pay{instance="once"}', values: 1x3 0 1x19 }
      - { series: 'tidelog_gateway_payments_total{instance="once", outcome="refused"}', values: 0x3 1x20 }
    promql_expr_test:
      - expr: group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="GatewayStuck", instance="stuck"}', value: 1 }
          - { labels: '{alertname="GatewayCannotPay", instance="unready"}', value: 1 }
          - { labels: '{alertname="GatewayRefuses", instance="busy"}', value: 1 }
      - expr: ALERTS
        eval_time: 20m
        exp_samples: []
