# The last checks of 0.3.0

The code was frozen at 36de9b5a. Three mends came after that: gateways that liars passed to and fro, a reader of a period that had ended, and gRPC responses that share frames. Nothing was run again to make a failure go away.

## Against 190bdfcc

That release's lab starts no gateways, and today's needs options that it lacks. So one outside load generator drove both, over gRPC: an open, evenly paced load of 250 random bytes each, with 40 uneven topics. Waits count from when a payment was due, and are rounded up to 10 ms.
[The figures](../docs/performance.md#against-190bdfcc) are of three runs each, in turn.

- **One gateway** had four cores and an ext4 disk, and four validators with ten times the default quota had the rest. The last 6 s of 12 count, so a rate over 250,000 is a backlog being cleared. At 50,000 a second the median fell from 190 to 60 ms. The p99 was 300, 330 and 300 ms before, and 110, 380 and 110 after.
- **Ten validators** each had a gateway and a payee, on 200 Mbps with the kernel's TCP. The last 15 s of 25 count.
- **`third-slow-16`** ran under each release's own lab, on modelled links. All six runs passed. Its longest stall has grown by 0.6 s, and we do not know why.

## What the test command found

- The gateway gave each gRPC response a frame of its own. A Rust client that was about 11,600 responses behind hung up, since its HTTP/2 library limits unread tiny frames. One run on a busy machine showed that. Responses that are ready together now share a frame.
- The verifier builds 58 crates, where 56 were allowed, because statements have dates. We raised that limit to 60.
