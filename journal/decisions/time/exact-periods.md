# Periods with exact bounds

## The problem

With times in milliseconds, a statement for a period that has just ended should be ready at once. Three things still waited for a minute or a beat, or relied on a time that moved only with ticks.

## The founders' list of mirrors

Before the first charter, a statement carries f + 1 founders' signatures on the list of mirrors and on a time no earlier than the period's end. All of them signed the same minute.
In milliseconds, no two of them have the same newest block when they sign.

| option | waits | why not |
| --- | --- | --- |
| Sign the minute, as before. | up to 62 s | That is the wait which was to go. |
| Sign the end of the next minute. | never | A mirror that has been removed would stay good for up to two more minutes of payments. |
| Sign whole seconds. | without limit | A status has room for one signature, and founders post theirs at different moments, so f + 1 need never agree. |
| Ask f + 1 founders directly. | one round trip | A payee has access to one node. |
| **Each founder signs its own time.** | up to 2 s, for the next status of f + 1 founders | Chosen. It adds one number for each ack. |

A cluster that has had a charter needs no such list, and does not wait at all.

We made eight statements of an idle log of four validators, each until the very millisecond at which the command was started, with a debug build on a busy machine.
Without mirrors they took 59 to 238 ms. With three mirrors and no charter they took 0.5 to 2.0 s.

## Blocks without slots

The proof of where a time begins was the first block of that time, with its acks, and its parent. A minute moved only with a tick, so that block always had a slot. Now a cut has a timestamp,
and a block whose batches are all void can have a later time than its parent. We found this by reading, and it had three effects.

- A node fetches acks by slot, so it could never prove such a block, and no period could begin or end there.
- A statement needs a slot at or after its end. It would have waited for the next tick.
- If such a block had the log's first time, a read and a statement would have put the slots without a time in different periods.

So the log reaches a time with a slot, and not with a block (T8). The proof has the blocks of two neighbouring slots. It first had the empty ones between them too, [which one liar could make too many](../../reviews/attacking-the-clock-rules.md).

## Accounts and deadlines in text

JSON gains `account` and `not_after`, which breaks no program. But scripts parse `POSITION@PAYER/KEY DATA`. Adding the account to every line would break all of them, and adding it once a payer has
two accounts would change the lines of old payments on the day that it gets the second. So a payer's first account keeps the bare name, and only further ones are `NAME#ACCOUNT`.

`verify --json` says `"valid": true` of a cancellation, and a script that looked for its own topic was safe, since a cancellation has none. An expired payment has topics. So `verify` prints none for it either.
