# A gateway on a backup could pay twice with no alarm

## How it showed
An independent review found four ways round [the seals](old-and-copied-outboxes.md): only a part of the last sending was saved, and not its seal; a machine was resumed with its memory;
fewer than f + 1 validators downloaded, or a page took over a minute; and the backup was from before seals.

## Cause
One payment of a sending carried the seal, and the others did not depend on it. A seal was judged by its serial alone, which a resumed machine repeats.
The background read went only by topic, and began anew each minute. And the first format has no secret.

## Fix
No payment is sent without evidence: it carries the seal, or is held until the seal is saved. A seal on every payment would have the gateway download them all again, and holding every payment would
double all waits. So the first 1 MiB of each second carries seals, and the rest is held. To read all payments only for a while after each start would miss a resumed machine, which has no start.

A seal now has a hash of its sending, and its MAC covers the key that carries it. The outbox looks that key up, and must find the same seal there. That takes no randomness, which a resumed machine repeats too,
and no list of seals. The seal also names the last segment of the history, so a key that is forgotten by now raises no false alarm. The background read has no time limit, and turns to a scan when it is silent and 5 s behind.

A folder that is converted reads its own topic once, and raises an alert for what it does not know. [Strangers could make that too](../../../docs/guarantees.md#what-no-protocol-can-do),
so it [stops only before its first payment, and until its operator decides](backup-from-before-seals.md).

## Test
`gateway::seals` and `gateway::folders` in the cluster tests, and `standing.rs`, `first_format.rs` and `second_format.rs` in `crates/gateway/tests/outbox`. The gateway on a thin link runs in simulated time.

## Cost
Payments that are held wait for two saves in a row. Up to 1 MiB a second is downloaded again, beside one payment of each later sending, and a sealed payment is about 50 bytes longer than a salted one. While the proof of its topic is late,
a gateway downloads whole slots. The outbox has format 3, and after its conversion downloads its own payments for 32,768 slots.

`cargo bench -p tidelog --bench gateway -- --seconds 15`, at 50,000 a second on an idle machine, three runs each of 710e52e and of this fix, in turn: p50 was 91–101 ms and is 182–211,
p99 was 220–239 ms and is 281–401, and a payment took 582–590 bytes of disk and takes 649–664. Both saved all, on 0.83 to 0.90 cores.
