# Reading sealed payments

## The problem

Any member's gateway showed every other firm's payments, and one page receipt held several of them. Once payments are sealed, a reader meets payments that it cannot open.
It must not book those, must not lose one that is its own, and must not be stopped by one that a liar has made.

## What a reader does with a payment that does not open

| option | why not |
| --- | --- |
| Fail on each. | Any payer could stop any payee with 80 bytes of garbage. |
| Pass over each. | A payee whose `view.keys` lacks the newest key would lose its payments, and its cursor would move past them. |
| List it among the entries, with no data. | Applications from before sealing would book it. |
| **Tell three cases apart.** | This is the choice. |

A payment is foreign, broken, or needs a key of the reader's own party. Only the last fails the read, and no payer can cause it, since the slot fixes the keys. "Own" goes by the name in the key file,
so a key that is filed under another name than the charter's is refused: its successor would not be missed.

A reader with no key at all cannot know whose payments are its own. So a read by topic, a statement and an export fail unless `--sealed` is given. A read of the whole log does not, because that is how operators look at a cluster.

Unreadable payments count towards a page's `limit`. Otherwise a page of the whole log would run to 8 MB of other firms' positions before it had ten entries.

## Wrong guesses

- **A sealed envelope in a cluster without parties is broken for everybody.** That is right for readers, since calling it foreign would let any payer stop every reader that has no keys. But `verify` then said `broken` with no key in hand,
  while Python said `sealed`. A verifier now has no opinion unless it is given keys.
- **The first draft asked whether the client had any key after it had tried to open.** Another thread could read the key file in between, and the payment would pass for foreign. The answer is now taken before each slot.
- **`verify` first used the keys beside the cluster file,** as other commands do. On a machine of `dev` a receipt without its disclosure would then have said `paid`, and elsewhere `sealed`.

## The founders' parties are under the payers' fingerprint

The founding charter's other settings are part of the cluster's identity. But `found add-payers` gives a cluster its payers after that identity is fixed, and such a cluster would have paid in the clear.
Acks cover the payers' fingerprint, so a gateway whose cluster file has a false view key, or no parties, cannot verify its own takeover and never sends a payment.

## Disclosures in a statement

They are a line of their own, before the page that they open. The checker applies them only to the payments that it returns for the period, and refuses one that is left over. The writer opens what the same checker has returned,
so it cannot disclose the two outer slots. A field inside the page would have changed a proof that validators send.

A receipt has its disclosure only in JSON. Gateways' folders keep receipts in postcard, which has no optional fields.

## A reader opens on its own task

A payee may get 30,000 payments of 2 KB a second, so a pool of threads was planned. It was not needed. `tidelog read --current --topic` took this long to verify and print 100,000 such payments from a cluster of `dev`.
The build was the dev profile, and the machine's 32 cores had a load of about 110, so these times are high.

| payments | wall time, three runs | user time |
| --- | --- | --- |
| in the clear | 1.26, 1.33, 1.40 s | 0.83 to 0.93 s |
| sealed | 1.78, 1.99, 2.00 s | 1.38 to 1.47 s |

So one reader does 50,000 a second or more, and opening takes about 5.5 µs of each, or a sixth of a core at 30,000 a second. The microbenchmark has 2 µs. Each read of a gateway is a task of its own, and takes the keyring's lock once for each slot and reader.
An opened payment is decrypted straight into the entry's own buffer, which replaces the copy that a clear entry gets.
