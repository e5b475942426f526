# Mirrors

*This page describes commit babd862, which was never released.*

**Reads go to nodes that have fast links and no vote. The alternative, mailboxes, would have made every owner sort and serve its batches by recipient.**

## The problem

The customer's log grows at 300 Mbps, and the 43rd best downlink of its trace averages 245. So f + 1 validators never keep up, and all that waits for them falls behind
without end. An independent review ran 128 validators on that trace, with 40 topics. A payee at the best validator had a p99 of 41 s, and 56 s after two minutes, although
that validator was only 6 s behind. Meanwhile about a hundred members filled their links with a download that they could never finish.

## The options

Only mirrors were built. The figures for the others are arithmetic, for 128 validators, 225 batches a second and 40 firms.

| option | what it needs | what it costs |
| --- | --- | --- |
| **Mirrors.** Nodes outside the committee download the log, and a reader names the signers that it believes. | A few machines with 450 Mbps. | The log leaves the members' uplinks once for each mirror. A reader of a topic trusts its signers. |
| **Mailboxes.** An owner sorts each batch by recipient, and a firm downloads only its section, with a proof. | No fast reader, and no trusted signer. | An average owner's upload rises from 5.7 to 10.8 Mbps, and the busiest's from 72 to 117. An average firm downloads 16.4 Mbps for 7.5 of payments. A receipt for ten payments grows from 7 to 21 KB. |
| Share the lanes out among f + 1 signers for each. | Nothing new. | It moves the log 43 times: 101 Mbps of a mean link of 209, and 150 if the liars are silent. |
| Pool the links of each firm's validators. | Nothing new. | On the trace that falls short 37% of the time. |

Mailboxes are the better answer on trust, and we still did not choose them. Saving pays for them, with twice the upload on the thinnest links. They change the batch, the header, the envelope and every verifier.
A payment could have only one recipient. And liars could still hold up the proof that nothing is missing, by making every firm rebuild their lanes: over 1 GB for 42 liars, or a quarter of an hour at 10 Mbps.
Mirrors change no format and no rule of agreement, and with all of them gone the log is what it was.

## How a mirror is built

**It is the same process.** The orderer sits behind a trait, so a mirror gets a follower there and shares all the rest: the commit thread, retrieval, the stores, the client port, and the simulator.
A member that is about to join a committee needs the same: a peer that is known by its key, and that catches up.

**Its number is a validator's kind of number, from n on.** A type of its own would be safer, but the mesh and retrieval name peers in hundreds of places. Instead no verifier knows a mirror's key, and the
three places in retrieval that count words refuse a mirror's.

**The feed wraps the orderer.** Teaching the ledger about mirrors would have put a peer that is not among the f into tables that count to f + 1. In a wrapper, a mirror's message cannot get there.

**Blocks are pulled, within one budget.** Pushing each block would save a round trip. But any mirror could then subscribe to every validator, on the connection that carries votes. So acks are pushed, which are 100 bytes,
and the block is asked of the validator whose ack came first, which is as a rule the nearest.

**Mirrors share a barrier.** Handing a mirror's challenge to the lane as its nonce is the simplest. Then a liar chooses a header's nonce, and with one barrier at a time an honest mirror waits behind up to 63 others.
So a validator makes a tree of all mirrors' challenges and a leaf of its own. Both trees are filled up to a power of two, which makes them one tree, and no client had to change.

## Where we left the plan

- **Validators take only older batches from mirrors.** The plan was to take all from them. But a mirror has a new batch no sooner than a validator would, so waiting for it doubles the time to read, and a mirror that claims to have
  everything could delay every new batch. Those that keep up still use chunks. Those that are behind, which are the ones that fill everybody's uplinks, go to mirrors.
- **A mirror begins at slot 0.** The whole log has no gaps, and its tree needs every leaf. Beginning at a recent slot is not built, so a new mirror is of use only once it has caught up.

## A wrong guess

A block counted as new for a second after retrieval had first seen it. At a start that includes the block on the disk, and with it everything that was missed. In the simulator a restarted validator had then fetched all of 60 batches
from a member before it asked the mirror for one. The block from the disk no longer counts.

## What was measured

Only on one machine whose 32 cores were saturated by other work, so these show that it works, and not how fast.

`voters-7` has seven validators on three continents that only vote, and 2,000 payments a second. One validator miscodes and lies to mirrors, one mirror lies, and one is wiped.
In one run, with the network in user space:

| at the honest mirror | |
| --- | --- |
| saving, p99, for comparison | 1,511 ms |
| a verified read of the whole log, past 52 invalid batches, p99 | 2,175 ms |
| a payee that names this mirror as its signer, p99 | 2,511 ms |
| verified current reads | 186 of 192 answered, and none stale. The 192 include one at each of the six honest validators, which only vote and so refuse. |

A larger run had 16 validators, of which three lied, three mirrors, real gateways and links in the kernel. Every answer was right, past 1,817 invalid batches. But a validator that was wiped never finished restoring,
since its chunks of unclean batches waited for a release that could not come while nobody downloaded. [Restoring by chunks](../storage/restoring-by-chunks.md) has mended that. Nothing has been measured at 128.
