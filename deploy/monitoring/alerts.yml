# Prometheus alert rules for validators that are scraped as the job "tidelog", and mirrors as "tidelog-mirror".
# "page" means that the log, or this validator's part in it, has stopped or is in danger. A "ticket" can wait
# a day. `promtool test rules alerts.test.yml` tests them.
# Each `runbook` is a path in the repository. The Debian package has it below /usr/share/doc/tidelog.
groups:
  - name: tidelog
    rules:
      - alert: TidelogDown
        expr: up{job="tidelog"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          description: Until it is back it counts as one of the f. Start it again on the same disk.
          runbook: docs/runbooks/validator.md#tidelogdown

      - alert: TidelogHalted
        expr: tidelog_state{state="halted"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot write, and has stopped voting"
          description: "`tidelog status` says why. It resumes by itself once its disk has room."
          runbook: docs/runbooks/disk-faults.md#tideloghalted

      - alert: TidelogChunkStoreFull
        expr: tidelog_chunk_store_full == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no room for chunks, and has stopped voting for batches"
          description: Its archive takes nothing, and its log says why. It resumes by itself once that works.
          runbook: docs/runbooks/disk-full.md#tidelogchunkstorefull

      - alert: TidelogDiskFull
        # It may take the small writes of a quiet log for long. A start can need 50 MB.
        expr: tidelog_disk_free_bytes < 50e6
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} is all but full"
          description: It halts at each write that does not fit.
          runbook: docs/runbooks/disk-full.md#tidelogdiskfull

      - alert: TidelogHaltsAgain
        # A quota or a failing disk. Any earlier halt of this process counts, or of one that ran within a day.
        # The gap between the two ranges keeps one passing error out of both.
        expr: increase(tidelog_halts_total[5m]) > 0 and max_over_time(tidelog_halts_total[1d] offset 10m) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has halted again"
          description: Its disk fails some writes, and it stops voting each time. Its log says why.
          runbook: docs/runbooks/disk-faults.md#tideloghaltsagain

      - alert: TidelogStalled
        expr: tidelog_stalled_seconds > 15
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has seen no block for {{ $value | humanizeDuration }}"
          description: If other members see the same, more than f validators are away. If not, this one is cut off.
          runbook: docs/runbooks/log-stalled.md#tidelogstalled

      - alert: TidelogQuorumAtRisk
        expr: >
          (tidelog_peers + 1 <= tidelog_quorum or tidelog_voters <= tidelog_quorum) unless tidelog_mirror == 1
          unless ignoring (state, membership) tidelog_membership{membership=~"newcomer|leaving|left"} == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has no peer to spare"
          description: One more loss stops the log here. The status page shows who is unreachable or does not vote.
          runbook: docs/runbooks/log-stalled.md#tidelogquorumatrisk

      - alert: TidelogNotVoting
        expr: >
          tidelog_state{state=~"starting|recovering"} == 1
          unless ignoring (state, membership) tidelog_membership{membership=~"newcomer|leaving|left"} == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is still {{ $labels.state }}"
          description: It needs answers from a quorum of its peers before it may vote again.
          runbook: docs/runbooks/validator.md#tidelognotvoting

      - alert: TidelogNewcomerWaits
        # A newcomer cannot tell a charter that has yet to pass from one whose news does not reach it.
        expr: tidelog_membership{membership="newcomer"} == 1
        for: 30m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} still waits for its charter"
          description: If that has passed, this node is cut off from the members' peer ports, and its seat has no vote. If not, submit it or stop the node.
          runbook: docs/runbooks/members.md#tidelognewcomerwaits

      - alert: TidelogFallingBehind
        expr: tidelog_lag_seconds > 300 and deriv(tidelog_lag_seconds[15m]) > 0 unless tidelog_mirror == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind, and losing ground"
          description: Its link is slower than the log. It still votes and saves, but refuses current reads.
          runbook: docs/runbooks/load.md#tidelogfallingbehind

      - alert: TidelogSavingSlowly
        expr: histogram_quantile(0.99, rate(tidelog_save_seconds_bucket[5m])) > 5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes {{ $value | humanizeDuration }} for its slowest saves"
          description: Compare its uplink with what it is offered, and look at its disk's fsync time.
          runbook: docs/runbooks/load.md#tidelogsavingslowly

      - alert: TidelogRefusingLoad
        expr: >
          sum without (outcome) (rate(tidelog_transactions_total{outcome="refused"}[5m]))
          / sum without (outcome) (rate(tidelog_transactions_total[5m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanizePercentage }} of submissions"
          description: It is offered more than its link or its lane's quota allows. Spread the clients.
          runbook: docs/runbooks/load.md#tidelogrefusingload

      - alert: TidelogChunksNotRestored
        expr: tidelog_unrestored_slots > 0 and deriv(tidelog_unrestored_slots[15m]) >= 0 unless tidelog_first_pass == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not restoring the chunks that it lost"
          description: For those batches it counts as one of the f. Check its downlink and its archive.
          runbook: docs/runbooks/disk-faults.md#tidelogchunksnotrestored

      - alert: TidelogLiarProven
        expr: tidelog_member_accused == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} holds signed proof that {{ $labels.name }} lied"
          description: Tell its firm. The log is safe while the liars number at most f.
          runbook: docs/runbooks/misbehaviour.md#tidelogliarproven

      - alert: TidelogKeyUsedTwice
        expr: tidelog_member_key_used_twice == 1
        labels: { severity: page }
        annotations:
          summary: "Two processes use the key of {{ $labels.name }}"
          description: Its firm must find the second and stop it. If that is not its own, the key is stolen.
          runbook: docs/runbooks/misbehaviour.md#tidelogkeyusedtwice

      - alert: TidelogDiskWasOld
        expr: tidelog_disk_was_old == 1
        labels: { severity: page }
        annotations:
          summary: "The key of {{ $labels.instance }} has made promises that its disk did not know"
          description: Unless you have put back an older disk, another process has used its key.
          runbook: docs/runbooks/misbehaviour.md#tidelogdiskwasold

      - alert: TidelogLaneAtQuota
        expr: avg_over_time(tidelog_member_quota_used_ratio[5m]) >= 0.65
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The lane of {{ $labels.name }} lives at its quota"
          description: Ask its firm. Either its clients are waiting and it needs more, or it fills the log with junk.
          runbook: docs/runbooks/load.md#tideloglaneatquota

      - alert: TidelogAlarm
        expr: tidelog_alarm == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has something to tell"
          description: Such as an archive that is down or has gaps. `tidelog status` has its words.
          runbook: docs/runbooks/validator.md#tidelogalarm

      - alert: TidelogMetDamage
        expr: increase(tidelog_damaged_files_total[1d]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has met damage"
          description: It repairs that by itself, but its disk or its archive may be failing.
          runbook: docs/runbooks/validator.md#tidelogmetdamage

      - alert: TidelogCertificateRejected
        expr: tidelog_certificate_rejected == 1
        labels: { severity: page }
        annotations:
          summary: "Clients reject the certificate of {{ $labels.instance }}"
          description: It has expired, or is not made for a server. The log says which. Replace it, and reload.
          runbook: docs/runbooks/certificates.md#tidelogcertificaterejected

      - alert: TidelogCertificateExpires
        expr: (tidelog_certificate_expiry_timestamp_seconds > 0) - time() < 14 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks"
          description: Renew it, and reload.
          runbook: docs/runbooks/certificates.md#tidelogcertificateexpires

      - alert: TidelogClockInDoubt
        expr: tidelog_clock_in_doubt == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} doubts its clock"
          description: Correct that machine's clock. If it is right, run `tidelog clock confirm` there.
          runbook: docs/runbooks/clocks.md#tidelogclockindoubt

      - alert: TidelogClockIsOff
        expr: abs(tidelog_clock_ahead_seconds) > 0.25
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from those of its peers"
          description: Check NTP there. From half a second on, its votes wait or its batches do.
          runbook: docs/runbooks/clocks.md#tidelogclockisoff

      - alert: TidelogTimeIsOff
        expr: abs((tidelog_log_timestamp_seconds > 0) - time()) > 180
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The log's time at {{ $labels.instance }} is over three minutes off"
          description: Unless the log stands still or this node lags, have every validator's clock checked.
          runbook: docs/runbooks/clocks.md#tidelogtimeisoff

      - alert: TidelogDiskHangs
        expr: tidelog_disk_wait_seconds >= 10
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer"
          description: See to its volume. It goes on by itself once that answers, and a restart will not help.
          runbook: docs/runbooks/disk-faults.md#tidelogdiskhangs

      - alert: TidelogDropsLogLines
        expr: increase(tidelog_log_dropped_lines_total[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Nobody takes the log of {{ $labels.instance }}"
          description: It works on, and its warnings are lost. See to whatever collects its output.
          runbook: docs/runbooks/validator.md#tidelogdropsloglines

      - alert: TidelogMirrorDown
        expr: up{job="tidelog-mirror"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The mirror {{ $labels.instance }} does not answer"
          description: Readers go to the other mirrors. Start it again, on any disk.
          runbook: docs/runbooks/mirrors.md#tidelogmirrordown

      - alert: TidelogMirrorLags
        expr: (tidelog_lag_seconds >= 8 and tidelog_mirror == 1) unless tidelog_catching_up == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The mirror {{ $labels.instance }} is {{ $value | humanizeDuration }} behind"
          description: Payees cannot count on it. Compare its downlink, cores and disk with the log's rate.
          runbook: docs/runbooks/mirrors.md#tidelogmirrorlags

      - alert: TidelogMirrorNotCatchingUp
        expr: tidelog_catching_up == 1 and deriv(tidelog_retrieved_slots[15m]) <= deriv(tidelog_ordered_slots[15m])
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.instance }} gains nothing on the log"
          description: It catches up only while it downloads faster than the log grows.
          runbook: docs/runbooks/mirrors.md#tidelogmirrornotcatchingup

      - alert: TidelogTooFewMirrors
        expr: >
          tidelog_mirrors_ready < tidelog_mirrors_needed
          unless ignoring (membership) tidelog_membership{membership!="member"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} hears too few mirrors keep up"
          description: Payees get no new payments, though saving goes on. The status page shows whom to call.
          runbook: docs/runbooks/mirrors.md#tidelogtoofewmirrors

      - alert: TidelogReleaseTooOld
        expr: tidelog_membership{membership="outdated"} == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} does not speak the charter's protocol"
          description: It takes no part. Install the release of that protocol, and restart it. Its status says which that is.
          runbook: docs/runbooks/members.md#tidelogreleasetooold

      - alert: TidelogMaySwitchOff
        expr: tidelog_membership{membership="left"} == 1
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has left, and is no longer needed"
          description: Stop it, and destroy its key file with every backup.
          runbook: docs/runbooks/members.md#tidelogmayswitchoff

      - alert: TidelogNoCoinShare
        expr: tidelog_lacks_coin_share == 1
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has no share of the coin"
          description: It counts as one of the f when leaders fail.
          runbook: docs/runbooks/members.md#tidelognocoinshare
