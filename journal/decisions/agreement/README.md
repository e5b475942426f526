# Agreement

How batches are dispersed, and how validators agree on their order. The rules are under [dispersal](../../../docs/internals/protocol.md#dispersal), [agreement](../../../docs/internals/protocol.md#agreement) and [leader views](../../../docs/internals/protocol.md#leader-views).

## In force

**The design**

- Each validator disperses batches in its own lane, and [one agreement decides the tips of all lanes](lanes-and-one-cut.md), because n binary agreements would cost too much. [A late batch stays in its lane](late-proposals.md) until a cut reaches it.
- The [erasure code is Leopard Reed-Solomon](code-and-signatures.md), votes are BLS signatures, and acks are Ed25519 signatures.
- A validator that has lost its chunks [withdraws its votes through the log](fences.md). A certificate never expires by age.
- A batch that a liar has miscoded is [mended to the same bytes everywhere](mended-batches.md), and is then kept like any other.
- The code that must be right [does not import the code that guesses about speed](rules-and-policy.md), nor the other way round.

**Quotas**

- [Each lane has a quota of its own](a-quota-for-each-lane.md) for batches, bytes and transactions, so a liar can fill only its own share. [Busy lanes share further batches](spare-batches.md).

**Signed batches**

- Headers and blocks [gained the parts for signed batches](formats-of-signed-batches.md) without converting stored data. [Protocol 5 changed the formats once more](formats-of-protocol-5.md), for time, deadlines, parking and sealing.
- A validator that [carries a gateway's batch](carrying-signed-batches.md) stores only its header. A block [parks a batch that comes before its predecessor](parking-early-batches.md), so one account can use many lanes.
- A validator orders only once a quorum has [pinned the same list of payers](pinning-the-payers.md).

**Leaders**

- [Views with a known leader](led-views.md) come before the asynchronous views. [A leader that lies](leaders-that-lie.md) is found by the certificates that it leaves waiting, and each certificate [gets one timeout](a-tighter-clock.md).
- Leaders on thin links are skipped, and [the last fit leader is kept](a-cascade-of-leaders.md). A leader that falls quiet [brings the next ping forward](roll-calls.md), so it is replaced at once.
- A leader [proposes batches before their certificates exist](early-tips.md). It [times those proposals](early-tips-in-the-drop.md) while voters on thin links need the certificates, and [verifies only the certificates that somebody needs](agreement-under-load.md).
- [In the first seconds of a fault](the-first-seconds-of-a-fault.md), proposals stay evenly spaced and the second view has its own clock. The next leader still comes from the rotation, since its place hardly matters.
- [One validator in each region](relays.md) also makes the leader's certificates.

**Processors and memory**

- A validator that is [short of processor time](overload.md) falls behind with the lanes only, and the cluster keeps its leader. Lanes also [seal fewer batches while the order is late](a-crowded-machine.md).
- Votes on batches [share their syncs](cost-of-a-batch.md), short chunks are [fingerprinted with small tables](cheaper-fingerprints.md), and the program [allocates with mimalloc](allocator.md).
- Pins, checkpoints, the plain router and the import of outboxes [stay beside their successors](deleting-old-mechanisms.md), because each still serves something that is documented.

## Superseded

- [One quota for all lanes](quotas.md) gave way to [a quota for each lane](a-quota-for-each-lane.md). Its reasons for having quotas still hold.
- The way in which [led views](led-views.md) first chose and timed their leaders gave way to that of [leaders that lie](leaders-that-lie.md).
- [Mended batches](mended-batches.md) are still coded afresh, but since [releases ended](../storage/ending-releases.md), nothing new rests on that coding.

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

- [A share for each peer](a-share-for-each-peer.md)
- [Leaders that are half dead](leaders-that-are-half-dead.md)
- [Sealing a batch, and fewer loops](sealing-a-batch.md)

## Measurements and reviews

- [The baseline](../../measurements/baseline.md)
- [Against the baseline](../../measurements/against-the-baseline.md)
- [A collapse at 128: four faults that looked like congestion](../../measurements/a-collapse-at-128.md)
- [The drop at 128, traced](../../measurements/the-drop-at-128.md)
- [The processor's costs against their floors](../../measurements/costs-against-their-floors.md)
- [An independent review](../../reviews/an-independent-review.md)
- [What writing the proofs found](../../reviews/what-the-proofs-found.md)
- [Attacking agreement](../../reviews/attacking-agreement.md)
- [Attacking the changes for speed](../../reviews/attacking-the-speed-changes.md)
- [Attacking parking and hedging](../../reviews/attacking-parking.md)
- [Attacking the shares](../../reviews/attacking-the-shares.md)

## Bugs

[The bugs of this area](../../bugs/agreement/README.md) have a page each.
