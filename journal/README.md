# The journal

Why Tidelog is the way it is. Each page is one decision: the problem, the options with their numbers,
the wrong guesses, and the choice. Figures are of the day they were measured. The current ones are in
[docs/performance.md](../docs/performance.md). *The starting design* is the plan that we had before there was any code.
Older pages keep the words of their day: a *runner* is now a proposer, a *finish* a commit certificate, a *status* a
view change, a *led view* a leader view, and a *jump* a fast-forward. The [glossary](../docs/glossary.md) has today's.

A new page goes to `decisions/AREA/`, `bugs/AREA/`, `measurements/` or `reviews/`. The areas are `agreement`, `clients`,
`gateway`, `members`, `network`, `reading`, `recovery`, `storage`, `testing` and `time`.

## The protocol

| page | in short |
| --- | --- |
| [lanes-and-one-cut](decisions/agreement/lanes-and-one-cut.md) | One agreement on the tips of n lanes, because n binary agreements take 1 MB a validator and 128 coins. |
| [late-proposals](decisions/agreement/late-proposals.md) | A late batch stays in its lane until a cut reaches it, and is never dispersed twice. |
| [read-barriers](decisions/reading/read-barriers.md) | A current read waits for a batch that is younger than itself, because asking a quorum can miss a receipt. |
| [quotas](decisions/agreement/quotas.md) | Each lane has a rate and an allowance of unordered bytes, so a liar can fill only its own share. |
| [a-quota-for-each-lane](decisions/agreement/a-quota-for-each-lane.md) | Founders set each lane's rates, transactions count too, and voters also count what blocks order. |
| [spare-batches](decisions/agreement/spare-batches.md) | Every lane keeps a small quota of batches, and the busy ones divide one further rate by what the blocks show. |
| [rules-and-policy](decisions/agreement/rules-and-policy.md) | The rules and the guesses about speed do not import each other, and the same seeds give the same histories. |
| [checkpoints-on-demand](decisions/reading/checkpoints-on-demand.md) | Whoever needs checkpoint acks names the prefix and asks, so none are broadcast or stored. |
| [mended-batches](decisions/agreement/mended-batches.md) | A mended batch is coded afresh and thinned like any other, because barring a lane comes too late to bound a disk. |
| [reads-by-order-acks](decisions/reading/reads-by-order-acks.md) | A reader checks each batch against its ordered header, so it waits for one validator's download and not for f + 1. |
| [exactly-once](decisions/gateway/exactly-once.md) | Readers count a payment's first valid copy. Its identity is its whole envelope, so nobody can use up another's key. |
| [formats-of-signed-batches](decisions/agreement/formats-of-signed-batches.md) | Headers, blocks and leaves gain their new parts in spare bits, so nothing stored is converted. A slot's kind names its payer. |
| [importing-earlier-outboxes](decisions/gateway/importing-earlier-outboxes.md) | An old outbox stays where it is, and its keys are listed once. `submit --key` keeps no state. |
| [carrying-signed-batches](decisions/agreement/carrying-signed-batches.md) | A carrier stores only the header, shares its lane by client, and finds a repeat by walking the blocks. |
| [parking-early-batches](decisions/agreement/parking-early-batches.md) | Each block holds the list of parked batches, so one test says whether a batch is settled. The simulator found two ways in which a lying payer could stall others. |
| [agreed-time](decisions/time/agreed-time.md) | Each lane names its minute in an empty batch, and a block has their median. Leaves repeat it, so a statement is a read by topic with one slot on either side. |
| [cutting-over](decisions/members/cutting-over.md) | A new node waits before it opens its stores, `charter wait` keeps the proof, and `dev` signs its own handover. A consortium could not. |
| [the-clock-rules](decisions/time/the-clock-rules.md) | Voters wait for a timestamp, and refuse a leader's old one. A leap is believed only on the word of f + 1 peers or the operator, and a lane ticks only once a quorum is ready. |
| [attacking-the-clock-rules](reviews/attacking-the-clock-rules.md) | An independent review got no wrong time or verdict. But one liar's empty blocks made periods unprovable for good. No rule bears more than f wrong clocks. |
| [formats-of-protocol-5](decisions/agreement/formats-of-protocol-5.md) | One change of formats serves time, deadlines, parking, sealing and a floor. What only validators need stays under `tips_root`. |
| [deadlines-in-unchecked-blocks](decisions/time/deadlines-in-unchecked-blocks.md) | A payment whose deadline an unchecked block cannot judge means nothing there, and is signed again. |
| [signing-again-and-cancelling](decisions/gateway/signing-again-and-cancelling.md) | One move to the back of the queue signs such a payment again, and puts a cancellation in the place of a pending payment. |
| [the-backlog-of-a-stall](decisions/gateway/the-backlog-of-a-stall.md) | Paused peers are no sign of a full uplink, and a gateway works off a stall's backlog where it is. |
| [exact-periods](decisions/time/exact-periods.md) | A time is reached by a slot and not by a block, and each founder signs the list of mirrors with its own time, so a statement waits for no minute. |
| [a-payer-that-lies-with-mirrors](decisions/reading/a-payer-that-lies-with-mirrors.md) | Signers that contradict each other cost one block, and a statement hears all of them or reads whole slots. No rule catches a lie that nobody contradicts. |
| [attacking-agreed-time](reviews/attacking-agreed-time.md) | An independent review forged no statement. But a gateway did not learn that a period had ended. |
| [reading-signed-payments](decisions/reading/reading-signed-payments.md) | One function says what a transaction means in its slot. Payees' reads give only signed payments, and the whole log on the command line gives all. |
| [sealing-payments](decisions/gateway/sealing-payments.md) | A gateway keeps requests in the clear, and seals a batch on several threads as it signs it. That costs 66 bytes and under 2 µs a payment. |
| [reading-sealed-payments](decisions/reading/reading-sealed-payments.md) | A reader lists what is foreign or broken, and fails only if it lacks a key of its own party. A verifier uses no key unless it is given one. |
| [attacking-sealed-payments](reviews/attacking-sealed-payments.md) | An independent test opened no rival's payment, and paid none twice. But an export could leave holes, `verify` passed a file whose disclosures were taken out, and a gateway that had missed the charter sent plaintext. |
| [hedged-reads](decisions/reading/hedged-reads.md) | No timer tells a thin link from a liar, so a reader asks a second source and compares. One machine does that for every read. |
| [topics](decisions/reading/topics.md) | Validators index each batch under a checkpoint, so a read by topic is provably complete, for 17% more than its payments. |
| [vote-only](decisions/reading/vote-only.md) | A member need not download. What it says of lost disks and releases is superseded by the next page. |
| [ending-releases](decisions/storage/ending-releases.md) | Every voter keeps its share, so a new disk restores only its own chunks. Validators learn from each other which slots earlier programs may have released. |
| [code-and-signatures](decisions/agreement/code-and-signatures.md) | Leopard Reed-Solomon, BLS for votes, Ed25519 for acks, and certificates that few need verify. |
| [a-mesh-that-can-change](decisions/network/a-mesh-that-can-change.md) | The mesh goes by node id, takes new peers and keys while it runs, and agrees on a wire version, so upgrades can roll. |
| [pinning-the-payers](decisions/agreement/pinning-the-payers.md) | A validator orders once q have pinned its list of payers, because a pin on q hellos still lets it sign a wrong block. |
| [entering-an-epoch-in-place](decisions/members/entering-an-epoch-in-place.md) | The running orderer enters the next epoch in one step, so no receipt is forgotten. In the simulator, the slowest takes 1.3 s. |
| [the-port-and-mirrors-across-epochs](decisions/members/the-port-and-mirrors-across-epochs.md) | The port looks its epoch up for each answer, mirrors enter in place, and a charter locks out a former member's clients. |
| [clients-across-epochs](decisions/members/clients-across-epochs.md) | An answer that names a later epoch waits for its sender's proofs. Reads then begin anew, and streams of submissions stay open. |
| [calls-beside-the-mesh](decisions/members/calls-beside-the-mesh.md) | A node that the mesh does not admit gets handover proofs from peer ports, by its node key. A leaver gives its shares to its successor in the same way. |
| [attacking-the-handover](reviews/attacking-the-handover.md) | A review found no fork. A failed commit could leave a validator in the old epoch, and a leaver lost what it had only accepted. |
| [attacking-changes-of-members](reviews/attacking-changes-of-members.md) | On real processes a review lost no data. But `rotate` could hand out a leaked key, and a restarted client could trust retired ones. |
| [what-a-leaver-owes](decisions/members/what-a-leaver-owes.md) | A leaver hands on what it has accepted at the peer port, within a lasting limit, since any right of its key is also a thief's. Each epoch has its own openings. |
| [handovers-under-load](decisions/members/handovers-under-load.md) | Newcomers could wait for each other for good, and a new key's lane for a timer. A handover stops receipts for under a second. A carrier that changes gives its gateways notice. |
| [changing-the-number-of-seats](decisions/members/changing-the-number-of-seats.md) | Every seat keeps one chunk of an old batch, whatever the size. That leaves the stores as they are, and limits shrinking to about half. |
| [attacking-changes-of-seats](reviews/attacking-changes-of-seats.md) | Leavers, and not charters, must wait for enough restored seats. Two growths in a row made every validator panic. |
| [charters-by-mail](decisions/members/charters-by-mail.md) | A charter's file carries its own history, and shares of the coin are encrypted to signing keys. So approving needs no network, and a new coin no enrolment. |
| [the-bytes-of-a-charter](decisions/members/the-bytes-of-a-charter.md) | A charter's fields never change, so a voter can check the one that raises the protocol beyond its own. |

## Speed

| page | in short |
| --- | --- |
| [the-drop-at-128](measurements/the-drop-at-128.md) | Traces from 131 machines: thin leaders and gateways that left too late caused the waits, and not the voters' queues. |
| [leaving-a-collapsed-lane](decisions/gateway/leaving-a-collapsed-lane.md) | A gateway stops signing, asks four validators at once and sizes its batches by its turns, which ended the stragglers of the drop. |
| [mirrors-that-lagged](decisions/reading/mirrors-that-lagged.md) | A mirror took its own busy processors for a full link, and took thin validators for good sources. |
| [mirrors-at-the-peak](decisions/reading/mirrors-at-the-peak.md) | A mirror that was behind asked twice and blindly, and so stayed behind. Every byte that it receives is accounted for. |
| [peaks-at-128](measurements/peaks-at-128.md) | Why high loads were slow before idle validators knew their links. |
| [last-checks-of-0.3.0](reviews/last-checks-of-0.3.0.md) | What ran on the release, what failed, and how it compares with 190bdfcc. |
| [lanes-at-the-speed-of-the-link](decisions/network/lanes-at-the-speed-of-the-link.md) | Five rules took slow start, held votes or an outage for a thin link or a slow leader. The mesh now has the only estimate, and a lane has no pace of its own. |
| [crowded-lanes](decisions/network/crowded-lanes.md) | The slowest payments of a good day were in lanes that nearly filled their uplinks. Those now offer to fewer voters, and their gateways leave early. |
| [testing-idle-links](decisions/network/testing-idle-links.md) | A burst of padding to a dozen neighbours shows an idle link to within about a quarter, for 1% of it. It was [removed later](decisions/network/lanes-at-the-speed-of-the-link.md). |
| [results-before-gateways](measurements/results-before-gateways.md) | Superseded: all runs up to 190bdfcc, with the client library in place of gateways. |
| [costs-of-the-bug-fixes](measurements/costs-of-the-bug-fixes.md) | Superseded: what about 200 fixes cost between 77a5a8b and 190bdfcc. |
| [baseline](measurements/baseline.md) | The plain design, measured before any tuning: safe, and too slow in every scenario. |
| [against-the-baseline](measurements/against-the-baseline.md) | Run in turn on one machine: nine times the throughput with slow links, and a third of the latency, for more processor. |
| [baseline-0.2](measurements/baseline-0.2.md) | With gateways behind real links, all seven scenarios fail as a review said. Most of the time is lost to failover. |
| [led-views](decisions/agreement/led-views.md) | Two views with a known leader go before the coin, and leaders are named by measured round trips. |
| [leaders-that-lie](decisions/agreement/leaders-that-lie.md) | One timeout on waiting certificates, complaints before view changes, and a rotation behind a leader that stays. |
| [a-cascade-of-leaders](decisions/agreement/a-cascade-of-leaders.md) | On links that lose packets a slow leader beats the asynchronous views, so the last fit one is kept and thin ones are skipped. |
| [floods-and-lures](decisions/gateway/floods-and-lures.md) | What a lying home has swallowed goes sooner to a spare that has proved itself. A flood's first seconds collapse every estimate of an uplink, and two remedies failed. |
| [a-tighter-clock](decisions/agreement/a-tighter-clock.md) | A certificate gets one timeout however few lanes are busy. A leader is sent only those that its proposals leave out. |
| [reviewing-moves-and-leavers](reviews/reviewing-moves-and-leavers.md) | A review found no lost or doubled data. But near liars could pass a gateway among themselves for ever, and save nothing. |
| [attacking-the-speed-changes](reviews/attacking-the-speed-changes.md) | A review found two ways to frame a leader, a vote that could leave too soon, and a fall back to Reno. A lane in debt gets half its rates, and is no longer stopped. |
| [roll-calls](decisions/agreement/roll-calls.md) | A quiet leader brings the next ping forward, which judges the leaders of all views at once. No heartbeats, and no standby. |
| [relays](decisions/agreement/relays.md) | One validator in each region makes the leader's certificates too. W stays 4, and early tips pause only briefly. |
| [restarting-bbr](decisions/network/restarting-bbr.md) | A good day hop by hop. BBR delayed every chunk, since it takes light traffic for a thin path, so the mesh restarts it. |
| [pacing-bursts](decisions/network/pacing-bursts.md) | A half-used uplink shows no lasting queue, so an owner reads its rate from the votes on one batch. |
| [cost-of-a-batch](decisions/agreement/cost-of-a-batch.md) | Votes on batches share their syncs, which saves a fifth of the processor for 20 ms. The rest is signatures and packets. |
| [early-tips](decisions/agreement/early-tips.md) | A leader proposes batches before their certificates exist, but only while no lane surprises it. |
| [pacing-dispersal](decisions/network/pacing-dispersal.md) | Five designs for getting a vote from a slow link, and why a vote no longer needs its parent. |
| [sharing-a-link](decisions/network/sharing-a-link.md) | The mesh keeps one estimate for each direction, and downloads get what votes and chunks leave, by credit. |
| [a-collapse-at-128](measurements/a-collapse-at-128.md) | What looked like overload was four faults, three of them measurements fed by what they control. The p99 fell from 16 s to 3 to 5. |
| [pacing-retrieval](decisions/network/pacing-retrieval.md) | In 0.1: two rates follow the network's queues, and a link that collapses is emptied by hanging up. |
| [chunks-or-whole-batches](decisions/reading/chunks-or-whole-batches.md) | Chunks win for large batches, and whole ones for a crowd's small ones. |
| [a-crowded-machine](decisions/agreement/a-crowded-machine.md) | Lanes slow down when the order is late, yet 128 validators still need all of 32 cores, and disks in memory. |
| [receipts](decisions/reading/receipts.md) | Batch receipts keep saving while nobody can download. Compact ones serve crowds, and are small to keep. |
| [page-receipts](decisions/reading/page-receipts.md) | A few pages and the fingerprints of the rest replace the batch, so a crowd on thin links is saved at the speed of ordering. |
| [cheaper-fingerprints](decisions/agreement/cheaper-fingerprints.md) | Small tables helped a voter only once they were built without large ones, and eight pages at once gave an owner nothing. A voter's time is elsewhere. |
| [failover](decisions/clients/failover.md) | A gateway stays at home within a window, moves only what it has not sent, and repeats only what is lost. |
| [deleting-old-mechanisms](decisions/agreement/deleting-old-mechanisms.md) | Blocks bound the legacy slots. A simpler plain router collapsed on thin links, and was taken back. Pins and checkpoints stay. |
| [testing-the-deletions](reviews/testing-the-deletions.md) | The simpler plain router lost 40% on thin links, and the former is back. Legacy slots lost nothing, and their proof is mended. |
| [allocator](decisions/agreement/allocator.md) | mimalloc takes a fifth off the peak of memory. |

## Disks and networks

| page | in short |
| --- | --- |
| [safety-records](decisions/recovery/safety-records.md) | A journal of our own, written twice, because a database that rolls back gives the one wrong answer. |
| [storage-layout](decisions/storage/storage-layout.md) | Eviction with no state, an archive with no catalogue, and a start that does not grow with the log. |
| [a-start-that-does-not-reread](decisions/storage/a-start-that-does-not-reread.md) | The first pass reads a fixed amount and the scrub resumes. Five things had relied on reading everything. |
| [a-catalogue-for-the-archive](decisions/storage/a-catalogue-for-the-archive.md) | A tree of hashes whose roots are united and never chosen between. Packs keep the names of their slots, so the archive still describes itself. A shard's store rests on it. |
| [review-of-the-bounded-start](reviews/review-of-the-bounded-start.md) | An independent attack on that start found a deleted segment beside the cue, a link that `fsck` followed, and two narrow gaps. |
| [roll-back-recovery](decisions/recovery/roll-back-recovery.md) | Peers keep a counter that shows an old disk, and a horizon bounds the votes that it has forgotten. |
| [the-witness](decisions/recovery/the-witness.md) | A note off the disk exposes a snapshot, and a journal that names its own file exposes a copy. |
| [two-writes-of-the-witness](decisions/recovery/two-writes-of-the-witness.md) | Only votes wait for the witness, and a note in a bucket outlasts lost answers, hanging puts and limits. |
| [attacking-what-runs-ahead](reviews/attacking-what-runs-ahead.md) | Rule K7 bears power cuts and disks that go back to the witness. A resumed process took its original's stamp for its own, and blamed honest voters. |
| [one-witness-at-a-time](decisions/recovery/one-witness-at-a-time.md) | Each witness retires the one before it and links to the next, and an empty one waits for an operator. |
| [budgets-for-blocks-and-indexes](decisions/storage/budgets-for-blocks-and-indexes.md) | Old blocks and pieces of the indexes move to the archive, and no vote waits for them. A start is the same at ten times the packs. |
| [an-archive-proves-itself](decisions/reading/an-archive-proves-itself.md) | A mirror's bucket has the acks and attestations of every block, and a small port serves a copy of it by the names of its packs. |
| [testing-old-blocks-and-offline-reads](reviews/testing-old-blocks-and-offline-reads.md) | Nothing was lost. But no validator signed a checkpoint over archived rows, and an unfinished copy passed for the whole log. |
| [attacking-catalogues-and-shards](reviews/attacking-catalogues-and-shards.md) | An independent test lost no share and hid no payment. But a mirror that had lost its last shard repaired itself for ever, and an outage of a bucket let repairs crowd out new batches. |
| [attacking-the-witness-and-the-seal](reviews/attacking-the-witness-and-the-seal.md) | An independent test forked the log by a runbook, repaired two steps of a proof, and closed the gaps that were admitted. |
| [fences](decisions/agreement/fences.md) | A vote can outlive its chunk, so a validator withdraws its votes through the log. Certificates never expire by age. |
| [old-disks-and-full-stores](decisions/recovery/old-disks-and-full-stores.md) | Runs with random names show a roll-back at any later time, and a chunk store that liars could fill is refused. |
| [s3-defaults](decisions/storage/s3-defaults.md) | Eight defaults of the S3 library that did not suit an archive, or a server other than Amazon's. |
| [read-errors](decisions/storage/read-errors.md) | A failed read is an error and never damage, so nothing is given up for it. A bad sector gets a second copy. |
| [mesh](decisions/network/mesh.md) | Three TCP connections a pair, raw public keys, and messages that are lost only with their connection. |
| [transport](decisions/network/transport.md) | QUIC, built and measured: level on lossy links, a longer tail when links collapse at 16 but more saved at 128, fewer packets and more processor. |
| [peer-port-admission](decisions/network/peer-port-admission.md) | A MAC in the first packet keeps strangers from crowding a validator's handshake out. |

## Running it

| page | in short |
| --- | --- |
| [founding](decisions/members/founding.md) | A key generation by files, with no timeout that a courier could abuse. |
| [cluster-identity](decisions/members/cluster-identity.md) | The id covers all that is signed, the file states its own fingerprint, and a quota that differs is reported. |
| [bounding-clients](decisions/clients/bounding-clients.md) | A charge that lives in the bytes lasts until they are written, so a stalled client pays for what it holds. |
| [quoted-keys-and-encodings](decisions/gateway/quoted-keys-and-encodings.md) | A quoted key and its bare form are one payment, and an encoded body is refused and not decoded. |
| [untying-node-and-client](decisions/clients/untying-node-and-client.md) | No circles of imports, and a test that says so. Which caches and limiters are libraries, and why the others are not. |
| [a-light-client](decisions/clients/a-light-client.md) | Votes, the coin and the fastest erasure code sit behind a feature, so that a gateway builds no C. |
| [python-streams](decisions/clients/python-streams.md) | One proof for each batch on a stream, and forged vectors that showed what the specification had left unsaid. Its transport is superseded by the next page. |
| [python-on-the-rust-library](decisions/clients/python-on-the-rust-library.md) | Python keeps its names and its verifier, and takes failover from the Rust library. TLS stays in Python, and Rust never calls back. |
| [bursts-and-cancels](decisions/clients/bursts-and-cancels.md) | A connection that has made no request is cheap, so it may have any free place. |
| [hung-logs-and-disks](decisions/storage/hung-logs-and-disks.md) | A log goes through a queue that drops lines, and a watch on each call shows a disk that hangs. |
| [exporter-and-postgresql-settings](decisions/clients/exporter-and-postgresql-settings.md) | The exporter turns off the server's timeouts for its session, and says where it differs from libpq. |
| [sealing-the-export](decisions/clients/sealing-the-export.md) | Triggers break a seal at any foreign load, and only an operator's command makes one, so the exporter guesses nothing. |
| [exporting-once](decisions/clients/exporting-once.md) | The position moves with the rows in one transaction, so every write is safe by itself and exporters need no leader. |
| [gateway-chain](decisions/gateway/gateway-chain.md) | A gateway signs a chain of batches, and its folder is only a cache of the log, with 104 bytes a key. |
| [keys-age-by-beats](decisions/gateway/keys-age-by-beats.md) | A key expires only by both the log's beats and running time, for as long as the charter says. That ended every known double payment, and removed two flags. |
| [attacking-keys-and-deadlines](reviews/attacking-keys-and-deadlines.md) | A review of retention, deadlines and the cut-over found three ways to pay a key twice: a clock that leapt before the cut-over, one that races after it, and a retention that is lowered and raised again. |
| [a-second-reading](reviews/a-second-reading.md) | Tokens, the flags of a gateway and cancellations in lists were attacked, and changed tests and new assumptions were checked. Two assumptions lack their proof. |
| [gateway-pacing](decisions/gateway/gateway-pacing.md) | Gateways that moved whenever a save was late kept the log slow. A late batch now races through a second validator, and uploads go by the link. |
| [costs-against-their-floors](measurements/costs-against-their-floors.md) | A gateway passes 250,000 a second, and retrieval wakes less often. What still lies between four costs and their floors. |
| [costs-of-each-interface](decisions/gateway/costs-of-each-interface.md) | A gateway's writes get their own thread, batches are checked in stripes, and `submit` and the export stop waiting. Each interface is timed at four sizes, and under overload. |
| [a-days-keys](decisions/gateway/a-days-keys.md) | All of a gateway's keys have a filter in memory, at 2.5 bytes each, so its rate holds beyond 64 million. |
| [a-payments-microseconds](measurements/a-payments-microseconds.md) | A sealed payment takes a gateway 10.6 µs, of which the formats require about 4. HTTP brings 45,000 a second. |
| [an-application-needs-only-its-gateway](decisions/gateway/an-application-needs-only-its-gateway.md) | A gateway serves receipts, statements and verdicts from the code of the command, and long polls. |
| [admission-by-key](decisions/clients/admission-by-key.md) | A gateway proves a key of the charter on each TLS connection, so no node lists its certificate. |
| [testing-keys-and-the-hsm](reviews/testing-keys-and-the-hsm.md) | A slow HSM stopped all payments at locked ports, an upgrade let revoked firms back in, and a blank batch lost its lane. No key counted twice. |
| [the-payers-key-in-an-hsm](decisions/gateway/the-payers-key-in-an-hsm.md) | A batch stays blank until the device has signed it. SoftHSM adds nothing to a payment's wait, and takes a third of a burst's rate. |
| [an-audit-log](decisions/gateway/an-audit-log.md) | A line is synced before each payment is taken. That costs about 3 µs a payment. |
| [sharing-a-gateway](decisions/gateway/sharing-a-gateway.md) | Keys, receipts and connections each have a share for each application, and a deadline no longer cancels everything after a stall. |
| [gateway-speed](measurements/gateway-speed.md) | A payment takes 5.6 µs over gRPC and 92 µs over HTTP, and the chain's one thread is the limit. Half of the delay at 128 validators was one firm's backlog. |
| [applications-of-a-gateway](decisions/gateway/applications-of-a-gateway.md) | Each application has a credential and rights on the listener's access list, and all share the account's keys. |
| [gateway-failover](decisions/gateway/gateway-failover.md) | A gateway leaves a hung region in 0.7 s and resends its batches, in place of a takeover. The order's own stall is now most of the wait. |
| [choosing-and-hedging](decisions/gateway/choosing-and-hedging.md) | Each batch goes to the carrier that costs least, and is hedged when a later one overtakes it. That replaces moves, probes and advised rates. |
| [a-predicted-finish](decisions/gateway/a-predicted-finish.md) | Carriers state the speed of their lanes, and a gateway predicts from that when a batch is dispersed. A model of 128 lanes compares the designs. |
| [outbox](decisions/gateway/outbox.md) | Superseded by the page above. The gateway kept payments in two logs and only their keys in an LSM tree, and carried 50,000 a second on one core of its two. |
| [status-page](decisions/recovery/status-page.md) | Bulletins on heartbeats let one validator show them all. |
| [a-key-used-twice](decisions/recovery/a-key-used-twice.md) | A restart never brings an old process id back, so one that returns shows two processes. |

## Testing it

| page | in short |
| --- | --- |
| [one-pool-of-tests](decisions/testing/one-pool-of-tests.md) | All tests share one pool, longest first, and seeds yield to the tests with a real clock. Where the time of CI goes. |
| [model-check](decisions/testing/model-check.md) | Sorting runs view by view brings five views of agreement within reach. |
| [simulator](decisions/testing/simulator.md) | A scheduler that cheats, the bugs that it found, and the fork that it missed. |
| [checking-the-time](decisions/testing/checking-the-time.md) | The simulator holds each vote against the true time, and keeps old stored data under test without the old protocols. |
| [first-fuzzing-runs](reviews/first-fuzzing-runs.md) | Minutes of each target found one panic, on a stored block with a right checksum and a wrong shape. |
| [tests-that-fail-now-and-then](decisions/testing/tests-that-fail-now-and-then.md) | A loop on an overloaded machine found two races in the product. A gateway now reserves the room of each key before it takes it. |
| [mutants](decisions/testing/mutants.md) | 1,830 small faults, and the rules that no test guarded. Survivors are run and listed, not excluded. |
| [checking-a-run](decisions/testing/checking-a-run.md) | Sums of hashes check millions of transactions without keeping them. |
| [checking-protocol-5](decisions/testing/checking-protocol-5.md) | What a client can prove about the log's time, and how the lab judges late payments without a receipt for each. |
| [real-gateways-in-the-lab](decisions/testing/real-gateways-in-the-lab.md) | Each paying client is a real gateway with an account, and the checker holds every key against the batches that count. |
| [where-bytes-and-time-go](decisions/testing/where-bytes-and-time-go.md) | Totals come from outside the validator and parts from inside, so that what is not counted shows as a rest. |
| [agreement-under-load](decisions/agreement/agreement-under-load.md) | With batches in all lanes, the leader spent its time on certificates that nobody needed, and then lost the lead for being busy. |
| [overload](decisions/agreement/overload.md) | Starved validators deposed one busy leader after another. Now only their lanes fall behind, and the work shrinks. |
| [shunning](decisions/network/shunning.md) | A flooder that was only not read from still filled every link. Now it loses its connections. |
| [early-tips-in-the-drop](decisions/agreement/early-tips-in-the-drop.md) | Views failed long after the drop because a voter waited for a digest that nobody would send. A validator that is left behind asks one peer at a time. |
| [where-the-time-goes](where-the-time-goes.md) | The main job at full size, phase by phase and against the limit that distance sets. |
| [what-the-proofs-found](reviews/what-the-proofs-found.md) | Writing the liveness argument in full showed a censor that could not be stopped, and two more holes. |
| [an-independent-review](reviews/an-independent-review.md) | What a reader who played the liar found, and how each hole was closed. |
| [a-lost-log](decisions/storage/a-lost-log.md) | A validator that lost only its log called itself restored. The journal now knows how long the log was. |
| [one-check-of-the-promises](decisions/testing/one-check-of-the-promises.md) | Two black-box checks became one, whose judge works out for itself which batches count. |
| [the-known-issues-of-190bdfcc](reviews/the-known-issues-of-190bdfcc.md) | What became of each of its 33 open bugs. Two redesigns ended eleven. |
| [replaced-tests-and-promises](reviews/replaced-tests-and-promises.md) | Every test and promise of 190bdfcc that is gone, by the mechanism that replaced it. |
| [checking-mirrors](decisions/testing/checking-mirrors.md) | The check of the promises has mirrors that fail, and mirrors that lie with their own keys. |
| [reads-that-never-ended](reviews/reads-that-never-ended.md) | A gateway asked a home that was cut off for ever, and began each look back anew. The outside check found both. |
| [shaping-links](decisions/testing/shaping-links.md) | A model of TCP in user space shapes links with no root, and the kernel confirms it. |
| [a-delay-line](decisions/testing/a-delay-line.md) | The kernel's own packets get distance and loss without netem, for about a core a Gbps. |
| [trunks-between-machines](decisions/testing/trunks-between-machines.md) | Emulated links share one real connection, and hide its delay in their own. |
| [late-after-a-run](decisions/testing/late-after-a-run.md) | Links ran late on every machine for 20 seconds, and only in runs that followed another. |
| [attacking-page-receipts](reviews/attacking-page-receipts.md) | An independent review forged no receipt. It broke a limit on reads, three bounds, and the agreement of two verifiers. |
| [stalled-beyond-f](reviews/stalled-beyond-f.md) | A restoration stalled after a lie and a lost disk among four. Counting the chunks showed that fewer than k were left. |
| [attacking-agreement](reviews/attacking-agreement.md) | A review of early tips and leaders broke no safety. It found five ways to cost time, above all that honest leaders handed the lead back to liars. |
| [attacking-payments](reviews/attacking-payments.md) | An independent review made no payment count twice. But one liar could stop every reader, and a gateway could give a later copy's position. |
| [attacking-parking](reviews/attacking-parking.md) | Real processes parked and hedged batches amid lost disks, charters and shards, and broke no promise. Small chunk stores need a room that the charter states. |
| [attacking-a-gateways-evidence](reviews/attacking-a-gateways-evidence.md) | Rights, verdicts, long polls and the audit log held amid kills and a full disk. Some changed statements pass, and say only what is true. |

## An unreleased build

These pages describe commit babd862, which was never released. Their reasoning and figures are true of that build, and
the code, flags and documents that they name may not exist in this one. Of its work, the lab's real gateways have been brought back.

| page | in short |
| --- | --- |
| [attested-pages](decisions/reading/attested-pages.md) | Mirrors attest to topics roots, a payee follows those beside its pages, and one download settles whatever differs from the payer's signature. |
| [signers](decisions/reading/signers.md) | Superseded by attested-pages. A reader names whose word it takes that a topic is complete, and asks them itself to sign each block, since f + 1 validators cannot keep up. |
| [late-readers](decisions/reading/late-readers.md) | An outline in each batch's frame lets late payees catch up, and memos spare an exporter its look back. |
| [cohorts](decisions/reading/cohorts.md) | Each payment is also listed under its validity, so one tiny payment cannot force gigabytes of look back. No look back is repeated. |
| [restoring-by-chunks](decisions/storage/restoring-by-chunks.md) | A lost disk costs a kth of the log, and waits for nobody's download. Every voter keeps a share for ever, so releases and recodings are gone. |
| [mirrors](decisions/reading/mirrors.md) | Nodes with fast links and no vote download and serve the log, because mailboxes would double every owner's upload. |
| [payees-that-keep-up](decisions/reading/payees-that-keep-up.md) | Shards on full links spent a quarter of them on second copies. Four smaller faults held payees up besides. |
| [falling-back-to-whole-batches](decisions/reading/falling-back-to-whole-batches.md) | While too few mirrors attest, a payee tries whole batches, and keeps to them if its link does. |
| [shards](decisions/reading/shards.md) | A mirror deals its batches to shards and keeps no map of them. Fetching a dead shard's slots again at first cost payees seconds. |
| [following-without-a-seat](decisions/reading/following-without-a-seat.md) | Types keep a mirror out of every count, its log may begin at any block, and for a fresh batch it believes nobody's claim to have it. |
| [running-mirrors](decisions/reading/running-mirrors.md) | A mirror is added by a signed file and a reload, and orders one barrier at each start to learn whether it has caught up. Turning downloads off broke three kinds of receipt. |
| [fetching-ahead-of-the-order](decisions/reading/fetching-ahead-of-the-order.md) | Voters give notice of their chunks and a mirror asks at once, because pushing cannot know who holds a chunk or leave a slow source. |
| [without-checkpoints](decisions/reading/without-checkpoints.md) | A receipt in a liar's batch holds that whole batch, and a validator that only votes rebuilds one batch on demand, so neither waits for f + 1 downloads. |
| [slack](decisions/network/slack.md) | Probing a full link cost more than downloading did. Links now keep 15% free, and are probed slowly. |
| [each-loop-switched-off](measurements/each-loop-switched-off.md) | What each feedback loop gained by itself, mostly on kernel links, and the one loop that did harm. |
| [loops-that-stay](decisions/network/loops-that-stay.md) | The simulator runs the real pacing. Each doubtful loop was switched off, and each had a case that got worse. |
| [sealing-a-batch](decisions/agreement/sealing-a-batch.md) | Bytes times age replaces four loops. Eight instances at once help a good day and harm a bad one. |
| [judging-by-receipts](decisions/gateway/judging-by-receipts.md) | A gateway goes by receipts alone, so a home that boasts, dawdles or keeps nothing costs little more than a dead one. |
| [one-list-of-losses](decisions/storage/one-list-of-losses.md) | Every store reports its losses to one durable list, because three of them each forgot some. An archive that outlives its disk counts. |
| [a-share-for-each-peer](decisions/agreement/a-share-for-each-peer.md) | Bytes, processor time and a lane are charged to whoever spends them, in shares that are set from f, so that lies need not be chased one by one. |
| [answering-from-any-receipt](decisions/gateway/answering-from-any-receipt.md) | A resent payment no longer waits for downloads, so a lost home costs 2 s of silence. An old key is two digests and a position. |
| [old-and-copied-outboxes](decisions/gateway/old-and-copied-outboxes.md) | A few payments carry a seal with a MAC, by which a backup or a copy finds itself out. The outbox reads no date. |
| [a-shared-outbox](decisions/gateway/a-shared-outbox.md) | Gateways share an outbox in PostgreSQL with a row for each key and all else by the group. Each write is one statement, and leases only save work. |
| [gateways-under-faults](reviews/gateways-under-faults.md) | A validator that woke from a pause saved nothing for as long again, and a gateway's second failure cost 8 s. What a small gateway costs, and the cold start. |
| [the-gateways-port](decisions/gateway/the-gateways-port.md) | Keys that every way carries unchanged, the validators' listener against strangers, prefixes in one space of keys, and an audit log that is written first. |
| [late-results](decisions/reading/late-results.md) | One task's failure was taken for another's, and split a clean batch. Tickets, an audit, and what it took for seeds to find it. |
| [measuring-through-gateways](decisions/testing/measuring-through-gateways.md) | The lab plays the application, and checks the log against its answers. The gateway of 77a5a8b fell further behind with every fault, while nobody kept up with the log. |
| [leaders-that-are-half-dead](decisions/agreement/leaders-that-are-half-dead.md) | A leader must answer pings, a later view is left only for as long as its leader stays, and a late lane loses its own early tips. |
| [attacking-mirrors](reviews/attacking-mirrors.md) | An independent review got no wrong answer from a mirror. But a firm could take a signer's name, and one liar could end a follower. |
| [attacking-gateways-and-old-logs](reviews/attacking-gateways-and-old-logs.md) | An independent review got no false answer from failing disks, and lost no old batch. Liars can cost a standby more than two takeovers. |
| [mirrors-under-faults](reviews/mirrors-under-faults.md) | Real mirrors that were killed, damaged or lying gave no wrong answer. A locked one could not be named, and one that woke was ready too soon. |
| [attacking-the-shares](reviews/attacking-the-shares.md) | The same review found two inputs that no share was charged for, rows that the table of liars lacked, and a timer that spun. |

## Bugs

One page for each bug that was found in 77a5a8b or in its fixes: how it showed, its cause, the fix and the test. Those that are
still open are in [KNOWN-ISSUES.md](../KNOWN-ISSUES.md).

**Agreement, recovery and catching up**

- [A validator on a new disk stopped fetching old blocks](bugs/agreement/backfill-that-stops.md)
- [After an outage, the search for blocks waited for a peer that stayed down](bugs/agreement/search-that-waited-for-a-dead-peer.md)
- [Two members with keys that cancel halted the log](bugs/agreement/keys-that-cancel.md)
- [A damaged recent block halted the log at the next restart](bugs/storage/damaged-recent-block.md)
- [A bad sector in the journal went unread until the next start](bugs/recovery/journal-that-nobody-read.md)
- [The journal stayed unmended after a failed write, a failed read, or behind a slow bucket](bugs/recovery/journal-left-unmended.md)
- [Copies of unreadable own batches filled the disk](bugs/storage/copies-of-unreadable-batches.md)
- [Garbage that was read during a reopening cost accepted transactions](bugs/storage/garbage-during-a-reopening.md)
- [Garbage in a reopening still cut the blocks, the log and the chunks](bugs/storage/garbage-in-the-other-series.md)
- [After an old manifest and a failed write, a validator erased its own log](bugs/storage/old-manifest-in-a-reopening.md)
- [A saved batch that was read as garbage was saved again by a retry](bugs/storage/garbage-in-the-retry-cache.md)
- [Submissions waited in silence for the retry cache (partly open)](bugs/agreement/silent-wait-for-the-retry-cache.md)
- [One unreadable batch that was long ordered stopped all submissions](bugs/storage/unreadable-ordered-batch.md)
- [A backup went unnoticed after a short run on an empty disk](bugs/recovery/backup-after-an-empty-disk.md)
- [One liar kept a new disk recovering while the cluster was idle](bugs/recovery/recovery-in-an-idle-cluster.md)
- [Liars could fill the ordering thread with signature checks](bugs/agreement/signature-checks-without-a-budget.md)
- [The move to a bucket failed with some prefixes](bugs/storage/odd-bucket-prefix.md)
- [After a quota was lowered, a new disk stayed recovering while the log was idle](bugs/recovery/recent-blocks-over-a-lowered-quota.md)
- [The survivors of a halted log could not export it](bugs/recovery/survivors-could-not-export.md)
- [The last resort after more than f lost disks stopped at the first thinned slot](bugs/recovery/lone-survivor-runbook.md)
- [A validator 1.1 s away fell behind without end](bugs/agreement/distant-validator.md)
- [A validator that was often cut off got nothing into the log](bugs/agreement/offers-after-a-reconnect.md)
- [A link that was up for a second at a time was seldom used](bugs/network/dialing-a-flapping-link.md)
- [A validator on a link that votes alone filled gave no receipts](bugs/agreement/receipts-on-a-thin-link.md)
- [A validator said that it lacked a quorum that it had](bugs/agreement/a-quorum-said-to-be-missing.md)

**Reading the log at a validator**

- [A late task split honest validators on a clean batch](bugs/reading/late-task-splits-validators.md)
- [An answer to an earlier process made an honest batch invalid](bugs/reading/late-answer-after-restart.md)
- [A log that a repair cut back was not retrieved again](bugs/storage/unnoticed-cut-back.md)
- [Scattered damage was repaired at one run of slots a second](bugs/storage/scattered-damage.md)
- [Repairs of a lost archive filled the disk](bugs/storage/repairs-that-filled-the-disk.md)
- [A restored archive served its slots up to a hundred times slower](bugs/storage/repairs-in-overlapping-packs.md)
- [The check of the chunk store raised a false alarm, and kept a true one from `fsck`](bugs/storage/check-of-the-chunk-stores-start.md)
- [The chunks of an earlier disk passed for those of its successor](bugs/storage/chunks-of-an-earlier-disk.md)
- [One answer of a liar took 2 GB](bugs/reading/answer-takes-gigabytes.md)
- [Four liars stopped a validator from serving downloads](bugs/reading/greedy-archive-requests.md)
- [One liar slowed backfilling to a block a second](bugs/agreement/liar-paces-backfilling.md)
- [True answers, given just in time, held up reading](bugs/reading/answers-just-in-time.md)
- [One large bad batch made every later one dear](bugs/reading/large-proof-read-again.md)
- [No test got 500 bad batches a second into the log](bugs/testing/liar-that-fenced-itself.md)
- [A tiny mended batch costs far more than its size (partly open)](bugs/agreement/tiny-mended-batches.md)
- [A verified read stopped at an archived unclean batch](bugs/reading/archived-unclean-batch.md)
- [A lost disk was never restored after one unclean batch](bugs/storage/unclean-batch-never-restored.md)
- [One liar could hold up a reader by giving the same chunk for ever](bugs/reading/repeated-stand-in-chunk.md)
- [A lost request was waited for as long as the outage had lasted](bugs/reading/lost-request-waited-for.md)
- [Late readers of a topic never caught up (partly open)](bugs/reading/late-readers-of-a-topic.md)
- [Readers of a bucket that hung held up every other client](bugs/reading/readers-of-a-hung-bucket.md)
- [One reader of thinned slots held up the others (partly open)](bugs/reading/recalls-without-turns.md)
- [A reader with a rate got tiny thinned slots at a few percent of it](bugs/reading/recalls-charged-for-their-room.md)
- [Readers timed out while they waited for their rate, and each retry was charged again (partly open)](bugs/reading/readers-that-timed-out-on-their-rate.md)

**Disks and archives**

- [A slow archive stopped the download, and nothing said why](bugs/storage/slow-archive-in-silence.md)
- [A stop took 4 s while the bucket hung](bugs/storage/stop-that-took-4-s.md)
- [A lost archive was never noticed, and the runbook abandoned one](bugs/storage/lost-archive.md)
- [Damage among spilled chunks was never restored](bugs/storage/lost-spilled-chunks.md)
- [Losses were forgotten, and `status` gave the cue too early](bugs/storage/forgotten-losses.md)
- [Segments of the chunk store vanished without a trace](bugs/storage/chunk-segments-that-vanish.md)
- [A rebuild hid one loss and caused another](bugs/storage/a-rebuild-that-hid-losses.md)
- [`fsck` passed a disk whose newest blocks were gone (partly open)](bugs/storage/fsck-and-the-newest-blocks.md)
- [`fsck` passed harmless damage that no power cut can leave](bugs/storage/fsck-and-harmless-damage.md)
- [A download that could not be written stopped in silence](bugs/storage/silent-write-errors.md)
- [`fsck` said that data was lacking after it had been restored](bugs/storage/fsck-after-a-restoration.md)
- [A peer passed on a cue that was old, or incomplete](bugs/storage/cue-heard-from-a-peer.md)
- [After `fsck --rebuild` as root, the validator could not start](bugs/storage/rebuild-by-root.md)
- [A chunk that was stored after its block was taken for void](bugs/storage/chunk-stored-after-its-block.md)
- [Old copies of several files hid a loss from each other](bugs/storage/old-copies-that-agree.md)
- [Unclean batches beside a lost pack: no cue for ever, or a false one](bugs/storage/unclean-chunks-beside-lost-packs.md)
- [Writes that reported success, and went astray](bugs/storage/writes-that-went-astray.md)
- [Validators that shared a prefix all claimed it](bugs/storage/shared-prefix.md)
- [A bucket's failures did not say what was wrong](bugs/storage/bucket-errors-without-a-cause.md)
- [Another's packs were taken for one's own](bugs/storage/foreign-packs.md)
- [A bucket that hung stopped a validator from serving anybody](bugs/storage/hung-listing.md)
- [The scrub of a bucket stopped the download on a thin link](bugs/storage/scrub-starves-the-download.md)
- [Chunks were deleted for a release that a crash could forget](bugs/storage/release-used-before-it-was-saved.md)
- [What a plain `fsck` has found was not known to the validator](bugs/storage/plain-fsck-tells-nobody.md)
- [A reader with another list of payers named the wrong payer](bugs/reading/reader-names-the-wrong-payer.md)
- [Two runs of `submit --lines` paid a line twice](bugs/gateway/moved-lines-paid-twice.md)
- [Refusals that were wrong: a false 422, a false 404, and a 503 for ever](bugs/gateway/wrong-refusals.md)
- [A folder that was there was taken to be durable](bugs/storage/unsynced-folders.md)
- [A file that was deleted during a start ended it](bugs/storage/file-deleted-during-a-start.md)
- [After a power cut, `submit --key --lines` could refuse its own lines for good](bugs/gateway/garbage-among-sent-lines.md)
- [An older `submit --lines` that was still running could have a line paid again](bugs/gateway/older-submit-still-running.md)
- [A large receipt never arrived on a thin link](bugs/reading/large-receipts-on-a-thin-link.md)
- [A liar that trickled a receipt could hold a client for ever](bugs/reading/liar-that-trickles.md)
- [A second gateway on an outbox was slow to be refused](bugs/gateway/slow-refusal-of-a-held-outbox.md)
- [The status named a sound pack when the archive's owner could not be read](bugs/storage/unreadable-owner-unnamed.md)
- [A verdict that was found missing was not listed as a loss](bugs/storage/missing-verdict-was-no-loss.md)
- [A bucket that was kept did not serve at once, and was restored all the same](bugs/storage/kept-bucket-restored.md)
- [Whoever could write to a bucket could make its validator lie](bugs/storage/forged-packs.md)
- [Forged buckets could mislead the reader of an old mended batch](bugs/storage/forged-recodings.md)
- [A forged pack could hide a loss behind a true leaf or a matching CRC](bugs/storage/forged-forms-and-sums.md)
- [The name of a pack could excuse a gap that a forger had made](bugs/storage/gaps-of-old-packs.md)
- [The cue came though the bucket had lost a pack that was never listed](bugs/storage/packs-that-were-never-listed.md)
- [After an upgrade, a validator that only votes withheld its cue while a former liar was down](bugs/storage/no-release-after-an-upgrade.md)
- [A legacy end fell after it had counted towards a release](bugs/storage/a-legacy-end-that-fell.md)
- [The cue came while the tree still had holes](bugs/storage/holes-in-the-tree.md)
- [The cue came though a pack or a segment of chunks stayed unreadable](bugs/storage/cue-despite-unreadable-files.md)
- [Repairs were archived under the name that could not be read](bugs/storage/second-copy-under-an-unreadable-name.md)
- [Junk behind the log's index withheld the cue (partly open)](bugs/storage/junk-behind-the-index.md)
- [Packs stayed passed over long after an outage, and were called damaged](bugs/storage/passed-over-for-too-long.md)
- [A pack whose reads hung held up thinning, and an unreadable one a start on a full disk](bugs/storage/thinning-behind-a-bad-pack.md)
- [Repairs were not read back after the manifest was lost](bugs/storage/repairs-after-a-lost-manifest.md)
- [A bad pack hid the loss of its second copy](bugs/storage/second-copy-lost-unseen.md)
- [`fsck` stopped at a pack that it could not read](bugs/storage/fsck-stopped-at-a-pack.md)
- [A forged pack of spilled chunks passed the scrub](bugs/storage/forged-spilled-chunks.md)
- [An earlier release would open a folder whose packs it cannot read](bugs/storage/way-back-to-an-earlier-release.md)
- [Restoring crawled when the peers' disks were slow](bugs/storage/restoring-from-slow-disks.md)
- [A start needed room that it could not make](bugs/storage/start-on-a-full-disk.md)
- [A validator stayed halted if its bucket had failed a start on a full disk](bugs/storage/halted-after-the-bucket-was-back.md)
- [A start on a full disk archived before it had shut earlier releases out](bugs/storage/way-back-from-a-full-disk.md)
- [A start on a full disk deleted a segment before its manifest said so](bugs/storage/segment-deleted-before-its-manifest.md)
- [Reads that failed now and then kept the cue away for good](bugs/storage/pass-that-never-ends.md)
- [A validator on a full disk paged nobody](bugs/storage/full-disk-never-paged.md)
- [The size of the archive began at 0 after each start](bugs/storage/archive-size-after-a-restart.md)

**The gateway**

- [A damaged index made paid keys unknown, or stopped the start](bugs/gateway/index-forgets-keys.md)
- [A gateway paid twice on an empty, old or copied folder](bugs/gateway/old-and-copied-outboxes.md)
- [`tidelog dev` made a second outbox, and paid a known key again](bugs/gateway/dev-made-a-second-outbox.md)
- [A gateway on a backup could pay twice with no alarm](bugs/gateway/backups-that-raised-no-alarm.md)
- [A backup from before seals paid again what it had found](bugs/gateway/backup-from-before-seals.md)
- [A backup that was put back in place paid before it had read the log](bugs/gateway/backup-put-back-in-place.md)
- [A gateway that woke up paid again what its replacement had paid (two running copies are open)](bugs/gateway/a-gateway-that-woke-up.md)
- [After a long stop a gateway paid nothing, and said that it was ready (the wait is open)](bugs/gateway/keys-held-after-a-long-stop.md)
- [Two cleared copies of a converted outbox both paid](bugs/gateway/two-cleared-copies.md)
- [`tidelog dev` refused payments after an upgrade](bugs/gateway/dev-after-an-upgrade.md)
- [A nearly full disk ended the compaction of a gateway's index for good](bugs/gateway/index-compaction-died.md)
- [A gateway's index outgrew the quarter that was left for it](bugs/gateway/index-outgrew-its-quarter.md)
- [A burst of large payments filled a small gateway's disk](bugs/gateway/burst-filled-a-gateways-disk.md)
- [The proofs of single payments filled it too (two waits on a small disk are open)](bugs/gateway/proofs-filled-a-gateways-disk.md)
- [A gateway counted its index twice, and said 429 too early](bugs/gateway/index-counted-twice.md)
- [An earlier release's index with over 255 runs could stop every start](bugs/gateway/index-with-over-255-runs.md)
- [A gateway took a failed read for a damaged record](bugs/gateway/failed-read-taken-for-damage.md)
- [A wrong clock forgot young keys, or kept the outbox full](bugs/gateway/keys-aged-by-the-date.md)
- [Damage to the outbox's last record passed for a torn tail](bugs/gateway/outbox-torn-tail.md)
- [Keys and topics that changed on the way](bugs/gateway/keys-that-changed-on-the-way.md)
- [The runbook for a lost outbox paid one twice, and another not at all](bugs/gateway/lost-outbox-runbook.md)
- [One pending payment filled the outbox, and a full one called itself ready](bugs/gateway/pending-fills-the-outbox.md)
- [A current page that was cut short](bugs/reading/current-page-cut-short.md)
- [A payment that somebody foresaw](bugs/gateway/foreseen-payment.md)
- [The same runbook took an old slot for the head, and paid twice](bugs/gateway/runbook-with-a-fixed-text.md)
- [A stranger's denial kept a search from reading whole slots](bugs/reading/denial-that-ended-a-search.md)
- [A follower never again asked a validator that had once only voted](bugs/reading/follower-and-a-former-voter.md)
- [A stalled upload was refused for good, though its key was paid](bugs/gateway/stalled-upload-called-malformed.md)
- [Python took an answer that broke off in its headers for a lie](bugs/clients/answer-cut-in-its-headers.md)
- [Python took a proxy's error for the server's refusal](bugs/clients/proxy-taken-for-the-server.md)
- [One hung spare made a Python follower fall behind without end](bugs/clients/a-hung-spare-and-python.md)
- [A saved payment was reported as denied](bugs/gateway/denied-though-saved.md)
- [A line that was retried by itself was paid again](bugs/gateway/line-retried-by-itself.md)
- [An export of an empty topic looked complete](bugs/clients/export-of-an-empty-topic.md)
- [Resent payments stalled the gateway](bugs/gateway/resent-payments-stall.md)
- [Many payees at a home that is cut off](bugs/gateway/many-payees-at-a-cut-off-home.md)
- [A gateway that may not read](bugs/gateway/a-gateway-that-may-not-read.md)
- [One new key in a full outbox failed the requests before it](bugs/gateway/a-group-failed-as-a-whole.md)
- [A gateway's page was too large for gRPC's libraries](bugs/gateway/pages-too-large-for-grpc.md)
- [Readers that looked back at once blocked all reads of a gateway](bugs/reading/look-backs-that-blocked-their-connection.md)
- [A client's slow reads held up its receipts](bugs/gateway/receipts-behind-slow-reads.md)
- [A read ended where the log had ended at an earlier request](bugs/reading/old-prefix-in-a-page.md)
- [Each page of a payee waited for a hung home](bugs/reading/each-page-waited-for-a-hung-home.md)
- [A gateway whose first start reached no validator searches the whole log (open)](bugs/gateway/first-start-without-a-validator.md)
- [Python paid only the tail of an iterator](bugs/clients/python-paid-the-tail-of-an-iterator.md)
- [A stranger could delay a gateway's payments, or fill its memory](bugs/gateway/strangers-at-a-gateway.md)
- [A gateway that started before its validator exited, or took the wrong home](bugs/gateway/gateway-before-its-validator.md)

**Ports and clients**

- [With its home down, a client sent nothing for a minute after a stall](bugs/clients/all-validators-disbelieved.md)
- [Survivors said ready though more than f validators did not vote](bugs/clients/ready-without-voters.md)
- [A validator that had not caught up said that the log ends early](bugs/reading/answers-before-catching-up.md)
- [A survivor's export passed for complete while it was still downloading](bugs/clients/export-that-passed-for-complete.md)
- [A web page could pay, and write and read the log](bugs/gateway/a-web-page-pays.md)
- [One client's retries jammed a validator](bugs/clients/retries-jam-a-validator.md)
- [Clients that ignored their windows held up the others](bugs/clients/clients-that-ignore-their-windows.md)
- [A token that was shown to every validator](bugs/clients/a-token-shown-to-all.md)
- [Python gave a token to validator 0 if none was named](bugs/clients/token-for-validator-0.md)
- [A member named like another's id got its token](bugs/clients/name-like-an-id.md)
- [One port's certificate vouched for every port](bugs/clients/one-certificate-for-every-port.md)
- [Answers that filled a client's memory](bugs/clients/answers-that-filled-the-memory.md)
- [One liar hung or steered the Python client](bugs/clients/a-liar-and-python-s-http.md)
- [A liar wrote to the terminal, and decided what `status` exits with](bugs/clients/a-liar-at-the-terminal.md)
- [Two verifiers that differed](bugs/reading/verifiers-that-differed.md)
- [Followers that ended by themselves](bugs/reading/followers-that-ended.md)
- [Reads that a liar drew out](bugs/reading/reads-drawn-out-by-a-liar.md)
- [Large pages never arrived on a thin link](bugs/reading/large-pages-on-a-thin-link.md)
- [A lying home kept payments](bugs/gateway/homes-that-boast-and-keep.md)
- [A home that dawdled kept its clients](bugs/gateway/home-that-dawdles.md)
- [A look back began anew at each restart](bugs/reading/look-back-begins-anew.md)
- [An exporter that was frozen in a `COPY` held up its spare](bugs/clients/an-exporter-frozen-in-a-copy.md)
- [Building an index ended the exporter](bugs/clients/an-index-ends-the-exporter.md)
- [A frozen database held the exporter for ever](bugs/clients/a-frozen-database.md)
- [A slow trigger stopped the exporter for good](bugs/clients/a-slow-trigger-stops-the-exporter.md)

**The mesh and the founding**

- [Members with twins of an honest key kept its peers from connecting](bugs/recovery/twin-keys.md)
- [The owner of a stolen key was not always told](bugs/recovery/stolen-key-unreported.md)
- [A long round trip kept validators from connecting](bugs/network/long-round-trips.md)
- [Delays that kept growing stopped downloads for good (partly open)](bugs/network/growing-delays.md)
- [A short pause of the machine collapsed its uplink](bugs/network/paused-machine.md)
- [A low estimate of a downlink held itself down, and reading stood still](bugs/network/estimate-holds-itself-down.md)
- [A slowed socket slept for a minute, and reading stood still](bugs/network/socket-that-slept.md)
- [A rush of reports held an estimate above its link](bugs/network/estimate-above-the-link.md)
- [Liars and their victims made an idle link look full](bugs/network/idle-link-looks-full.md)
- [Liars could fill a link with bytes that nobody asked for](bugs/network/unasked-bytes.md)
- [A member with an IPv6 address did not listen there](bugs/members/ceremony-ipv6.md)
- [One host that was not ASCII kept an upgraded cluster from starting](bugs/members/host-that-is-not-ascii.md)
- [A power cut undid steps of the ceremony](bugs/members/ceremony-power-cut.md)
- [One cheat could fail the ceremony for a member that checked twice](bugs/members/ceremony-second-check.md)
- [A cheat's addresses kept the founded cluster from starting](bugs/members/ceremony-clashing-addresses.md)
- [One member's odd address kept all clients from starting](bugs/members/one-odd-client-address.md)
- [The ceremony missed forged addresses and a hidden quota](bugs/members/ceremony-unsigned-terms.md)

**Tests and documents**

- [Four runbooks left a step out](bugs/testing/gaps-in-four-runbooks.md)
- [Three checks of the promises judged wrongly](bugs/testing/checks-that-judged-wrongly.md)
- [A fuzzer held a liar to the disk that it had forged](bugs/testing/fuzzer-held-a-liar-to-its-disk.md)
- [Tests had been loosened until they passed](bugs/testing/loosened-tests.md)
- [The README had figures that were in no report](bugs/testing/figures-in-no-report.md)
- [Three limits that were reported as bugs, and break no promise](bugs/testing/reported-and-left.md)
- [A large upload never got through a thin link](bugs/testing/large-upload-on-a-thin-link.md)
- [A test's client hung up on many small frames](bugs/testing/test-client-and-small-frames.md)
- [A test found a port in use that it had closed](bugs/testing/test-ports-in-use.md)
- [A test took the quorum away, and failed on the warning](bugs/testing/test-that-took-the-quorum-away.md)
- [The fuzzer of the framing spoke an old version](bugs/testing/fuzzer-with-an-old-hello.md)
- [A test restarted a validator whose folder was still locked](bugs/testing/test-restart-in-one-process.md)
- [The simulator's audit missed a slot](bugs/testing/simulator-missed-a-slot.md)
- [The outside check waited for a lie that had no occasion](bugs/testing/lie-without-an-occasion.md)
- [A fault of the simulator outlasted its own end by an hour](bugs/testing/simulator-s-endless-queue.md)
- [No seed could find a late result or a forgotten loss](bugs/testing/simulator-spared-running-validators.md)

## The bugs of 0.3.0

**Decisions and costs**

- [An exact witness](decisions/recovery/an-exact-witness.md)
- [How far back a gateway's history reaches](decisions/gateway/how-far-back-a-history-reaches.md)
- [Each key of a list knows its predecessors](decisions/gateway/predecessors-in-lists.md)
- [Only invited peers may send answers](decisions/network/invitations.md)
- [Tests for six known issues of speed](decisions/testing/tests-of-the-slow-cases.md)
- [What no rule about clocks can do](decisions/time/what-no-clock-rule-can-do.md)
- [Whom entries wait for](decisions/time/whom-entries-wait-for.md)
- [The seeds with wrong clocks that still fail](reviews/failing-seeds-with-wrong-clocks.md)
- [What the fixes of 0.3.0 cost](measurements/what-the-fixes-of-0.3.0-cost.md)
- [Spreading and sealing, against 0.3.0](measurements/spreading-and-sealing-against-0.3.0.md)
- [A first witness](decisions/recovery/a-first-witness.md)
- [Leases on a leaver's pieces](decisions/members/leases-on-pieces.md)
- [Why verifiers do not check a payer's signature](decisions/reading/payers-signatures-in-receipts.md)
- [Payments that were unsaved at the end of an overloaded run](measurements/unsaved-at-the-end-of-an-overload.md)
- [Voters keep stale times out of the log](decisions/time/voters-keep-the-time.md)

**One page for each bug**

- [A cache kept answers, and gave them out as current](bugs/gateway/a-cache-kept-answers.md)
- [A chartered mirror that had lost its disk was given the wrong remedy](bugs/members/a-chartered-mirror-was-given-the-wrong-remedy.md)
- [A coin's seed stayed on disk if root had dealt it](bugs/members/a-coin-seed-that-root-dealt.md)
- [A newcomer that was cut off paged nobody](bugs/members/a-cut-off-newcomer-paged-nobody.md)
- [A flood made every validator take its uplink for thin](bugs/network/a-flood-lowered-every-estimate.md)
- [A validator with a full chunk store looked like any voter](bugs/storage/a-full-chunk-store-looked-like-voting.md)
- [A gap in a pack slowed restoring](bugs/storage/a-gap-in-a-pack-slowed-restoring.md)
- [A hung disk used up the voters' wait for the time](bugs/time/a-hung-disk-used-up-the-wait-for-time.md)
- [A late mirror said "try again" for ever](bugs/reading/a-late-mirror-never-answered.md)
- [A late put undid the list of former witnesses](bugs/recovery/a-late-put-undid-the-list-of-witnesses.md)
- [A late put undid the note in a bucket](bugs/recovery/a-late-put-undid-the-witness.md)
- [A mirror forgot its `--from`](bugs/reading/a-mirror-forgot-its-first-slot.md)
- [A mirror reported mended damage for ever](bugs/storage/a-mirror-reported-mended-damage.md)
- [A mirror's barrier did not pass for three minutes](bugs/reading/a-mirrors-barrier-did-not-pass.md)
- [A newcomer recovered though all its peers were up, and liars then stalled the log](bugs/recovery/a-newcomer-recovered-needlessly.md)
- [A payment after a stall was backdated](bugs/time/a-payment-backdated-by-a-stall.md)
- [A peer of 0.3.0 vouched for a first start though it had lost its journal](bugs/recovery/a-peer-of-0.3.0-vouched-without-a-journal.md)
- [A pending change beside a lost mount held up a revocation](bugs/members/a-pending-change-held-up-a-revocation.md)
- [A proxy's page passed for the bucket's answer](bugs/storage/a-proxys-page-passed-for-the-bucket.md)
- [A reload took a chain that every client rejects](bugs/members/a-reload-took-a-chain-that-clients-reject.md)
- [A stall left lanes unable to tick](bugs/time/a-stall-left-lanes-unable-to-tick.md)
- [A late clock that kept stepping stopped all saving](bugs/time/a-stepping-late-clock-stopped-saving.md)
- [A stopped validator's false tick moved the time by a year](bugs/time/a-stopped-validators-false-tick.md)
- [An expelled liar's claim still counted, and new disks restored nothing](bugs/members/an-expelled-liars-claim.md)
- [The export guessed when a restore was over](bugs/clients/an-export-guessed-the-end-of-a-restore.md)
- [The export wrote into a database that was half restored](bugs/clients/an-export-into-a-half-restored-database.md)
- [An old catalogue hid the loss of restored shares](bugs/storage/an-old-catalogue-hid-restored-shares.md)
- [Behind a proxy, a key got another key's answer](bugs/gateway/answer-about-another-key.md)
- [Any outbox may be a backup whose original has cancelled a key](bugs/gateway/any-outbox-may-be-a-backup.md)
- [Behind a stock nginx, a backlog stopped a gateway for good](bugs/gateway/backlog-behind-a-proxy.md)
- [A backup from before the first witness voted beside an empty one](bugs/recovery/backup-from-before-the-first-witness.md)
- [A backup paid a key that its original had cancelled](bugs/gateway/backup-whose-original-only-cancelled.md)
- [A bucket's error could show its credentials to every client](bugs/storage/bucket-errors-echoed-credentials.md)
- [A payment waited out its timeout on a dead connection](bugs/clients/call-outlived-by-a-dead-connection.md)
- [A change of `agree` stopped a payee's statements](bugs/reading/changed-agree-stopped-statements.md)
- [A signer that a charter had added was called unknown](bugs/members/chartered-signer-is-unknown.md)
- [The unordered chunks of a removed seat stayed for ever](bugs/members/chunks-of-a-removed-seat.md)
- [A client with `--via` kept to a leaver that was switched off](bugs/members/client-kept-to-a-leaver-that-was-off.md)
- [Clients give up an upload that is still moving (open)](bugs/clients/clients-give-up-thin-uploads.md)
- [A busy peer's questions about clocks got no answers](bugs/time/clock-questions-shared-a-budget.md)
- [The seed of a new coin stayed beside the key file](bugs/members/coin-seeds-stayed-on-disk.md)
- [`submit --lines --receipt` failed once a charter had set `agree`](bugs/reading/compact-receipts-after-agree.md)
- [A contact could not be changed after the first charter](bugs/members/contact-could-not-change.md)
- [Copies of a large transaction crowded a thin link](bugs/network/copies-crowd-a-thin-link.md)
- [Clocks that were set right backdated payments](bugs/time/corrected-clocks-backdated-payments.md)
- [After 1,024 takeovers, a counter of 0.3.0 looks like a statement](bugs/time/counter-of-0.3.0-carries-into-a-statement.md)
- [A full list of clients kept a leaver's client in](bugs/members/crowded-list-kept-a-leaver.md)
- [The test of a cut-off home failed with ticks](bugs/testing/cut-off-test-failed-with-ticks.md)
- [One flipped bit kept an upgraded gateway from starting](bugs/gateway/damaged-outbox-stopped-the-start.md)
- [One damaged file in `own/` held up every submission and current read](bugs/storage/damaged-own-batch-held-up-all.md)
- [A damaged proof locked a token out](bugs/clients/damaged-proof-locks-a-token-out.md)
- [A cut UTF-16 file paid a cut amount](bugs/gateway/damaged-utf-16-was-paid.md)
- [One lagging validator made clients deny what a charter had done](bugs/gateway/denials-on-one-lagging-node.md)
- [One failed write cancelled payments long before their deadline](bugs/gateway/disk-error-cancelled-early.md)
- [Each new line restarted the wait of `submit --lines`](bugs/gateway/each-line-restarted-the-wait.md)
- [An empty folder that started before the outbox paid its keys again](bugs/gateway/empty-folder-before-the-outbox.md)
- [Errors quoted secrets](bugs/clients/errors-quoted-secrets.md)
- [A validator stayed halted, and uploaded one pack without end](bugs/storage/eviction-on-a-full-disk.md)
- [Saving stayed stopped after the buckets were back](bugs/storage/eviction-stopped-after-an-outage.md)
- [An expelled member still wrote to the log](bugs/members/expelled-member-still-wrote.md)
- [An expelled member stayed a peer while the key file was unreadable](bugs/members/expelled-peer-while-keys-are-unreadable.md)
- [The export ended before a restore had brought back the key that its trigger needs](bugs/clients/export-ended-before-a-restore-brought-a-key.md)
- [The export took a new server's tables for the old ones, and waited for a renamed trigger](bugs/clients/export-took-a-new-server-for-the-old.md)
- [A restore under `export --follow` booked payments twice](bugs/clients/export-undoes-a-restore.md)
- [The export went on after its rows alone were restored](bugs/clients/export-went-on-behind-old-rows.md)
- [The exporter blamed the password for a certificate](bugs/clients/exporter-blames-the-password.md)
- [An exporter followed a fork of the log](bugs/clients/exporter-follows-a-fork.md)
- [The exporter refuses three rare kinds of certificate (partly open)](bugs/clients/exporter-refuses-rare-certificates.md)
- [An exporter waited for a right that it never had](bugs/clients/exporter-waits-for-a-right-it-never-had.md)
- [A download that filled the disk kept the log from being thinned](bugs/storage/failed-append-stopped-thinning.md)
- [One failed read locked an open port until the next restart](bugs/clients/failed-read-locked-the-port.md)
- [False ticks added up in a stall](bugs/time/false-ticks-added-up-in-a-stall.md)
- [A gateway's folder grew beyond `--disk-mb`](bugs/gateway/files-beside-the-disk-limit.md)
- [A read of a finished period ended early](bugs/time/finished-period-ends-early.md)
- [Flags misjudged nodes that charters had changed](bugs/members/flags-misjudge-changed-nodes.md)
- [A clock that leapt to and fro paused saving at every leap](bugs/time/flapping-clock-paused-saving.md)
- [A flood from an application's own address cuts off its new connections](bugs/gateway/flood-from-an-applications-address.md)
- [A folder that was copied over another paid twice](bugs/gateway/folder-copied-over-another.md)
- [A follower with a period misjudged errors](bugs/reading/follower-with-a-period-misjudges-errors.md)
- [A lost journal or a rollback forgot a former witness](bugs/recovery/former-witness-was-forgotten.md)
- [A former witness that was not retired vouched for a backup](bugs/recovery/former-witness-was-not-retired.md)
- [A new cluster believed any clock at once](bugs/time/founded-on-wrong-clocks.md)
- [Four seeds of the simulator failed](bugs/testing/four-failing-seeds.md)
- [`fsck` passed a validator that had lost all its chunks](bugs/storage/fsck-and-a-loss-in-the-journal.md)
- [`fsck` failed a sound leaver, and did not read `handovers`](bugs/members/fsck-failed-a-leaver.md)
- [`fsck` passed damaged framing that no power cut can leave](bugs/storage/fsck-passed-damaged-framing.md)
- [Full chunk stores used up the voters' wait for the time](bugs/time/full-chunk-stores-used-up-the-wait-for-time.md)
- [A full disk without a reserve stayed full after its bucket was back](bugs/storage/full-disk-without-a-reserve.md)
- [A full page ended a stale read as if it were complete](bugs/reading/full-page-hides-a-false-end.md)
- [A full standby never learned of a lowered retention](bugs/gateway/full-standby-missed-a-lowered-retention.md)
- [A flipped bit let a line of a list be paid twice](bugs/gateway/gap-in-a-list.md)
- [Gaps in a kept archive stopped or slowed a new disk](bugs/storage/gaps-in-a-kept-archive.md)
- [A gateway aborted at each start after its seat was removed](bugs/gateway/gateway-aborts-after-its-seat-is-removed.md)
- [A gateway did not start after its mirror was removed](bugs/gateway/gateway-refuses-a-removed-mirror.md)
- [A gateway said nothing when the log had forked](bugs/gateway/gateway-silent-on-a-fork.md)
- [A gateway left its chain to an idle copy for minutes](bugs/gateway/gateway-yielded-to-an-idle-copy.md)
- [Voters that had given up did not wait for a corrected clock](bugs/time/given-up-voters-ignored-corrected-clocks.md)
- [A half-made store passed for one with a genesis record](bugs/storage/half-made-store.md)
- [A gateway's handovers outgrew a gRPC answer](bugs/members/handovers-outgrow-a-grpc-answer.md)
- [A gateway deleted a history that it had no right to read again](bugs/gateway/history-deleted-without-the-right-to-read.md)
- [An idle gateway did not notice that it was shut out](bugs/gateway/idle-gateway-missed-that-it-was-shut-out.md)
- [A waiting import held keys without limit, and raised no alert](bugs/gateway/import-held-keys-without-limit.md)
- [An import paid a key that had got 410](bugs/gateway/import-paid-a-cancelled-key.md)
- [The receipt of an imported key changed between answers](bugs/gateway/imported-receipt-changed.md)
- [Junk behind the index kept an idle validator restoring](bugs/recovery/junk-beside-a-lost-journal.md)
- [Keys that 0.3.0 had paid were dropped on a guess](bugs/gateway/keys-of-0.3.0-had-no-stated-retention.md)
- [The largest `--deadline` aborted the gateway](bugs/gateway/largest-deadline.md)
- [Revoking the last client opened a port, or failed](bugs/clients/last-client-revoked.md)
- [A payer whose key had the number 65,535 could never be struck off](bugs/members/last-key-number.md)
- [After a mirror with the id 65,535, no node could join](bugs/members/last-mirror-id.md)
- [The last node id blocked all newcomers](bugs/members/last-node-id-blocked-newcomers.md)
- [A late correction of a clock was doubted for minutes, though peers knew better](bugs/time/late-correction-was-doubted-for-minutes.md)
- [A mirror that began late reported damage to its sound manifest](bugs/storage/late-mirror-reported-its-manifest.md)
- [A leaver logged transactions twice](bugs/members/leaver-logged-twice.md)
- [A leaver that slept through its handover looked damaged](bugs/members/leaver-missed-the-blocks-that-it-skipped.md)
- [A leaver was not released once the members had new keys](bugs/members/leaver-never-released.md)
- [A limited read pointed past a slot that it had cut short](bugs/reading/limited-read-skipped-the-rest-of-a-slot.md)
- [Lines that were paid in another cluster were called saved](bugs/gateway/lines-paid-in-another-cluster.md)
- [Python took a list for a topic](bugs/clients/list-taken-for-a-topic.md)
- [A pending list vanished behind another application's conflict](bugs/gateway/list-withdrawn-for-a-stranger.md)
- [A full folder of a lone gateway of 0.3.0 went by whatever hours it was given](bugs/gateway/lone-folder-went-by-its-own-hours.md)
- [A lone gateway needed the right to read after a change of keys](bugs/gateway/lone-gateway-stuck-after-new-keys.md)
- [A voter that alone waited for the time held up a view, and in vain](bugs/time/lone-waiter-held-up-a-view.md)
- [Questions about keys took a gateway to gigabytes](bugs/gateway/look-ups-held-whole-batches.md)
- [Unreadable or damaged proofs revived retired keys](bugs/members/lost-proofs-revive-retired-keys.md)
- [Reads of slots that nobody could serve held up all other old reads](bugs/reading/lost-slots-took-all-recalls.md)
- [A gateway stayed full after `--disk-mb` was lowered](bugs/gateway/lowered-disk-limit-stayed-full.md)
- [A batch from before a lowered quota holds its lane (open)](bugs/agreement/lowered-quota-holds-a-lane.md)
- [A gateway that had lowered the retention undid every later raise](bugs/gateway/lowering-undid-a-later-raise.md)
- [A member did not start without its old charter file](bugs/members/member-needed-its-charter-file.md)
- [A mirror raised no alarm at a fork of the log](bugs/reading/mirror-follows-a-fork.md)
- [Lying mirrors hid unsigned payments](bugs/reading/mirrors-hid-unsigned-payments.md)
- [A mirror's token went to the firm that got a new seat](bugs/members/mirrors-token-goes-to-a-new-seat.md)
- [`--moved` spoiled the folder of a newcomer that had not started](bugs/recovery/moved-spoiled-a-newcomers-folder.md)
- [Near liars passed a gateway among themselves](bugs/gateway/near-liars-passed-a-chain-around.md)
- [A new witness hid an old disk](bugs/recovery/new-witness-hid-an-old-disk.md)
- [An honest newcomer was named as a proven liar](bugs/members/newcomer-accused.md)
- [A newcomer whose charter had lost waited for ever](bugs/members/newcomer-never-told-of-a-rival.md)
- [A newcomer's backup voted at once, and the log forked](bugs/recovery/newcomers-backup.md)
- [A newcomer's token went to the node that had its number before](bugs/members/newcomers-token-went-to-the-leaver.md)
- [A stuck gateway never paged at Prometheus's default interval](bugs/gateway/no-page-at-the-default-interval.md)
- [Python took odd statements that Rust refuses](bugs/clients/odd-statements-in-python.md)
- [A gateway answered with the error of an abandoned download](bugs/gateway/old-error-of-an-abandoned-download.md)
- [An old folder fills up with keys that expired while it was off](bugs/gateway/old-folder-fills-with-expired-keys.md)
- [One empty or copied disk halted a founding, and nobody said which](bugs/recovery/one-empty-disk-halted-a-founding.md)
- [One payment that was too large for a proxy held up all others](bugs/gateway/one-payment-held-up-all-others.md)
- [A gateway stopped reading when its only mirror had dropped the last slot read](bugs/reading/only-mirror-dropped-the-last-slot.md)
- [A validator took its own stalls for a thin link](bugs/network/own-stalls-passed-for-a-thin-link.md)
- [A gateway that was cut off said `pending` for ever](bugs/gateway/pending-for-ever.md)
- [A leaver's piece lost its mark at a restart, and was logged twice](bugs/members/piece-lost-its-mark.md)
- [A power cut in a handover stopped the cluster for good](bugs/members/power-cut-in-a-handover-stopped-all.md)
- [A proxy's 404 passed for an empty witness](bugs/recovery/proxy-passed-for-an-empty-witness.md)
- [Python accepted a statement that `verify` refused](bugs/clients/python-accepts-a-malformed-statement.md)
- [Python's current read through a gateway ignored its timeout](bugs/clients/python-current-read-waits-for-ever.md)
- [Python's `Gateway` sent its token in the clear](bugs/clients/python-token-in-the-clear.md)
- [Raising the retention changed a folder's receipts](bugs/gateway/raise-changed-receipts.md)
- [A gateway paid twice after `--keep-hours` was raised](bugs/gateway/raised-keep-hours-paid-twice.md)
- [A gateway that only reads followed a fork](bugs/gateway/reading-gateway-followed-a-fork.md)
- [A gateway that could not pay said that it was ready](bugs/gateway/ready-but-unable-to-pay.md)
- [Receipts changed after `batches/` was deleted](bugs/gateway/receipt-changed-after-lost-batches.md)
- [A paid key was never answered on a thin link](bugs/gateway/receipt-never-came-on-a-thin-link.md)
- [`verify` refused a receipt with a byte order mark](bugs/reading/receipt-with-a-byte-order-mark.md)
- [A gateway that filled its folder again could stay starting for ever](bugs/gateway/refill-never-polled-again.md)
- [A raise after a lowering made a standby fill its folder for ever](bugs/gateway/refill-that-began-anew-for-ever.md)
- [A reload asked for a restart that then failed](bugs/clients/reload-asked-for-a-restart-that-failed.md)
- [A reload said `applied` of changes that it ignored](bugs/clients/reload-said-applied-of-a-path-and-a-name.md)
- [A removed mirror stayed ready](bugs/reading/removed-mirror-stayed-ready.md)
- [A removed mirror's client kept its access](bugs/reading/removed-mirrors-client-kept-access.md)
- [Removing a busy seat aborted every validator](bugs/members/removing-a-busy-seat.md)
- [A request that a stream held for a day was paid twice](bugs/gateway/request-held-without-limit.md)
- [A request that lay in a paused gateway's socket was paid twice](bugs/gateway/request-in-a-paused-socket.md)
- [A starved validator gave up on every peer, again for each new slot](bugs/storage/restore-gave-up-on-every-peer.md)
- [Two restored disks forked the log under default settings](bugs/recovery/restored-disks-fork-by-default.md)
- [A standby guessed the retention of a writer of 0.3.0](bugs/gateway/retention-of-0.3.0-was-guessed.md)
- [`verify` passed what retired keys had forged](bugs/members/retired-keys-forge-a-receipt.md)
- [A retry of a read got the prefix of a request that had been cut short](bugs/reading/retry-got-an-unchecked-page.md)
- [A retry got another position after a leaver had handed on](bugs/members/retry-moved-by-a-piece.md)
- [A retry with fewer topics was described wrongly](bugs/gateway/retry-was-misdescribed.md)
- [A revoked client stayed in while the key file was unreadable](bugs/clients/revoked-client-while-keys-are-unreadable.md)
- [A rollback without a witness left a note that vouched for a backup](bugs/recovery/rollback-without-a-witness.md)
- [The manual's example of a pipeline hung](bugs/testing/rust-example-of-the-manual-hung.md)
- [Errors quoted secrets that were given as paths or URLs](bugs/clients/secrets-in-paths-and-urls.md)
- [`set-mirrors` locked a validator out of its cluster file](bugs/reading/set-mirrors-changed-the-owner.md)
- [`set-mirrors` removed nobody, in silence](bugs/reading/set-mirrors-removed-nobody.md)
- [A short stall soon after the voters had given up backdated entries](bugs/time/short-stall-after-giving-up.md)
- [A shortened list advised to pay a line again](bugs/gateway/shortened-list-called-a-paid-line-cancelled.md)
- [A gateway that no node admitted called its keys pending for ever](bugs/gateway/shut-out-gateway-said-pending.md)
- [A client timed out on its rate, and was not told why (partly open)](bugs/clients/silent-waits-for-a-rate.md)
- [The simulator blamed a validator for a message from before its recovery](bugs/testing/simulator-blamed-a-message-from-before-a-recovery.md)
- [The simulator distrusted a newest disk that came back after a wipe](bugs/testing/simulator-distrusted-a-newest-disk.md)
- [The simulator's gateways forgot keys that a real folder keeps](bugs/testing/simulator-forgot-keys-that-a-folder-keeps.md)
- [A needed clock that was seconds late paused saving in each minute](bugs/time/slightly-late-clock-paused-saving.md)
- [A slow current read failed midway when the quorum went](bugs/reading/slow-current-read-fails-midway.md)
- [One application's slow reads held up another's](bugs/gateway/slow-readers-hold-up-others.md)
- [Slow views outlasted the wait for a cut with the ticks](bugs/time/slow-views-outlasted-the-wait-for-a-cut.md)
- [A validator cut off a client that kept to its window](bugs/clients/small-frames-at-a-validator.md)
- [A small page kept the log that it had passed in memory](bugs/reading/small-page-holds-the-log.md)
- [Small steps of the clocks lift the wait for the time](bugs/time/small-steps-lift-the-wait-for-time.md)
- [A spare did not cut off a key that had never paid](bugs/gateway/spare-before-the-first-payment.md)
- [A spare believed a thief who had lowered the retention](bugs/gateway/spare-believed-a-thiefs-lowering.md)
- [A spare believed a thief's word about keys of 0.3.0](bugs/gateway/spare-believed-a-thiefs-word.md)
- [A spare cut the writer off, and could not pay](bugs/gateway/spare-could-not-hold-the-chain.md)
- [A spare doubted for too long, and its remedy did not always work](bugs/gateway/spare-doubted-for-too-long.md)
- [A block's stale time made a spare pay twice](bugs/gateway/stale-block-time-paid-twice.md)
- [An asynchronous view needed a stale cut](bugs/agreement/stale-cut-in-a-bare-quorum.md)
- [A standby on a thin link never got its first batch](bugs/gateway/standby-never-caught-up-on-a-thin-link.md)
- [A standby outgrew `--disk-mb`](bugs/gateway/standby-outgrew-its-disk-limit.md)
- [A standby paid a key from before the upgrade again](bugs/gateway/standby-paid-an-earlier-key.md)
- [A standby with fewer `--keep-hours` paid twice](bugs/gateway/standby-with-fewer-keep-hours.md)
- [A start on a full disk without a reserve could not move its chunks](bugs/storage/start-could-not-move-chunks.md)
- [A true statement stopped verifying when its mirrors were replaced](bugs/reading/statement-needed-its-mirrors.md)
- [One application's idle streams shut the others out](bugs/gateway/streams-shared-by-all-applications.md)
- [A struck-off gateway said pending if its home had gone down first](bugs/gateway/struck-gateway-whose-home-was-down.md)
- [An expelled firm kept its access if it had been a payer](bugs/members/struck-payer-kept-its-access.md)
- [`submit` passed over the gateway that it was given](bugs/gateway/submit-passed-over-a-named-gateway.md)
- [A takeover waited for ever on dead connections](bugs/gateway/takeover-waited-on-dead-connections.md)
- [Entries got past the carrier's wait for the time](bugs/time/the-carriers-hold-had-holes.md)
- [The runbook for more than f lost disks stopped at the first gap](bugs/recovery/the-disaster-runbook-stopped-at-a-gap.md)
- [The operator's word for one disk vouched for another](bugs/recovery/the-word-for-another-disk.md)
- [A thief's false times made the spare pay twice](bugs/gateway/thiefs-times-paid-twice.md)
- [Thinning without a reserve gave up after one failed deletion](bugs/storage/thinning-gave-up-after-one-failure.md)
- [The count of ready mirrors ignored membership](bugs/reading/too-few-mirrors-ignored-membership.md)
- [An exporter of one topic could miss a fork](bugs/clients/topic-exporter-misses-a-fork.md)
- [A read by topic at one named mirror got nothing](bugs/reading/topic-read-at-one-mirror.md)
- [A read by topic ended in silence when too few signers kept up](bugs/reading/topic-read-ends-at-lagging-signers.md)
- [Two holes in the account's retention](bugs/gateway/two-holes-in-the-retention.md)
- [`read` printed Unicode's line separators as they were](bugs/clients/unicode-line-separators-in-read.md)
- [An unmounted witness was believed](bugs/recovery/unmounted-witness-was-believed.md)
- [A lost or unreadable copy of the handovers stopped the cluster](bugs/members/unread-handovers-stopped-the-cluster.md)
- [A read error at a handover stopped a validator for good](bugs/members/unreadable-keys-at-a-handover.md)
- [A full disk at a handover revived retired keys](bugs/members/unstored-proof-revives-retired-keys.md)
- [A statement gave a time to a payment that has none](bugs/time/untimed-payment-in-a-statement.md)
- [A client that could make no file forgot a handover](bugs/members/unwritable-folder-forgets-a-handover.md)
- [A backup from the upgrade paid its pending payments again](bugs/gateway/upgrade-backup-paid-again.md)
- [An upgrade near a change of key discarded a good history](bugs/gateway/upgrade-near-a-new-key-lost-the-history.md)
- [A former standby with fewer hours paid twice after its upgrade](bugs/gateway/upgraded-standby-paid-twice.md)
- [A validator kept a fork by retired keys after it had the true handovers](bugs/members/validator-keeps-a-fork-by-retired-keys.md)
- [A validator said "paid" to a gateway's client](bugs/clients/validator-took-a-payment.md)
- [`verify` confirmed a statement with fewer signers than its user had asked for](bugs/reading/verify-dropped-the-chosen-agree.md)
- [`verify` trusted a mirror that a charter had removed](bugs/reading/verify-trusted-a-removed-mirror.md)
- [`verify` took 50 ms for each receipt once keys were retired](bugs/members/verify-was-slow-with-retired-keys.md)
- [Validators that could not vote were counted as voters](bugs/agreement/voters-were-miscounted.md)
- [Voting went on through an outage of the witness](bugs/recovery/voting-through-a-witness-outage.md)
- [One read by topic made a gateway's reads of the whole log wait for checkpoints](bugs/reading/whole-reads-waited-for-checkpoints.md)
- [A witness could be a link into the data folder](bugs/recovery/witness-linked-into-the-data.md)
- [A validator whose witness took no write said that it voted](bugs/recovery/witness-that-took-no-write.md)
- [The witness trailed by a second](bugs/recovery/witness-trailed-by-a-second.md)
- [Clocks that were wrong for seconds moved the log's time for a year](bugs/time/wrong-clocks-moved-the-time-for-good.md)
