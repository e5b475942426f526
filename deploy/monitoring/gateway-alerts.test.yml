# For `promtool test rules`: each gateway has one trouble, and raises that alert alone. "well" has none.
rule_files: [gateway-alerts.yml]
tests:
  - input_series:
      - { series: 'up{job="tidelog-gateway", instance="well"}', values: 1x30 }
      - { series: 'tidelog_gateway_halted{instance="well"}', values: 0x30 }
      - { series: 'tidelog_gateway_oldest_pending_seconds{instance="well"}', values: 2x30 }
      - { series: 'tidelog_gateway_settled_total{instance="well", outcome="saved"}', values: 0+100x30 }
      - { series: 'tidelog_gateway_settled_total{instance="well", outcome="expired"}', values: 7x30 }
      - { series: 'tidelog_gateway_payments_total{instance="well", outcome="accepted"}', values: 0+100x30 }
      - { series: 'tidelog_gateway_disk_needed_bytes{instance="well"}', values: 70x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="well"}', values: 100x30 }

      - { series: 'up{job="tidelog-gateway", instance="down"}', values: 0x30 }
      - { series: 'tidelog_gateway_halted{instance="halted"}', values: 1x30 }
      # It saves many payments, but not its oldest.
      - { series: 'tidelog_gateway_oldest_pending_seconds{instance="stuck"}', values: 0+30x30 }
      - { series: 'tidelog_gateway_settled_total{instance="stuck", outcome="saved"}', values: 0+100000x30 }
      - { series: 'tidelog_gateway_payments_total{instance="busy", outcome="refused"}', values: 0+1x30 }
      - { series: 'tidelog_gateway_disk_needed_bytes{instance="small"}', values: 80x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="small"}', values: 100x30 }
      - { series: 'tidelog_gateway_disk_needed_bytes{instance="filling"}', values: 0+1x30 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="filling"}', values: 100x30 }
      - { series: 'tidelog_gateway_disk_needed_bytes{instance="full"}', values: 70x18 100x11 }
      - { series: 'tidelog_gateway_disk_limit_bytes{instance="full"}', values: 100x30 }
      - { series: 'tidelog_gateway_settled_total{instance="late", outcome="expired"}', values: 0 1x29 }
      - { series: 'tidelog_gateway_payments_total{instance="careless", outcome="conflict"}', values: 0 1x29 }

      - { series: 'tidelog_gateway_audit_failures_total{instance="well"}', values: 3x30 }
      - { series: 'tidelog_gateway_audit_failures_total{instance="unaudited"}', values: 0+1x30 }
      - { series: 'tidelog_gateway_reload_refused{instance="well"}', values: 0x30 }
      - { series: 'tidelog_gateway_reload_refused{instance="stale"}', values: 1x30 }
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="well"}', values: 1296000x30 }
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="without-tls"}', values: 0x30 }
      - { series: 'tidelog_gateway_certificate_expiry_timestamp_seconds{instance="expiring"}', values: 1123200x30 }
    interval: 30s
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - { labels: '{alertname="GatewayDown", instance="down"}', value: 1 }
          - { labels: '{alertname="GatewayHalted", instance="halted"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsLate", instance="stuck"}', value: 1 }
          - { labels: '{alertname="GatewayRefuses", instance="busy"}', value: 1 }
          - { labels: '{alertname="GatewayFullSoon", instance="small"}', value: 1 }
          - { labels: '{alertname="GatewayFullSoon", instance="filling"}', value: 1 }
          - { labels: '{alertname="GatewayFull", instance="full"}', value: 1 }
          - { labels: '{alertname="GatewayPaymentsExpired", instance="late"}', value: 1 }
          - { labels: '{alertname="GatewayKeyReused", instance="careless"}', value: 1 }
          - { labels: '{alertname="GatewayAuditLogFails", instance="unaudited"}', value: 1 }
          - { labels: '{alertname="GatewayReloadRefused", instance="stale"}', value: 1 }
          - { labels: '{alertname="GatewayCertificateExpires", instance="expiring"}', value: 1 }
