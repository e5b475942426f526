# Testing admission by key, the HSM, and stated speeds

The tester wrote none of the three. The promises were T28 and T29, rule Y7, [the HSM's page](../../docs/hsm.md), and that a lying carrier costs one hedge.
All figures are from debug builds on one machine with a load average of 150 to 250 from other work, and are single runs.

## What broke

**A slow HSM stopped all payments at ports with TLS.** Each stream to a carrier is a new connection, each connection needed its own signature, and a gateway opens a dozen at once.
The policy gives a silent stream up after 1.5 s and opens another. So the device worked through a queue in which every request was abandoned just before its answer. The slow HSM and the locked ports had only been tested apart.

| validators | a signature | before | with one signature for all that wait |
| --- | --- | --- | --- |
| 16 | 0.2 s | Nothing was paid in the 15 s after the carrier's death. | The longest wait after it was 1.7 s. |
| 16 | 0.5 s | not run | The first payment took 10 s, and so did one after the death. |
| 16 | 1 s | Nothing was paid in the first 20 s. | The first took 13 s, and the longest after the death 4.3 s. |
| 16 | 2 s | not run | The first took 12 s, and the longest after the death 16 s. |
| 4 and 7 | 1 s | Nothing was paid in 35 s. | A test has 7. |

One signature now covers the names of all waiting connections, so none waits for more than three. A proof is still good only for connections that the gateway itself has open.
The other option was a key in memory that the HSM signs with an expiry. Connections would then not feel the device at all. But an intruder could have it sign for all future periods, and admission would depend on clocks.
What remains is that the policy counts the device's time as a carrier's distance.

**An upgrade gave every payer the right to read.** A firm that an operator had taken off the list, or allowed only to submit, got in by its key with both rights, and the log of such a cluster is in the clear. The changelog said so, which is no protection.
In a cluster that was founded before protocol 5, a key now needs an entry. A mark in the node's folder would have been lost with that folder, and the founding charter cannot be.

**A blank batch lost the lane that was chosen for it.** The choice was dropped in the same step, so every batch of a device was placed as a hedge is: at whoever had served last, without regard to quotas, and never in another lane for comparison.
In the model, two hung carriers left a large firm with waits of 2.65 s even 5 s later. That is now 0.75 s, as with a key in a file. The tests of the chain now have a device, also in their random schedules.

**Two slow liars kept an account for good.** They stated the highest speed and ordered each batch 0.9 s late. The lane for a comparison was the cheapest other one, which was the second liar. The median wait stayed at 1.5 s, with no hedge. Lanes now take turns at that.

**Three smaller ones.** A signature that took over 5 s was thrown away, so a device that always did never paid. A writer whose device hung did not read the chain, and so did not learn what its standby had paid. A key kept its share of a port's connections after its last one had closed, until another key came.

## What is left

Two carriers that overstate their speed get more batches before they withhold them, and a large firm then waits 3.6 s in place of 1.9 to 2.4 s.
Believing nobody beyond the best third's rate, in place of twice that, ends this. But the model's largest firm then has a p99 of 2,455 ms in place of 2,060, and four times the repeats, so it was not taken.
A firm whose 13 near carriers are all 0.9 s late stays with them, since far lanes are not compared.

## What held

- Sixteen applications paid and cancelled at two gateways with HSMs, one of which had `--deadline`, and retried at either. Meanwhile the HSMs hung, failed, lied and restarted, gateways were killed and lost their folders, validators were killed, and a spare took over with a blank batch in the folder.
  Every answer was compared with the log. No key counted twice, no answer was false, and no file or answer held the PIN. Gateways were killed by SIGKILL, and no power was cut.
- A blank batch counted once across a change from four seats to five, and across a stop during the change back.
- A gateway whose HSM fails or hangs at its start reads at locked ports, and pays once the HSM is back.
- A proof opens no other connection, also with that one's name added to it. A dropped key stays out at a node that restarts alone.
- Compact receipts that retired keys had given another transaction, time or payer were refused by `verify` and by a gateway, after a true receipt of the same slot was confirmed.
- Carriers that state 1 byte a second attract nothing.
