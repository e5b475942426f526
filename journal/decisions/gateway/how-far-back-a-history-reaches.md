# How far back a gateway's history reaches

*A part of this design is superseded. See [Keys age by beats, and the charter says for how long](keys-age-by-beats.md).*

## The problem

Independent tests made gateways pay twice in nine ways that had one cause. To call a key new, a gateway checked where its history ended, and never where it began.
The beginning was chosen once, from that process's own flags and from whatever times the chain showed.

## One function

`Horizon::allows` says whether a history may begin at a slot of a given age. An empty folder asks it while it walks backwards. Every other folder asks it at its start, and whenever the chain promises more.
It lives in the pure machine, so the simulator runs it. A history that fails is deleted, and read again from no later a beginning. Extending it backwards would download less,
but segments and index runs only grow at their ends, and the case is rare.

## Where the retention is written

| option | verdict |
| --- | --- |
| A new field in the header | Validators of 0.3.0 would not carry it. |
| A special envelope | Payees and exports would meet it, and a standby would have to download batches to find it. |
| The random `previous` of a takeover | This was the first plan. A writer can run for months, so an empty folder would list its whole term to find it. |
| **The term's counter** | Chosen. Validators only compare it, and every header has it. A gateway of 0.3.0 adds 1, which leaves the promise in place. |

Receipts show the counter as a JSON number, so it stays below 2⁵³ for 16 million takeovers.

The promise only grows. A promise for each batch would expire by itself, but each writer would then have to pass on both its own and the rest of all earlier ones.
Lowering therefore takes `--lower-keep-hours`. That flag is needed anyway, since a slip or a thief can promise years.

A spare signs its takeover before it has read the chain, and may promise too little in it. So no history begins at a takeover, and a writer that learns of more takes over again before it pays.

## An earlier key's times

The chain does not say when a key was stolen, or whether. We first counted none of its times. A folder that has run for the retention loses nothing by that, because its own clock dates its beginning.
But an empty folder then had to hold the whole chain, and [a spare could not pay](../../bugs/gateway/spare-could-not-hold-the-chain.md). So an earlier key's times were then counted as far as the log's agreed time bore them out, less ten minutes.
We guessed that it would take both a thief and wrong clocks to age a key early, but [a thief and an outage were enough](../../bugs/gateway/stale-block-time-paid-twice.md). So an empty folder again reads the whole chain, unless it has `--stolen-since`.

## Keys from before the chain

A standby could search the log for the earlier outbox's payments. It would still lack those that got 410, and could not tell them from new keys. So it refuses instead, and so does an outbox that lacks keys.
The wait ends when the chain's first batch is as old as the retention. The writer then says so in its term, since a quiet account's signed times might never show it.

## What it costs

- Lowering the retention takes a second flag.
- A standby with a longer retention than its writer takes over once, and the writer then refuses new keys for 5 to 10 s. Every folder that is too short for the new promise is read again, and says 503 meanwhile.
- Another gateway's batches of 0.3.0 are taken to promise at least 24 hours. An account with fewer and several gateways ends up with 24, unless they are upgraded with `--lower-keep-hours`.
- For a day after an upgrade from before 0.3.0, only the upgraded folder and its copies take new keys.
- A spare does not take an earlier key's word that those keys have expired. An empty folder of such an account waits for the retention, or for `--stolen-since` or `--forget-earlier-keys`.
- An idle gateway writes its label every 10 s, and a busy one once for each segment.

## What the log cannot show

We first left three cases open, since no gateway can know the answer. Each now refuses: [an empty folder that starts before the outbox](../../bugs/gateway/empty-folder-before-the-outbox.md),
[a backup whose original only cancelled](../../bugs/gateway/backup-whose-original-only-cancelled.md), and [a standby beside a writer of 0.3.0](../../bugs/gateway/retention-of-0.3.0-was-guessed.md).
