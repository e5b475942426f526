# Checking protocol 5 from outside

Protocol 5 makes promises about real time, and the judge of `checks/promises` had only a record in seconds since its start.
Its side of the new formats was written from docs/internals/protocol.md, and every hash agreed with the product's at the first run.

## What a client can prove about time

| promise | options | choice |
| --- | --- | --- |
| A block's time follows from its headers (T3). | Recompute it, as with the minutes. That fails, since no port serves a cut's timestamp or the blocks without slots. | An unchecked block that follows its parent directly is recomputed. Any other must be at least its parent's time and its headers' timestamps, and the next two rows bound it. |
| It is at most 0.5 s ahead. | Compare only the times that reads show. Or compare every slot that any answer names with the moment of that answer. | Both. A read comes late, and so would hide most of an error. |
| It is never before the sender's clock. | Trust the header's timestamp. Or use the client's own first sending. | The first sending, since the header is the product's word. |
| A checked block is at most 2 s old. | With right clocks the row above is stronger, so this would never be tried. | A gateway whose clock is an hour late pays with deadlines. Only the validators then keep its payments from counting late. |

Each of these has a forgery. Moving the record's clock by one second must break G16, whichever way it is moved.

## Verdicts in the lab

A gRPC answer gives no position for a payment that is late, and one stall makes hundreds of thousands late.

- Fetching and verifying each receipt would measure the lab instead of the log. That was argued and not tried.
- So the application adds up the keys that were called late, and the raw reader adds up the keys that have expired. The sums must agree. Receipts are fetched for one late payment of each second, after the load.
- A saved payment needs no new check. Its deadline and verdict go into the sum that `saved_stays` compares already.

On a machine with five times more runnable threads than cores, 7 validators took 208,830 payments with deadlines of 3 s. Of those, 129,511 were called late, and exactly those had expired in the log.
It also held 41,219 copies that did not count. So a starved cluster spends about a sixth of its log on payments that are signed again.

## What it found

The answer for a key that c7995528 had saved gained a `time` after the cut-over, which broke "one folder repeats its answer byte for byte" (P3). Such keys now get none.

## Wrong guesses

- A cluster on loopback believes every clock, so cases with wrong clocks would have moved the log's time by years. They set `doubt_on_loopback`.
- `clock confirm` was first run with the true clock beside a validator with a shifted one, and was rightly refused. The command vouches for the clock that it reads.
- After a handover, the check sent plain bytes to any validator and demanded a receipt. One that doubts its clock refuses those (T4), so it now picks one whose clock is right.
- `Timestamp::at` never gives "none", so the lab first took a missing deadline for one of 1 ms. Its own `saved_stays` failed on that.
