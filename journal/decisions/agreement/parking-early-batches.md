# Parking early batches

## The problem

A signed batch counts only on top of its predecessor. One that was ordered first was stale, and so were all that had been signed after it. A gateway therefore had to send all its batches through one lane, and
one account that offered 70,000 payments a second among 20 validators got 44,500 saved while the machine was two thirds idle.

Rule X21 lets a block keep such a batch in a list, and give it its slot when the predecessor has counted. Every header still gets exactly one slot, so marks, receipts and both verifiers are unchanged.

Parking gains nothing by itself, since a gateway with one carrier sends in order. It is what lets a gateway choose a carrier for each batch. Its cost was not timed. By arithmetic, a block grows by about 5 bytes for each account,
by 55 for each batch that is parked after it, and by one more copy of each header that it parks.

## Where the list is kept

| option | cost | verdict |
| --- | --- | --- |
| Whole headers in every block | About 340 bytes for each parked batch in each block, for ever. One lying payer adds 21 KB to every block. | No header is ever missing, but blocks grow several times under load. |
| A durable record beside the blocks, and the removed entries in each block | Least | A fast-forward, a mirror and the chunk store each need the list of an arbitrary block, and would have to replay it. |
| Entries in every block, and each header in the block that parks it | 55 bytes, or 3.5 KB for one lying payer | **Chosen.** |

With the list in every block, "the lane's tip has passed it, and it is not listed" is true from some block on and stays so. That one test, `FullBlock::has_settled`, replaces the tip in every binary search.
A fence needs no second stored number either: a validator is done once its head lists nothing from before the last block that could use its lost votes. A missing header comes by the existing `WantHeaders`.

The heights are under `tips_root`, and not in the table of accounts, whose stored form and proofs thus stay as they were. A handover carries only that table. So each account's first batch in an epoch must come in order, which can cost one round of stale slots.

## Deadlines

Instances overlap. So block B may be voted for before a stall, while its parent A is decided an hour later by an asynchronous view. If A parked a batch and B released it, a payment that first reached a validator an hour late would meet its deadline by B's time.

| option | fault |
| --- | --- |
| Call B unchecked. | That expires or postpones everybody's deadlines in B. A lying payer can release one batch in each of many blocks. |
| Keep the batch parked for W more blocks. | A batch whose turn has come would wait for blocks that an idle log does not make. |
| Park nothing in unchecked blocks. | Gateways would lose their lanes just when leaders fail, and always with `leader_views = 0`. |
| Evict the whole list when a checked block follows an unchecked one. | **Chosen.** It costs one more sending of what was parked, and harms no other payment. |

The first draft let X4 judge an evicted batch, as it does every other. But heights play no part in X4. A payer could sign a true extension with a false height, have it parked in A, and have it count when B evicts it. So an evicted batch is stale whatever it extends.

## The room

The design had 32 heights, and n × 24 MB for all accounts. At 20 batches a second, 32 heights last 1.6 s, which is less than a slow save and one hedge. So there are 64 heights and n × 48 MB, of which one account has at most 128 MB.
With 41 accounts among 128 validators, each has 49 batches and 128 MB, which is 3.5 s of 100,000 payments a second.

The default quotas needed no change. Among 128 validators, a client may bring 12 MB and 48,000 transactions a second to each lane, so a dozen lanes take almost four times that load. A stream may now have 128 batches unanswered, since parked ones hold their places.

The largest control message grew from 0.57 to 1.7 MB among 16 validators, and from 0.95 to 2.2 MB among 128. The old bound had also counted a header as 192 bytes, while a signed one with its mark can have twice that.

## What the simulator found

`run --parking` has payers that scatter and lie. Its first 200 seeds found two faults that reading had not.

**A lying payer put off a restoration for ten minutes** (seed 7). A wiped validator waits until all that was parked at its fence has a slot. That was at most 128 blocks, and a block took 4.5 s.
Evicting at every fence would have let a lying validator switch parking off. So a batch now also leaves the list after two beats.

**Small chunk stores halted the log for good** (seed 47). The design says that the least chunk store must grow by the rooms over k. That is up to 144 MB, and it cannot shrink with `unordered_bytes`, since quotas are not agreed. Every validator with a store of 16 or 64 MB would have refused to start.
The first guess was that a full validator need only ask for empty batches until the list had expired. But each lane already waited behind a batch with bytes, so neither an empty batch nor a tick could be ordered, and nothing expired.
Leaders could propose empty cuts, but nothing makes a leader with room do so. Now a full validator that has had no block for 3 s opens a generation, which needs no room, and seals only empty batches. A lying payer can thus still stall small stores, which is a known issue. The default store holds all rooms.

After both mends, 499 of 500 seeds from 1,000,000 on passed with the gateway that had one carrier. In seed 1,000,331 that gateway stayed with a liar for three minutes. That was not traced further, since its policy has been deleted.
With the gateway that hedges, all 600 seeds that were run have passed: the first 200, and the rest from 2,000,000 on. The first 200 parked 23,085 batches, across 162 wipes, 840 fences, 57 fast-forwards and 211 power cuts, and charters evicted 2,713.

## What the tests catch

With the chunk store's old test for a void batch, 3 of the first 20 seeds fail with "has dropped its chunk", as does a story. If a restoration ignores the list, 2 of those seeds and another story fail.

One test of real processes waited in vain for a lying carrier to mark a stale batch. That liar had made its stale slots by reordering, which now only parks. It now orders the early batch twice.
