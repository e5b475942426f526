# Attacking mirrors and signers

*This page describes commit babd862, which was never released.*

An independent review looked for a way in which a mirror, a signer or a helper causes a wrong answer beyond [G15](../../docs/guarantees.md#against-anybody).
It read the code against [the proofs](../../docs/internals/proofs.md), and tried what looked promising. It found one such way, and one way to stop a reader.

## What broke

**A firm could become somebody's signer by its choice of name.** `--signers` takes ids and names, and the first node in the cluster file that
matched either was taken. Each firm chooses its own name, and only `tidelog mirror new`, which a liar need not use, looked whether it was taken. So
a validator called `5` was the signer of whoever meant mirror 5, and a mirror that was listed under another's name with a lower id took its readers. Such a reader
believed a key that it had never meant to name.

| remedy | why not, or why |
| --- | --- |
| Name signers by key | Nobody checks 64 hex digits in a service file. |
| Refuse an ambiguous name when a reader uses it | The liar's table would be accepted by all, and then stop those readers. |
| **Refuse the cluster file** | Chosen. Names are unique, and none is only digits. The mistake shows when the table is added. |

The Python package refuses the name, since it checks little else of the file.

**One liar could end a follower.** A follower is meant to give up only if everybody lies to it or denies it. But it added up false answers for as long as no slot
came. With one liar among four and the other three away, it ended with an error after 2.5 s. An idle log would do the same more slowly, and so would
validators that merely do not admit the client. Now the count starts again at any source that is only away.

## What held

- **Garbled messages.** In the simulator, with seven validators and three mirrors, a lying validator and two lying mirrors sent copies of real messages: unchanged,
  or with bits flipped and numbers made huge, to the right node or another. Answers were changed inside their parts. Meanwhile the liar dispersed unclean batches,
  and one validator and the honest mirror were wiped. In 156 seeds with about 840,000 such messages nothing panicked, no promise broke, and the mirror read everything.
  So it was in 110 more seeds with restoring by chunks. The test was not kept.
- **Real processes.** Four validators that only vote had their disks replaced in turn, while the only mirror was frozen, working, wiped and dead, and one of them was killed as it restored.
  Each was restored within 6 s. A new mirror then read all 180 transactions from validators 0 and 1 alone, and again from 2 and 3 alone. This was one run.
- **By reading:** the acks that a mirror counts, its barriers, the binding of an attestation to a block and a cluster in Rust and Python, a helper's chunk, receipts that hold a
  whole batch, and memos of looks back. A memo never reaches into slots that are yet to be judged, also when a server sends more than was asked for.
- **The proof of G16** still said that only whole batches are taken from a mirror, after mirrors had become helpers. The conclusion stands, and the text is corrected.

## What costs time, and is left

These were reasoned and not run. liars.md now has a row for each.

- A validator that acks first and sends each block just in time makes a mirror half a second late.
- One that has once been the quickest with a barrier can hold each of the mirror's current reads for 2 s.
- Each listed mirror has a share of a validator's downlink, and those shares are not set from their number.

No lying mirror was run as a real process for this page.
