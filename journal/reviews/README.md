# Reviews

These pages record attempts to break a feature, and checks of a release. "Independent" means that a model which had not written the code did the work. None of them is an outside audit.

| page | in short |
| --- | --- |
| [A second reading of tokens, lists, changed tests and new assumptions](a-second-reading.md) | Tokens, the flags of a gateway and cancellations in lists were attacked, and changed tests and new assumptions were checked. Two assumptions lack their proof. |
| [An independent review](an-independent-review.md) | What a reader who played the liar found, and how each hole was closed. |
| [Attacking a gateway's evidence and its audit log](attacking-a-gateways-evidence.md) | Rights, verdicts, long polls and the audit log held amid kills and a full disk. Some changed statements pass, and say only what is true. |
| [Attacking agreed time](attacking-agreed-time.md) | An independent review forged no statement. But a gateway did not learn that a period had ended. |
| [Attacking agreement](attacking-agreement.md) | A review of early tips and leaders broke no safety. It found five ways to cost time, above all that honest leaders handed the lead back to liars. |
| [Attacking the catalogue and the shards](attacking-catalogues-and-shards.md) | An independent test lost no share and hid no payment. But a mirror that had lost its last shard repaired itself for ever, and an outage of a bucket let repairs crowd out new batches. |
| [Attacking changes of members](attacking-changes-of-members.md) | On real processes a review lost no data. But `rotate` could hand out a leaked key, and a restarted client could trust retired ones. |
| [Attacking changes of seats](attacking-changes-of-seats.md) | Leavers, and not charters, must wait for enough restored seats. Two growths in a row made every validator panic. |
| [Attacking gateways and old logs](attacking-gateways-and-old-logs.md) | An independent review got no false answer from failing disks, and lost no old batch. Liars can cost a standby more than two takeovers. |
| [Attacking the retention of keys, deadlines and the cut-over](attacking-keys-and-deadlines.md) | A review of retention, deadlines and the cut-over found three ways to pay a key twice: a clock that leapt before the cut-over, one that races after it, and a retention that is lowered and raised again. |
| [Attacking mirrors and signers](attacking-mirrors.md) | An independent review got no wrong answer from a mirror. But a firm could take a signer's name, and one liar could end a follower. |
| [Attacking page receipts](attacking-page-receipts.md) | An independent review forged no receipt. It broke a limit on reads, three bounds, and the agreement of two verifiers. |
| [Attacking parking and hedging](attacking-parking.md) | Real processes parked and hedged batches amid lost disks, charters and shards, and broke no promise. Small chunk stores need a room that the charter states. |
| [Attacking payments](attacking-payments.md) | An independent review made no payment count twice. But one liar could stop every reader, and a gateway could give a later copy's position. |
| [Attacking sealed payments](attacking-sealed-payments.md) | An independent test opened no rival's payment, and paid none twice. But an export could leave holes, `verify` passed a file whose disclosures were taken out, and a gateway that had missed the charter sent plaintext. |
| [Attacking the clock rules of protocol 5](attacking-the-clock-rules.md) | An independent review got no wrong time or verdict. But one liar's empty blocks made periods unprovable for good. No rule bears more than f wrong clocks. |
| [Attacking the handover](attacking-the-handover.md) | A review found no fork. A failed commit could leave a validator in the old epoch, and a leaver lost what it had only accepted. |
| [Attacking the shares](attacking-the-shares.md) | A review of each peer's shares, in a build that was never released, found two inputs that no share was charged for, and a timer that spun. |
| [Attacking the changes for speed](attacking-the-speed-changes.md) | A review found two ways to frame a leader, a vote that could leave too soon, and a fall back to Reno. A lane in debt gets half its rates, and is no longer stopped. |
| [Attacking the witness and the seal](attacking-the-witness-and-the-seal.md) | An independent test forked the log by a runbook, repaired two steps of a proof, and closed the gaps that were admitted. |
| [Attacking what runs ahead of the witness](attacking-what-runs-ahead.md) | Rule K7 bears power cuts and disks that go back to the witness. A resumed process took its original's stamp for its own, and blamed honest voters. |
| [The seeds with wrong clocks that still fail](failing-seeds-with-wrong-clocks.md) | Seeds that failed under the clock rules before protocol 5. None showed a fork or a lost transaction. |
| [The first runs of each fuzz target](first-fuzzing-runs.md) | Minutes of each target found one panic, on a stored block with a right checksum and a wrong shape. |
| [Gateways under faults](gateways-under-faults.md) | A validator that woke from a pause saved nothing for as long again, and a gateway's second failure cost 8 s. What a small gateway costs, and the cold start. |
| [Judging the last wrong answers](judging-the-last-wrong-answers.md) | No mark exposed a sound disk, and no key was paid twice. But `fsck` refused a full XFS, a kill could cost a search, and three proofs were narrower than their claims. It lists each limit that became an assumption. |
| [The last checks of 0.3.0](last-checks-of-0.3.0.md) | What ran on the release, what failed, and how it compares with 190bdfcc. |
| [Mirrors under faults](mirrors-under-faults.md) | Real mirrors that were killed, damaged or lying gave no wrong answer. A locked one could not be named, and one that woke was ready too soon. |
| [Reads that never ended](reads-that-never-ended.md) | A gateway asked a home that was cut off for ever, and began each look back anew. The outside check found both. |
| [The tests and promises of 190bdfcc that 0.3.0 replaced](replaced-tests-and-promises.md) | Every test and promise of 190bdfcc that is gone, by the mechanism that replaced it. |
| [A review of the bounded start](review-of-the-bounded-start.md) | An attack on the start that reads a fixed amount found a loss that `status` missed, a link that `fsck` followed, and two narrow gaps. |
| [Reviewing moves and leavers](reviewing-moves-and-leavers.md) | A review found no lost or doubled data. But near liars could pass a gateway among themselves for ever, and save nothing. |
| [The reproduction scripts of the last review, run on 0.4.0](reproduction-scripts-on-0.4.0.md) | No old bug has returned. Of 110 scripts, 84 pass as written and 24 once adapted, and two cannot set up their case. |
| [A soak of one hour](a-soak-of-one-hour.md) | Five million sealed payments amid 182 faults got right answers, and nothing leaked. Restoring over archived blocks, and reading a repaired shard, are slow. |
| [Fuzzing the parsers of 0.4.0](fuzzing-the-parsers-of-0.4.0.md) | Which target covers each new parser. Three new targets found two ways to panic on forged files. |
| [A restoration that stalled, and why it had to](stalled-beyond-f.md) | A restoration stalled after a lie and a lost disk among four. Counting the chunks showed that fewer than k were left. |
| [Testing admission by key, the HSM, and stated speeds](testing-keys-and-the-hsm.md) | A slow HSM stopped all payments at locked ports, an upgrade let revoked firms back in, and a blank batch lost its lane. No key counted twice. |
| [Testing the blocks' budget and offline reads](testing-old-blocks-and-offline-reads.md) | Nothing was lost. But no validator signed a checkpoint over archived rows, and an unfinished copy passed for the whole log. |
| [Testing the deletions](testing-the-deletions.md) | The simpler plain router lost 40% on thin links, and the former is back. Legacy slots lost nothing, and their proof is mended. |
| [Testing the fallback, the overload rules and shunning](testing-the-fallback-overload-and-shunning.md) | Nothing was lost and no honest peer was shunned. Starvation alone explains stalls of 10 s, and no timer outlasts it. |
| [The last changes of 0.4.0, read and tried](the-last-changes-of-0.4.0.md) | The last changes for speed lost nothing and hung nowhere. One test of overload had passed only by its seed. |
| [The manual, tried by a newcomer](the-manual-tried-by-a-newcomer.md) | The manual alone was enough for every task, though eleven things misled. The cut had weakened no guarantee, and eight facts were put back. |
| [The promises of 0.4.0, checked from outside](the-promises-of-0.4.0.md) | The whole promise check ran to its end, with eight new cases. No case lost data or got a wrong answer. Two refusals were bugs, and one is open. |
| [What became of the known issues of 190bdfcc](the-known-issues-of-190bdfcc.md) | What became of each of its 33 open bugs. Two redesigns ended eleven. |
| [What writing the proofs found](what-the-proofs-found.md) | Writing the liveness argument in full showed a censor that could not be stopped, and two more holes. |
| [An independent test of the small files, rehearsals, rights and drafts](breaking-files-rights-and-rehearsals.md) | It found fourteen faults, eight of them new. Eleven are mended, and a twelfth in part. |
| [Review of the readers' and the export's fixes](breaking-the-readers-and-the-export.md) | Readers of periods and behind a balancer were never told to discard. Five of six finds are mended. |
| [Attacking the fixes to paying](breaking-the-fixes-to-paying.md) | No key was paid twice, but five regressions lost or held up pending payments. |
| [Three independent tests of 0.4.0](three-tests-of-0.4.0.md) | Independent tests of the core, the clients and the operator's tools found ten new bugs. |
| [Testing tails, the seal's memory and the audit log's shares](testing-tails-and-the-seals-memory.md) | The fixes had brought six regressions, and had left five variants. |
| [A test of the fixes of the stores and the witness](breaking-the-stores-and-the-witness.md) | A moved witness still forked the log in three ways, and two paths still deleted a last copy. |
| [Testing the fixes to statements, offline reads and the export's late check](breaking-statements-and-offline-reads.md) | A fix had let a false statement verify, and an export went on behind a false row. |
| [Attacking the fixes to the validators' protocol](breaking-the-protocols-fixes.md) | Wrong clocks could still move the time, and a leaver could still log twice. |
| [A second reading of the tests that changed after 017d4a04](a-second-reading-of-changed-tests.md) | Seven tests or groups of tests had become weaker, and two promises are. |
| [Two independent tests of the changes for speed](testing-the-changes-for-speed.md) | They found five regressions, and no lost, doubled or wrong payment. |
| [Seven independent tests around the fixes of gateways, waits and archives](testing-the-fixes-of-gateways-waits-and-archives.md) | They found about 40 bugs, many of them caused by fixes, and no lost or doubled payment. |
| [A second reading of the tests that changed after 64f30e47](a-second-reading-after-the-fixes-of-gateways-and-archives.md) | One argument was wrong, and eight tests or proofs had become weaker. |
