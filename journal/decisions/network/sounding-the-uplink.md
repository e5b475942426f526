# Sounding the uplink

**While a validator sends briskly, near peers echo a stamp every 8 ms. So the mesh sees its uplink's queue within a burst, and corrects its estimate before the queue overflows.**

## The problem

We joined the votes on each batch of `iso-128` with its owner's link, in one run of 017d4a04 on 203 machines. These are the 9,827 batches from 15 s on, and the ms that a certificate took beyond the owner's round trip to a quorum.

| what the owner's uplink dropped in that second | batches | median | p90 | p99 |
| --- | --- | --- | --- | --- |
| nothing | 7,382 | 151 | 190 | 277 |
| up to 10 Mbps | 1,497 | 174 to 196 | 244 to 493 | 515 to 923 |
| more | 948 | 453 | 838 | 1,455 |

So a slow certificate was nearly always an overflow of the owner's own queue. A lost end of a chunk costs two or three round trips, and a block waits for the slowest batch in it.
Stolen processors, rested connections and growing batches explained little. Links of 50 to 80 Mbps stated 1.8 times their speed at the median.

The regular stamps show a queue after about 0.6 s at this size, and only if it lasts. A burst takes 50 to 200 ms, and the queue holds 50. [The votes on a burst](pacing-bursts.md) need three bursts and half a second more,
see nothing once the queue is full from the start, and may not lower an estimate whose link downloads keep 70% busy.

## The options

| option | verdict |
| --- | --- |
| Keep downloads to 70% of a lane's link | Not built. The estimate would still be wrong after each swing, and shards need those links. |
| Judge each burst by its votes alone | Not built. The news comes after the burst, and slow start looks the same. |
| [Padding that tests idle links](testing-idle-links.md) | Not built again. It says nothing of a link in use, where most losses were. |
| The kernel's round trips on near sockets | Not built. They are smoothed, include delayed acknowledgements and the way back, and end at a proxy. |
| A heartbeat behind each chunk, so that TCP notices a lost end sooner | Not built. It saves one of the three round trips. |
| **Echoes from near peers, checked by all** (B6) | Chosen. |

Near peers alone may all lie, so each fall is checked by one echo from every seat. Releases that do not know the two flags ignore them, and a validator among those behaves as before.

## In the model

`net/tests/pacing/soundings.rs` has 24 validators on four continents, and a lane with a batch every 250 ms behind a queue of 50 ms. Its connections have no congestion control.

| story | without | with |
| --- | --- | --- |
| A link of 100 Mbps: packets dropped in 12 s, and the range of the estimate | 8,307; 36 to 263 Mbps | none; within 75 to 135 |
| A link of 800 Mbps: the least estimate from the third second on | 242 Mbps | over 640 |
| Downloads fill a link that swings between 115 and 190 Mbps: packets dropped in 15 s | 5,247 | under 300 |

## On 203 machines

These are `iso-128` cut to 50 s, one run each, from 15 s on. The second run had a first version of the soundings, and three changes to the gateway's own work. Other tenants took 4% of the median machine in the first run, and 11% in the second.

| | without | with |
| --- | --- | --- |
| what the median uplink dropped, Mbps | 2.65 | 0.32 |
| batches in a second with drops at their owner | 25% | 5% |
| speed that lanes on 120 to 200 Mbps stated, over the true one: p10, median, p90 | 0.82, 1.09, 1.41 | 0.71, 0.91, 1.09 |
| first offer until half of the machines have voted, median and p99 in ms | 258, 725 | 249, 422 |
| first offer until half have the block | 936, 2,515 | 782, 1,408 |
| until saved | 1,240, 3,072 | 1,088, 2,528 |

The seats did not confirm 5% of the falls. A third run had the finished soundings, [a quicker estimate of the downlink](../../bugs/network/a-fallen-downlink-was-noticed-late.md), and changes to leaders and shards.
It lost 3% to other tenants and kept all bounds: the median uplink dropped 0.16 Mbps, a block came after 743 and 1,200 ms, and a payment was saved after 1,016 and 1,512.

**Soundings do nothing for a firm whose link falls to 10 Mbps.** Its batch leaves in 14 ms, and the queue has gone before its news arrives, so nobody could confirm it. The gateway stops using that lane after three batches anyway.
Their 1.2 MB then take the link for about 2 s. Slowing those sockets was not built: each has only one to three packets, which TCP repeats whatever its limit is. Only closing them would free the link.

**Not built: a larger share of a downlink for chunks (D3).** Voters on 80 to 110 Mbps bore all 60 Mbps of chunks with drops in 3% of the seconds, but get them only while they believe in 174.
From 6 to 15 s after a cold start many knew better, and a block then took 150 to 300 ms longer than later on.

## Wrong guesses

- **Three clear echoes show room.** The start of every burst is clear, so a link of 800 Mbps was taken for 1,470. Growth now needs 40 ms of brisk sending.
- **The validator never sends faster than its estimate.** Chunks leave at 1.2 times that, on top of downloads. Assuming otherwise put the estimate at half of the link.
- **A queue that the regular stamps see confirms a fall.** Lying neighbours caused pauses, the pauses a backlog, and the backlog a true queue. They held 200 Mbps at 40. The seats must now find half the queue that was claimed.
- **Quick growth is always safe.** A queue of 10 ms overflows before it shows. So a link that is used up grows quickly only 3 s after its last lasting queue.
- **Two further changes to the slow estimate** were tried on 20 seeds, and left out. Letting it rise during a queue only to the last second's mean left a queue of 10 ms unfilled with every seed.
  A floor of 70% of that mean took the failures on a lossy link from six to two, and those of lying readers from two to four.

## What it costs, and what is left

- An owner and a neighbour exchange up to 125 more packets a second while the link is busy, and each fall costs two packets for each seat.
- The news of a queue waits in that queue. So the first burst on a link that has a fifth of its estimate still overflows, and an idle link that nothing has tested still states 200 Mbps.
- A validator with fewer than two seats within 50 ms gains nothing.
- If all its neighbours lie, they can take an estimate to a quarter for half a second in every 16, and can exaggerate a true fall twofold.
