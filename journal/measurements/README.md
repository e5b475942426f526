# Measurements

Each figure is of the commit and the machine that its page names. [Performance](../../docs/performance.md) has the current ones, and [where the time goes](../where-the-time-goes.md) follows the main job phase by phase.

| page | in short |
| --- | --- |
| [A collapse at 128: four faults that looked like congestion](a-collapse-at-128.md) | What looked like overload was four faults, three of them measurements fed by what they control. The p99 fell from 16 s to 3 to 5. |
| [A payment's microseconds at a gateway](a-payments-microseconds.md) | A sealed payment takes a gateway 10.6 µs, of which the formats require about 4. HTTP brings 45,000 a second. |
| [Against the baseline](against-the-baseline.md) | Run in turn on one machine: nine times the throughput with slow links, and a third of the latency, for more processor. |
| [The baseline for 0.2](baseline-0.2.md) | With gateways behind real links, all seven scenarios fail as a review said. Most of the time is lost to failover. |
| [The baseline](baseline.md) | The plain design, measured before any tuning: safe, and too slow in every scenario. |
| [The processor's costs against their floors](costs-against-their-floors.md) | A gateway passes 250,000 a second, and retrieval wakes less often. What still lies between four costs and their floors. |
| [Processor time in the main job, and at each interface](costs-in-the-main-job.md) | At 128 validators, signatures alone cost a voter 121 ms a second and a gateway 3.6 µs a payment. Receipts of one block share the check of its acks. |
| [What the bug fixes cost](costs-of-the-bug-fixes.md) | Superseded: what about 200 fixes cost between 77a5a8b and 190bdfcc. |
| [Each feedback loop, switched off](each-loop-switched-off.md) | What each feedback loop gained by itself, mostly on kernel links, and the one loop that did harm. |
| [What a payment costs a gateway](gateway-speed.md) | A payment takes 5.6 µs over gRPC and 92 µs over HTTP, and the chain's one thread is the limit. Half of the delay at 128 validators was one firm's backlog. |
| [Peaks at 128](peaks-at-128.md) | Why high loads were slow before idle validators knew their links. |
| [Results from before the lab had real gateways](results-before-gateways.md) | Superseded: all runs up to 190bdfcc, with the client library in place of gateways. |
| [Spreading and sealing, against 0.3.0](spreading-and-sealing-against-0.3.0.md) | On a good day payers waited as long as under c7995528, for 19% more processor time. In the drop, the new code missed three bounds. |
| [The drop at 128, traced](the-drop-at-128.md) | Traces from 131 machines: thin leaders and gateways that left too late caused the waits, and not the voters' queues. |
| [The release against earlier ones](the-release-against-earlier-ones.md) | The change to shards is within the spread at 32 validators. The runs against 0.3.0 lost about half of their processors to the host, and say little. Against the first version the p50 is 24% lower, with longer stalls and 38% more processor time. |
| [What the gateway's fixes after 0.4.0 cost](the-gateways-fixes-after-0.4.0.md) | About 5% of the rate of small payments over gRPC, and nothing else that three runs can show. |
| [Payments that were unsaved at the end of an overloaded run](unsaved-at-the-end-of-an-overload.md) | Two more runs of an overloaded scenario, to see whether its unsaved payments meant a gateway that hangs. |
| [What the fixes of 0.3.0 cost](what-the-fixes-of-0.3.0-cost.md) | A witness in a folder added about 3 ms to a payment on loopback. A witness in a bucket of 50 ms made it fifteen times as long. |
