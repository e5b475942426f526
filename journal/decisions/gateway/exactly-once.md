# Payments that count once

*This design is superseded. See [The gateway signs a chain, and its folder is a cache](gateway-chain.md).*

## The problem

An independent review of 0.1 killed a validator after it had *accepted* 1,000 payments. The client failed over, the validator came back,
and each payment was in the log twice. Looking first would not have helped, since the dead validator's copies came later. Even a retry at
the same validator was saved twice after 4 s of heavy traffic, because its retry cache is a volume.

Validators cannot keep the second copy out. They order a batch when each has seen one chunk of it, and that is the point of the design.
So the rule has to be the readers', and be the same at all of them.

## The options

Only the last was built. The others fail on a case that needs no measuring.

| the rule | what is wrong with it |
| --- | --- |
| Mark repeats within L slots, as 0.1 did | A liar replays after L + 1. |
| A sequence number for each producer, as in Kafka | Producers are not authenticated, so a liar can use up anybody's numbers. A reader that starts in the middle needs every producer's state, and a reader of one topic sees gaps. |
| The first payment under each key counts | A liar sees the key in a chunk, and gets its own payment ordered first. |
| The same, with the key signed by the payer | A signature check for every payment at every reader, 150,000 a second. Applications that sign would then do it twice. |
| An expiry by the clock | The log has no clock that all readers share. |
| An expiry slot, valid in the W slots before it | It works, but every reader that starts in the middle must read W slots back. |
| **The whole envelope is the identity, and it names its first and last slot** | A retry must keep its bytes. |

The last costs two bytes more than the one before, and lets a reader look back only as far as the payments that it meets call for: some
seconds, and not three minutes. A copy before its first slot is not valid and is not remembered, so a liar that gets one ordered early voids nothing.

The price is that the same key with a new expiry is a new payment. So the command line and the gateway write the expiry down before they send.

## Details that were not obvious

- **A head needs a barrier.** Acks prove only that a slot is not too high. A liar could show an old one, and every payment made from it would be
  expired when it was sent.
- **A receipt cannot say "this is the first copy".** Anybody may have copied the payment sooner. It says "counts, here or earlier", which is what a payer needs.
- **A late receipt is not "never".** An earlier copy may count. "Never" needs a read that is provably complete, which is why [topics](../reading/topics.md) have proofs.
- **Slots bound memory only with quotas.** 32,768 slots of the largest batches would be billions of payments. A bound by the quotas cannot be part of
  the rule, since quotas may change. So the reader has a limit of its own. At first it failed there, which [let a liar stop it](../../reviews/attacking-payments.md).

## What it costs

One core of a busy 32-core machine, with payments of 297 bytes, 815 to a slot, and the longest lifetime from a head that is renewed every 920 slots:

| after | remembered | memory | for each payment |
| --- | --- | --- | --- |
| 11,000 slots | 9.0 million | 231 MB | 500 ns |
| 33,000 | 26.1 million | 641 MB | 575 ns |
| 44,000 | 26.1 million | 641 MB | 606 ns |

So a reader of the whole log at 150,000 a second spends a tenth of a core on the rule. Validators spend nothing on it.

## Checking it

The review's test is now `a_thousand_payments_count_once_though_their_validator_dies_after_accepting_them`. It waits until all 2,000 copies are in the log.

The simulator and the lab each work out what should count with code of their own. In 3,300 seeds, 45,189 payments counted and 72,831 copies did not.
Each of these faults was put into the real code. A run of seeds stops soon after 20 failures.

| the fault | seeds that noticed | the lab's `counts_once` |
| --- | --- | --- |
| every valid copy counts | 26 of 30 | failed, as did the review's test, with 2,000 |
| a payment is known by its key | 22 of 31 | not tried |
| a copy that comes too early counts | 27 of 36 | not tried |
| a copy one slot after the expiry counts | 24 of 96 | **passed** in one run of 15 s, until [its test was strengthened](../../reviews/attacking-payments.md#tests-that-had-been-changed) |
| payments are forgotten 64 slots too soon | 23 of 37 | not tried |
| they are never forgotten | 25 of 47 | not tried |
| only a payment's first topic is indexed | 27 of 29 | not tried |
| the library does not look back | the simulator does not run the library | failed |
