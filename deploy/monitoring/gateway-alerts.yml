# Prometheus alert rules for gateways that are scraped as the job "tidelog-gateway".
# "page" means that the firm cannot pay. A "ticket" can wait a day.
# Every range holds two samples at a scrape interval of a minute, which is the default.
# Each `runbook` is a path in the repository. The Debian package has it below /usr/share/doc/tidelog.
groups:
  - name: tidelog-gateway
    rules:
      - alert: GatewayDown
        expr: up{job="tidelog-gateway"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Unless its log says that the log has forked, start it again, or send its payments to another gateway with the same key.
          runbook: docs/runbooks/gateway.md#gatewaydown

      - alert: GatewayHalted
        # A full disk seems to work from each reopening until the next write, which may be most of the time.
        # A restart changes the count too, and is no halt.
        expr: >-
          tidelog_gateway_halted == 1
          or changes(tidelog_gateway_halts_total[5m]) - resets(tidelog_gateway_halts_total[5m]) > 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot use its folder, and refuses all payments"
          description: "`/readyz` says why. It resumes by itself once its disk has room."
          runbook: docs/runbooks/gateway-disk.md#gatewayhalted

      - alert: GatewayDiskFull
        # Between two payments it seems to work, however far apart they are.
        expr: tidelog_gateway_disk_free_bytes < 50e6
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is all but full"
          description: It refuses each payment that does not fit. Make room, or move it to a larger disk.
          runbook: docs/runbooks/gateway-disk.md#gatewaydiskfull

      - alert: GatewayHaltsAgain
        # A quota or a failing disk. Any earlier halt of this process counts, or of one that ran within a day.
        # The gap between the two ranges keeps one passing error out of both.
        expr: increase(tidelog_gateway_halts_total[5m]) > 0 and max_over_time(tidelog_gateway_halts_total[1d] offset 10m) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has halted again"
          description: Its disk fails some writes, and it refuses those payments. Its log says why.
          runbook: docs/runbooks/gateway-disk.md#gatewayhaltsagain

      - alert: GatewayDiskHangs
        expr: tidelog_gateway_disk_wait_seconds >= 10
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer"
          description: See to its volume, or pay through a standby. It goes on by itself once the disk answers.
          runbook: docs/runbooks/gateway-disk.md#gatewaydiskhangs

      - alert: GatewayCutOff
        expr: tidelog_gateway_cut_off == 1
        labels: { severity: page }
        annotations:
          summary: "A spare key has taken over the account of {{ $labels.instance }}"
          description: It can never pay again with its own key. Restart it with the spare as --payer-key. If your firm has not used a spare, and its log names no charter, that key is stolen too.
          runbook: docs/runbooks/misbehaviour.md#gatewaycutoff

      - alert: GatewayLacksAttestations
        expr: tidelog_gateway_waiting_for_signers == 1 or increase(tidelog_gateway_unattested_reads_total[2m30s]) > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "Reads by topic at {{ $labels.instance }} have stopped, because too few mirrors attest"
          description: Its log and the errors of its reads name the mirrors. See that they run, keep up, and let this gateway read.
          runbook: docs/runbooks/mirrors.md#gatewaylacksattestations

      - alert: GatewayCannotRead
        expr: tidelog_gateway_cannot_read == 1
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "No node serves the log to {{ $labels.instance }}, so its applications see no payments"
          description: The errors of its reads name the nodes. See that they run, and that its firewall, its --ca folder and their access lists let it read.
          runbook: docs/runbooks/gateway.md#gatewaycannotread

      - alert: GatewayReadsWholeBatches
        expr: tidelog_gateway_reading_whole_batches == 1
        for: 3m
        labels: { severity: ticket }
        annotations:
          summary: "Reads by topic at {{ $labels.instance }} download the whole log, because too few mirrors attest"
          description: They stop if the link cannot keep up. Its log names the mirrors. See that they run, keep up, and let this gateway read.
          runbook: docs/runbooks/mirrors.md#gatewayreadswholebatches

      - alert: GatewayMirrorLies
        expr: tidelog_gateway_faulty_mirrors + tidelog_gateway_dissenting_signers > 0
        labels: { severity: page }
        annotations:
          summary: "A mirror has misreported the log to {{ $labels.instance }}"
          description: The gateway's log names the mirror and the place. Tell its operator. Restart the gateway once that mirror is mended or unlisted.
          runbook: docs/runbooks/misbehaviour.md#gatewaymirrorlies

      - alert: GatewayBrokenPayment
        expr: increase(tidelog_gateway_broken_payments_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has read a payment that does not open"
          description: It pays nothing, and is listed as unreadable. The gateway's log names its payer. Tell that firm, whose key may be stolen.
          runbook: docs/runbooks/misbehaviour.md#gatewaybrokenpayment

      - alert: GatewayPayerLies
        expr: tidelog_gateway_lying_payer_keys > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has found a batch whose payer signed false topics"
          description: The gateway's log names the account and the key. Tell that payer, whose key may be stolen.
          runbook: docs/runbooks/misbehaviour.md#gatewaypayerlies

      - alert: GatewayBehind
        expr: tidelog_gateway_behind_seconds > 120
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has not caught up with its account's payments, and makes none until it has"
          description: An empty or old folder reads them from the log, and `/readyz` says how far it has got. If that slot does not rise, see that a validator lets it read.
          runbook: docs/runbooks/gateway.md#gatewaybehind

      - alert: GatewayTakesOverOften
        expr: increase(tidelog_gateway_takeovers_total[10m]) > 10
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps taking its account over"
          description: Another gateway with the same key gets payments too, or somebody else has the key, or deadlines are missed. Send all payments of one account to one gateway.
          runbook: docs/runbooks/gateway.md#gatewaytakesoveroften

      - alert: GatewayFull
        expr: tidelog_gateway_full == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The folder of {{ $labels.instance }} is full of young keys, and refuses new payments"
          description: Restart it with a higher --disk-mb, or have a charter state a shorter --key-retention for its account.
          runbook: docs/runbooks/gateway-disk.md#gatewayfull

      - alert: GatewayStuck
        expr: tidelog_gateway_longest_wait_seconds > 60
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "A payment has been pending at {{ $labels.instance }} for {{ $value }} s"
          description: No validator serves it, the log has stopped, or it cannot read what another gateway has paid. Its `/readyz` and `tidelog status` say which.
          runbook: docs/runbooks/gateway.md#gatewaystuck

      - alert: GatewayCannotPay
        # Whatever the cause, and also while no application asks.
        expr: tidelog_gateway_can_pay == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} would not pay a new key"
          description: Its `/readyz` says why.
          runbook: docs/runbooks/gateway.md#gatewaycannotpay

      - alert: GatewayRefuses
        expr: rate(tidelog_gateway_payments_total{outcome="refused"}[2m30s]) > 0
        for: 6m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps refusing new payments"
          description: Its `/readyz` says why, unless tidelog_gateway_pending_bytes is at its limit.
          runbook: docs/runbooks/gateway.md#gatewayrefuses

      - alert: GatewayDiskTooSmall
        expr: >-
          tidelog_gateway_disk_bytes - tidelog_gateway_disk_batch_bytes > 0.7 * tidelog_gateway_disk_limit_bytes
          and time() - tidelog_gateway_oldest_keys_timestamp_seconds < 1.2 * tidelog_gateway_keep_seconds
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The folder of {{ $labels.instance }} fills faster than its keys grow old"
          description: Once it is full of young keys it refuses payments. Raise --disk-mb, or have a charter state a shorter --key-retention for its account.
          runbook: docs/runbooks/gateway-disk.md#gatewaydisktoosmall

      - alert: GatewayPaymentsCancelled
        expr: increase(tidelog_gateway_settled_total{outcome="cancelled"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Payments have missed the deadline at {{ $labels.instance }}"
          description: They will never count. Their applications were told, and must pay again under new keys.
          runbook: docs/runbooks/gateway.md#gatewaypaymentscancelled

      - alert: GatewayKeyReused
        expr: increase(tidelog_gateway_payments_total{outcome="conflict"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "An application has used one key for two payments at {{ $labels.instance }}"
          description: The second was refused. Find out how that application makes its keys.
          runbook: docs/runbooks/gateway.md#gatewaykeyreused

      - alert: GatewayCertificateRejected
        expr: tidelog_gateway_certificate_rejected == 1
        labels: { severity: page }
        annotations:
          summary: "Applications reject the certificate of {{ $labels.instance }}"
          description: It has expired, or is not made for a server. The log says which. Replace it, and reload the gateway.
          runbook: docs/runbooks/certificates.md#gatewaycertificaterejected

      - alert: GatewayCertificateExpires
        expr: (tidelog_gateway_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks"
          description: Renew it, and reload the gateway.
          runbook: docs/runbooks/certificates.md#gatewaycertificateexpires

      - alert: GatewayReloadRefused
        expr: tidelog_gateway_reload_refused == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has refused to reload"
          description: Its old credentials still hold, and it may not start again. Mend the file that its log names, and reload.
          runbook: docs/runbooks/certificates.md#gatewayreloadrefused

      - alert: GatewayDropsLogLines
        expr: increase(tidelog_gateway_log_dropped_lines_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Nobody takes the log of {{ $labels.instance }}"
          description: It works on, and its warnings are lost. See to whatever collects its output.
          runbook: docs/runbooks/gateway.md#gatewaydropsloglines
