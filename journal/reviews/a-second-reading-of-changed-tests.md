# A second reading of the tests that changed after 017d4a04

**Seven tests or groups of tests had become weaker: six are mended, and the seventh is mended in part and shows two known issues. Two promises remain weaker.**

This is an independent reading, by a model that wrote none of the changes. It covers the commits from 017d4a04 to 984d1bc4, and "Make the tests of clocks, views and runbooks as strict as they were", which answered it. Nothing was built or run for it. Paths are below `crates/`, unless they begin with `checks/` or `docs/`.

| file | what changed | verdict |
| --- | --- | --- |
| `sim/src/world/host_state.rs`, and in `sim/tests/stories/time/`: `stalls.rs`, `gateways.rs`, `outages.rs`, `wrong_clocks.rs` | A validator now keeps its count of the time across `kill`, as the product does. Four tests moved to `cut_power` for that reason. These did not: `a_full_lane_and_a_late_clock_…`, the two that use `resume_beside_a_late_clock`, `a_gateway_soon_leaves_…`, `restarts_after_a_day_off_…`, `a_single_validator_that_comes_back_…` and `two_clocks_that_have_leapt_alike_…`. | **Was weaker.** The model is right, but their validators started with the true count, and so no longer met a start without one. Three of them guard against backdating. Each now plays `cut_power` too, and two then fail, which are expected failures: a booted validator believes a clock far ahead, and right clocks refuse entries after a boot of all. **Still weaker:** after a power cut, the three tests of backdating allow any number of refusals, also on calm links. Demand none there, or at most the present number. |
| `sim/tests/stories/time/wrong_clocks.rs`, and G16 and N62 | `validators_that_start_with_clocks_far_ahead_pause_…` now plays restarts within one boot. In `a_founder_without_a_block_and_one_confirmation_…` the founder no longer doubts. N62 needs no operator after an outage. | **A weaker promise, beside a stronger one.** The old test was right: three machines that booted a year ahead moved no time, and now they move it for good. No test can have both. It is a known issue, whose expected failure boots all four. |
| `docs/gateway.md`, and N27 | One stream may take a gateway to 800 MB if the log stands still or it pays at hundreds of Mbps, where the bound was 400 MB. A stream holds 500,000 outcomes, where it held 250,000. | **A weaker promise,** as the price of speed. The checks keep their 400 and 700 MB, and none has the 800. The former defaults would restore it. |
| `sim/tests/stories/time/outages.rs` | Four tests gave way to `every_outage.rs`. Two had demanded the pause that was the bug, and two had demanded a save within 10 s. | **Was weaker in one case.** The new test has far more outages, but only skips their time. Nothing demanded a save within 10 s after the survivors have *run* for an hour without a quorum. `f_plus_one_validators_that_stayed_up_…` is back, with both kinds of stop. |
| `cli/tests/cluster/wrong_clocks.rs` | The long outage's test has a new name and its former steps. A kill was added to it, failed 4 of 20 runs at a later read, and was moved to `a_confirmation_outlasts_a_kill`. | **Was weaker than the form that failed,** since the new test stopped before that read. It has the read again. The failure was never traced, so it may return under load. |
| `protocol/tests/protocol/doubted_clocks.rs`, the founders | `neither_a_late_first_block_…` first gets two answers to pings, and one more block. A founder no longer doubts a leap for 30 s. | **Was weaker.** `a_founder_doubts_its_clock_once_a_block_shows_…` and `…_but_still_judges_it_later` passed only because no peer answered. Both now also demand the doubt once the peers name the true time. |
| `sim/tests/stories/delays.rs` | `owners_that_take_turns_…` allowed view 2 since 2138f597, and then only after a lying leader. Its seed, load and bounds on time are the same. | **Was weaker than at fb3491b7,** which allowed no view 2. The file is now that of fb3491b7 again. |
| `checks/promises/harness/world.py`, `settle` | It trusted `lag_ms`, which now counts from when a node learns of a slot. | **Was weaker:** for 3 s after a pause or a cut, any backlog passed for caught up. Each node that downloads must now have the slots that any had when the wait began. |
| `cli/tests/cluster/harness.rs` | Each test's folder has the mode 0700, below which a secret's file may have any mode. | **Was weaker:** the runbooks' tests passed even if the manual made a file that is now refused. Those that begin with `installing::machine` now have an open folder. The others keep a closed one. |
| `net/tests/pacing/`, `a_mirror_fills_its_downlink_again_…` | The test is the same. It failed after the soundings, and `seatless.rs` was changed. | As strict, but it shows little: by its author's figures, neighbouring timings give 0.52 to 0.98, against its bound of 0.85. |
| `sim/src/witness.rs`, `sim/src/world/ordering.rs` | The checker of recoveries judges a message when it is made, and has lost the pause of 6c49073d. | As strict as at fb3491b7, but for messages that were made before the recovery, which it was wrong to forbid. It is stricter while there is no horizon. |
| `cli/tests/cluster/upgrade/cut_over.rs` | `start_moved` lends no proof. It demands the refusal, and has a peer supply the proof. | As strict as at fb3491b7. A separate test keeps the case in which a validator fetches the proof and votes in one run. |
| `protocol/tests/protocol/doubted_clocks.rs`, the rest, `beats.rs`, `harness/solo.rs` | The tests of the 30 minutes and of a suspension went with their rules. A block vouches within a minute. One test first confirms its clock. | As strict, for the new rules. |
| `sim/tests/stories/time/`, the other changed tests | Those of suspended machines, of two fast clocks and of clocks that are set right after 5 s demand a save in place of a pause. | As strict: the simulator still fails on any false time. The cases that must pause still do. |
| `checks/promises/scenarios/times.py` | `long-outage` keeps all its steps, and adds a boot. | Stricter. |
| `protocol/tests/protocol/leaders.rs` | After a withdrawal the view change goes to all, and the test looks for the certificate that shows that view 1 was left. | As strict, for the new rule. |
| `sim/tests/stories/overload.rs`, `old_disks.rs`, `time/wrong_clocks.rs`, `chain/tests/chain/carriers.rs`, `gateway/tests/reads/refutations.rs`, `cli/tests/cluster/gateway/changing_parties.rs`, `cli/tests/cluster/export/` | Expected failures became plain tests, with the same bounds and seeds. Several assert more. | Stricter. |
| `net/tests/pacing/other_seeds.rs` | Five expected failures with one seed each became three, and a plain test, with seeds 1 to 23. | As strict: those include the old seeds, and the two that were merged played one story. |
| `gateway/tests/folder/repeats.rs`, `cli/tests/cluster/gateway/retention.rs` | An expected failure for a reused key became a test on real processes, and a narrower expected failure. | The old test was wrong, since a folder cannot know of the second use. The new ones are stricter. |
| `cli/tests/cluster/gateway/audit_log.rs` | An expected failure that wanted fewer lines became a test that other applications go on. | The old test was wrong, since every attempt must have its lines. The new one is skipped where mounts are refused, which leaves the unit tests of `audit/room.rs`. |
| `cli/tests/cluster/credentials.rs` | An expected failure for one reader of secrets became a test of nine. | Stricter. |
| `cli/tests/cluster/export/alterations.rs` | Two mends replace a trigger where they dropped it, and each drop is a case of its own. | Stricter. |
| `cli/tests/cluster/export/mod.rs` | The export now fires deferred triggers before its commit, so the test defers its sleep a second time. | As strict: kills still fall into the commit. |
| `cli/tests/cluster/gateway/openapi.rs` | It exempts the new field `tail`, and no longer an answer that was never given. | As strict. Other tests have the field. |
| `chain/tests/chain/retention.rs`, `traps.rs`, `copy.rs` | Three counts name `IN_DOUBT`, which has the former value of `WINDOW`. That is now 64. | As strict, with a new test for over 32 unanswered batches. |
| `chain/tests/chain/schedules.rs`, `chain/src/policy/model/world.rs`, `gateway/tests/folder/index.rs` | A fourth variant, a limit on parking in the model, and one more assertion. | Stricter. |
| `protocol/src/policy/retrieval/dealing_tests.rs`, `fetches.rs`, `gateway/src/audit/room.rs`, `sim/src/lies/mirroring.rs`, `sim/src/world/leavers.rs`, `net/tests/pacing/` | Models and a lie follow new messages and signatures. | As strict. No lying mirror sends the new request `Abridged`. |
| `checks/promises/`, `lab/src/`, `node/tests/node/port/` | Secrets are written with the mode 0600. | As strict. No scenario of the lab has changed. |
| `docs/guarantees.md`, G10, G14 and G18 | Fewer exceptions. | Stronger. |
