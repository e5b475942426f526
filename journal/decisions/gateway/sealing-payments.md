# Sealing payments

## The problem

Tried as a joining bank would try it, the log showed a third firm's gateway every customer's name, account and amount, and one receipt held six other banks' payments.
Payments had to become readable only by their payers and payees, at 100,000 a second through one gateway, with each idempotency key still counting once.

[docs/internals/sealing.md](../../../docs/internals/sealing.md) has the construction that the design arrived at. This page is about building its writing side, and what that costs.

## What it costs

A payment grows by 66 bytes, and by 48 for each further reader. The main job's payment of 250 bytes had 304 with its key and topic, and now has 370. That is **22% more for every link and disk.**
Of the 66, the commitment takes 32, the salt and the tag 16 each, and the number of wraps and the codec one each.

| envelope | to seal | to open |
| --- | --- | --- |
| 250 bytes | 1.59 and 1.85 µs | 1.27 and 1.49 µs |
| 2,000 bytes | 3.24 and 3.71 µs | 1.78 and 2.32 µs |

Those are the medians of two runs of `cargo bench -p tidelog-core -- _payment` with 128 parties, on an AMD EPYC whose 32 cores had a load of 59. The design's prototype took 2.6 µs to seal 250 bytes, and 2 µs to open them.

The format itself sets the floor. Sealing 250 bytes takes 14 compressions of SHA-256 (6 for the salt, 2 for the disclosure, and 6 for the key and the commitment) and one key schedule of AES and GHASH, since every payment has a key of its own.
The 1,750 further bytes cost about 1.7 µs when sealing, and 0.5 to 0.8 µs when opening. So the salt's hash costs more than the cipher does. Everything else is done once: the key exchange and both HMAC schedules of a pair,
and the keyring's lock for each reader of a batch. A batch is sealed into one buffer for each thread, and a payment is decrypted straight into its place in the clear envelope.

In a whole gateway, two runs each of `cargo bench -p tidelog --bench gateway -- --seconds 8 --warm-up 4 --cores 8` gave these processor times for each payment, in µs:

| | 250 bytes at 100,000/s: all threads | the writer's thread | 2,000 bytes at 30,000/s: all threads | the writer's thread |
| --- | --- | --- | --- | --- |
| in the clear | 5.99, 5.14 | 2.76, 2.65 | 14.0, 15.4 | 6.83, 7.39 |
| sealed on the writer's thread | 5.86, 7.06 | 3.79, 4.80 | 21.6, 18.0 | 12.35, 10.96 |
| sealed on up to 8 threads (chosen) | 6.84, 7.20 | 2.99, 2.95 | 20.7, 18.8 | 7.67, 8.35 |

The machine had a load of 80 to 180, and the runs ended before the benchmark's check of the answers, on a fault of the benchmark that is mended since. So only the processor times say anything.
Median waits were 0.3 to 1.4 s in the clear and 1.4 to 2.4 s sealed, but two equal runs differed fourfold. **What sealing costs in waits is not measured yet.**

## Where to seal

| option | for | against |
| --- | --- | --- |
| On the writer's thread | It is the simplest. | That one thread limits a gateway, and sealing added 40 to 80% to its time. |
| On the request's thread, with the result kept beside the request | The writer only copies. | Each pending payment is in memory twice, a retry is sealed for nothing, and the writer must still seal after a change of parties or a restart. It was not built. |
| **When a batch is signed, shared among threads** | The writer's time grows by 10%, and nothing is kept. | The writer waits for the slowest thread. |

A thread gets at least 240 payments of 250 bytes, so the small batches of most gateways start none. The same function opens and hashes another copy's batches, which is what fills an empty folder.
A writer never opens its own batches, since it has their requests.

Requests stay in the clear in memory and in the journal, and a retry is compared with the clear envelope. So neither the index nor the folder's format knows of sealing, and no rotation can make a retry look new.

## What the design had not said

- **A pending payment can become unsealable.** It was taken in the clear, and the next charter refuses its topic, or it is within 402 bytes of the largest. Sealing it for its payer alone would call it saved
  although its payee can never read it. Leaving it pending would block its list. So it is signed as a cancellation.
- **A copy that lacks a view key must not pass over a batch.** It would forget keys, and pay them again. It stops reading there, and says 503 with the key's public half. The gateway then reads its files again, so a rotation takes no restart.
- **A stopped gateway may have missed the first list of parties.** On its old folder it is the writer at once, and would have sent its next batch in the clear. It now waits for one answer from a node, unless it knows of parties.
- **A takeover is not signed again when only the parties change.** It is empty, and so counts under any list. A second signature would have made its own takeover look like another copy's.

## A wrong guess

We took a change of parties to be a change of size in another guise, and gave it the same path. The first run with real processes then warned that a validator had called a batch invalid. Our first mend compared the batch's
parties with the client's, and changed nothing: a drop names no epoch, so the client had not heard of the charter yet. Until its next poll, the gateway would have offered the outdated batch to other validators, in the clear
if that was the first list. Now a client asks a carrier for later charters before it passes on such a drop.

## The tests

The core's tests have a second sealer, written from the rule, that lies in each part. It gives the same bytes as the product when it is honest, and makes the broken cases of `docs/vectors/sealed.json`.
Python and the check of the promises each open payments with code of their own. The chain's random schedules run a second time with up to eight changes of parties, and all of the simulator's gateways seal.
