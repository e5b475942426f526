# Compact receipts against batch receipts

*[Page receipts](page-receipts.md) have since replaced batch receipts.*

**Both stay, and the validator picks for each batch.** Batch receipts are what lets saving go on
while nobody can download the log: with compact ones alone, a cluster on 50 Mbps links saved a
quarter of its load.

## The problem

A compact receipt needs f + 1 validators that have downloaded and checked the batch. The
[baseline](../../measurements/baseline.md) had only those, so its clients waited for reading. A batch receipt needs
only order acks, but the client must fetch the other clients' transactions to run `check`.

## Measured

The same build with `receipts = "batch"` or `"compact"` in every load (`"quickest"` for batch on
`swinging-16`), one run each, shortened to 35 s, or 70 s for `swinging-16`, and counted from second
10. Sixteen validators on four 8-core virtual machines, disks in memory, links shaped in user space,
in the optimised dev profile.

| scenario | | batch | compact |
| --- | --- | ---: | ---: |
| `steady-16`: everybody keeps up | saved tx/s | 49,979 | 49,834 |
| | p50, p99 in ms | 771, 1,011 | 955, 1,231 |
| | a validator's cores | 0.54 | 0.56 |
| `slower-than-the-log-16`: nobody does | saved tx/s | 60,023 | 15,584 |
| | p99 in ms | 1,735 | 27,647 and rising |
| `swinging-16`: some do, some of the time | saved tx/s | 101,016 | 75,321 |
| | p99 in ms | 2,703 | over 1% unsaved at the end |
| | worst remote pinned client, p99 in ms | 4,255 | over 1% unsaved at the end |

Compact receipts cost only 0.2 s on a good day. They stay because they are 4 KB to keep, need no
erasure code to verify, and are all that a crowd can be given.

`tidelog submit --lines` saved a million transactions of 250 bytes, with batch receipts from up to
four validators, for 2.2 to 2.9 CPU-seconds in three runs: an eighth of a core at 50,000 tx/s.

## The crowd

Every client in a batch needs all of it, so fifty small clients would cost fifty copies. A validator
cannot see which clients share its uplink, so its list of clients says so, and a client can say so of
itself. Those share a ration of one copy of the lane, and the rest get compact receipts.
In `scenarios/clients/remote-crowd-16.toml`, 800 remote clients beside 50,000 tx/s had a p99 of
1,359 ms, and the main load 1,095 ms against 1,011 without them.

**What this does not solve:** a remote crowd while nobody keeps up with the log. Those beyond the
ration then wait for readers. Sealing small clients into small batches of their own would help up to
a few dozen of them, at the price of a round of the lane. It was not built.

## Wrong guesses

- **Earning the ration when a batch is sealed,** up to a cap of 8 MB. A lane at 30,000 tx/s seals
  more than that before the first receipt is due.
- **Judging the compact receipt's delay by the validator's own lag.** A fast validator has none, and
  the (f + 1)-th fastest may be far behind. Now the compact receipt gets only a head start.

With both in place, one remote pinned client of `swinging-16` waited 18 s, and two had no receipt
6 s after the load ended. With both changed, the worst p99 was 3.9 to 5.5 s in three runs. They were
changed together, so it is not known which mattered more.
