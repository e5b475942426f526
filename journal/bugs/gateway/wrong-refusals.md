# Refusals that were wrong: a false 422, a false 404, and a 503 for ever

An independent review ran three gateways on one key and a fourth on another, with four validators, or with seven and two mirrors. Gateways were paused, killed, copied, put back, emptied, damaged
and given deadlines and a spare, while validators hung and died. Applications paid over HTTP, gRPC and `submit --lines`, and a tenth or so of their requests had other data under the same key.
Each answer was then held against the log. The builds were debug builds, on loopback, on a busy machine of 32 cores.

Four runs of 90 to 120 s made 1.8 million payments. None counted twice or under another name, and no "saved" or "never" was false. What went wrong there was a refusal, and reading the code showed more.

## 422 for the very payment that counts

A gateway said 422 as soon as other data was *pending* under the key. But another gateway may have paid the refused request already, or may still win with it. The first two runs had 1,602 such answers,
600 of them after an application had been told "saved". An application that timed out at one gateway and gets 422 at the next takes a new key, and so pays twice.
The promise check had an exception for most of this, which is why it had not shown.

| option | verdict |
| --- | --- |
| Say 422 at once only as the writer | A gateway that was paused or cut off takes itself for the writer. |
| Say 503 until the key has its outcome | It is true, but a gRPC request that repeats a key would no longer hear of the conflict. |
| Keep the request, and compare it with the outcome | Nothing counts such requests against `--pending-mb`, and a stream can have 250,000 open. |
| **Wait for the outcome, and keep only how the request differs from the pending one** | Chosen. If the pending one counts, that settles it. If another copy's does, the answer is 503, and the retry is compared with the log. |

The next two runs had no false 422 among 77,865. The price is that this 422 takes a save, and does not come while the log stands still. The check's exception is deleted.

## 503 for every unknown key, for as long as lookups keep coming

A 404 needs a barrier. Lookups took turns at a lock, and the holder ordered one, within its own 5 s. After a stall the holder was always the lookup that had waited longest, with a few
milliseconds left. It began a barrier, timed out, and handed the lock to the next, which had no more time.

| up to 200 lookups a second, and a stall of 7 s | before | with a task of its own |
| --- | --- | --- |
| 404 again | not in the 20 s until the lookups stopped | in the first 3 s |
| slots a second, of which payments took about 4 | up to 140 | up to 20 |

Payments went on in both. Now a task orders the barriers, no timeout cancels one, and they are at least 100 ms apart. We had feared that lookups would take the lane from payments, and they did not.

## 404 for a key that the original of a 77a5a8b outbox had saved

A backup of such an outbox finds payments in its name that it does not know, and cannot tell them from a stranger's. It said 404 of their keys, which was false for 20 of 20.
"Saved" would let a stranger's payment pass for the firm's, and "pending" promises an outcome with no further request. So it says 503, and tells the application to send the payment again.

Two requests for such a key that came at once, one with the logged data and one with other data, were both called saved, in five tries of five. The first saw the key unused, and the second took it
while the first fetched its receipt. They now take turns, until the chain has the new key.

Retries of these keys are slow, since each fetches a receipt and syncs. Retrying all 39,000 to 49,000 keys of an outbox took 55 and 75 s from a backup that was some seconds old, and under 4 s from the outbox itself.
That is left as it is, since it happens once, and only to who has lost the outbox during the upgrade.
