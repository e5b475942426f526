# For `promtool test rules`. Each alert must fire for the instance "bad", and not for "good".
# There is a sample a minute.
rule_files: [alerts.yml]
tests:
  - name: a validator that is away for over a minute, but not one that misses a scrape
    interval: 1m
    input_series:
      - { series: 'up{job="tidelog",instance="bad"}', values: 0x5 }
      - { series: 'up{job="tidelog",instance="good"}', values: 1 1 1 0 1 }
    alert_rule_test:
      - alertname: TidelogDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, job: tidelog }
            exp_annotations:
              summary: "bad does not answer"
              description: "Until it is back it counts as one of the f. Start it again on the same disk."
              runbook: docs/runbooks/validator.md#tidelogdown

  - name: a validator that cannot write
    interval: 1m
    input_series:
      - { series: 'tidelog_state{state="halted",instance="bad"}', values: 1x5 }
      - { series: 'tidelog_state{state="voting",instance="good"}', values: 1x5 }
    alert_rule_test:
      - alertname: TidelogHalted
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, state: halted }
            exp_annotations:
              summary: "bad cannot write, and has stopped voting"
              description: "`tidelog status` says why. It resumes by itself once its disk has room."
              runbook: docs/runbooks/disk-faults.md#tideloghalted

  - name: a chunk store that stays full, but not a moment without room
    interval: 1m
    input_series:
      - { series: 'tidelog_chunk_store_full{instance="bad"}', values: 1x5 }
      - { series: 'tidelog_chunk_store_full{instance="good"}', values: 0 0 1 0 0 0 }
    alert_rule_test:
      - alertname: TidelogChunkStoreFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "bad has no room for chunks, and has stopped voting for batches"
              description: "Its archive takes nothing, and its log says why. It resumes by itself once that works."
              runbook: docs/runbooks/disk-full.md#tidelogchunkstorefull

  - name: a full disk whose writes seldom fail, but not a moment without room
    interval: 30s
    input_series:
      - { series: 'tidelog_disk_free_bytes{instance="bad"}', values: 900000x10 }
      - { series: 'tidelog_disk_free_bytes{instance="good"}', values: 60000000x7 0 60000000 }
    alert_rule_test:
      - alertname: TidelogDiskFull
        eval_time: 4m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "The disk of bad is all but full"
              description: 'It halts at each write that does not fit.'
              runbook: docs/runbooks/disk-full.md#tidelogdiskfull

  - name: halts that are seconds or hours apart, but not one passing error
    interval: 1m
    input_series:
      - { series: 'tidelog_halts_total{instance="often"}', values: 0x285 8+8x15 }
      - { series: 'tidelog_halts_total{instance="seldom"}', values: 0x10 1x287 2x2 }
      - { series: 'tidelog_halts_total{instance="once"}', values: 0x294 1 2 3x4 }
      - { series: 'tidelog_halts_total{instance="restarted"}', values: 0x10 1x287 0x2 }
    alert_rule_test:
      - alertname: TidelogHaltsAgain
        eval_time: 5h
        exp_alerts:
          - exp_labels: { instance: often, severity: page }
            exp_annotations:
              summary: "often has halted again"
              description: "Its disk fails some writes, and it stops voting each time. Its log says why."
              runbook: docs/runbooks/disk-faults.md#tideloghaltsagain
          - exp_labels: { instance: seldom, severity: page }
            exp_annotations:
              summary: "seldom has halted again"
              description: "Its disk fails some writes, and it stops voting each time. Its log says why."
              runbook: docs/runbooks/disk-faults.md#tideloghaltsagain

  - name: halts that are days apart
    interval: 1m
    input_series:
      - { series: 'tidelog_halts_total{instance="quota"}', values: 0x10 1x4307 2x2 }
      - { series: 'tidelog_halts_total{instance="once"}', values: 0x10 1x4310 }
    promql_expr_test:
      - expr: group by (alertname, instance) (count_over_time(ALERTS{alertstate="firing"}[3d]))
        eval_time: 3d
        exp_samples:
          - { labels: '{alertname="TidelogHaltsAgain", instance="quota"}', value: 1 }

  - name: no block for minutes, but not for seconds
    interval: 1m
    input_series:
      - { series: 'tidelog_stalled_seconds{instance="bad"}', values: 0+60x5 }
      - { series: 'tidelog_stalled_seconds{instance="good"}', values: 10x5 }
    alert_rule_test:
      - alertname: TidelogStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "bad has seen no block for 2m 0s"
              description: "If other members see the same, more than f validators are away. If not, this one is cut off."
              runbook: docs/runbooks/log-stalled.md#tidelogstalled

  - name: a bare quorum of peers or of voters, but not one more
    interval: 1m
    input_series:
      - { series: 'tidelog_peers{instance="bad"}', values: 4x5 }
      - { series: 'tidelog_quorum{instance="bad"}', values: 5x5 }
      - { series: 'tidelog_peers{instance="good"}', values: 5x5 }
      - { series: 'tidelog_voters{instance="good"}', values: 6x5 }
      - { series: 'tidelog_quorum{instance="good"}', values: 5x5 }
      - { series: 'tidelog_peers{instance="beside-an-abstainer"}', values: 3x5 }
      - { series: 'tidelog_voters{instance="beside-an-abstainer"}', values: 3x5 }
      - { series: 'tidelog_quorum{instance="beside-an-abstainer"}', values: 3x5 }
    alert_rule_test:
      - alertname: TidelogQuorumAtRisk
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "bad has no peer to spare"
              description: "One more loss stops the log here. The status page shows who is unreachable or does not vote."
              runbook: docs/runbooks/log-stalled.md#tidelogquorumatrisk
          - exp_labels: { instance: beside-an-abstainer, severity: page }
            exp_annotations:
              summary: "beside-an-abstainer has no peer to spare"
              description: "One more loss stops the log here. The status page shows who is unreachable or does not vote."
              runbook: docs/runbooks/log-stalled.md#tidelogquorumatrisk

  - name: a long start, but not a short recovery or a newcomer that waits for its epoch
    interval: 1m
    input_series:
      - { series: 'tidelog_state{state="starting",instance="bad"}', values: 1x9 }
      - { series: 'tidelog_state{state="recovering",instance="good"}', values: 0x4 1x4 }
      - { series: 'tidelog_state{state="starting",instance="new"}', values: 1x9 }
      - { series: 'tidelog_membership{membership="newcomer",instance="new"}', values: 1x9 }
    alert_rule_test:
      - alertname: TidelogNotVoting
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, state: starting }
            exp_annotations:
              summary: "bad is still starting"
              description: "It needs answers from a quorum of its peers before it may vote again."
              runbook: docs/runbooks/validator.md#tidelognotvoting

  - name: a newcomer whose epoch does not come, but not one that gets its seat
    interval: 1m
    input_series:
      - { series: 'tidelog_membership{membership="newcomer",instance="bad"}', values: 1x40 }
      - { series: 'tidelog_membership{membership="newcomer",instance="good"}', values: 1x20 0x20 }
    alert_rule_test:
      - alertname: TidelogNewcomerWaits
        eval_time: 31m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, membership: newcomer }
            exp_annotations:
              summary: "bad still waits for its charter"
              description: If that has passed, this node is cut off from the members' peer ports, and its seat has no vote. If not, submit it or stop the node.
              runbook: docs/runbooks/members.md#tidelognewcomerwaits

  - name: a lag that grows, but not one that shrinks
    interval: 1m
    input_series:
      - { series: 'tidelog_lag_seconds{instance="bad"}', values: 600+30x20 }
      - { series: 'tidelog_lag_seconds{instance="good"}', values: 6000-30x20 }
    alert_rule_test:
      - alertname: TidelogFallingBehind
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad is 20m 0s behind, and losing ground"
              description: "Its link is slower than the log. It still votes and saves, but refuses current reads."
              runbook: docs/runbooks/load.md#tidelogfallingbehind

  - name: slow saves
    interval: 1m
    input_series:
      - { series: 'tidelog_save_seconds_bucket{le="1",instance="bad"}', values: 0x20 }
      - { series: 'tidelog_save_seconds_bucket{le="11",instance="bad"}', values: 0+60x20 }
      - { series: 'tidelog_save_seconds_bucket{le="+Inf",instance="bad"}', values: 0+60x20 }
      - { series: 'tidelog_save_seconds_bucket{le="1",instance="good"}', values: 0+60x20 }
      - { series: 'tidelog_save_seconds_bucket{le="+Inf",instance="good"}', values: 0+60x20 }
    alert_rule_test:
      - alertname: TidelogSavingSlowly
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad takes 10.9s for its slowest saves"
              description: "Compare its uplink with what it is offered, and look at its disk's fsync time."
              runbook: docs/runbooks/load.md#tidelogsavingslowly

  - name: a quarter refused, but not a hundredth
    interval: 1m
    input_series:
      - { series: 'tidelog_transactions_total{outcome="refused",instance="bad"}', values: 0+25x20 }
      - { series: 'tidelog_transactions_total{outcome="accepted",instance="bad"}', values: 0+75x20 }
      - { series: 'tidelog_transactions_total{outcome="refused",instance="good"}', values: 0+1x20 }
      - { series: 'tidelog_transactions_total{outcome="accepted",instance="good"}', values: 0+99x20 }
    alert_rule_test:
      - alertname: TidelogRefusingLoad
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad refuses 25% of submissions"
              description: "It is offered more than its link or its lane's quota allows. Spread the clients."
              runbook: docs/runbooks/load.md#tidelogrefusingload

  - name: a restoration that stands still, but not one that advances
    interval: 1m
    input_series:
      - { series: 'tidelog_unrestored_slots{instance="bad"}', values: 900x20 }
      - { series: 'tidelog_unrestored_slots{instance="good"}', values: 900-10x20 }
      - { series: 'tidelog_first_pass{instance="bad"}', values: 0x20 }
      - { series: 'tidelog_unrestored_slots{instance="restarted"}', values: 1x20 }
      - { series: 'tidelog_first_pass{instance="restarted"}', values: 1x20 }
    alert_rule_test:
      - alertname: TidelogChunksNotRestored
        eval_time: 20m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad is not restoring the chunks that it lost"
              description: "For those batches it counts as one of the f. Check its downlink and its archive."
              runbook: docs/runbooks/disk-faults.md#tidelogchunksnotrestored

  - name: a proven liar, by name
    interval: 1m
    input_series:
      - { series: 'tidelog_member_accused{validator="2",name="acme-1",instance="bad"}', values: 0 1 }
      - { series: 'tidelog_member_accused{validator="2",name="acme-1",instance="good"}', values: 0 0 }
    alert_rule_test:
      - alertname: TidelogLiarProven
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket, validator: "2", name: acme-1 }
            exp_annotations:
              summary: "bad holds signed proof that acme-1 lied"
              description: "Tell its firm. The log is safe while the liars number at most f."
              runbook: docs/runbooks/misbehaviour.md#tidelogliarproven

  - name: a key that is used twice, at once and by name
    interval: 1m
    input_series:
      - { series: 'tidelog_member_key_used_twice{validator="2",name="acme-1",instance="bad"}', values: 0 1 }
      - { series: 'tidelog_member_key_used_twice{validator="2",name="acme-1",instance="good"}', values: 0 0 }
    alert_rule_test:
      - alertname: TidelogKeyUsedTwice
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, validator: "2", name: acme-1 }
            exp_annotations:
              summary: "Two processes use the key of acme-1"
              description: "Its firm must find the second and stop it. If that is not its own, the key is stolen."
              runbook: docs/runbooks/misbehaviour.md#tidelogkeyusedtwice

  - name: promises that the disk did not know
    interval: 1m
    input_series:
      - { series: 'tidelog_disk_was_old{instance="bad"}', values: 0 1 }
      - { series: 'tidelog_disk_was_old{instance="good"}', values: 0 0 }
    alert_rule_test:
      - alertname: TidelogDiskWasOld
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "The key of bad has made promises that its disk did not know"
              description: "Unless you have put back an older disk, another process has used its key."
              runbook: docs/runbooks/misbehaviour.md#tidelogdiskwasold

  - name: a lane that stays at its quota despite a dip, but not one with a short peak
    interval: 1m
    input_series:
      - { series: 'tidelog_member_quota_used_ratio{validator="2",name="acme-1",instance="bad"}', values: 0.73x6 0.5 0.73x8 }
      - { series: 'tidelog_member_quota_used_ratio{validator="2",name="acme-1",instance="good"}', values: 0.3x8 0.9x7 }
    alert_rule_test:
      - alertname: TidelogLaneAtQuota
        eval_time: 15m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket, validator: "2", name: acme-1 }
            exp_annotations:
              summary: "The lane of acme-1 lives at its quota"
              description: "Ask its firm. Either its clients are waiting and it needs more, or it fills the log with junk."
              runbook: docs/runbooks/load.md#tideloglaneatquota

  - name: a note that lasts, but not one that passes
    interval: 1m
    input_series:
      - { series: 'tidelog_alarm{instance="bad"}', values: 1x12 }
      - { series: 'tidelog_alarm{instance="good"}', values: 0x8 1x3 }
    alert_rule_test:
      - alertname: TidelogAlarm
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad has something to tell"
              description: "Such as an archive that is down or has gaps. `tidelog status` has its words."
              runbook: docs/runbooks/validator.md#tidelogalarm

  - name: damage that was met
    interval: 1m
    input_series:
      - { series: 'tidelog_damaged_files_total{instance="bad"}', values: 0x3 1x3 }
      - { series: 'tidelog_damaged_files_total{instance="good"}', values: 0x7 }
    alert_rule_test:
      - alertname: TidelogMetDamage
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad has met damage"
              description: It repairs that by itself, but its disk or its archive may be failing.
              runbook: docs/runbooks/validator.md#tidelogmetdamage

  - name: a certificate that is rejected
    interval: 1m
    input_series:
      - { series: 'tidelog_certificate_rejected{instance="bad"}', values: 1x5 }
      - { series: 'tidelog_certificate_rejected{instance="good"}', values: 0x5 }
    alert_rule_test:
      - alertname: TidelogCertificateRejected
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "Clients reject the certificate of bad"
              description: "It has expired, or is not made for a server. The log says which. Replace it, and reload."
              runbook: docs/runbooks/certificates.md#tidelogcertificaterejected

  - name: a certificate that expires tomorrow, but not a later one or none
    interval: 1m
    input_series:
      - { series: 'tidelog_certificate_expiry_timestamp_seconds{instance="bad"}', values: 86400x5 }
      - { series: 'tidelog_certificate_expiry_timestamp_seconds{instance="good"}', values: 9000000x5 }
      - { series: 'tidelog_certificate_expiry_timestamp_seconds{instance="plain"}', values: 0x5 }
    alert_rule_test:
      - alertname: TidelogCertificateExpires
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "The certificate of bad expires within two weeks"
              description: "Renew it, and reload."
              runbook: docs/runbooks/certificates.md#tidelogcertificateexpires

  - name: a clock that stays in doubt, but not one that its peers soon second
    interval: 1m
    input_series:
      - { series: 'tidelog_clock_in_doubt{instance="bad"}', values: 1x3 }
      - { series: 'tidelog_clock_in_doubt{instance="good"}', values: 0 0 1 0 }
    alert_rule_test:
      - alertname: TidelogClockInDoubt
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "bad doubts its clock"
              description: "Correct that machine's clock. If it is right, run `tidelog clock confirm` there."
              runbook: docs/runbooks/clocks.md#tidelogclockindoubt

  - name: a clock that is a second late, but not one that is a little fast
    interval: 1m
    input_series:
      - { series: 'tidelog_clock_ahead_seconds{instance="bad"}', values: -1x7 }
      - { series: 'tidelog_clock_ahead_seconds{instance="good"}', values: 0.05x7 }
    alert_rule_test:
      - alertname: TidelogClockIsOff
        eval_time: 6m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "The clock of bad differs from those of its peers"
              description: "Check NTP there. From half a second on, its votes wait or its batches do."
              runbook: docs/runbooks/clocks.md#tidelogclockisoff

  - name: a log whose time stands still, but not one that keeps time or has none
    interval: 1m
    input_series:
      - { series: 'tidelog_log_timestamp_seconds{instance="bad"}', values: 60x12 }
      - { series: 'tidelog_log_timestamp_seconds{instance="good"}', values: 0+60x12 }
      - { series: 'tidelog_log_timestamp_seconds{instance="earlier"}', values: 0x12 }
    alert_rule_test:
      - alertname: TidelogTimeIsOff
        eval_time: 11m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "The log's time at bad is over three minutes off"
              description: "Unless the log stands still or this node lags, have every validator's clock checked."
              runbook: docs/runbooks/clocks.md#tidelogtimeisoff

  - name: a disk that hangs, but not one slow call
    interval: 1m
    input_series:
      - { series: 'tidelog_disk_wait_seconds{instance="bad"}', values: 10+60x5 }
      - { series: 'tidelog_disk_wait_seconds{instance="good"}', values: 0 0 12 0 }
    alert_rule_test:
      - alertname: TidelogDiskHangs
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "The disk of bad does not answer"
              description: "See to its volume. It goes on by itself once that answers, and a restart will not help."
              runbook: docs/runbooks/disk-faults.md#tidelogdiskhangs

  - name: lines that are being dropped, but not those of long ago
    interval: 1m
    input_series:
      - { series: 'tidelog_log_dropped_lines_total{instance="bad"}', values: 0+50x5 }
      - { series: 'tidelog_log_dropped_lines_total{instance="good"}', values: 7x5 }
    alert_rule_test:
      - alertname: TidelogDropsLogLines
        eval_time: 2m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "Nobody takes the log of bad"
              description: "It works on, and its warnings are lost. See to whatever collects its output."
              runbook: docs/runbooks/validator.md#tidelogdropsloglines

  - name: a mirror that is away for over a minute, but not one that misses a scrape
    interval: 1m
    input_series:
      - { series: 'up{job="tidelog-mirror",instance="bad"}', values: 0x5 }
      - { series: 'up{job="tidelog-mirror",instance="good"}', values: 1 1 1 0 1 }
    alert_rule_test:
      - alertname: TidelogMirrorDown
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, job: tidelog-mirror }
            exp_annotations:
              summary: "The mirror bad does not answer"
              description: Readers go to the other mirrors. Start it again, on any disk.
              runbook: docs/runbooks/mirrors.md#tidelogmirrordown

  - name: a mirror that has fallen behind, but not a new one or a validator
    interval: 1m
    input_series:
      - { series: 'tidelog_lag_seconds{instance="bad"}', values: 20x5 }
      - { series: 'tidelog_mirror{instance="bad"}', values: 1x5 }
      - { series: 'tidelog_catching_up{instance="bad"}', values: 0x5 }
      - { series: 'tidelog_lag_seconds{instance="new"}', values: 20x5 }
      - { series: 'tidelog_mirror{instance="new"}', values: 1x5 }
      - { series: 'tidelog_catching_up{instance="new"}', values: 1x5 }
      - { series: 'tidelog_lag_seconds{instance="good"}', values: 20x5 }
      - { series: 'tidelog_mirror{instance="good"}', values: 0x5 }
      - { series: 'tidelog_catching_up{instance="good"}', values: 0x5 }
    alert_rule_test:
      - alertname: TidelogMirrorLags
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "The mirror bad is 20s behind"
              description: Payees cannot count on it. Compare its downlink, cores and disk with the log's rate.
              runbook: docs/runbooks/mirrors.md#tidelogmirrorlags

  - name: a new mirror that is slower than the log, but not one that is faster
    interval: 1m
    input_series:
      - { series: 'tidelog_catching_up{instance="bad"}', values: 1x30 }
      - { series: 'tidelog_ordered_slots{instance="bad"}', values: 9000+100x30 }
      - { series: 'tidelog_retrieved_slots{instance="bad"}', values: 0+50x30 }
      - { series: 'tidelog_catching_up{instance="good"}', values: 1x30 }
      - { series: 'tidelog_ordered_slots{instance="good"}', values: 9000+100x30 }
      - { series: 'tidelog_retrieved_slots{instance="good"}', values: 0+200x30 }
    alert_rule_test:
      - alertname: TidelogMirrorNotCatchingUp
        eval_time: 25m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "The mirror bad gains nothing on the log"
              description: It catches up only while it downloads faster than the log grows.
              runbook: docs/runbooks/mirrors.md#tidelogmirrornotcatchingup

  - name: fewer mirrors than must agree, but not just enough, and not at a newcomer
    interval: 1m
    input_series:
      - { series: 'tidelog_mirrors_ready{instance="bad"}', values: 1x5 }
      - { series: 'tidelog_mirrors_needed{instance="bad"}', values: 2x5 }
      - { series: 'tidelog_mirrors_ready{instance="good"}', values: 2x5 }
      - { series: 'tidelog_mirrors_needed{instance="good"}', values: 2x5 }
      - { series: 'tidelog_membership{instance="bad",membership="member"}', values: 1x5 }
      - { series: 'tidelog_membership{instance="bad",membership="newcomer"}', values: 0x5 }
      - { series: 'tidelog_mirrors_ready{instance="new"}', values: 0x5 }
      - { series: 'tidelog_mirrors_needed{instance="new"}', values: 2x5 }
      - { series: 'tidelog_membership{instance="new",membership="newcomer"}', values: 1x5 }
    alert_rule_test:
      - alertname: TidelogTooFewMirrors
        eval_time: 3m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page }
            exp_annotations:
              summary: "bad hears too few mirrors keep up"
              description: Payees get no new payments, though saving goes on. The status page shows whom to call.
              runbook: docs/runbooks/mirrors.md#tidelogtoofewmirrors

  - name: a release that is too old, a leaver that may go, and a newcomer without its share of the coin
    interval: 1m
    input_series:
      - { series: 'tidelog_membership{membership="outdated",instance="bad"}', values: 1x70 }
      - { series: 'tidelog_membership{membership="outdated",instance="good"}', values: 0x70 }
      - { series: 'tidelog_membership{membership="left",instance="bad"}', values: 1x70 }
      - { series: 'tidelog_membership{membership="left",instance="good"}', values: 0x70 }
      - { series: 'tidelog_membership{membership="leaving",instance="good"}', values: 1x70 }
      - { series: 'tidelog_lacks_coin_share{instance="bad"}', values: 1x70 }
      - { series: 'tidelog_lacks_coin_share{instance="good"}', values: 0x70 }
    alert_rule_test:
      - alertname: TidelogReleaseTooOld
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: page, membership: outdated }
            exp_annotations:
              summary: "bad does not speak the charter's protocol"
              description: "It takes no part. Install the release of that protocol, and restart it. Its status says which that is."
              runbook: docs/runbooks/members.md#tidelogreleasetooold
      - alertname: TidelogMaySwitchOff
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket, membership: left }
            exp_annotations:
              summary: "bad has left, and is no longer needed"
              description: "Stop it, and destroy its key file with every backup."
              runbook: docs/runbooks/members.md#tidelogmayswitchoff
      - alertname: TidelogNoCoinShare
        eval_time: 65m
        exp_alerts:
          - exp_labels: { instance: bad, severity: ticket }
            exp_annotations:
              summary: "bad has no share of the coin"
              description: 'It counts as one of the f when leaders fail.'
              runbook: docs/runbooks/members.md#tidelognocoinshare
