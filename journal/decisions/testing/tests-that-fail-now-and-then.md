# Tests that fail now and then

## The problem

A change lands only if all 3,150 tests pass at their one try. Twice a single test failed that had
always passed before, and both times it showed a race in the product. A test that fails once in a
hundred runs is invisible to its author, and thirty such tests fail every fourth run of the suite.

## How we looked

A loop ran every test that depends on real time, threads, sockets or processes, with 12 to 18 at
once, from a copy of the build in a mount and a network namespace of its own. The tests of the newest
code ran in further rounds. The machine had a load of 150 to 330 on 32 cores, which stretches every
window between two processes. Reading 2,500 lines of the newest tests for such windows found nothing
that the loop then confirmed, and missed all that it did find.

| build | tests run | failed |
| --- | --- | --- |
| 19e50f52, before any of the cures | 3,708 | 7 |
| with the first cures | 2,976 | 1 |
| 20 minutes of other changes later | 2,150 | 0 |
| 17 minutes later | 1,947 | 1 |

## What failed, and why

| test | how often | cause | cure |
| --- | --- | --- | --- |
| a gateway on a small disk never halts | 3 of 19 | product: no room was reserved for a key that had been taken | [below](#a-keys-room) |
| no submission waits for a checkpoint that cannot come | once | product: a port that had not yet heard that its peers only vote saved a transaction for a compact receipt, and then refused it | unheard validators count as ones that may only vote |
| each mirror has a machine of its own | once | the lab: it compared sums of receipts only where the log had no other transactions, and hedges leave stale copies everywhere | stale batches have a sum of their own |
| a hung validator costs a lone gateway no download | once | test: it hung validator 0, which the gateway need not use | it hangs the gateway's carrier |
| four whole runs of the lab | once each | their scenarios expect rates, and each had about a quarter of a core | each takes four places of the pool, near its end |
| a kept deadline shows in every interface | once | not traced: all four validators stood still for seconds at a load of about 280, and a current read gave up | none |

## A key's room

The folder took keys until only a twelfth of its budget was left, and that margin had to hold all
that came later. On a disk of 40 MB it is 3.5 MB. Half of it may go to merges, and 20,000 tiny
pending keys take 2.7 MB more once they are settled. The first guess was that this was all.

It was not. On a disk that is smaller than `--disk-mb`, the budget is the folder's bytes plus the free
room, and two things were in both terms: tables whose runs had not been written yet, and obsolete
runs that a merge had deleted but not yet reported.

A larger margin would only have moved the failure to a larger request. Now each key reserves its
entry in the journal and its part of a batch, a link and the index before it is taken. Old batches
are dropped for that first. If the room is held by pending keys or merges, the request waits, and
otherwise it is refused as by a full folder. Only files that are surely on the disk add to the budget.

`every_key_that_is_taken_has_its_room_whenever_it_is_settled_and_merges_run` plays random orders of
these steps on a disk in memory. It fails within two seconds if either half of the fix is taken out.

Two writes still rest on the margin alone. A standby reads one batch of another gateway past its
limit, and a cancellation stores the keys behind it in a list once more. Either can halt a folder of
a few dozen megabytes, which then says 503 and loses nothing.

## A seed that failed whenever histories shifted

`no_receipt_takes_over_two_and_a_half_seconds_at_a_handover` is deterministic, but failed on two of
three builds, with 5.8 s. The first guess was that pings lost across the epoch made peers count as
behind. The trace showed a stall before the charter was even proposed. Three honest validators had
been given false handover proofs by one liar, and ignored it. They could then not vouch for its
batch, which the leader had proposed early. The leader withdrew, and the next leader was that liar.

A false handover proof now bars only its sender's proofs and claims. The longest wait on seeds 0 to 4
was 5.8, 1.7, 2.6, 1.7 and 1.5 s, and is now at most 1.8 s on seeds 0 to 7. A liar can still spoil an
early tip and then fail as the next leader by other means, which stops saving for about 4 s.
