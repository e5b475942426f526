# Pinning the payers

**A validator orders only once q validators have pinned its list of payers. That is one step more than the design had.**

## The problem

Blocks mark the signed batches that count, so they depend on the payers. The list is not in the cluster id, since an upgraded cluster gets it later. A validator with another list would
compute other blocks from the same decisions, store them, and sign them.

The design pinned the list once q hellos agreed, and counted a validator with another among the f. That still lets an honest validator sign a wrong block. Of four, A and B have one list, C another, and D lies.
D tells A the first, so A pins it. B's operator sees the warning and takes C's list, and B, C and D order under it. D passes a decision to A, which signs a block that nobody else has. With D's ack that is a receipt.

## The options

| option | why not |
| --- | --- |
| Drop the messages of peers with another list. | It is done, but a liar can claim any list and pass decisions on. |
| Stop while more than f peers differ. | A validator that is cut off from them does not know. |
| Pin the list at the first start, before any hello. | A typing mistake could never be corrected, and a cluster that is split two to two would be lost. |
| Name the list in every signed header. | It is safe with no pin at all, but adds bytes to every header for ever, for a risk that ends with the first charter. |
| **Pin on q hellos, and order on q pins.** | Chosen. It costs two small writes and a round trip, once in a validator's life. |

A test searches all states of three honest validators, a liar, and operators who swap lists whenever a start allows it. Two lists can be pinned, which is the story above, and two are never in force.

## What follows

- A pin that is not in force does not stop a start with another list, against the design, or the validator above could never be mended. It gives way once f + 1 peers have the other list in force.
- The empty list is never pinned. What makes that safe is in ordering: without payers, no signed batch gets a vote or enters a block. Otherwise a block would depend on whether a validator applied it before or after its restart.
- The pin is a file of its own, and not a safety record. Peers can teach it again, so its loss need not start a recovery.
- Making new connections at each step would have needed no new frame. It would have cost every pair two more rounds of handshakes, and shown as reconnects in a healthy cluster.
- The simulator does not run this, since it has no mesh.
