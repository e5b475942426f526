# Cutting over to protocol 5

## The problem

Protocol 5 changes what a vote means. A release that could be rolled through a cluster of c7995528 would have to order under protocols 2 to 4 as well,
and so keep the minute's ticks, its gate and its known wrong answers for one more release. By the design's estimate that is 1,200 lines kept and 200 added.
We chose a cut-over: the old release orders one last charter, and the new one orders only from there. This page is about how that was made safe.

## Where a new node waits

A node of the new release can find itself in an old epoch because its operator switched too early, because it was down at the handover, or because its disk is empty. It cannot tell which.

| option | |
| --- | --- |
| Run the orderer without a seat, and fetch proofs over the mesh | The design's experiment did that. It needs wire version 6 beside 7, and it opens the stores, which writes. Each later change to the store would have to keep the old release able to read what an opening leaves. |
| Refuse to start | Right for the early operator, and wrong for the other two, who would need somebody to bring them a file. |
| **Wait before the stores are opened, and ask by calls** | A newcomer already waits at that very place. Calls have no wire version, so old and new peers both answer. It took one more role and one condition. |

So "the folder is unchanged" is no property of many conversions. Nothing that could convert has run. A test compares every byte. A paying gateway waits in the same way, before it opens its folder.

## Why `charter wait` writes the proof into the cluster file

We first meant it only to return. But its proof may come from one liar, which has gathered the honest validators' signatures and shown the result only to the waiting commands. All operators would then stop
their old validators, none of which has the proof, and the new ones sign nothing of the old epoch. The cluster would stand until q operators had switched back.
With the proof in its cluster file, each node that is switched can enter the epoch and serve the proof to others. It also saves a round of calls during the pause.

## What the charter may change

Nothing but the protocol and the retention of keys. All validators restart at once, and those that are late already use up the f faults, so a new seat that must restore its shares would be one too many.
The rule is checked again by `show`, `approve` and `submit`, since the drafter may lie.

The draft reads each account's retention from its chain, after a barrier, so that no validator can offer an older and lower one. If it cannot, it refuses and names the option.
To fall back on 24 hours would silently shorten an account that has promised 72.

## Folders of `dev`

A `dev` folder holds all keys, and its user will not keep an old binary. So `dev` signs the handover itself, on the highest block that any of its nodes has stored. H4 wants the last block to be W − 1 after the charter's,
but only so that no decided instance is discarded while validators run. No verifier checks it. With every validator stopped and locked, it is enough that no *shown* block is discarded:

- Whoever holds a proof has f + 1 acks, and each was signed after its block was durable. At most f folders may have lost their records, so one still has the block.
- A block that was decided but stored nowhere was acked by nobody. Its batches are void, and owners seal them again as after any handover.
- All n folders must be there. With only q, an absent validator could hold a higher block that has too few acks to be a proof, and would halt at the "fork".

It reads the stores through the disk in memory that `fsck` uses. Our first plan was simply to open them, but that converts a folder of 77a5a8b, and a refusal would then have left it for neither release.

The same routine gives the tests their old logs. Tests used to start validators under protocol 1 and submit unsigned payments. They now write blocks and chunks into the stores, and let `dev` cut over.
We considered a hook that lets the real node order under protocol 1 for tests. The orderer would do it, but those tests would then try a path that no user has.

## Could a stopped consortium do the same?

Not with little more. Each operator could print its highest block and sign the highest of all, but `dev` relies on two things that a consortium lacks.

- **Nobody lies.** A liar could name a block that was never decided, or keep quiet about the highest. The first needs the block's decision to be verified, which takes the agreement of protocols 1 to 4. Against the second,
  q honest reports are not enough, since a receipt has only f + 1 acks and one of those may be the only honest one. The operators would have to exchange their locks, which is a view change by mail.
- **Nobody restarts.** One machine can lock all folders. Among firms, an old validator that came back after its operator had signed could help to decide a higher block.

With all n taking part and trusting each other's reports it would be safe, but that is weaker than what the log promises. It is not built. A consortium on an older release goes through c7995528.

## Measured

`checks/cut-over` runs seven validators, three mirrors, four gateways and two exporters, with 16 paying threads. One of each kind is down at the handover, among them a validator with an accepted transaction
and a gateway with a pending payment. The pause is the longest gap between two payments' answers.

Four runs with debug builds, on a machine of 32 cores with a load of 50 to 110, paused for 1.9, 0.8, 1.4 and 1.8 s. In each, every one of 2,200 to 2,900 payments and 170 to 280 plain transactions counted once.
All processes were on loopback, so a real cluster adds its service manager's restart and a few round trips.
