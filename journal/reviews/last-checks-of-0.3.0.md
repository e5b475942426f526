# The last checks of 0.3.0

The code was frozen at 36de9b5a. Three mends came after that: gateways that liars passed to and fro, a reader of a period that had ended, and gRPC responses that share frames. Nothing was run again to make a failure go away.

## Against 190bdfcc

That release's lab starts no gateways, and today's needs options that it lacks. So one outside load generator drove both, over gRPC: an open, evenly paced load of 250 random bytes each, with 40 uneven topics. Waits count from when a payment was due, and are rounded up to 10 ms.
The figures, which `docs/performance.md` has at c7995528, are of three runs each, in turn.

- **One gateway** had four cores and an ext4 disk, and four validators with ten times the default quota had the rest. The last 6 s of 12 count, so a rate over 250,000 is a backlog being cleared. At 50,000 a second the median fell from 190 to 60 ms. The p99 was 300, 330 and 300 ms before, and 110, 380 and 110 after.
- **Ten validators** each had a gateway and a payee, on 200 Mbps with the kernel's TCP. The last 15 s of 25 count.
- **`third-slow-16`** ran under each release's own lab, on modelled links. All six runs passed. Its longest stall has grown by 0.6 s, and we do not know why.

## What the test command found

- The gateway gave each gRPC response a frame of its own. A Rust client that was about 11,600 responses behind hung up, since its HTTP/2 library limits unread tiny frames. One run on a busy machine showed that. Responses that are ready together now share a frame.
- The verifier builds 58 crates, where 56 were allowed, because statements have dates. We raised that limit to 60.

## The promise check

It ran on ff993a7f, which has all three mends, with seed 1269014006: **89 promises held, 2 broke, and 1 was untested.** In `ordeal-7c` a new disk voted after 15 s, but was restored only after 108 s, where G10 and N5 are given 90. No answer was wrong.
The machine's load was 300 to 400, because we ran the seeds and scenarios beside it. That fits the known issue about restoring without processors. `mixed`, `lies-7` and the three ordeals with seven validators ran out of time, so their final logs were not judged.

## Seeds, fuzzing and the soak

These ran on 36de9b5a, or for fuzzing on a commit with the same product code.

- Of 100,000 new plain seeds, 95,000 passed. The other 5,000 were one batch, which ended at the failure of 728925496.
- Eight other families passed 1,000 seeds each. With `--resizes`, 728871583, 728871786 and 728871976 failed.
- Replays show all four to be faults of the simulator. Its check missed a decision that only a liar had shown, it dealt a founder's key twice, and a newcomer had to wait for its leaver's machine. **They still fail,** since the mends on the branch `simulator-mends` came too late to be reviewed.
- All 18 fuzz targets ran for 180 s each, and found nothing.
- `faults/soak-7` passed: 30 minutes, 4,321,033 payments and 201 faults.

## Scenarios on one machine

There was time for 38 of 66, once each, on a machine that was mostly saturated. No promise broke, and 32 kept all their bounds, among them the four of `membership/`. Two of `speed/`, and all of `clients/`, `more/`, `ablation/` and `costs/`, have no verdict.

| missed | figure | bound |
| --- | --- | --- |
| `gateways/faults-16` | p99 after the faults: 2,655 ms | 2,000 |
| `gateways/overload-7` | 71,196 saved a second | 72,000 |
| `gateways/thin-link-16` | four bounds, such as the other firms' p99: 3,935 ms | 2,000 |
| `liars/floods-16` | p99 until readable: 8,383 ms | 5,000 |
| `mirrors/short-link-16` | p99: 1,927 ms, and a payee's 3,775 | 1,500 and 2,500 |
| `real/thin-payee-16` | a payee's p99: 7,615 ms | 5,000 |

On a quiet machine, `drop-32` passed three times, but its longest wait grew from 2.0 to 2.4 s at e7d9a5fb to 2.4 to 3.4 s. `lost-region-32` missed its 3 s once in three runs. Whether 128 validators fit one machine under load was not tried.
