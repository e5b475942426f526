# Leaving a collapsed lane

*This design is superseded. See [Choosing a carrier for each batch, and hedging a late one](choosing-and-hedging.md).*

**When a firm's link falls to 10 Mbps, its gateway stops signing, asks four near validators at once, and fills its link with batches as large as its turns call for. The drop at 128 then kept its bounds in three runs of three.**

## The problem

In [the drop at 128](../../measurements/the-drop-at-128.md), most of the 13 thin firms were level after 10 s, and two or three in each run were not. We had guessed at busy carriers. The records by the second showed four causes.

- **A batch was limited to 200 ms of the link, however rare the turns were.** At a carrier with a firm of its own, a turn came every 511 ms. By arithmetic that carries 40% of the link, which is just the load. One firm stayed at 2.4 s, and another near 4.
- **Mirrors went on pulling 2 to 7 Mbps from thin validators.** That was half of what their firms had for catching up. [Mirrors that lagged](../reading/mirrors-that-lagged.md#thin-sources) has the mend.
- **A gateway took the first validator that offered twice its load.** A thin neighbour does, until it has carried something. Leaving it again took 5 s.
- **The link stayed flooded for three seconds.** The estimate fell by a sixth each 50 ms, so it needed 0.7 s from 200 Mbps to 10. The gateway then waited for a second low advice. Each batch that it signed meanwhile put three times its size into sockets, from which nothing can be taken back.

## What each step gave

These are runs of `drop-128` cut to 45 s, with the drop at 20 s. The drop's first seconds weigh three times as much in them as in the whole scenario, so their p99 is far higher. Each row includes those above it.

| cluster | build | p99, ms | longest | worst thin firm from 10 s after the drop |
| --- | --- | --- | --- | --- |
| an earlier one, whole scenario | before | | 7,203 and 11,037 | 5,567 and 8,767 |
| first | batches sized by the turns, four probes at once, no signing meanwhile, and mirrors that spare thin links | 3,183 and 2,799 | 5,146 and 5,581 | 1,599 and 1,455 |
| first, in turn with those | the estimate falls at once when delay and loss come together | 2,335 and 2,687 | 5,167 and 4,760 | 1,559 and 1,575 |
| second | spare batches, and BBR restarted eight times on a young connection | 2,751 | 5,428 | 1,399 |
| third | waiting for an ample offer, three restarts, paced bursts and the tighter clock | 3,215 | 6,392 | about 3,200 |
| third, whole scenario | the same | 1,495 | 4,851 | |

The four changes of the second row were not measured apart. The last two rows lack the records of one fast firm. In the 3,215, fast firms waited 2.5 s too, so ordering stalled for longer; in the whole run they waited 1.9 s.

## The whole scenario, and one more fault

| cluster | build | p99, ms | longest | worst thin firm | payee's p99 | gateways that moved more than once |
| --- | --- | --- | --- | --- | --- | --- |
| fourth | as above | 1,503 | 3,828 | 1,615 | 2,191 | not traced |
| | | 2,255 | **11,668** | **10,367** | **3,615** | not traced |
| | | 1,423 | 3,726 | 1,295 | 2,399 | 0 |
| | nothing is forwarded to thin leaders | 1,487 | 6,137 | 1,247 | 1,935 | 2 |
| | | 1,679 | **7,858** | **2,655** | 2,703 | 2 |
| fifth | offers are judged by the real load | 1,735 | 3,893 | 1,255 | 2,783 | 0 |
| | | 1,327 | 3,672 | 1,287 | 2,223 | 0 |
| | | 1,823 | 5,105 | 1,423 | 2,783 | 3 |

The 11.7 s were at one firm, whose machine lost half its processors to other tenants. In the traced runs on that cluster, every wait over 5 s was at a gateway that had first moved to a thin neighbour.
It had judged its load by the keys since its last batch, over at least 300 ms. If that batch was 110 ms old, four times the load looked like eleven. It now also goes by what it has been sending.
No first move of 39 went to a thin validator after that, against four of 39 before. The fifth cluster's worst machines were also much quieter, so it does not show that the 11.7 s are mended.

In the last run ordering stalled a second time, and two gateways then went from a good carrier to a thin one. We suspect races: a rival is chosen by distance alone, and a thin lane advises its untested 200 Mbps again as soon as it has one batch.

## What failed, or is not shown

**The quick fall first applied to every overflow.** An expected failure of the pacing model then passed, which looked like a mend. Over 300 seeds that story failed 77 times, against 51 before: the one seed had merely changed sides.
A saturated link with a shallow queue overflows in normal use. So the rule now needs an estimate of three times what is delivered, and 63 seeds fail, which is within the noise of 51.

**A second-best offer waited only 400 ms for a better one.** With two thirds of the packets lost, a connection often needs its first repeat, after 1 s. Two of thirteen gateways then took a thin neighbour, and lost 2 s. The wait is now the usual 2 s, and a constant is gone.

**BBR keeps the rate that it finds during the flood.** One gateway sent 130 KB/s for three seconds while its link was a third full. Restarting BBR every 400 ms kept the link full, but lost 2 to 5 Mbps in its queue for five seconds, and the waits were no shorter.
Three restarts, 700 ms apart, are a compromise that we did not measure by itself.

**Not built: a standing connection to a second carrier.** It would save the 0.15 to 0.8 s of connecting, but its packets are lost in the flood like any others.

## What is left

The best thin firms still wait about 3 s once. Noticing takes 0.8 s, and connecting 0.3. The old carrier's chunks then keep the link for 1.5 s, and a save takes the rest.
Closing the sockets for chunks would free the link sooner, but the lane's batches would then have to be offered again or voided.

`thin-link-16` had missed its bound after the links' return in two of three runs. It passed once with these changes, at 871 ms against 2,000. We did not find out which of them did that.
