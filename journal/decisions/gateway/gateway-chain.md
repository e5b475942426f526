# The gateway signs a chain, and its folder is a cache

## The problem

Only a gateway's folder knew what a key had become. Independent runs showed what follows from that. A second gateway or a backup paid a key
again. A payment that was sent twice waited until a validator had downloaded its slots, and when a third of 128 validators became slow, 57
gateways stopped answering. The default disk lasted an average firm one or two hours. Seals, standings, pause detection and large proofs had
each patched one case of this, and six known issues were left.

With signed batches (X2 to X5) the log itself decides. This page is about the gateway's side, X7 to X13.

## The machine

`crates/chain` has no clock, socket or disk, and keeps its rules apart from its guesses. The index of keys stays outside, since it is too large for
memory. A key is offered together with the chain hash at which it was looked up, and the machine takes it only if that is its own tip.

These points differ from the design, or settle what it left open.

| | the design | what was built, and why |
| --- | --- | --- |
| reading | A list's chain hashes prove that nothing is missing. | Each batch is also applied only with its own marked proof. A position needs that proof anyway, and so a list is only a hint. |
| a long gap | not said | A day at 25 batches a second has 2 million headers, or about 650 MB. So the walk back keeps one proof for each page, and lists each page again on the way forward. |
| forgetting | By the `elapsed` of later batches. | By the age that a batch had when it was read, and the folder's own running time since. A full folder writes no batches, so by `elapsed` alone it would stay full for ever. A thief's times now mislead only a folder that is catching up. |
| a theft | The old key's `elapsed` counts as 0 from a slot on. | A listed slot can be a lie, so the test uses the proven slot above each page. That reads at most one page more. |
| cancelling | Take over, then cancel. | A key that is in no signed batch needs no takeover. Keys are paid in order, so one number for each batch says which of them it cancels. |
| patience | 1.5 s while blocks come. | A liar can say that no blocks come. Patience grows by 0.75 s with each move instead, and falls to twice the recent waits. Doubling would leave an hour's patience after an hour's stall. Growing with the measured time of a save would let a liar stretch it by answering just in time. |
| yielding | After losing the chain, wait 5 to 10 s. | Only if a batch of this copy has counted since its start. Otherwise a restored backup would wait for a gateway that is dead. |

**A trap that the design lacked.** A folder can lose its history and keep its pending keys. It is then an empty folder that has already taken keys, which X11 forbids
for good reason. So the journal notes up to which slot its keys are known to be absent, and a history that begins later than that is read again from there.

Seven rules were each taken out once: n in the digest, a takeover's hash, the mark, the 32 batches that do not count, an empty folder's refusal, the slot above,
and that a dead batch is no cancellation. Each time a story in `tests/chain/traps.rs` failed. The random schedules alone caught two of the seven, so the stories are needed.

## Reading fast enough

To ask for each batch's own proof was a wrong guess at first. An independent check found that a copy read about 37 small batches a second, no faster than one writer made them,
so a standby that started late never caught up. A validator has to ask its peers for the acks on an old block, and may do so 20 times a second.

| option | |
| --- | --- |
| Raise that rate. | Each block costs every validator a signature, and the reader f + 1 checks. |
| Leave slots unproven until a key is retried. | A false slot is then found only when an application waits, and the tip's slot is no longer known. |
| **Prove an old block by its descendants.** | One set of acks covers 256 blocks of about 200 bytes each. Every slot stays proven, and the machine is unchanged. Acks are fetched for a batch's first receipt. |

With that, an empty folder read 1,219 such batches in under 3 s, and a standby kept up with 80 a second. That was one run of a debug build, on a machine that was far too busy for exact figures.

Another check kept a standby behind with one validator that answered each question after a second, which was just in time. A slow question now goes to a second validator too, which takes over if it is twice as quick.

## The folder

A day of 3,750 payments a second is 324 million keys, and 50 GB allow 154 bytes for each.

| the index | against it |
| --- | --- |
| fjall, as before | It aborted on a stray folder, and on a damaged list of tables unless we parsed its private files first. It bypasses `Disk`, so no test could cut its power. |
| one hash table on the disk | A random read and a random write for each new key. |
| sorted runs with all filters in memory | 650 MB for that day, and the gateway promises that memory does not grow with the keys. |
| **sorted runs whose filters are pages** | We own about 460 lines. |

The newest 128 MB of filters are in memory, and the others are read a page at a time, which the kernel caches. Hashes are uniform, so a run needs no fence pointers.
At first, runs were not synced when a segment closed, since each page has a checksum and a torn one is made again. But a start reads only a run's first page
and its filter, so `power-storm` saw a gateway halt on a torn page of entries after it had begun to serve, and call the power cut damage. Now a run is synced
before its first page is written, which costs one sync for each segment. A sync after that page would leave a moment in which a cut does the same.

That extra sync moved the faults of a seeded test, which then found an older bug. An error left a link unsynced, the next opening's sync failed, and the opening after that
read the link from the page cache and took it for durable. A power cut then lost it, so its keys were neither pending nor known until the log was read again. Nothing could be paid twice.
Our first fix cut off what was not synced when the history was dropped, but a kill in place of the first error left the same state. Writing the tail again in place could tear links that were durable,
and a copy of the segment needs room. So an opening now syncs the journal and the newest segment, drops their pages from the cache with `posix_fadvise`, and only then reads them. That needs no room, and replaces the first fix.

Each key is stored twice: with its order proof (35 bytes), and in the index (54). The first copy is what lets a lost index be made again without the batches, which are dropped first.
A folder of 20 MB, filled with payments of 250 bytes in batches of 250, held a key for each **104 bytes** of its limit, margins included. Its proofs had no acks. Those of 43 validators would add 19 bytes a key at 25 batches a second.

A retry is known by 16 bytes of its envelope's hash, so its position needs no batch. A retry may name fewer topics, as it always could. Only then, and for a conflict, is the payment itself read.

Pending keys are written to a journal although their batch is written too. Without it, a key that was shown as `pending` could be lost while it waited for a batch.
The journal is synced when a batch is signed or a key is shown, and not for each request. A batch then costs three syncs, and a payment none.

## When a key is unknown

A gateway first said 404 from its index alone. An independent review deleted the newest file of `links/`, and got 404 for keys that the same gateway had called saved. A backup and a standby
did the same. `submit --lines` asks where its known lines end, and so paid a moved line twice. Refusing only after a second of known lag left out the start, where the lag is not known yet.
So an unknown key first cost a poll. But that is one validator's word, and one that lagged or lied made a standby give 404 for a saved key.

| option | verdict |
| --- | --- |
| Poll f + 1 validators, or q | A receipt needs only one honest signer, and any n − f answers can lack that one. |
| Take the chain over | It is exact, but a question to a standby would interrupt the writer. |
| A barrier, and the marks of all blocks since the tip | An idle account would read days of blocks. |
| **A barrier, and its block's table of accounts** | Chosen. The row says exactly how far to read. |

Questions that wait together share one barrier. A 404 is still no "never", since another copy may have the key pending. The price is that it takes a save, and that a cluster which orders nothing gives 503.

## What is left

- Coding and signing run on the machine's thread, which the design reckons at 3 µs a payment. That would be most of a core at 250,000 a second. Coding does not depend on the chain hash, so it can move to other threads.
- The machine takes n for fixed. A chain hash depends on the n of its batch's block, so reading across a change of n needs that epoch's size.
- A pending key whose journal entry is damaged is paid only when its application retries.
- Two copies that both keep getting keys take turns, and each refuses new keys for 5 to 10 s at a time. In a log whose blocks took 15 to 30 s, three copies paid almost nothing for three minutes, though the wait doubled with each loss. So after a term without a payment it is now at least two saves long.
