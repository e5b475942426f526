# Testing idle links

*This design is superseded. See [Lanes at the speed of the link](lanes-at-the-speed-of-the-link.md).*

**An idle validator times a burst of padding to its neighbours every 3 s. That costs 1% of its link, and tells gateways where there is room.**

## The problem

Only a full link shows its rate. So every idle validator advised 200 Mbps, and a gateway chose among them by lot. In one trace a hub's gateway was offered links of 23, 74, 99 and 161 Mbps, which all looked alike.
It took the first, moved twice more, and was up to 3 s late for nine seconds. That alone broke the bound on the worst firm. [Leaving crowded lanes early](crowded-lanes.md) made such moves more frequent, and so gained little by itself.

## The options

| option | verdict |
| --- | --- |
| The operator states the rate. | Not built. Links swing tenfold. |
| The gateway times an upload to each candidate. | Not built. Its own uplink is mostly the crowded one. |
| Padding as a download of the lowest rank, judged by the mesh. | Not built, although [we had favoured it](../../measurements/peaks-at-128.md). Stamps come every 256 ms at this size, so the link would have to stay full for half a second. |
| Pad the pings to everybody, and compare their delays. | Not built. It loads thin and distant peers, and a difference of two noisy delays errs both ways. |
| **Pad a dozen neighbours, and divide the echoed bytes by the time.** | Chosen. Near TCP needs no time to gather speed, and every delay errs on the low side. |

The result is the best of those quotients over the echoes, so slow neighbours do not spoil it. Each has a nonce of its own behind its padding. A third of liars can thus lower it by a third, and cannot raise it.
Padding travels with the chunks and within their limits, so it lets a liar send no more than before. The echo is a message of its own, because a chunk may wait 20 ms for a shared sync before it is read.

**A wrong guess** was that shared machines are too noisy for a short train. These are all tests after the first 8 s of one run of `firms-128`, on 131 machines of which other tenants took up to a quarter.

| the true link, Mbps | tests | 5th percentile of the results | median | 95th |
| --- | --- | --- | --- | --- |
| 20 to 40 | 347 | 15 | 31 | 44 |
| 40 to 80 | 1,043 | 38 | 59 | 81 |
| 80 to 130 | 979 | 70 | 97 | 130 |
| 130 to 200 | 916 | 111 | 153 | 198 |
| over 400 | 554 | 165 | 255 | 299 |

The mesh lets a burst leave at 240 Mbps at most, so faster links look alike.

**Another wrong guess.** At 700,000 payments a second, one test in twenty seemed to show a link of 30 Mbps as 287 or more. We blamed the round trip that is taken off the time, since chunks can lengthen it, and now take the shortest ever seen.
The next run had the same outliers. They were tests after the load had ended, when the lab has lifted the links' limits. Without those, the 95th percentile for such links was 44 before the change and 36 after.

[Crowded lanes](crowded-lanes.md#what-each-part-gains) has what the tests gain.

## Limits

- A validator with fewer than six peers within 50 ms makes no test, and advises as before.
- Our regions have round trips of a few milliseconds. With 20 or 30, TCP's slow start would cap the result near 100 Mbps, by arithmetic.
- All f liars may be neighbours. A test can at most double the trust, so liars that get over half of the padding can lower it step by step to 20 Mbps.
- On a saturated machine the results are low. None can lower the trust in a link below 20 Mbps, at which a leader would be deposed.
