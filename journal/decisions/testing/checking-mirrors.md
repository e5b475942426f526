# Checking the promises of mirrors from outside

## The problem

Mirrors, attested reads, the proven 404 and `SubmitInOrder` had tests by their authors, but no case in the [check of the promises](one-check-of-the-promises.md).
An independent review compared the documents with the list, and found no row for mirrors, lists or payers' names. The judge held a 404 only against the same
folder's earlier answers, so a copy could deny a key that another had paid, and pass.

## Choices

**Mirrors are nodes of the same world.** They have numbers, disks and links like validators, and are enrolled by the documented commands. So the old faults, clients
and rules apply to them as they are, and `mirrors` is the race of `deadlines` on another cluster. A harness of their own would have needed all that again.

**A 404 is held against the log.** It is false if the key is in a slot that any client had seen saved before the request. That is stricter than comparing
answers about one key, since it also covers keys whose own answer was lost.

**Lying mirrors must be convincing.** The proxy that bends answers at random never gets past a signature, so it cannot try the rule that the payer's signed root
outranks any number of mirrors (X15). `hiding_proxy.py` has each mirror's key. It empties every slot, and attests to the root that follows from that. Three of them agree.

**`short` stays as it was.** It already takes over a minute, and `mirrors` took 213 and 218 s.

## It can fail

The judge notices eight forgeries of each record of `mirrors`. Forgeries do not show that the clients ever meet the case, so the scenarios also ran once against
release builds with rules taken out. Those were three builds, with the first five, the next three and the last of these changes.

| taken out | broken | in |
| --- | --- | --- |
| a payee compares the claimed root with the signed one | G14 129 times, and N43 | `hiding-mirrors` |
| a payee needs `agree` attestations, not one | N43 | `dead-mirrors` |
| a 404 waits for a barrier | N25 48 times | `lying-mirrors` |
| the keys of `SubmitInOrder` are conditional | P8 twice | `lying-mirrors` |
| a mirror starts as catching up | N41 74 and 49 times | `dead-mirrors`, `lying-mirrors` |
| the payers' fingerprint covers their names | N46, and G1 | `renamed-payers` |
| voters refuse what wants a compact receipt | N44 | `dead-mirrors` |
| a late mirror refuses earlier slots | N45 | `new-mirrors` |
| a voter gives receipts | N42 15 times | `dead-mirrors` |

`miscoded-for-mirrors` breaks N42 at 24 of 40 positions on 4060da6b, which had no receipts of whole batches. `applications` breaks N47 if its list grants every right to all.
N40 has failed only on forgeries, and `stale-answers` has not been seen to break N25.

## What failed

- A gateway that heard only the liar of `lying-mirrors` was meant to show a false 404. It said 503 to all 12 lookups, so the case proved nothing.
  In `stale-answers` the validator is honest until the gateway has said a true 404, and only then repeats old answers.
- One whole run called N22 broken 1,171 times. It had been given the release build of Python's native module, which refuses to load. `checks/native` builds the right one.

## Left out

Payers that lie together with mirrors, mirrors with TLS or a bucket, power cuts of mirrors, their alerts, the export from mirrors, and more than four validators beside mirrors.
