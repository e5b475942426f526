# Reading signed payments

## The problem

A payee could not tell who had paid. Two gateways of different firms posted the same key, data and topic, and a read gave two entries that differed only in their position.
Signed batches give each slot a provable kind, which names the account. What was left to decide is what each reader shows, and how it treats the history of an older cluster.

## One function says what a transaction means

Receipts, the client's readers, its audit of saved submissions, `tidelog verify` and the validator's HTTP port all need to know what some bytes are in a slot of some kind. They call
`Meaning::of`, and Python has one copy of it. So what has a receipt and what readers show cannot drift apart.

Three places had judged bytes without their slot, and each would have given a wrong answer:

- The audit of a stream of submissions checked paths and acks itself, and never called `Receipt::verify`. It took a proof from a stale batch for *saved*.
- The look back for earlier copies parsed every transaction of a whole-log page. A stale signed batch can be ordered before the cut-over, and is in no topic's index. An unsigned payment
  inside one would have counted there for a reader of the whole log, and at a later copy for a reader of its topic.
- A validator made a receipt for any position. For a stale batch its client would have called an honest validator a liar. It now answers 404.

A reader passes over an envelope outside a counted slot, also with `unsigned`. Showing it as plain bytes was the other choice, but it has no receipt, and a payee that parses envelopes itself would take it for a payment.

## What a read gives by default

| option | |
| --- | --- |
| Only signed payments, everywhere | `submit "pay alice 10"` and then `read` prints nothing. So does every script that checks a log with `read`. |
| Everything, everywhere, with `payer` absent | A payee that forgets to look at `payer` books what any member writes. That is the bug that we set out to remove. |
| `read` also prints plain transactions, and is refused before the cut-over | It needs a third mode, and breaks every script that reads an upgraded cluster from slot 0, though that read would miss nothing. |
| **Signed only for gateways, libraries and topics. `read` and `export` of the whole log give everything.** | Chosen. |

Payees use gateways, libraries and topics. The whole log on the command line is what newcomers and operators look at. It misses nothing, so it is never refused.

## Printing a payer

`POSITION PAYER KEY DATA` can be forged by a plain transaction whose text begins with a name and a key. Columns after a tab cannot be forged for a program, but spaces imitate them on a terminal. So payer and key are joined
to the position, as in `5.0@acme/invoice-17`, and the key is percent-encoded. The data is still all that follows the first space.

## The export

We first meant to record in the position table whether a table takes unsigned rows. Then a new table that was refused before the cut-over would have refused `--unsigned` too, and every write would have had to check the mode.
But beyond the cut-over a topic has only signed payments, so the flag decides nothing except whether a table may begin earlier. A table that has begun goes on, which also keeps an upgraded service running with its old flags.

The migration could not be `ADD COLUMN IF NOT EXISTS payer`. The manual invites users to add columns, and `payer` is the likeliest name. Old rows would have shown the user's guess as a proven payer. So a new column of the position table
marks a migrated table, and a `payer` without it is refused.

## Receipts

`tidelog verify` exits 0 for a cancellation, since the receipt is true and is the proof that a key was never paid. Its line begins with `cancelled:` and not with `valid:`. Python's `verify_payment` promises a payment, and so raises.

The new fields are optional, and `serde` takes `null` or the default for an absent one, which Python's verifier does not. A liar could have handed out receipts that hold for only one of the two. Both now refuse them, and `docs/vectors/texts.json` has the cases.
