# Prometheus alert rules for gateways that are scraped as the job "tidelog-gateway".
# "page" means that the firm cannot pay. A "ticket" can wait a day.
groups:
  - name: tidelog-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="tidelog-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Start it again on the same folder. Do not send its payments to another gateway.

      - alert: GatewayHalted
        # A full disk seems to work from each reopening until the next write, which may be most of the time.
        # A restart changes the count too, and is no halt.
        expr: >-
          tidelog_gateway_halted == 1
          or changes(tidelog_gateway_halts_total[5m]) - resets(tidelog_gateway_halts_total[5m]) > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use its outbox, and refuses all payments"
          description: "`/readyz` says why. It resumes by itself once its disk has room."

      - alert: GatewayDiskFull
        # Between two payments it seems to work, however far apart they are.
        expr: tidelog_gateway_disk_free_bytes < 50e6
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is all but full"
          description: It refuses each payment that does not fit. Make room, but delete nothing in its folder.

      - alert: GatewayHaltsAgain
        # A quota or a failing disk. Any earlier halt of this process counts, or of one that ran within a day.
        # The gap between the two ranges keeps one passing error out of both.
        expr: increase(tidelog_gateway_halts_total[5m]) > 0 and max_over_time(tidelog_gateway_halts_total[1d] offset 10m) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has halted again"
          description: Its disk fails some writes, and it refuses those payments. Its log says why.

      - alert: GatewayOutdated
        expr: tidelog_gateway_outdated == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} runs on an old outbox, or a copy of its outbox pays too"
          description: It takes no more keys, and some may have been paid twice. See "An old or copied outbox" in docs/gateway.md, and after an upgrade the section that follows it.

      - alert: GatewayUnknownPayments
        expr: tidelog_gateway_unknown_total > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has found payments in its name that it does not know"
          description: Unless a stranger made them, it runs on a backup or a copy from before an upgrade. See "An outbox of an earlier release" in docs/gateway.md. A restart resets the count.

      - alert: GatewayNotCleared
        expr: tidelog_gateway_moved == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} was moved, upgraded or stopped for long, and makes no new payment until it has read the log"
          description: It needs a validator that downloads, and f + 1 that have reached the head. See `tidelog status`. After a long stop their archives must be readable too, and `/readyz` says how far it has got. After an upgrade it waits for 32,768 slots more, unless it is started once with --upgrade.

      - alert: GatewayFull
        expr: tidelog_gateway_full == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The outbox of {{ $labels.instance }} is full of young keys, and refuses new payments"
          description: Restart it with a higher --disk-mb, or a lower --keep-hours.

      - alert: GatewayStuck
        expr: tidelog_gateway_pending > 0 and sum without (outcome) (rate(tidelog_gateway_settled_total[1m])) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} pending payments, and gets no outcome for any"
          description: No validator serves it, the log has stopped, or it is not cleared after an upgrade or a long stop. Its own log and `tidelog status` say which.

      - alert: GatewayCannotRead
        expr: tidelog_gateway_cannot_read == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No validator lets {{ $labels.instance }} read, so it refuses new payments"
          description: Its validator only votes or denies it, and it has no other. Give it access to one that downloads the log.

      - alert: GatewaySearchStuck
        expr: tidelog_gateway_searching > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot find out what became of {{ $value }} payments that it sent again"
          description: They stay pending until a validator that it may use has downloaded them. Its own log says what fails.

      - alert: GatewayRefuses
        expr: rate(tidelog_gateway_payments_total{outcome="refused"}[1m]) > 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing new payments"
          description: Compare tidelog_gateway_disk_bytes and tidelog_gateway_pending_bytes with their limits.

      - alert: GatewayDiskTooSmall
        expr: >-
          tidelog_gateway_disk_bytes > 0.7 * tidelog_gateway_disk_limit_bytes
          and time() - tidelog_gateway_oldest_keys_timestamp_seconds < 1.2 * tidelog_gateway_keep_seconds
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The outbox of {{ $labels.instance }} fills faster than its keys grow old"
          description: Once it is full of young keys it refuses payments. Raise --disk-mb, or lower --keep-hours.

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

      - alert: GatewayCertificateRejected
        expr: tidelog_gateway_certificate_rejected == 1
        labels: { severity: page }
        annotations:
          summary: "Applications reject the certificate of {{ $labels.instance }}"
          description: It has expired, or is not made for a server. The log says which. Replace it, and restart the gateway.

      - alert: GatewayCertificateExpires
        expr: (tidelog_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks"
          description: Renew it, and restart the gateway.

      - alert: GatewayDropsLogLines
        expr: increase(tidelog_gateway_log_dropped_lines_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Nobody takes the log of {{ $labels.instance }}"
          description: It works on, and its warnings are lost. See to whatever collects its output.
