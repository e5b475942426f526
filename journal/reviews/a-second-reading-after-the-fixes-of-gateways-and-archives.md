# A third reading of the changed tests and promises

A model that wrote none of the changes read every existing test, harness, simulator check and promise that changed between 64f30e47 and c4db4817, and rules T6 and X7 against fb3491b7, and built and ran nothing.

**One argument is wrong, the simulator covers less in two ways, and five tests and one assumption are weaker.** No seed or time limit was changed. Added tests, renames and new arguments are left out. Paths are below `crates/`, unless they begin with another folder of the root.

| file | what changed | verdict |
| --- | --- | --- |
| `journal/decisions/recovery/a-first-witness.md`, X18 | A first start needs a quorum with f + 1 voters, where it needed all peers. | **Weaker than its argument says** (1). The proof that some trust in `--first` is needed holds, and so does liveness with f newcomers and f dead. |
| `sim/src/shape.rs`, `protocol/tests/protocol/harness/solo.rs`, `cancelling_keys.rs` | `is_hasty` is on by default, and off in every real validator. | **Weaker** (2). |
| `sim/src/world/mirrors.rs` | Every simulated mirror has a bucket. | Stricter for buckets, and **weaker** for folders (3). |
| `protocol/tests/protocol/recovery.rs` | Two tests of a first start became a table of 125 cases. One expected failure is plain. | `a_peer_that_has_lost_its_journal_…` was right for the old rule, and demanded the wait that stopped the log. The table has far more cases, but **asserts less** of each (4). The other two tests are stricter. |
| `cli/tests/cluster/mirrors/offline.rs` | Two expected failures are plain, and now wait. | `one_bucket_gives_a_statement_…` is stricter: it verifies the statement, and the old form gave the mirror no time. `a_mirrors_status_says_…` is **weaker** in its one old assertion (5). |
| `store/tests/store/last_copies.rs` | `any_harm_to_a_mirrors_pack_…` allows gaps of attestations. | The old `is_clean` no longer fits, since those gaps fail `fsck`. **Weaker** after a rebuild (6), and as strict otherwise. |
| `cli/tests/cluster/credentials.rs` | An open `node.toml` with a secret is closed, where it was refused. | The old case demanded what stopped an upgrade. The new one is **weaker** (7). |
| `chain/tests/chain/clocks.rs` | A clock's lead is compared to the minute. One expected failure is plain. | The exact hour no longer fits, but the bound is **looser than needed** (8). The other test is stricter. |
| `docs/internals/proofs.md`, Z5 | A right clock must not have been ahead at a boot. | **A stronger assumption** (9). |
| `docs/internals/proofs.md`, Lemmas 25 and 28, N5; `docs/guarantees.md` | Two gaps are gone, and only a fast-forward needs bounded delays. | Stronger. H14, H11 and R4 state the rules that they rest on. |
| `docs/internals/promises.md`, T5 and N32 | 999,598 bytes if sealed, and rows only for payments that the view keys open. | Narrower in words. The old rows were wrong: the manual already had both limits. |
| `docs/internals/promises.md`, T12 | `approve` also refuses. | Stronger. |
| `docs/internals/impossibilities.md`, `checks/promises/`, `lab/` | Nothing. | As they were. |
| `docs/internals/protocol.md`, X7, against fb3491b7 | 64 batches may be unanswered, where 32 were. | As safe. `elapsed` leaves out the time during which the 33rd batch before was unanswered, both in `Writer::sign` and in `Writer::extend`, so a reader that skips 32 never ages a key too soon. `traps.rs` checks that with over 48 unanswered. |
| `docs/internals/protocol.md`, T6, against fb3491b7 | Running time keeps to the wall clock, an earlier release's time no longer counts as beats, and a later batch passes its age on. | The first two keep keys longer. The third adds disjoint times, so it is still a lower bound, and the beats must agree too. |
| `chain/tests/chain/timing.rs` | The slow copy's batch takes 20 s, where it never arrived. | The old test was wrong: nothing could pass it. The new one is as strict for its stated case, and 200 s is an expected failure. |
| `cli/tests/cluster/gateway/proofs.rs` | The 413 comes after 64 bytes of a huge body. | The old test was wrong, since that body may be a statement. As strict for all else. No test reaches the new limit of 256 MB. |
| `cli/src/charter/health.rs` | One test of a move became a table of 256 cases. | Stricter, though it no longer looks for the seat's name in the message. |
| `gateway/src/receipts.rs`, `budget/pool.rs` | The test of turns moved, as `an_application_waits_for_one_release_…`. | As strict. |
| `gateway/src/queue.rs`, `audit/room.rs`, `audit/queue.rs`, `port/room.rs`, `gateway/tests/folder/fixture.rs` | Models and fixtures follow new calls. | As strict, with the same bounds. |
| `gateway/tests/folder/bounds.rs`, `cli/tests/cluster/gateway/hsm.rs`, `clients/python/tests/test_pager.py` | More assertions or cases. | Stricter. |
| `gateway/tests/folder/room.rs`, `reads/interruptions.rs`, `protocol/src/policy/retrieval/tests.rs`, `dealing_tests.rs`, `store/tests/store/old_blocks.rs`, `outages.rs`, `clients/python/tests/test_slow_answers.py` | Expected failures are plain, with the same bounds. | Stricter. |
| `sim/tests/stories/time/every_outage.rs` | The founder's fast clock is a plain test, at each seat and without `is_hasty`. | Stricter. |
| `store/tests/store/copies.rs` | The same unproven slots, through `next_gap`. | As strict. |
| `store/tests/store/`: `machine.rs`, `bucket.rs`, `catalogue.rs`, `concurrency.rs`, `long_logs.rs`, `shards.rs`, `start_files.rs`, `survey.rs`, `turns.rs`, `unreadable.rs`; `sim/src/world/reading.rs`, `untagged_archives.rs`, `fuzz/targets/archives.rs` | They also call the scrub or the survey, which were split off. | As strict, with the same numbers of steps. Whoever still calls only `Maintenance::Archive` wants only thinning. |
| `node/tests/node/succession.rs`, `port/archive.rs`, `members/port.rs` | A switch that is off, a folder as an argument, and a new message that is passed over. | As strict. |
| `client/tests/answers/shards.rs`, `changing_cluster.rs`, `cli/tests/cluster/gateway/faulty_hsm.c`, `fuzz/targets/keys.rs` | Scripted peers state sizes, count proofs or have one more fault. The fuzzer has every key checked. | As strict. |
| `deploy/monitoring/*.test.yml` | Two more alerts, and one description. | Stricter. Met damage has moved from `TidelogAlarm` to `TidelogMetDamage`. |

## What is weaker, and what would restore it

1. **False words alone can admit validators.** The argument says that a voter which took part in a lost history "shows a stamp unless it lies or has lost its own disk". But a stamp goes only to whoever gets the vote or asks for the ack, and a vote goes only to the proposer.
   Among seven, let X, Y, Z, A and the leader D decide a block, while the stamps of X, Y and Z reach only D. Those three are put back with a false `--first`, and D is silent for 4 s. A, B and C vote and have no stamp, so all three are admitted. With B and C they are a quorum that knows nothing of that block, and nobody has lied. The old rule waited for D.
   The guarantees already count a false word among the f, so none of them breaks. The smallest change is to say so in "A quorum in which f + 1 vote", "What is left", "What it costs", `the-log-waited-for-a-newcomer.md` and the comment on `unsure_peers`. To make the claim true, take the option "a quorum whose peers all vote already", at its stated cost. Among four the two rules are the same.
   `docs/internals/operating.md`, "The first start", still describes the old rule.
2. **No random history runs the validator that is shipped.** Only five stories and the tests of real processes have the clock's trial. So its waiting queue, its ticks and its sealing of void batches never meet random liars, old disks, handovers or wrong clocks, though such a seed refuted the fix's first version. The older stories' bounds on time after a restart also hold only of the hasty validator. That histories would shift is no reason, since buckets and backfills have shifted them too.
   Set `is_hasty: false` in `Shape::of`, or at least for all random histories.
3. **No simulated mirror archives to a folder,** so the branch in which it copies nothing ahead has left the random histories. Let the seed choose what `Bucket::is_remote` says.
4. **The table of first starts only tells `Voting` from the rest.** The old test demanded `ASKING`, so a validator that abstains or stays in `Checking` now passes. Its voters also name no block, where they named block 1. Demand `ASKING` where it lacks the word and no peer exposes it, and answer with `at_block(1)`.
   Among four, f + 1 voters and the validator are already a quorum, so the table passes without the condition on q. That needs a case among seven.
5. **No test of real processes demands that `unproven_slots` is over 0.** `gaps` adds the uncopied slots, and gives 1 on the words "its archive lacks" alone. Have `a_mirrors_status_says_…` wait for that field.
6. **A rebuild after harm to a pack of the log need no longer leave `fsck` otherwise clean.** Only the two lists of gaps are compared. Also assert `has_only_gaps_of_attestations` there, for paths in `archive/log/`.
7. **The case of an open `node.toml` runs `charter rotate`, and no node.** The refusal that remains, of another owner's file, has no test. Start the node in that case, and test the decision with the owners as arguments. `docs/client-port.md` still says that the file is refused.
8. **The lead may be 59 s short,** though the test counts on for only about 30 s. Demand that it is at most an hour, and less by no more than the time that has run.
9. **A clock that was ahead at a boot counts among the f of Z5,** even if it was never believed. Lemmas 39 and 40 thus cover fewer histories, because an outvoted validator now waits by its peers' time. `docs/guarantees.md` already counts any wrong clock, so it is as strong. Only taking that rule back would restore the lemmas, and one fast clock would then stop the log beside a dead validator.

## What became of it

The argument on first starts and the two stale pages are corrected. The tests of a mirror's status and of its harmed packs have their checks back. The other findings stand, above all that random histories skip the clock's trial.
