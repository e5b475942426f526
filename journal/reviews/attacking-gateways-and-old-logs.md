# Attacking gateways and old logs

An independent review tried what had been built and never shown: [the gateway's faster path](../measurements/gateway-speed.md), [its applications](../decisions/gateway/applications-of-a-gateway.md), takeovers among liars,
mirrors on the logs of earlier releases, and nodes with different wire versions. It found no second payment, false answer or loss. All runs were on one busy machine.

## How many takeovers liars cost

We expected a standby to need at most two. In `stories/standbys.rs`, f neighbouring validators replay, reorder, withhold and forge batches and shorten lists, and most gateways have one of them as their home.
These are 600 seeds with 4, 7 and 10 validators:

| takeovers to become the writer | none after that | one more | two more |
| --- | ---: | ---: | ---: |
| one | 367 | 157 | 8 |
| two | 50 | 15 | 3 |

So the bound holds for becoming the writer, and was wrong for the total in 26 seeds. A writer also takes over to pack its batches afresh, when a carrier has held back more than four or calls one too large (X8).

| option | verdict |
| --- | --- |
| Believe "too large" only from f + 1 validators | Not built. After one false advice, a gateway would upload the batch to 43 of 128, and withholding would still cost a takeover. |
| Pack afresh only once, and resend after that | Not built. The second liar would then cost a turn for each held batch, where a takeover costs one save. |
| **State the true bound** | Chosen. The test demands at most two to become the writer, and at most one more for each carrier that is left. |

## Failing disks under a gateway

Four gRPC streams and three HTTP clients paid and retried. Two streams were in order, and two sent one payment in each request. About once a second, something failed: `strace` made syncs, writes, reads or truncations fail or lag,
the disk was filled, the gateway got SIGHUP or SIGKILL, one of two racing exporters was killed, or PostgreSQL crashed with commits unwritten.

Six runs had 698,000 keys and 250 halts of the folder. In five, every answer matched the log. The sixth had two keys more in the log than were answered. Its HTTP clients could stop with a key pending, and the three runs
after that was mended in the script had none. In all six no key counted twice, and the table had each payment once. With syncs of 2.5 s, the gateway went on paying, and did not blame its validator.

Such runs cannot show that an answer waits for its sync, since the log mends whatever the folder loses. So `power-hung-syncs` now hangs each kind of sync, and looks at what gets out. With the wait taken out of `driver/rounds.rs`, it
reports both early batches and early answers.

Eight credentials were tried at each call that needs a right, over shared connections, and after reloads that took a right away or met an empty, missing or contradictory file. None got a right that it was not given, and an open stream paid nothing once its right was gone.

## Old logs

The first archives of earlier releases had no miscoded batch and nothing archived. [The new ones](../../crates/cli/tests/releases/README.md) have both. A mirror reads every slot of them after the upgrade, after each disk was emptied in turn,
and after all founders were replaced and destroyed. A new mirror whose cluster file names only founders that have all left says just that it hears too few validators, and does not name `charter update` as the remedy.

In one of the first 40 runs the mirror never became ready, and its log was not kept. It listened on all addresses, at a port that the lab's gateways use, which is our guess at the cause: over 250 starts in namespaces of their own all worked.
In 6 of 32 later runs a new disk was not restored within 120 s, while processes of higher priority kept the load near 400 on 32 cores.
A second review timed 32 such restores at a load of about 200, and each took 2.5 to 5.2 s. So the 120 s only turn a hang into a failure, and they stay. That review did not reproduce the timeouts.

Every enrolled node listens for peers on all addresses, so all tests with a newcomer could meet the same clash. The harness now claims its ports from 19,000 to 24,000, apart from those of the lab and of the node's tests, and probes them on all addresses.

## A test that first missed its aim

The first version of the test at 10 Mbps lowered the quota to 2,000 payments a second. It passed, but no batch was ever too large, since the thin link keeps batches small. It now lowers the quota to 5 first.

Then 10 of 56 runs timed out. Their logs show the lane at its quota, which fits L7: a batch that was certified earlier is charged to the new rate, and takes minutes of it. The owner's recovery stood still for as long.
That is [a known issue](../../KNOWN-ISSUES.md).

The next version waited for the takeover or for the owner's warning, and missed its aim again. An owner with a new disk counts the recent blocks against the new quota, so it always warns after a second.
In 7 of 7 runs the test went on before any takeover. It now waits until the gateway has taken over or holds no batch, and meanwhile restarts each other validator that warns, since the debt is kept only in memory.
Then it raises the quota to 2,000, and demands that every key ends. The takeover came within 4 s in each of over 90 runs. A random pause before the stall, added for the trial, provoked the debt in 7 of 53.

| mend of the stall | verdict |
| --- | --- |
| Cap a lane's debt | Not built. A liar could then exceed its rates with large batches. |
| Charge a batch at the rates under which it was certified | Not built. Neither a header nor a certificate names them. |
| Hold an opening only to the rate of batches | Not tried. It should let the owner vote sooner, but its lane would still stand still, and it changes L7. |

The simulator shows the stall with 1,000 transactions and a new rate of 5 a second. A second story shows that it ends once they are paid for, after 200 s.
