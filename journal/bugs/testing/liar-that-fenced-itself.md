# No test got 500 bad batches a second into the log

## How it showed
Checking must not be the bottleneck at 500 inconsistent batches a second. The liar of the simulator and the lab offered that many, but far fewer were ordered. So a scenario that was
written for [a real bottleneck](../reading/large-proof-read-again.md) could pass with that bug in place.
An independent review found it.

## Cause
The default quota allows 100 a second at most. With that lifted, the liar got in its own way. It takes over its lane in a new generation, so the first block with one of its batches fences it (L10). That spoilt the
certificates of its later batches, which had its own vote. So it started over, in another generation, without end. Of 700 a second, about 250 ended as invalid slots.

## Fix
After such a start, the liar waits for the fence before it goes on. Now all 700 are ordered, and 611 a second are invalid. The others are mended.

## Test
`five_hundred_bad_batches_a_second_are_judged_in_time_and_cheaply_even_after_a_large_one` in the simulator. It asserts the rate that each honest validator has judged invalid, that none lags by a second, and how
much each reads from its disk. That is 3 KB for each invalid batch. With the old check of the kept proof put back, it is 2.3 MB, and the test fails.

With real processes, a liar's round trips to its voters hold the rate down. On 32 cores, in three runs each, after batches of 8 MB: one liar of 4 got 157 to 172 invalid batches a second in, three of 10 got 382 to 405,
and five of 16 got 187 to 444. Reading lagged by 0.3 s at most. With the old check put back, it lagged by 11 to 13 s at 4 validators. **No real run has reached 500 invalid ones.**
