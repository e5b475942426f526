# The reader carries its tail

## The problem

[The late check](late-check-of-a-client.md) lived in one process. A gateway that restarted, or a second one behind a balancer, [told nobody](../../bugs/reading/a-payee-kept-a-refuted-page.md). Liars can show the truth to everybody but the one gateway, so a second gateway can find nothing by itself ([the proof](../../../docs/internals/impossibilities.md#a-reader-that-keeps-only-its-slot)). Something must outlast the process, and reach the other gateway.

## The options

| option | why not |
| --- | --- |
| Store the claims in the gateway's folder. | A gateway that only reads has none, a balancer is not helped, and each page would wait for a sync. |
| Let a gateway look 64 blocks back before a request that it has no cursor for. | It finds only liars that go on lying to it, and every new read would pay for it. |
| Let gateways tell each other. | They do not know of each other, and the one that knows may be dead. |
| Give out a page only when all signers are heard. | One dead mirror would hold up every payee. |
| Put the attested roots in the page. | That is up to 64 of them in a URL, and a gateway that has fallen back to whole batches has none to compare. |
| Keep the export's digest of the opened payments. | Two gateways with different view keys, as in a rotation, would call each other misled. |
| **Put a digest of the unsettled slots' payments, as the log has them, in the page.** | Chosen. It is [the export's tail](../clients/the-exports-late-check.md), and both now share one `Seen` in the client. |

Reading the tail again also puts its claims under the new gateway's review. So the check goes on through any number of restarts beside liars that keep lying.

## Keeping it cheap

The first plan compared only with the request's own cursor. Behind a balancer that takes turns, and with one mirror down, each page would then have read 64 blocks again. A gateway now starts from whichever kept cursor has seen the tail's first slot, and so reads only what the other gateway has served meanwhile. What a cursor has seen may have been refuted since, so a difference counts only after a new read.

The export had bounded its tail by 65 pages. A new gateway reads a whole tail as one page, so that bound would have let the tail grow with each restart. Blocks are now counted by their times, which every reader finds the same. Blocks that share a time count as one, which only makes the tail longer.

## Who is told without a tail

A gateway used to spare reads that began beyond all that it had served. That took the application for its own, which it is not behind a balancer. It now tells every read behind a refuted slot, but for `from=latest` and for the request that only asks where the log ends.

The price is that an application which ignores `discarded` no longer recovers by reading on. And if two gateways have refuted different blocks, one `discarded` cannot satisfy both, so the application must keep to one until the other is restarted. Each of them has then convicted `agree` signers.

## What it cost

A Python loop read 100,000 sealed payments of 200 bytes over HTTP, in pages of 2,000, from three mirrors. These are three alternating runs of development builds on a machine with two to three times as much load as cores, and the new build was less optimised than the old. So they show only that no path has become much slower.

| reader | seconds | the gateways' processor time |
| --- | --- | --- |
| one gateway, before | 2.41, 2.46, 2.37 | 0.72, 1.04, 1.08 |
| one gateway, with tails | 2.39, 3.01, 2.41 | 0.81, 1.15, 1.18 |
| two in turn, sending no tail | 2.56, 3.95, 3.76 | 1.37, 1.75, 1.78 |
| two in turn, with tails | 3.35, 3.86, 4.38 | 1.72, 1.81, 1.75 |
| the same with a mirror down, sending no tail | 2.97, 3.35, 2.67 | 1.69, 1.62, 1.29 |
| the same with a mirror down, with tails | 3.18, 2.96, 2.15 | 1.68, 1.45, 1.27 |

Two gateways in turn each read ahead what the other then serves, so the comparison mostly needs no read of its own. A follower at the end of the log has nothing read ahead, and pays one more round trip for each change of gateway. That was not measured.
