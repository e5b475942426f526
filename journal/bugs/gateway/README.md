# The gateway: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/gateway/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A backup from before seals paid again what it had found](backup-from-before-seals.md)
- [A backup from the upgrade paid its pending payments again](upgrade-backup-paid-again.md)
- [A backup paid a key that its original had cancelled](backup-whose-original-only-cancelled.md)
- [A backup that was put back in place paid before it had read the log](backup-put-back-in-place.md)
- [A block's stale time made a spare pay twice](stale-block-time-paid-twice.md)
- [A burst of large payments filled a small gateway's disk](burst-filled-a-gateways-disk.md)
- [A cache kept answers, and gave them out as current](a-cache-kept-answers.md)
- [A charter cancelled a pending payment that its payee could read](a-charter-cancelled-a-payment-unasked.md)
- [A client's slow reads held up its receipts](receipts-behind-slow-reads.md)
- [A confirmation paid a key twice, and without it a busy gateway stopped for a day](a-confirmation-paid-a-key-twice.md)
- [A cut UTF-16 file paid a cut amount](damaged-utf-16-was-paid.md)
- [A damaged index made paid keys unknown, or stopped the start](index-forgets-keys.md)
- [A dozen statements crawled beside a silent mirror](queued-statements-earned-patience.md)
- [A few unknown payees ended a stream in an outage](each-part-waited-for-its-own-barrier.md)
- [A flipped bit let a line of a list be paid twice](gap-in-a-list.md)
- [A flood from an application's own address cuts off its new connections](flood-from-an-applications-address.md)
- [A folder that was copied over another paid twice](folder-copied-over-another.md)
- [A former standby with fewer hours paid twice after its upgrade](upgraded-standby-paid-twice.md)
- [A full folder of a lone gateway of 0.3.0 went by whatever hours it was given](lone-folder-went-by-its-own-hours.md)
- [A full standby never learned of a lowered retention](full-standby-missed-a-lowered-retention.md)
- [A gRPC read with a short deadline never got through its tail](grpc-compared-each-tail-anew.md)
- [A gateway aborted at each start after its seat was removed](gateway-aborts-after-its-seat-is-removed.md)
- [A gateway answered with the error of an abandoned download](old-error-of-an-abandoned-download.md)
- [A gateway counted its index twice, and said 429 too early](index-counted-twice.md)
- [A gateway deleted a history that it had no right to read again](history-deleted-without-the-right-to-read.md)
- [A gateway did not start after its mirror was removed](gateway-refuses-a-removed-mirror.md)
- [A gateway left its chain to an idle copy for minutes](gateway-yielded-to-an-idle-copy.md)
- [A gateway on a backup could pay twice with no alarm](backups-that-raised-no-alarm.md)
- [A gateway on a thin link never got a long enough turn (partly open)](a-slow-upload-never-got-its-turn.md)
- [A gateway paid twice after `--keep-hours` was raised](raised-keep-hours-paid-twice.md)
- [A gateway paid twice on an empty, old or copied folder](old-and-copied-outboxes.md)
- [A gateway refused to verify the statement that it had made](a-days-statement-was-too-large-to-verify.md)
- [A gateway said nothing when the log had forked](gateway-silent-on-a-fork.md)
- [A gateway stayed full after `--disk-mb` was lowered](lowered-disk-limit-stayed-full.md)
- [A gateway that could not pay said that it was ready](ready-but-unable-to-pay.md)
- [A gateway that filled its folder again could stay starting for ever](refill-never-polled-again.md)
- [A gateway that had lowered the retention undid every later raise](lowering-undid-a-later-raise.md)
- [A gateway that had not read a key's second use answered with its first](a-stale-gateway-answered-a-reused-key.md)
- [A gateway that lagged gave a paid key 400](refusal-by-an-old-charter.md)
- [A gateway that may not read](a-gateway-that-may-not-read.md)
- [A gateway that no node admitted called its keys pending for ever](shut-out-gateway-said-pending.md)
- [A gateway that only reads followed a fork](reading-gateway-followed-a-fork.md)
- [A gateway that started before its validator exited, or took the wrong home](gateway-before-its-validator.md)
- [A gateway that was cut off said `pending` for ever](pending-for-ever.md)
- [A gateway that was upgraded on a full disk exited](an-upgrade-on-a-full-disk-exited.md)
- [A gateway that woke up paid again what its replacement had paid](a-gateway-that-woke-up.md)
- [A gateway took a failed read for a damaged record](failed-read-taken-for-damage.md)
- [A gateway whose first start reached no validator searches the whole log (open)](first-start-without-a-validator.md)
- [A gateway with one validator never paid while a save took over 10 s](lease-gave-up-every-slow-barrier.md)
- [A gateway without its view keys called a retry a conflict](retry-without-view-keys.md)
- [A gateway's folder grew beyond `--disk-mb`](files-beside-the-disk-limit.md)
- [A gateway's index outgrew the quarter that was left for it](index-outgrew-its-quarter.md)
- [A gateway's page was too large for gRPC's libraries](pages-too-large-for-grpc.md)
- [A home that dawdled kept its clients](home-that-dawdles.md)
- [A large retry with a fresh deadline was never answered](large-retries-were-never-answered.md)
- [A line that was retried by itself was paid again](line-retried-by-itself.md)
- [A lone gateway needed the right to read after a change of keys](lone-gateway-stuck-after-new-keys.md)
- [A lying home kept payments](homes-that-boast-and-keep.md)
- [A monitor's token filled the audit log's disk, and stopped all payments](refusals-filled-the-audit-disk.md)
- [A nearly full disk ended the compaction of a gateway's index for good](index-compaction-died.md)
- [A paid key was never answered on a thin link](receipt-never-came-on-a-thin-link.md)
- [A paid key with a `+` was called unknown, and then cancelled](plus-in-a-key.md)
- [A payment left in the clear, or for a retired view key, after the charter that forbade it](payment-sent-for-a-former-list.md)
- [A payment that somebody foresaw](foreseen-payment.md)
- [A payment that the audit log had received was never paid, and got no further line](received-and-never-paid.md)
- [A pending list vanished behind another application's conflict](list-withdrawn-for-a-stranger.md)
- [A power cut took audit lines that a later sync should have covered](audit-lines-lost-in-a-power-cut.md)
- [A raise after a lowering made a standby fill its folder for ever](refill-that-began-anew-for-ever.md)
- [A rationed application still filled the audit disk with its refusals](refusals-took-the-last-ninth.md)
- [A repeated cancellation kept a fast gateway's keys pending](a-repeated-cancellation-held-a-fast-gateway.md)
- [A request that a stream held for a day was paid twice](request-held-without-limit.md)
- [A request that lay in a paused gateway's socket was paid twice](request-in-a-paused-socket.md)
- [A restart forgot which payments were exposed](a-restart-forgot-exposed-payments.md)
- [A retry with fewer topics was described wrongly](retry-was-misdescribed.md)
- [A reused key got the outcome of its first use](a-reused-key-got-its-first-outcome.md)
- [A saved payment was reported as denied](denied-though-saved.md)
- [A second gateway on an outbox was slow to be refused](slow-refusal-of-a-held-outbox.md)
- [A shortened list advised to pay a line again](shortened-list-called-a-paid-line-cancelled.md)
- [A spare believed a thief who had lowered the retention](spare-believed-a-thiefs-lowering.md)
- [A spare believed a thief's word about keys of 0.3.0](spare-believed-a-thiefs-word.md)
- [A spare cut the writer off, and could not pay](spare-could-not-hold-the-chain.md)
- [A spare did not cut off a key that had never paid](spare-before-the-first-payment.md)
- [A spare doubted for too long, and its remedy did not always work](spare-doubted-for-too-long.md)
- [A stalled upload was refused for good, though its key was paid](stalled-upload-called-malformed.md)
- [A standby guessed the retention of a writer of 0.3.0](retention-of-0.3.0-was-guessed.md)
- [A standby on a small disk halted on a batch that had no room](a-standbys-batch-had-no-room.md)
- [A standby on a thin link never got its first batch](standby-never-caught-up-on-a-thin-link.md)
- [A standby outgrew `--disk-mb`](standby-outgrew-its-disk-limit.md)
- [A standby paid a key from before the upgrade again](standby-paid-an-earlier-key.md)
- [A standby that had been off stayed full of expired keys](a-standby-stayed-full-of-expired-keys.md)
- [A standby with a fast clock never paid its pending key, and kept taking the chain](a-fast-standby-never-paid-its-key.md)
- [A standby with fewer `--keep-hours` paid twice](standby-with-fewer-keep-hours.md)
- [A statement that waited or was refused was left unread](a-waiting-statement-was-left-unread.md)
- [A stranger could delay a gateway's payments, or fill its memory](strangers-at-a-gateway.md)
- [A struck-off gateway said pending if its home had gone down first](struck-gateway-whose-home-was-down.md)
- [A stuck gateway never paged at Prometheus's default interval](no-page-at-the-default-interval.md)
- [A supervisor with over eight view keys was shut out](a-supervisor-with-many-keys-was-shut-out.md)
- [A takeover waited for ever on dead connections](takeover-waited-on-dead-connections.md)
- [A thief's false times made the spare pay twice](thiefs-times-paid-twice.md)
- [A torn entry of the journal dropped payments that were synced](a-torn-entry-dropped-synced-payments.md)
- [A waiting import held keys without limit, and raised no alert](import-held-keys-without-limit.md)
- [A web page could pay, and write and read the log](a-web-page-pays.md)
- [A wrong clock forgot young keys, or kept the outbox full](keys-aged-by-the-date.md)
- [After a long stop a gateway paid nothing, and said that it was ready](keys-held-after-a-long-stop.md)
- [After a power cut, `submit --key --lines` could refuse its own lines for good](garbage-among-sent-lines.md)
- [After a slow spell, a gateway kept to one payment a batch](one-payment-a-batch-after-a-slow-spell.md)
- [An application was refused for its share of an audit disk that was mostly empty](rotation-did-not-end-the-ration.md)
- [An earlier gateway dropped a deadline, and the new clients called that success](earlier-gateway-dropped-a-deadline.md)
- [An earlier release's index with over 255 runs could stop every start](index-with-over-255-runs.md)
- [An empty folder that started before the outbox paid its keys again](empty-folder-before-the-outbox.md)
- [An idle gateway did not notice that it was shut out](idle-gateway-missed-that-it-was-shut-out.md)
- [An import paid a key that had got 410](import-paid-a-cancelled-key.md)
- [An old folder fills up with keys that expired while it was off](old-folder-fills-with-expired-keys.md)
- [An older `submit --lines` that was still running could have a line paid again](older-submit-still-running.md)
- [An untested thin lane stopped a large firm](a-thin-lane-stopped-a-large-firm.md)
- [An upgrade near a change of key discarded a good history](upgrade-near-a-new-key-lost-the-history.md)
- [Any outbox may be a backup whose original has cancelled a key](any-outbox-may-be-a-backup.md)
- [Behind a proxy, a key got another key's answer](answer-about-another-key.md)
- [Behind a stock nginx, a backlog stopped a gateway for good](backlog-behind-a-proxy.md)
- [Being cut off hid that a gateway's history was too short](cut-off-hid-a-short-history.md)
- [Cancellations killed a gateway, or filled its folder for good](cancellations-killed-the-gateway.md)
- [Damage to the outbox's last record passed for a torn tail](outbox-torn-tail.md)
- [Each new line restarted the wait of `submit --lines`](each-line-restarted-the-wait.md)
- [Every local user could read a gateway's payments](everybody-could-read-the-journal.md)
- [Fast uptimes paid a key twice](fast-uptimes-paid-a-key-twice.md)
- [Followers stopped all payments of a gateway with one validator](followers-starved-the-lease.md)
- [Followers that took turns never left a mirror that was cut off](followers-in-turns-stayed-at-a-cut-off-mirror.md)
- [Followers took all of a gateway's descriptors, and stopped its payments](followers-took-the-descriptors.md)
- [Keys and topics that changed on the way](keys-that-changed-on-the-way.md)
- [Keys that 0.3.0 had paid were dropped on a guess](keys-of-0.3.0-had-no-stated-retention.md)
- [Lines that were never written used up an application's share of the audit disk](unwritten-lines-used-up-a-share.md)
- [Lines that were paid in another cluster were called saved](lines-paid-in-another-cluster.md)
- [Many payees at a home that is cut off](many-payees-at-a-cut-off-home.md)
- [Near liars passed a gateway among themselves](near-liars-passed-a-chain-around.md)
- [No alert fired for a gateway that started without its HSM, or reached no mirror](no-alert-without-the-hsm-or-the-mirrors.md)
- [No alert fired while a nearly full audit disk refused every list](small-line-ended-the-audit-alarm.md)
- [On a slow disk, one journal entry held the pending payments hundreds of times](a-held-round-stored-pending-keys-many-times.md)
- [One application's idle streams shut the others out](streams-shared-by-all-applications.md)
- [One application's large payments crowded another application out](large-payments-crowded-out-small-ones.md)
- [One application's polls made another's reads throw their downloads away](polls-cut-downloads-short.md)
- [One application's retries filled the audit log's disk, and stopped the others](retries-filled-the-audit-disk.md)
- [One application's slow reads held up another's](slow-readers-hold-up-others.md)
- [One failed write cancelled payments long before their deadline](disk-error-cancelled-early.md)
- [One flipped bit in the journal dropped a pending payment](one-flipped-bit-dropped-a-pending-payment.md)
- [One flipped bit kept an upgraded gateway from starting](damaged-outbox-stopped-the-start.md)
- [One lagging validator made clients deny what a charter had done](denials-on-one-lagging-node.md)
- [One new key in a full outbox failed the requests before it](a-group-failed-as-a-whole.md)
- [One payment that was too large for a proxy held up all others](one-payment-held-up-all-others.md)
- [One pending payment filled the outbox, and a full one called itself ready](pending-fills-the-outbox.md)
- [One stray read made a gateway that may only pay page for good](a-stray-read-paged-for-good.md)
- [One stream's group took the room that is kept for modest applications](one-group-took-the-reserve.md)
- [Questions about keys took a gateway to gigabytes](look-ups-held-whole-batches.md)
- [Raising the retention changed a folder's receipts](raise-changed-receipts.md)
- [Receipts changed after `batches/` was deleted](receipt-changed-after-lost-batches.md)
- [Refusals that were wrong: a false 422, a false 404, and a 503 for ever](wrong-refusals.md)
- [Resent payments stalled the gateway](resent-payments-stall.md)
- [Restarts with a wrong PIN locked the HSM's token](restarts-locked-the-hsm.md)
- [SIGTERM left `received` lines of saved payments without an outcome](a-stop-overtook-outcome-lines.md)
- [Some applications' followers shut another application's reads out](followers-took-the-requests-at-nodes.md)
- [Statements that nobody took cost a gateway gigabytes](untaken-statements-took-gigabytes.md)
- [The largest `--deadline` aborted the gateway](largest-deadline.md)
- [The proofs of single payments filled a small gateway's disk](proofs-filled-a-gateways-disk.md)
- [The receipt of an imported key changed between answers](imported-receipt-changed.md)
- [The runbook for a lost outbox paid one twice, and another not at all](lost-outbox-runbook.md)
- [The runbook for a lost outbox took an old slot for the head](runbook-with-a-fixed-text.md)
- [Two carriers that boasted held most of a large firm's batches](boasting-carriers-held-most-batches.md)
- [Two cleared copies of a converted outbox both paid](two-cleared-copies.md)
- [Two gateways behind a balancer fought for the chain without end](two-gateways-fought-behind-a-balancer.md)
- [Two holes in the account's retention](two-holes-in-the-retention.md)
- [Two restarts let a rationed application fill the audit disk](restarts-renewed-the-audit-ration.md)
- [Two runs of `submit --lines` paid a line twice](moved-lines-paid-twice.md)
- [Two wrong clocks before the cut-over paid a key twice](two-wrong-clocks-before-the-cut-over.md)
- [While the audit log's disk hung, every retry stayed in memory](hung-audit-disk-kept-every-retry.md)
- [While the folder hung, every attempt stayed in memory](a-hung-folder-kept-every-attempt.md)
- [With under 2 GB of room, the driver waited for every sync](a-small-disk-held-up-the-driver.md)
- [`submit` passed over the gateway that it was given](submit-passed-over-a-named-gateway.md)
- [`tidelog dev` made a second outbox, and paid a known key again](dev-made-a-second-outbox.md)
- [`tidelog dev` refused payments after an upgrade](dev-after-an-upgrade.md)
- [gRPC's questions about a key had no time limit](grpc-question-without-a-limit.md)
