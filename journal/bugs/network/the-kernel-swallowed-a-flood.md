# The kernel took a flood far faster than the mesh read it

## How it showed

An independent test of liars, run by a model, flooded every honest validator with bytes that name another epoch. Those are no offence, so the liars kept their connections.
Every downlink was full for about 3 s, and readers waited 5 to 8 s. `scenarios/liars/stray-floods-16.toml` plays it.

## Cause

The mesh holds a peer to its rate by not reading it (M5). But it reads a burst of a few MB at full speed first, from which Linux concludes that the socket needs a large buffer.
That is up to 6 MB, and 32 MB on recent kernels. Each liar then fills two such buffers as fast as the victim's link carries bytes.

## Fix

The control and chunks sockets get a fixed buffer of half a second of their peer's rate, and at least 200 KB. No honest peer can use a larger window for long.
The window's clamp is set too, since it would otherwise stay at its size when the connection began.

Linux silently cuts the size to `net.core.rmem_max`, and never tunes that socket again. So the size is tried on another socket first, and a connection whose rate needs more is left as it was.
If a charter raises a rate beyond what can be set, the connection is made anew.

In one run of each version with kernel links, a victim's downlink of 200 Mbps carried 209, 184 and 148 Mbps in the flood's first full seconds before the fix, of which the mesh read only 115 in the first.
After the fix it carried 119 at most, and the mesh read all of that. The machine was saturated, so those runs say nothing of waits, and both missed the scenario's bounds.

## What it cost, and what is left

A burst on those connections now takes a round trip for each half second of its peer's rate, however large the window had grown. The bursts themselves remain: five liars of 16 can send 25 MB at once.
The bulk connection needs a large window for downloads, and is unchanged. Where `rmem_max` has its old default of 208 KB, only connections with a rate under 425 KB/s are limited.

## Test

`the_kernel_takes_little_more_of_a_flood_than_the_peers_rate_allows`, in `net/tests/mesh/budgets.rs`.
