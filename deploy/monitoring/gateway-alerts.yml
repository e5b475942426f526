# Prometheus alert rules for gateways that are scraped as the job "tidelog-gateway".
# "page" means that the firm cannot pay, or soon will not. A "ticket" can wait a day.
groups:
  - name: tidelog-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="tidelog-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Read its log, and start it again on the same outbox. Never retry its payments at a gateway with another.

      - alert: GatewayHalted
        expr: tidelog_gateway_halted == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use its outbox, and refuses all payments"
          description: "`/readyz` says why. It resumes by itself once its disk has room, or its database is back (docs/shared-outbox.md)."

      - alert: GatewayPaymentsLate
        expr: tidelog_gateway_oldest_pending_seconds > 30
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A payment has been pending at {{ $labels.instance }} for {{ $value }} s"
          description: >-
            If no payment is saved, no validator serves it or the log has stopped, and `tidelog status` says which.
            If tidelog_gateway_searched_total has risen, expired payments wait for validators to download the log.

      - alert: GatewayRefuses
        expr: rate(tidelog_gateway_payments_total{outcome="refused"}[1m]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing new payments"
          description: Compare tidelog_gateway_disk_needed_bytes and tidelog_gateway_pending_bytes with their limits.

      - alert: GatewayFull
        expr: tidelog_gateway_disk_needed_bytes >= tidelog_gateway_disk_limit_bytes
        labels: { severity: page }
        annotations:
          summary: "The outbox of {{ $labels.instance }} is full of keys that are too young to forget"
          description: It refuses new payments. Restart it with a higher --disk-mb, or a lower --keep-hours.

      - alert: GatewayFullSoon
        expr: >-
          tidelog_gateway_disk_needed_bytes > 0.75 * tidelog_gateway_disk_limit_bytes
          or predict_linear(tidelog_gateway_disk_needed_bytes[10m], 2 * 3600) > tidelog_gateway_disk_limit_bytes
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The outbox of {{ $labels.instance }} has little room left, or will be full within two hours"
          description: Then it refuses new payments. Restart it with a higher --disk-mb, or a lower --keep-hours.

      - alert: GatewayPaymentsExpired
        expr: increase(tidelog_gateway_settled_total{outcome="expired"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Payments have expired at {{ $labels.instance }}"
          description: They will never count. Their applications were told, and must pay again under new keys.

      - alert: GatewayKeyReused
        expr: increase(tidelog_gateway_payments_total{outcome="conflict"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "An application has used one key for two payments at {{ $labels.instance }}"
          description: The second was refused. Find out how that application makes its keys.

      - alert: GatewayAuditLogFails
        expr: increase(tidelog_gateway_audit_failures_total[2m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and refuses requests"
          description: Its own log says why. It resumes by itself once that disk has room.

      - alert: GatewayReloadRefused
        expr: tidelog_gateway_reload_refused == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has refused its last reload"
          description: An application that you have removed may still have access, and the next start will fail. Its log says why.

      - alert: GatewayCertificateExpires
        expr: (tidelog_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks, or has expired"
          description: Applications will then reject it. Renew the certificate, and send the gateway SIGHUP.
