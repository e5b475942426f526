# Two carriers that boasted held most of a large firm's batches

**Who found it.** A test of the gateway's policy, written by a model. It was an expected failure.

**How it showed.** Two carriers stated the highest speed, and later claimed certificates for batches that they withheld. Payments waited over 4 s, and still did 5 s later.

**The cause.** A carrier is believed up to twice the best third. That made the two cheaper than the margin within which lanes take turns, and halved their rest. So few batches were in other lanes, where they could have overtaken the withheld ones.

**The fix.** For turns, no lane counts as quicker than the best third, neither in its rest nor in the margin. Each half alone missed the bound. The longest wait is 2.05 s, as with carriers that do not boast.

**What it cost.** An honest quick lane also gets no more turns than a good one, while no backlog waits. The model's p99s moved by under 30 ms for many firms. [The decision](../../decisions/gateway/batches-sized-by-their-lanes.md) has the option that cost more.

**The test.** `any_fault_of_two_carriers_that_boast_costs_a_large_firm_one_hedge`.
