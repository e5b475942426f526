# One pool of tests

## The problem

`.ci/run` took 27 minutes on 32 cores, and did not say where they went. Its steps ran in turn, and the first that failed hid the rest.
The 38 test programs also ran in turn, in three passes, and each waited for its slowest test. Some of those wait for minutes
and use no processor, while others use all cores. Tests embedded pages of the manual, so editing a page recompiled them.

## What it costs

These times are from a machine of 32 cores that other builds kept busy: during the tests its load average was 108, with a peak of 147.
So read the processor times, and take the waits only as relative.

| step | processor time |
| --- | ---: |
| the 2,772 tests | 12,800 s |
| building the workspace and its tests, without the dependencies | 3,050 s |
| `checks/light`, from nothing | 670 s |
| clippy, from nothing | about 700 s |
| building cargo-deny | 470 s |
| `cargo check` of `fuzz/`, from nothing | 460 s |
| rustdoc, after clippy | 130 s |
| the short check of the promises | 70 s |

That is 9.6 minutes of 32 cores, before the tests' dependencies are built. So scheduling has little more to give, and a further gain
must come from cheaper tests or less code. The pool took 641 s on that busy machine. For most of the time its seeds ran under `nice` and
got little of it, and they were given the usual priority for the last minute or two.

## The choices

| question | options | choice |
| --- | --- | --- |
| Seeds use all cores. | Reserve every place in the pool for each, or run them under `nice`. | `nice`, six at a time. A reservation would leave cores idle while one test plays its last seed, and again while clusters wait. The hundred histories with handovers used about one core for minutes. The cost is that seeds starve beside another user's builds. |
| Three tests of the lab measure real time. | Run them alone first, or alone last. | Last, when the lints have ended too. They take 20 s. |
| Some tests need root. | A second pass, or a runner that picks them by name. | The runner `checks/as-root`, so that there is one pool. |
| Nextest cannot run doctests. | A test that starts `cargo test --doc`, or a command beside the pool. | The command. A cargo inside a test inherits other variables, and might rebuild programs that running tests use. |
| `three_hundred_more_histories` takes five minutes on one core. | Leave it to the mutants, or start it first. | Start it first. No other test plays its seeds. |
| The inner loop wants 20 seeds. | A variable that shortens the existing tests, or tests of their own. | Their own. The existing tests assert that no fault is rare, and a variable would have to switch those assertions off. |
| CI builds from nothing. | Incremental, or not. | Not. The build took 3,050 s in place of about 3,590 s, which is the sum of a build that failed in one test program and its repeat. Sixty seeds took 39.9 to 42.8 s in place of 42.2 to 43.7 s, in three alternating runs. |

The dev profile is unchanged. Lowering its `opt-level` was not measured: running the tests costs four times as much as building them.

## What tests shared

Only one `static` mattered, the lab's lock `CORES`. The others are caches, counters within one cluster, or already mixed with the process id.
The real danger was in rules for ports that held only while one test program ran at a time. We found these by reading, and saw none of them fail:

- The lab listened on all addresses at a port from 17,000 to 17,800, and the node's tests use 17,400 and 17,500 on addresses of their own.
- The Python tests claimed blocks from 10,000 to 30,000, and the lab took ports in that range without a claim.
- The store's test asked the kernel for a free port, released it, and had moto listen there seconds later.

All three now claim a block, as the cluster's tests always did. In the one whole run, no test failed because of the pool or the load.

## Wrong guesses

- **The longest tests would be seeds and clusters.** The store's `cue` tests and the simulator's `delays` take up to three minutes each on one core. They started
  last in the first run. With them the quick profile took 2,870 s of processor time, and without the tests of a minute or more it takes 1,780 s.
- **`checks/light` could share the lints' profile, which does not optimise.** Its test had not ended after more than a minute, so it has a profile of its own.
- **The design review counted no circle of imports in `api` and `core`.** The test finds one in each.
- **Adding to `PATH` twice is harmless.** PyO3 looks for Python there, so each change compiled the Python package again.

## Whole runs from a fresh clone

On 32 cores, with protocol 5 and 2,979 tests, `.ci/run` took 805 s: 295 s to build, and 509 s for the pool. A whole check of the promises shared the machine for the first nine minutes. On a machine with ten times too much work it took 1,280 s. It had taken 1,609 s alone.
The build has 6,200 s of processor time and the tests 13,300 s, so 32 cores cannot do it in less than about 610 s.
