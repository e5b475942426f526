# Where bytes and time go

**The problem.** An independent review of 0.1 found that on real links half of the download was thrown away, and that
each validator made about 30 connections a second. No report of ours showed either. They also called a promise held
when no current read had been answered, and the README quoted windows that left out the worst seconds. The next changes
are meant to cut waste and latency, so the instrument must not be one that they can satisfy by accident.

**The rule** is that a total is measured outside the validator, by the link or by the clients. Validators and clients
count the parts, and the report shows what is left over. Counting too little then enlarges the rest and improves nothing.

**Useful download.** Three definitions were weighed on paper:

1. *Bytes of answers that were accepted.* A surplus chunk is accepted too, so hedging would look free.
2. *Bytes added to the log.* That includes the validator's own batches and chunks, which it never downloaded. At n = 16
   it would hide a waste of about a fifth.
3. *The bytes from peers from which a batch was rebuilt, counted when that batch joins the log,* and never more than its
   length. All else on the bulk connections is waste, Merkle paths included.

We chose the third. Its price is that bytes prove useful later than they arrive. The first plot of downlinks showed
useful download of 300 Mbps on a link of 200, in the seconds when a long-awaited slot let many others into the log. So
plots over time show the download as one part, and only the whole load is split.

**Clients' bytes** are counted at the clients' sockets. The port's own count cannot serve: it includes readers and
gateways in the same building, and misses a member's gateways when they go to another validator over the member's link.

**Stages** are timed in the client port, from the orderer's events, so the protocol has no new clock and one new event.
All five are observed when the receipt leaves. Observing each as it ends would be more timely, but the five would then
describe different transactions and not add up. For the same reason the report gives means.

**Reconnects** are counted by the validator for each peer and channel, and the lab excuses one for each that a kill or a
pause forced. Ignoring all that falls near a kill would have been simpler, and blind to a storm after a restart.

**An untested promise** is `null` in `report.json`. The string `"untested"` would be true to Python, JavaScript and jq.

**Do the parts add up?** One run each, on a machine whose cores were saturated by other work, so these say nothing about
speed. The two with kernel links are shortened from `scenarios/real`. Figures are for the mean validator.

| | 7 validators, modelled links | `lossy-16`, 30 s | `third-slow-shallow-16`, 40 s |
| --- | --- | --- | --- |
| uplink, and its rest, Mbps | 24.7, 1.57 | 64.0, 1.11 | 56.5, 2.48 |
| downlink, and its rest, Mbps | 21.4, 1.52 | 63.6, 5.19 | 55.8, 2.99 |
| bulk sent, and received, Mbps | 13.4, 13.3 | 42.2, 37.8 | 38.5, 37.5 |
| wasted share of the download | 5% | 45% | 9% |
| useful download over bytes read, first 30 s | | 0.82 | 0.81 |
| mean time until saved, and its rest, ms | 926, 6 | 1,947, 318 | 23,426, 18,384 |

At n = 16, useful download should be 0.79 of what is read if every batch is rebuilt with the own chunk, and 0.95 if none
is. In the last run the cluster was overloaded, and transactions spent most of their time outside any validator.
With idle cores, `crowd-16` at a quarter of its load dropped no connection. Both rests were then 2.21 Mbps, of 35.3 up
and 33.8 down, and the rest of the time was 7 ms of 1,067.

**A wrong guess.** We expected both rests to be about the same, as headers are. Under loss the uplink's was only 1.7%,
which is less than its headers. Validators count bytes when the kernel takes them, and in that run they sent 4.4 Mbps
more on bulk connections than any of them received, while making up to 155 connections each. What dies with a dropped
connection is in the sender's part and not in the receiver's waste. The wasted share is therefore a lower bound
whenever `reconnects` is high.
