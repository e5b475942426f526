# The simulator: how it is built, what it found, and what it missed

## Choices

**Real stores, modelled signatures.** The stores run on a disk in memory, through the validator's own
glue. Signatures are 64-bit tags behind core's `Signer` and `Verifier`. A seed then costs about 0.1 s
of one core, for some 35,000 events and 40 blocks.

**The scheduler cheats.** Spoiling a view takes knowing its winner, which a real adversary learns too
late. Safety must not rest on that, so in a quarter of the acts the scheduler foresees the coin. It
stops the winner at its proposal, its lock or its finish, and keeps one validator from learning the
coin. Of the first 3,000 seeds 901 reached a fourth view, and of the same seeds with led views 1,341.

**Contradictions fail a run, not only forks.** A fork needs several accidents at once, and a broken
rule shows long before that in what one validator sends. With lock adoption taken out, 21 of 112
seeds failed. With the lock that a commit vote answers forgotten at a restart, 10 of 3,000 did.

**Seeds are not enough.** With the lock's view left out of a status's signature, with f + 1 statuses
opening a view, or with a recovery content with one answer too few, all 3,000 seeds still passed: no
liar tried the first two, and the third needs luck. So each rule also has a story that sends the one
message that matters.

**Large committees get one fixed story.** Six random histories at n = 128 were not done after 200 s
and had taken 5.5 GB. An asynchronous view is n² messages that each name n validators, so above 256
the story leaves the second leader alive. At n = 1,000 it took 355 s of one core and 2.5 GB.
Three random histories at n = 128 are now among the very long tests. Played once, at 710e52e on a saturated machine, they kept every promise, in 83, 936 and 1,907 s.

## Found in the validator

1. **A counter that came late was ignored** (rule K2; 1 seed of the first 15,000). A validator wiped
   twice in a row can end up with a lower counter than one peer keeps for it. Nothing showed until its
   next ordinary restart, which it took for a roll-back. By then another validator had been wiped, and
   a cluster of four halted for good. A roll-back that only the slowest peer could show was missed in
   the same way. Now a peer returns a higher counter unasked, and the validator acts on it at any time.
   Stories: `a_counter_that_a_recovery_missed_causes_no_second_recovery` and
   `a_roll_back_that_only_a_late_peer_can_show_is_noticed_when_that_peer_is_heard`.
2. **A restarted validator kept its proposal and status to itself for 1.5 s** (rule A10). It resent
   them when peers connected, which is before any instance is open, and so they waited for the slow
   tick. Two stories about something else failed on it. A restored instance now speaks as soon as it opens.
3. **Readers waited for dead holders one by one** (rule R4). With 42 adjacent validators of 128 dead,
   the search for a batch's last chunk tried each in turn. The fixed story took 58 simulated seconds
   to converge. Near the end of a search each late peer is now replaced by two, and it took 7.9 s.
   Story: `a_reader_does_not_wait_for_a_row_of_dead_holders_one_by_one`.
4. **A block that a failed commit had kept was never read** (4 of the first 100,000 seeds). A sync can
   fail and its data still be there. The orderer went on from that block, and retrieval heard of it only
   with the next one, so in an idle cluster never. Reading is now told the newest block at each reopening.
   Story: `a_block_whose_commit_failed_and_was_kept_is_read_though_no_other_follows`.
5. **Invalid batches starved readers of a thinned range** (rule R8; 4 of those seeds). Recalling one slot
   fetches the following ones too. An invalid one among them, with its chunks released, waited for a
   proof that is never asked for below the validator's own certified checkpoint. Those searches took
   every turn. The first guess, that the reader hung on the invalid slot itself, was wrong: its story
   passed without the fix. The validator's own tree now answers, and all four seeds pass with that.
   Story: `reading_a_thinned_range_leaves_no_endless_search_for_the_invalid_batches_in_it`.
6. **A liar can fill a chunk store that is smaller than its quota** (1 of those seeds), and with the
   liar then silent the log stops. This is not fixed but stated, in G11: the budget must be at least
   twice `unordered_bytes`. The configuration does not refuse a smaller one. Seeds now draw quotas that fit.

## Found in the simulator

Two other seeds of those 15,000 were its own mistakes. It handed a transaction to a validator whose
disk had not let it start yet, and waited for the receipt. And it took a horizon read from an old disk
for a roll-back that had been noticed. One of the 100,000 was too: it did not count a block that
everybody had stored and nobody announced.

Taking the rules out showed three with no test that failed for the right reason. Nothing needed
headers to be fetched (O2), because a jump hid their absence. The story for V1 waited so long that the
validators had forgiven each other. And checkpoints signed at each reader's own pace (C2) still matched
once the log went idle.

## Teeth

An independent review of 0.1 broke ten safety rules, one at a time. 3,000 seeds noticed two. There were
two reasons. Liars signed false things, but never showed a *true* signature in the wrong place. And a
validator that had been fooled was noticed only if the log then forked, which takes more accidents.

**Oracles.** The simulator now records all that honest keys sign, and judges every proof that an honest
validator sends or keeps a second time, without the validators' code. It also asks of each vote whether
its grounds exist. A short horizon needed no liar at all: 218 of 1,500 seeds showed it.

**Liars.** A validator ignores a caught liar for 20 s, which is often the rest of the act. So `replay`
spends its tries one victim at a time. It draws the flaw first, and then waits until it has overheard
what that takes. Otherwise the flaws that are always possible would use up every try.

**Rare states need an act of their own.** With the above, nine mutations were noticed. The tenth
deletes a chunk while blocks are missing. As one fault among many, a laggard seldom got to jump, since the
other faults stopped the cluster: 0 of 1,500 seeds. With one act in eight given to it, 18 did.

**Mutations that it was not written for.** Afterwards 36 other checks were taken out, one at a time, and
27 were noticed within 900 seeds. The misses led to oracles for horizons and for backfilled blocks, and
to more kinds of replay. Five more are noticed since, and with one (a lock or finish may be another
runner's) two seeds never end. Seeds were not seen to notice three: a recovery content with q − 1 answers, which
a story guards; a backfill that takes a hash from f peers; and an offer whose signature is not verified.
Widening the false landings also diluted them, and the mutation that they were written for fell to 1 of
1,000 seeds. Now some liars hold back until they are asked, and the liars of a laggard's act all replay.

**The review's two halts.** Before they were mended, 95 of 3,000 seeds failed. 77 had replaced disks in
turn and left readers stuck, 36 of them with no liar. 17 had a chunk store smaller than the
lanes' allowance, which a validator now refuses. One was the simulator's own: messages in a throttled
queue kept their time of arrival, minutes off, after the throttle had ended. They still do, and the time
allowed for converging now counts from the last of them.

**Jitter looks like a queue.** In one seed a laggard read about two slots a second, steadily, for over
180 s. Delays there vary at random between 15 and 150 ms, and its answers came at retrieval's lowest
rate (rule R5). Readers now get 180 s, and on top of that the time that the bytes which they lack take at
that rate. In the slowest history of the first 3,000 those were 146 s, and it caught up in 126 s.

## Missed

Reading the code found a fork that more than 25,000 seeds had not: a lying leader's cut with a stale tip that
borrows another lane's digest (`tests/stories/attacks.rs`). No liar here had ever put a stale tip in a
cut. The equivocator now does, but the lesson is the general one: seeds explore schedules and faults,
and only the lies that somebody has thought of.

## The first long runs

| run | commit | result |
| --- | --- | --- |
| 100,000 seeds: 3.8 billion events, 4.3 million blocks, 9,839 s of one core | `1d08d94` | no fork or wrong answer, but 10 failed: 8 from two bugs that are fixed since, 1 from a chunk store too small for the quota, 1 from the simulator itself |
| the same seeds again: 3.8 billion events, 4.3 million blocks, 8,870 s | `68920cd` | all passed, and 45,224 reached a fourth view |
| `rehearse` at n = 1,000: 17 million events, 333 s, 2.5 GB | `1d08d94` | passed; above 256 validators it has no asynchronous view |
