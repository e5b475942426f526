# Carrying emulated links between machines

**The problem.** The test machines' network is a tunnel that costs processor time for every packet,
and 128 validators exchange about 150,000 small messages a second. Their clocks agree only within tens of
milliseconds, which is more than the delay inside a region.

**The choice.** Two shapers share one TCP connection, the trunk. A packet's time of arrival is known as
soon as it enters its uplink, so the trunk can hold it until 20 ms before then and send it in a bundle.
Each bundle carries its sender's clock, and the least difference seen lately is the offset. With
`steady-16` on four machines of four cores, a machine sent 430 to 860 packets a second, of 29 to 40 KB
on average, and the tunnel's own process used 0.05 to 0.09 of a core.

**A failure, and a wrong guess.** With `swinging-16` on those machines, the report said that the links ran
late in nearly every second. The table has the worst lateness within each second on machine 0, over the
first 40 seconds. The validators are the same build in every row.

| trunk | median second | worst second |
| --- | --- | --- |
| first in, first out, with the system's BBR | 198 ms | 613 ms |
| earliest packet first, with Reno (two runs) | 181 and 259 ms | 573 and 625 ms |
| the same, and direct clients yield | 6 ms | 1,094 ms |

`ss` showed the trunks paced at about 400 Mbps, so I blamed BBR and votes stuck behind bulk. Changing both
made no difference. The clue was in the same output: the trunks brought machine 0 about twice what its
downlinks carried. The rest belonged to direct clients that had failed over to other machines. No link
limits them, and since they have no delay to wait out, their packets were always the most urgent.
Now they go only when no shaped packet is due within 40 ms.

The last row also stops counting the direct clients' own packets as late, so it does not say how much of
the gain is the priority. I did not find the cause of its one bad second; the next worst was 120 ms.

I had also expected that late packets were being dropped as if their queue were full. The model could do
that, and no longer does, but drops stayed at about 4 Mbps a node: they were the validators' own doing.

**What remains.** A direct client of another machine's validator waits up to 4 ms each way for a bundle,
and longer when the real network is full. The report does not show that wait apart from its latency.
