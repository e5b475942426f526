# Reading: bugs

Each page says how the bug showed, its cause, the fix and the test. A later [decision](../../decisions/reading/README.md) may have replaced the fix.
The bugs that are open today are in [KNOWN-ISSUES.md](../../../KNOWN-ISSUES.md).

- [A bucket lacked proofs or batches, and nothing said so](a-bucket-lacked-proofs-in-silence.md)
- [A bucket's old proofs fell short of a higher `agree` for good](old-proofs-fell-short-of-a-higher-agree.md)
- [A change of `agree` stopped a payee's statements](changed-agree-stopped-statements.md)
- [A current page that was cut short](current-page-cut-short.md)
- [A fallback kept its first reason](a-fallback-kept-its-first-reason.md)
- [A finished period lacked payments](finished-period-lacked-payments.md)
- [A follower never again asked a validator that had once only voted](follower-and-a-former-voter.md)
- [A follower with a period misjudged errors](follower-with-a-period-misjudges-errors.md)
- [A full page ended a stale read as if it were complete](full-page-hides-a-false-end.md)
- [A gateway served pages that it had proven false](gateway-served-refuted-pages.md)
- [A gateway stopped reading when its only mirror had dropped the last slot read](only-mirror-dropped-the-last-slot.md)
- [A gateway that convicted the signers of a tail answered 503 for good](convicted-signers-hid-a-false-tail.md)
- [A lagging gateway called a listed payer unknown](lagging-gateway-denied-a-payer.md)
- [A large receipt never arrived on a thin link](large-receipts-on-a-thin-link.md)
- [A late mirror said "try again" for ever](a-late-mirror-never-answered.md)
- [A late task split honest validators on a clean batch](late-task-splits-validators.md)
- [A liar that trickled a receipt could hold a client for ever](liar-that-trickles.md)
- [A liar's miscoded batch ended offline reads for good](a-liars-batch-ended-offline-reads.md)
- [A limited read pointed past a slot that it had cut short](limited-read-skipped-the-rest-of-a-slot.md)
- [A long poll skipped saved payments](long-poll-skipped-a-page.md)
- [A look back began anew at each restart](look-back-begins-anew.md)
- [A lost request was waited for as long as the outage had lasted](lost-request-waited-for.md)
- [A lost shard's invalid batches were never fetched again](a-lost-shards-invalid-batches.md)
- [A mirror forgot its `--from`](a-mirror-forgot-its-first-slot.md)
- [A mirror raised no alarm at a fork of the log](mirror-follows-a-fork.md)
- [A mirror's barrier did not pass for three minutes](a-mirrors-barrier-did-not-pass.md)
- [A missed block looked ten seconds old](a-missed-block-looked-old.md)
- [A pause, a handover, a fallback or the end of a page ended the late check](late-check-ended-with-its-request.md)
- [A payee kept a refuted page behind a balancer, or after its gateway restarted](a-payee-kept-a-refuted-page.md)
- [A payee with a long tail got no page after its gateway's restart (partly open)](a-long-tail-was-never-compared.md)
- [A payee on a thin link never got a page from shards](a-page-from-shards-had-16-mb.md)
- [A payee waited 25 s after a firewall had forgotten its connections](a-payee-waited-on-dead-connections.md)
- [A read by topic at one named mirror got nothing](topic-read-at-one-mirror.md)
- [A read by topic ended in silence when too few signers kept up](topic-read-ends-at-lagging-signers.md)
- [A read ended where the log had ended at an earlier request](old-prefix-in-a-page.md)
- [A reader with a rate got tiny thinned slots at a few percent of it](recalls-charged-for-their-room.md)
- [A reader with another list of payers named the wrong payer](reader-names-the-wrong-payer.md)
- [A removed mirror stayed ready](removed-mirror-stayed-ready.md)
- [A removed mirror's client kept its access](removed-mirrors-client-kept-access.md)
- [A retry of a read got the prefix of a request that had been cut short](retry-got-an-unchecked-page.md)
- [A second archive made a sound offline read fail](second-archive-failed-an-offline-read.md)
- [A shard that could not list its slots had them all archived twice](a-shard-that-could-not-list.md)
- [A shard that heard no validator kept its share of the batches](cut-shard-kept-its-turn.md)
- [A slow current read failed midway when the quorum went](slow-current-read-fails-midway.md)
- [A small page kept the log that it had passed in memory](small-page-holds-the-log.md)
- [A stranger's denial kept a search from reading whole slots](denial-that-ended-a-search.md)
- [A tail that had missed a page was not carried on](a-tail-that-had-missed-a-page-was-dropped.md)
- [A true offline statement across the first handover was rejected](offline-statement-across-the-first-handover.md)
- [A true statement stopped verifying when its mirrors were replaced](statement-needed-its-mirrors.md)
- [A validator that had not caught up said that the log ends early](answers-before-catching-up.md)
- [A verified read stopped at an archived unclean batch](archived-unclean-batch.md)
- [A verifier that could not tell called a proof unproven](cannot-tell-was-called-unproven.md)
- [An answer to an earlier process made an honest batch invalid](late-answer-after-restart.md)
- [An offline mirror never saw that a copy had been finished](offline-mirror-never-saw-a-finished-copy.md)
- [An offline mirror took a block's attestations from one archive alone](offline-mirror-took-one-archives-attestations.md)
- [An offline read left out payments that it could see, and succeeded](offline-read-passed-a-visible-hole.md)
- [Before the cut-over, the new `verify` called the old nodes' answers false](verify-blamed-the-nodes-of-the-old-release.md)
- [Each page of a payee waited for a hung home](each-page-waited-for-a-hung-home.md)
- [Each waiting read held a request for attestations at every mirror](each-read-asked-for-attestations.md)
- [Followers that ended by themselves](followers-that-ended.md)
- [Four liars stopped a validator from serving downloads](greedy-archive-requests.md)
- [Large pages never arrived on a thin link](large-pages-on-a-thin-link.md)
- [Late readers of a topic never caught up (partly open)](late-readers-of-a-topic.md)
- [Lying mirrors hid unsigned payments](mirrors-hid-unsigned-payments.md)
- [Mirrors fell behind an idle log once many accounts had paid](many-accounts-held-mirrors-up.md)
- [One answer of a liar took 2 GB](answer-takes-gigabytes.md)
- [One large bad batch made every later one dear](large-proof-read-again.md)
- [One liar could hold up a reader by giving the same chunk for ever](repeated-stand-in-chunk.md)
- [One mirror forged a statement with an old list of mirrors](early-list-forged-a-statement.md)
- [One read by topic made a gateway's reads of the whole log wait for checkpoints](whole-reads-waited-for-checkpoints.md)
- [One reader of thinned slots held up the others (partly open)](recalls-without-turns.md)
- [One silent mirror kept another's missed blocks from being proven](a-silent-mirror-stopped-old-proofs.md)
- [One silent mirror delayed the polls of a gateway again and again](a-silent-mirror-delayed-polls.md)
- [Payments were called foreign although their view keys had come](foreign-by-stale-view-keys.md)
- [Readers of a bucket that hung held up every other client](readers-of-a-hung-bucket.md)
- [Readers that looked back at once blocked all reads of a gateway](look-backs-that-blocked-their-connection.md)
- [Readers timed out while they waited for their rate, and each retry was charged again](readers-that-timed-out-on-their-rate.md)
- [Reads of slots that nobody could serve held up all other old reads](lost-slots-took-all-recalls.md)
- [Reads that a liar drew out](reads-drawn-out-by-a-liar.md)
- [The count of ready mirrors ignored membership](too-few-mirrors-ignored-membership.md)
- [The order to discard looked like a passing failure](order-to-discard-looked-like-a-timeout.md)
- [True answers, given just in time, held up reading](answers-just-in-time.md)
- [Two verifiers that differed](verifiers-that-differed.md)
- [`/v1/verify` was described with a 409 that it never gives](verify-promised-a-409.md)
- [`discarded` let the same lie through at a restarted gateway](discarded-let-the-same-lie-through.md)
- [`set-mirrors` locked a validator out of its cluster file](set-mirrors-changed-the-owner.md)
- [`set-mirrors` removed nobody, in silence](set-mirrors-removed-nobody.md)
- [`status` and an alert spoke of nodes that their source does not hear](status-spoke-of-nodes-that-it-had-not-heard.md)
- [`submit --lines --receipt` failed once a charter had set `agree`](compact-receipts-after-agree.md)
- [`verify` confirmed a statement with fewer signers than its user had asked for](verify-dropped-the-chosen-agree.md)
- [`verify` refused a receipt with a byte order mark](receipt-with-a-byte-order-mark.md)
- [`verify` trusted a mirror that a charter had removed](verify-trusted-a-removed-mirror.md)
