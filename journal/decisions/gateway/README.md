# The gateway

How an application's payment counts once, and how its gateway gets it ordered quickly. The rules are under [signed batches](../../../docs/internals/protocol.md#signed-batches) and [paying](../../../docs/internals/protocol.md#paying).

## In force

**Paying once**

- A gateway [signs a chain of batches](gateway-chain.md), and blocks decide which of those count. Its folder is only a cache of the log, so a copy or a backup cannot pay twice.
- An idempotency key [expires only by both the log's beats and running time](keys-age-by-beats.md), after the retention that the charter states. [One function decides](how-far-back-a-history-reaches.md) whether a folder's history reaches back far enough.
- A payment that must be signed again, or is cancelled, [moves to the back of the queue](signing-again-and-cancelling.md). Each payment of a list [knows its predecessors](predecessors-in-lists.md).
- [A quoted idempotency key and its bare form](quoted-keys-and-encodings.md) are one payment, and an encoded body is refused.
- The outbox of a release before 0.3.0 [is imported where it lies](importing-earlier-outboxes.md).
- [A pending key keeps its number, and the journal notes only changes](a-journal-of-changes.md).
- A gateway that has lost the chain [sends its applications away](settling-on-one-writer.md), so two of them settle on one writer behind any balancer.
- [Keys from before the cut-over age only by beats](keys-across-the-cut-over.md), which replaces the operator's confirmation of earlier times.
- [Every upload needs a lease on the list of parties](a-lease-on-the-parties.md).

**Choosing validators**

- A gateway [chooses a carrier for each batch, and hedges a late one](choosing-and-hedging.md) at a second carrier. It chooses by [the time at which it predicts each carrier to finish](a-predicted-finish.md), and lets [lanes that are about as good take turns](lanes-take-turns.md).
- [Each batch is sized by its lane and by timed uploads](batches-sized-by-their-lanes.md), and up to 64 are unanswered.
- Paused validators are no sign of a full uplink, so a gateway [works off the backlog of a stall](the-backlog-of-a-stall.md) at the speed of its links.

**Secrets**

- A gateway [seals each payment as it signs the batch](sealing-payments.md). The signing key [can stay in an HSM](the-payers-key-in-an-hsm.md).

**Applications**

- [Each application has a credential and rights](applications-of-a-gateway.md), and [a share of each queue](sharing-a-gateway.md). [A line of the audit log](an-audit-log.md) is synced before a payment is taken.
- [Whatever an application makes the gateway hold is charged to it](charging-each-credential.md), and reads take turns at the nodes.
- A gateway [serves receipts, statements and verdicts](an-application-needs-only-its-gateway.md), so an application needs no other program.

**Costs**

- A gateway keeps [a filter of all its idempotency keys in memory](a-days-keys.md), at 2.5 bytes each, and [writes on a thread of its own](costs-of-each-interface.md).
- [Its driver only decides](a-driver-that-only-decides.md): other threads seal and code large batches, and all that happens while the disk is busy shares one sync.

## Superseded

- Before 0.3.0, [readers counted the first copy of an unsigned payment](exactly-once.md), and [an outbox](outbox.md) was the only record of idempotency keys. [The signed chain](gateway-chain.md) replaced both. Old logs are still read by the first rule.
- A gateway used to have one carrier at a time. [When it moved](gateway-pacing.md), [how it moved sooner](gateway-failover.md) and [how it left a collapsed lane](leaving-a-collapsed-lane.md) all gave way to [choosing and hedging](choosing-and-hedging.md).
- The cost of a carrier in [choosing and hedging](choosing-and-hedging.md) gave way to [a predicted finish](a-predicted-finish.md).
- The flags and signed retentions in [how far back a history reaches](how-far-back-a-history-reaches.md) gave way to [beats and the charter](keys-age-by-beats.md).

## Never released

These pages describe commit babd862, which was never released. The code that they name may not exist.

- [A shared outbox](a-shared-outbox.md)
- [Answering from any receipt, and 100 bytes for a key](answering-from-any-receipt.md)
- [Old, copied and lost outboxes](old-and-copied-outboxes.md)
- [The gateway's port](the-gateways-port.md)

## Measurements and reviews

- [What a payment costs a gateway](../../measurements/gateway-speed.md)
- [A payment's microseconds at a gateway](../../measurements/a-payments-microseconds.md)
- [What the gateway's fixes after 0.4.0 cost](../../measurements/the-gateways-fixes-after-0.4.0.md)
- [Spreading and sealing, against 0.3.0](../../measurements/spreading-and-sealing-against-0.3.0.md)
- [Payments that were unsaved at the end of an overloaded run](../../measurements/unsaved-at-the-end-of-an-overload.md)
- [Attacking payments](../../reviews/attacking-payments.md)
- [Gateways under faults](../../reviews/gateways-under-faults.md)
- [Attacking gateways and old logs](../../reviews/attacking-gateways-and-old-logs.md)
- [Reviewing moves and leavers](../../reviews/reviewing-moves-and-leavers.md)
- [Attacking the retention of keys, deadlines and the cut-over](../../reviews/attacking-keys-and-deadlines.md)
- [A second reading of tokens, lists, changed tests and new assumptions](../../reviews/a-second-reading.md)
- [Attacking a gateway's evidence and its audit log](../../reviews/attacking-a-gateways-evidence.md)
- [Testing admission by key, the HSM, and stated speeds](../../reviews/testing-keys-and-the-hsm.md)

## Bugs

[The bugs of this area](../../bugs/gateway/README.md) have a page each.
