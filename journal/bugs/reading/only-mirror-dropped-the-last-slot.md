# A gateway stopped reading when its only mirror had dropped the last slot read

**Found by** an independent test of the check for forks. It was a known issue.

## How it showed

A gateway read at one mirror alone. That was wiped, and started with a later `--from`. Every read then got 503 until the gateway was restarted.

## The cause

Before a new request goes beyond the furthest slot that it has read, a gateway has that slot proven again, in order to notice a fork. The mirror could never do that.

## The options

| option | verdict |
| --- | --- |
| Prove the slot from the mirror's later ones. | That takes the blocks in between, which the mirror lacks too. |
| Ask the validators. | `--via` promises to contact nobody else, and locked ports would refuse. |
| Go on refusing. | The only remedy was a restart, which forgets the slot and checks nothing. |
| **Give that slot up, and warn.** | Chosen. Every page is still verified. |

## The fix

The slot is given up if no validator may be asked, no mirror proves it, and the one that serves the read says that it begins later. While a validator is only unreachable, the gateway still waits. A log that has become shorter still counts as a fork.

## What it costs

After a fork, which takes more than f faulty validators, such a gateway does not notice it if its mirror begins, or claims to begin, behind that slot.

## The test

`a_gateway_reads_on_at_its_only_mirror_after_that_has_dropped_the_last_slot_read`.
