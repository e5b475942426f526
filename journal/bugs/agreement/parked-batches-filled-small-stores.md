# One payer's parked batches filled small chunk stores

No accepted store can be filled any more. Several lying payers can still hold up the lanes beside small stores, which is a known issue.

## Who found it
The simulator, when parking was built. An independent test of known bugs, run by a model, showed it on real processes.

## How it showed
Beside stores of 32 MB, one payer sent batches of 2 MB without their predecessor. Another got 18 to 20 payments through in 35 s, and 118 to 133 beside stores of 400 MB. Its longest waits were 11 to 18 s.

## Cause
A start checks that the store holds every lane's allowance. A parked batch leaves its lane's allowance, but its chunk cannot be evicted before it has a slot.

## Fix
A validator whose store cannot hold the accounts' rooms as well charges parked batches to their lanes' allowances (S2). So what a start checks is again all that the store can be made to keep.
That alone would let a payer stop the lanes in place of the stores. So such a carrier gives an account only half of what the others leave, and a quarter more for the batch whose turn it is. A store of the default size does neither.

With that, the same test saved 216 payments beside stores of 32 MB, and its longest wait was 0.2 s.

| option | verdict |
| --- | --- |
| Refuse a store that cannot hold the rooms. | It would leave no known issue. But no store under about 100 MB would start beside a payer, after an upgrade either. Nearly every test of eviction on real processes has one of 16 to 20 MB, and would need ten times the data. |
| Let the charter state the room, as [a review](../../reviews/attacking-parking.md#small-chunk-stores) advised. | It is the complete fix, and needs a new protocol and a cut-over. A cluster with small stores would first have to pass a charter that its release cannot read. |
| Let parked chunks exceed the budget. | It would end every stall, and the budget would no longer be hard. |
| Move parked chunks to the archive. | That is ordered by slots, and deletes nothing. |
| Charge the lanes at every validator. | Lying payers could then slow honest ones beside large stores too. |
| Never count the batch whose turn it is, since that cannot be parked. | It can. A batch that counts sets its account's height, also to a false, lower one. |

## What remains
A small store cannot have a room for each account. So m liars leave a lane 1 / 2^m of its allowance, or 1 / 4^m with false heights, and a batch that is larger waits until theirs have slots.
With an allowance under 8 MB one batch may be more than half of it, so one liar with false heights is enough. A carrier with a large store limits nobody, so its lane waits if over f voters have small ones.

## What it cost
Beside small stores, an account has half of a lane's allowance in flight in place of all. Several liars now need only one allowance of parked bytes to hold up a lane for up to 20 s, where they had to fill the stores to stall all lanes for 3 s and 128 blocks. Each poll of the orderer has a few more multiplications.

## Tests
`a_payer_that_parks_all_that_it_can_fills_no_accepted_store_and_delays_nobody`, `an_account_that_has_used_up_its_part_of_a_lane_gets_its_missing_batch_or_a_takeover_through`, and a test of the voter in `parking.rs`.
The story in which a payer filled the least store now has a store that no start accepts, and still shows that a clog clears.
