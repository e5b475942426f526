# Mirrors that lagged

**A mirror took its own busy processors for a full link, and slowed its downloads below the rate of the log. It now ignores the first 150 ms of delay.**

## The problem

In nearly every run on many machines, one of three mirrors fell seconds behind for half a minute, with idle cores and a link of 2 Gbps. It was another mirror from run to run. [The first mirrors](mirrors.md) had the same fault, and nobody had found its cause.

One such mirror took 160 to 220 Mbps for seven seconds, where the log needed 430. Other tenants had 30 to 40% of its processors in just those seconds. Pacing takes a delay that all paths share for a queue on the own link (rule B2).
A machine that is not scheduled delays all paths alike. Above 15 ms the estimate falls to what was delivered, and it had then to earn its way back, since only up to 200 Mbps did it grow untested.
The uplink's estimate fell the same way, and that caps a download too, for the sake of TCP's acknowledgements.

## The options

| option | verdict |
| --- | --- |
| Take the time of arrival from the kernel | Not built. A virtual machine that is not scheduled has no running kernel either. |
| No pacing for mirrors | Not built. Credit also bounds what liars can send them. |
| **Ignore 150 ms of delay, and grow back to 1 Gbps untested** | Chosen. The 15 ms protect votes, and a mirror has none. Heavy loss still counts as a full link. |

In two runs of `drop-128` before, a mirror was over 300 slots behind in 36 and 56 of 110 seconds. In four runs of 45 s after, on another cluster, none was over 140 behind after the start, and that only as a stall ended.
The pacing of the first mirrors was the same, so this probably was their fault too. We did not run them again.

The price is a longer queue on a mirror's link when that is really full. So a mirror should not share a thin link with a validator, which it could not follow the log over anyway.

## Thin sources

A mirror chose its sources by their delay. A thin validator paces its uploads, and so answers a few requests as promptly as any. It gave 2 to 7 of its 10 Mbps, which its firm needed for payments.
A mirror now counts a validator as 0.6 s further away if that has named a link below a fifth of the median one. Thin validators then gave 0.1 to 0.2 Mbps. By its word a liar can only be asked less, and f of them cannot move the median beyond honest figures.
A penalty was chosen over a rank, because slow liars would otherwise always come before honest thin validators.

## Ordered batches go first

A mirror asked for unordered batches before ordered ones, out of the same budget. Once that was short, one slot waited 4.7 s while 1,200 later ones arrived. The order is now the other way round. That was not measured by itself.

## What is left

The machines that we borrowed receive through a tunnel. One took at most 1.25 Gbps of plain TCP with nothing else to do, and as mirrors they took 550 to 950 Mbps. The weakest lagged even at 150,000 payments a second, which two of three signers hide.
At 300,000 a mirror receives about 860 Mbps, two of three fell behind, and so did the payee. That was [only partly the machines' fault](mirrors-at-the-peak.md).
