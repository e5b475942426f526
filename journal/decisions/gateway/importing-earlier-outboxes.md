# Importing the outboxes of earlier releases

## The problem

Before signed batches, a gateway's folder was the only record of its keys. An account's chain knows none of them, so a retry after the upgrade would
pay again. Some of those keys are also still pending: sent and perhaps in the log, or never sent.

## Where the old keys live

| option | |
| --- | --- |
| Write each into the chain, as a cancellation | Any copy would then know them. But 30 million keys, the default disk's worth, are 1.5 GB of log for each firm, and a copy would answer "never" for a key that was paid. |
| Copy them into the new index | It was the first plan. The index would need a second kind of entry, with an unsigned proof, for ever. A full disk has no room for both copies. |
| **Leave the records where they are, and list their keys once** | Chosen. |

The list takes 16 bytes a key, in `imported/` and in memory: 480 MB at the very most with the old default disk, until the operator deletes the old folders. A hit is
checked against the record itself, so 8 bytes of hash are enough. The rest of the gateway asks one question before it looks at its own index, and knows nothing else of the old formats.
We did not read the old index. It was derived, and needed the insides of its library.

## Pending payments

The old outbox stored a draft, and then a stamp from which the exact envelope could be made again with its seal and salt. We do not make it again. A valid copy with the
same key and data, and at least the draft's topics, is what a payee has booked, whoever sent it.

The search reads only the slots in which a stamped payment was valid, and ends at the gateway's first takeover, which is
beyond the cut-over. What it does not find is paid through the chain. That step is recorded when it ends, since offering those payments at every start would pay them again
once the chain had forgotten their keys.

## Keys that the outbox lacks

We first wanted to take every payment in the outbox's name from the log, which would also have covered a backup. But anybody could write in that name, and a planted key
would then make a healthy gateway say "saved" for a payment that it never made. So that is done only where the folder is known to lack keys: its own release had marked it
as outdated, a closed segment is damaged, or `settled/` is shorter than `pending/` remembers. There a planted key is the lesser harm.

That left an unmarked backup to a sentence in the manual, although 190bdfcc itself would have stopped on it. An independent review imported a backup that was five seconds old,
and the applications' retries paid 7,600 of 23,200 keys twice, with no warning. So the import now makes that release's own check once: it reads the outbox's seals from where the folder
had stopped, and a seal with a true MAC that the folder has not made shows that it lacks keys. A stranger cannot make one. The cost is that new keys wait for that one read.

A folder that lacks keys may also lack the word that one of its pending payments had expired. It therefore pays none of them unasked.

77a5a8b made no seals, and we first called its backups undetectable. They are, since a stranger can write the very bytes that the original would have. But the question was wrong: a retry needs to know
only whether payees have booked this key with this data, and not who sent it. So that import always reads the outbox's topic from its last settlement on, and keeps the position of each unknown payment under a hash
of its key and data. A retry that matches fetches the receipt, and adopts it. Nothing else does, so a planted key can neither be called saved unasked nor block a payment with other data. To refuse the folder instead
would have let one planted payment stop any upgrade. The price is that a backup cannot give 422 for a key that it lacks, and that any such payment leaves the pending keys to their retries.

**What remains.** A machine under 190bdfcc passes that was resumed with its memory and stopped again before it had read
its original's seals, if it has reached their numbers. And a missing key that had expired has left nothing in the log, so its retry would be paid.

## `submit --key`

It kept an expiry for each key, and hashes of the lines that it had sent, with a write-ahead mark of its own: 491 lines. Now it asks a gateway, and keeps nothing. The old files are
only looked at, to refuse their keys.

One guard had to be rebuilt: a line that is inserted into a file moves the last line to a key that nobody has used. [That took three attempts](../../bugs/gateway/moved-lines-paid-twice.md).

Lines are now text. Blank ones, carriage returns and byte order marks were paid as they stood. We refuse what is not UTF-8 or marked UTF-16, since nothing tells Windows-1252 from other
bytes, and the same file saved again would otherwise be other payments.
