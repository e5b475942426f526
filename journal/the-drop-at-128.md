# The drop at 128, traced

## The question for many machines

Written before the run. With mirrors and signed batches, what do 128 validators on real TCP do when 43 links fall to 10 Mbps, and where does the time go on a good day?

One machine cannot answer that. It holds about 32 validators, and babd862 had a p99 of 2.5 s there against 15.5 s at 128. We also need a payee's wait at 128, which nothing smaller shows.
The smallest cluster that answers it has a machine for each validator and mirror, since the lab caps whole machines.

The second question, also written beforehand: what do quicker moves, a higher quota of batches and another order of offers each gain at 128? All three depend on n, and none shows at 32.
