# Mutants

An independent review of 0.1 broke ten safety rules by hand, and the seeds noticed two. Hand-made
mutations test only the rules that somebody thought of, so cargo-mutants was run over all that verifies or
guards: 1,830 mutants. [testing.md](../../../docs/internals/testing.md#mutants) has the score.

**What it found** was no bug, but rules that nothing guarded. Each of these passed the protocol's own
tests, every story and 300 seeds:

- Commit certificates that were *all* too thin released the coin share. One thin one among true ones was tested.
- A false view change among more than q could make a validator enter a view with a false certificate.
- A batch was vouched for although its parent only claimed to be an opening.
- An owner let go of bytes that a second unordered batch still needed.
- A backfilled block with another hash was taken.
- The counter did not leap after a recovery, and an answer to an earlier incarnation counted.

In `core`, 90 of 320 survived the crate's own tests: fences, sets of validators and the coin's winner were
tested only through whole clusters. The client's audit had no test without four real validators, and now has a
scripted one.

**Build once.** cargo-mutants copies a tree without its times, so each job would build every dependency
again. The script copies one finished build with `cp -a`, and runs each job in place.

**The tests are the cost, and not the build.** That was the wrong guess. With optimised dependencies, the
workspace at `opt-level = 1` and no debug information, a mutant of `protocol` rebuilt it, the node and the simulator
in about 6 s of one core. But a survivor runs every test, which takes two to three minutes. So the quickest
tests go first, and the first failure ends the run. New tests went into `protocol` itself, where all run in a
second. Of the 1,110 mutants that the last whole run caught, only 14 needed a story and 3 a seed.

**Survivors are run, and not excluded.** cargo-mutants can skip a mutant by its name, but a function often has
several of one name, of which only one is harmless. The script counts them against a list instead, so a
second of that name fails the run.

## The whole runs

| part | against | mutants | do not compile | caught | of those, by a hang | survive | survived the first run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `core`: signatures, quorums, trees, blocks, receipts | its own tests | 392 | 72 | 315 | 2 | 5 | 90 |
| `client`: the audit of receipts and pages | its own tests | 112 | 15 | 91 | 7 | 6 | it had no such tests |
| `store`: which chunks may be evicted | its own tests | 54 | 1 | 50 | 8 | 3 | 18 |
| `protocol`: the rules, and the shapes of messages | its own tests, stories, 300 seeds | 1,272 | 106 | 1,122 | 2 | 44 | 174 |

The first runs were of `9915e9b`, and of `da24326` for `protocol`. The last whole run of `protocol` was of
the code of `5091700`. It left 56, and the 12 that got a test afterwards were run again alone, as were those
of a function that came later. No survivor showed a bug. Those that remain are equivalent, move a limit a
little, or cost only time or memory, but for two in code that only a build without the `validator` feature
has.
