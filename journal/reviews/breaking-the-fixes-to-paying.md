# Attacking the fixes to paying

An independent test, run by a model, read the fixes to paying since 0.4.0, and tried to break them on real processes of 51eaab35, and in a few early runs of 34134bf1.
It found no key that was paid twice, and no false answer. It found five faults that 0.4.0 lacks. Each was repeated, and passed without its trigger.

## What broke

| what happens | it takes | cause |
| --- | --- | --- |
| **Payments that were synced and called `pending` are never paid.** | a power cut that tears one unsynced entry with a cancellation, and keeps a later one | A gap in the journal's count of changes drops all earlier keys. That rule was meant for damage. |
| **A gateway with `--via` stops paying.** | 256 followers within the default limits | Its lease needs `GetHead`, for which a node reserves no request. |
| The same gateway never pays, where 0.4.0 took 25 s. | syncs of 1 s at the validators | The lease's barrier is given up after 10 s, at both ends. |
| A pending payment is sealed so that one of its two payees can never open it. 0.4.0 cancelled it. | the first list of parties, which lacks that payee | No topic has an owner under the empty list, so none counts as having lost one. |
| A stream ends without outcomes, and a quarter of its valid payments are not taken. | an outage of a minute, and 15 unknown payees among 30,000 | Each part of a group waits 5 s for a barrier of its own. |

## What held

- Five loads of 40 to 80 s at three gateways, with lists, conflicts, deadlines and cancellations. Their faults were kills, pauses, lost links, failing disks, restored folders
  and changes of the parties. Every answer agreed with the log, in about 58,000 payments.
- Among those, gateways of 0.4.0 paid beside the new validators across six changes of the parties, and were upgraded in outages beside validators of 0.4.0.
- A folder of 0.4.0 with three pending lists and five cancellations was upgraded, got two more, and met a conflict. Just the right lines were paid, in order. 0.4.0 then refused the folder.
- An empty folder was filled beside a busy gateway of c7995528. It paid within a second of the cut-over, and paid none of 40,000 keys again.
- Where no gateway was killed, SIGTERM left no `received` line alone.

Reused keys, the parity's repairs, the sum of signed times and the header `Tidelog-Exposed` were only read.

## The tests and promises that were changed

| change | verdict |
| --- | --- |
| The sealing test no longer waits for the epoch. | It is stricter. |
| A gateway that has missed the first parties takes the payment, where it gave 503. | It is as strict, since the test now searches what was sent. |
| The test of gaps in a list damages 64 bytes, and no longer one bit. | It is as strict, since a new test demands that no single bit costs anything. No test cuts the power behind an unsynced change. |
| The tests of `--confirm-earlier-times` and of the head start are deleted, and a busy folder may read its chain again. | They went with the flag. Their cases without it remain, now with every kind of earlier log. |
| A cramped folder waits for a whole retention, and at most 20 s more. | It is as strict. |
| The chain's simulated restart stores a cancellation as a request. | It is as strict as before, but does not cover `Backlog::cancelled`. The folder's tests do. |
| `exposed` became a header. | That lost two new checks: an exposed 410, and the exposed answers against `openapi.json`. |
| G18, and the assumptions on flags and clocks | They promise more than before. |

## The arguments that no fix is possible

- **An upload before a change of parties** holds only for the present format. It assumes that the uploaded bytes open with the former keys. A batch could be encrypted
  once more, for a key of which the validators release shares only once it has counted. One that is never ordered then shows nothing to f liars. That costs a format and a
  round, so the page should call it a cost. That a restart forgets `exposed` is a choice too.
- **A clock that stands still, and clocks that all run fast,** are sound: the programs get the same inputs.
- **`--forget-earlier-keys`** is sound for keys that got 410, and admits that the rest is a cost.
- **A reused key** need not get its first outcome once the second is saved. A gateway can see that its record has outlived the retention, and order a barrier before it answers.

## Leads

By reading, a key that is postponed twice in one round gets a 503 that calls it not taken, though it is paid. And a payment that is uploaded, withdrawn, and retried after a
handover is not called exposed.

## What became of each find

The developers added this part.

| find | outcome |
| --- | --- |
| A power cut dropped synced payments. | [An entry that changes earlier keys is synced before the next](../bugs/gateway/a-torn-entry-dropped-synced-payments.md). |
| Followers stopped a gateway with `--via`. | [A head for paying has the reserve](../bugs/gateway/followers-starved-the-lease.md), at validators after 0.4.0. |
| It never paid while saves were slow. | [Its barrier has no fixed limit](../bugs/gateway/lease-gave-up-every-slow-barrier.md), at validators after 0.4.0. |
| A payee could never open a pending payment. | [Such a payment is cancelled again](../bugs/gateway/a-charter-cancelled-a-payment-unasked.md). |
| A stream ended in an outage. | [A group waits once](../bugs/gateway/each-part-waited-for-its-own-barrier.md). |
| Two checks of `exposed` were lost. | The test of `openapi.json` has both again, for every way to ask about a key. |
| An upload before a change of parties is no impossibility. | [The manual](../../docs/internals/sealing.md#an-upload-before-a-change-of-parties) calls it a cost of the format. |

The lead on a key that is postponed twice is fixed. The narrower answer for a reused key was not taken, since every retry would need a barrier. The lead on a withdrawn payment that is not called exposed is still open, and has only been read.
