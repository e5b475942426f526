# The payer's key in an HSM

**The problem.** The machine that writes the chain is pure, and signed each batch as it made it. A call to an HSM can take milliseconds, or never return.

**The options.**

| option | why not |
| --- | --- |
| Call the device from the machine | A hang stops the answers for settled keys too. |
| Sign in the task that streams a batch to its carrier | The policy would take a slow device for slow carriers, hedge, and penalise them all. |
| **The machine leaves the batch blank, and shows it to the policy once it is signed** | This was chosen. The chain hash omits the signature, so the batch is stored while the device signs, and a start signs a stored one again. |

No batch is made while one is blank, so keys gather behind a slow device, and no queue of signatures does. Proofs for new connections wait behind batches, since a node can bring those about.
While the device is out of order, a connection proves the view key instead, so reads go on. Such a connection ends once the device signs again, or the gateway would keep the lesser rights.

**Measured** with four validators on one machine, a debug build, data in memory, and a load average of 240 from other work at a lower priority. Each row has three runs. `cryptoki` calls `C_Sign` twice for a signature, first for its length, so 100 ms for each call are 200.

| key | median of 15 single payments, ms | 100,000 payments of 250 bytes by `submit --lines`, s |
| --- | --- | --- |
| in a file | 23, 23, 28 | 1.28, 1.12, 1.27 |
| in SoftHSM | 25, 24, 22 | 2.03, 2.10, 1.90 |
| in SoftHSM, with 200 ms a signature | 226, 224, 223 | 5.22, 5.16, 4.49 |

**A wrong guess** was that larger batches would make up for any device. A batch is no larger than its lane advises, so a slow device does limit the rate. Even SoftHSM costs over a third of it in a burst.
The likely cause is that sealing the next batch cannot overlap with signing the last. That was not traced, and allowing two blank batches was not tried.

**Traps.** A wrong PIN that is retried every second locks the token, so it is tried once for each version of its file. After a failure the module is finalised and started again, so that it looks for its tokens anew. The parser of the command line quotes what it refuses, so it never sees the URI as more than a path, and `pin-value=` counts as a secret in any argument.
