# Late readers of a topic never catch up (open)

## How it showed
Under 50,000 payments a second, sixteen readers that started late, each with a topic of its own, fell further and further behind, while one
that was never late kept up.

## Cause
A validator keeps the topic indexes of its newest 64 MB. For older slots it reads and hashes whole batches again for each reader, on one thread
that they all share.

## Fix
None yet. More threads would only move the limit, and take the disk from the writes that saving waits for. It takes an index on the disk, so that a
reader costs about its own payments. Until then, late readers can be spread over validators, or read the whole log until they have caught up.

## Test
`a_late_reader_of_a_hundredth_of_the_log_costs_the_validator_little_more_than_that` in the node's tests, which is expected to fail.
