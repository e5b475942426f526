# A collapse at 128: four faults that looked like congestion

**The problem.** In `real-third-slow-128`, 43 links fall from 200 to 10 Mbps at once. After [the link had one estimate](../decisions/network/sharing-a-link.md)
and [leaders no longer fell in turn](../reviews/attacking-agreement.md), the p99 was still 16 s against a bound of 5. The thin members' transactions
took 7 s at the median for 20 s, though their links have room for their load.

## Wrong guesses

We took it for ordinary overload, and tried to make the thin lanes more modest. These are single runs of 42 s, with the drop after
12 s, on 32 machines with the model's links.

| change | p99, s | thin members' median 9 to 12 s after the drop, s |
| --- | ---: | ---: |
| none | 16.5 | 7.9 |
| offers get 70% of the estimate during a queue, hedge later, and a path's least delay is forgotten more slowly | 16.0 | 8.5 |
| the same with 50%, and slower trickles | 11.3 | 7.4 |

In the last, the gateways sent 94% of their load abroad and it was still late. So something else was filling the links.

Our small copy on one machine had not shown this, because its links fell by 10 times and not by 20. Once they were as full before
the drop, it did, and we could count the packets of each kind of connection.

## The faults

**1. The trickle became a flood.** A socket that holds a backlog is slowed to a share of the spare uplink. The share was reckoned
among the sockets that had lately been written to. Nothing is written to a full socket, so a few seconds after the drop there were
none, and *each* got the whole. Downloads offered 3 to 5 Mbps to a link of 2.5, and a fifth of all packets were lost for seven
seconds. Now every peer counts.

| with that mended | p99, s | the same median, s |
| --- | ---: | ---: |
| and nothing else | 5.8 | 1.9 |
| and the modest offers | 6.0 | 2.3 |
| and all of the second row above | 6.4 | 2.2 |

So all three guesses were dropped.

**2. An estimate that held itself down.** Four of six thin validators that we traced fell to 1 to 3 Mbps, and two stayed there after
their links had recovered. Messages that do not arrive count as a queue. But a request travels behind the downloads on its
connection, and those had been slowed because the estimate was low. Requests no longer count. The outside check found a
sister of this fault: chunks that a broken connection had lost were never reported, and so looked held up for ever.

**3. Liars could make a link look full.** Loss or late chunks on f + 1 paths counted as a queue, so f liars and one honest hiccup
were enough. In `false-reports-16` the thin validator's uplink was estimated at 1 of 20 Mbps for half the run. It now takes half
of all paths.

**4. A liar that never voted was counted on again and again.** Once its delay had been forgotten it looked better than a thin but
honest voter, and took its place. Over a tenth of all batches then waited for the hedge. A peer that has been overdue is now tried
*beside* a quorum until it votes. With 3 and 4 mended, the p99 of `false-reports-16` on 16 machines fell from 3.2 to 2.3 s.

## Two small ones

- A gateway gave a frozen home a grace of 3 s even when it was both silent and overtaken. Without it, the longest wait in
  `lost-home-16` fell from 7.0 to 6.1 s.
- On a busy machine every owner looked too slow to give its tiny batches whole, so readers fetched chunks that were mostly Merkle
  paths, and the machine became busier. The patience for an owner now grows with the bytes that it saves. The p99 of `crowd-128`
  on four machines of 8 cores fell from 5.8 to 4.0 s, and wasted download from 57 to 29%. That run had fault 2 mended as well.

**The lesson.** Three of the four were a measurement fed by the thing that it controls. None showed in a mean, and each was plain
in one validator's trace. [the results of that time](results-before-gateways.md) has the runs that followed.
