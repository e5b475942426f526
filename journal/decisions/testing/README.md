# Testing

The model, the simulator, the lab and the check of the promises. [Testing](../../../docs/internals/testing.md) and [the lab](../../../docs/internals/lab.md) say how to run them.

## In force

**The suite**

- [All tests share one pool](one-pool-of-tests.md), and the longest start first. No test is retried, and [tests that fail now and then](tests-that-fail-now-and-then.md) are looked for on an overloaded machine.
- [Mutation testing](mutants.md) shows which rules no test guards. A known issue of speed [gets a test that is expected to fail](tests-of-the-slow-cases.md), where a model can show it.

**The model and the simulator**

- The model of agreement [sorts its runs view by view](model-check.md), which brings five views within reach.
- [The simulator](simulator.md) runs the real state machines and stores under a scheduler that cheats. It [holds each vote against the true time](checking-the-time.md).

**The lab**

- The lab [pays through real gateways](real-gateways-in-the-lab.md), and [checks millions of transactions by sums of hashes](checking-a-run.md).
- [A model of TCP shapes links without root](shaping-links.md), and [trunks carry those links between machines](trunks-between-machines.md). [A delay line](a-delay-line.md) gives the kernel's own packets distance and loss.
- [Totals come from outside a validator, and parts from inside](where-bytes-and-time-go.md), so that whatever is not counted shows. Runs on virtual machines [leave a minute between them](late-after-a-run.md), since links otherwise run late.

**The promises**

- [One check from outside](one-check-of-the-promises.md) tries every promise, and its judge shares no code with the product. It covers [mirrors that fail or lie](checking-mirrors.md), and [the time and deadlines of protocol 5](checking-protocol-5.md).

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

The lab's real gateways were brought back from this build.

- [Measuring through real gateways](measuring-through-gateways.md)

## Measurements and reviews

- [Results from before the lab had real gateways](../../measurements/results-before-gateways.md)
- [The first runs of each fuzz target](../../reviews/first-fuzzing-runs.md)
- [The last checks of 0.3.0](../../reviews/last-checks-of-0.3.0.md)
- [What became of the known issues of 190bdfcc](../../reviews/the-known-issues-of-190bdfcc.md)
- [The tests and promises of 190bdfcc that 0.3.0 replaced](../../reviews/replaced-tests-and-promises.md)

## Bugs

[The bugs of this area](../../bugs/testing/README.md) have a page each.
