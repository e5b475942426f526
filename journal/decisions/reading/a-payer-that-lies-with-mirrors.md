# A payer that lies together with mirrors

## The problem

A payer signs the topics root of its batch, and only a node that has the whole batch can tell whether that root is true. A read by topic took a block once `agree` signers had attested to it.
So a payer and `agree` mirrors could hide or invent that payer's payments. The test `a_lying_payer_needs_as_many_mirrors_as_must_agree` even showed a reader that took an invented payment
while the third mirror attested to the truth. The reader logged a warning that blamed both sides, and went on.

That was two things. Taking what a signer contradicts was a bug, because the reader knew that somebody lied and could find out who. Taking what nobody contradicts is a limit.

## What a dissent costs

| option | a lying signer can | verdict |
| --- | --- | --- |
| Go on, and warn. | mislead, with `agree` − 1 others and a payer | It was the bug. |
| Stop for good. | stop every reader with one signature | Refused. |
| Ask the dissenter for its page, and fetch only the slot in which the two differ. | withhold its page, so the whole block is needed anyway | Two mechanisms for the same bound. |
| Fetch the block at any dissent from a page. | make each lying *source* cost a block, and there can be f + 8 of those | Such a page is already refused for nothing. |
| **Fetch the block when two signers contradict each other.** | cost one block, once | Chosen. |

One of two different roots is false, so each judged block convicts a signer, whose word never counts again. The batches are fetched eight at a time, and the roots of those that have come are kept if one fails.

The dissent is kept with the client, and not with the read. Our first plan kept it with the read. But a gateway starts a new read for each poll, and the new read could have heard the two liars first,
and would have taken the block while the old read was still judging it. For the same reason an open dissent holds up the other blocks too: one of the signers whose word would count is known to lie.

A dissent can come after the page was given out. A read keeps its last 64 claims for that. If one turns out false, the read fails and says from which slot on its results are to be discarded.
It is the most that can be done without making every read as slow as its slowest mirror.

## What a statement does

A statement is kept as evidence, and nobody waits for it as for a payment. So it takes a page only once every signer has attested, or else reads those slots whole and compares.

- It reads them as one stream. Single batches of old blocks each need acks, of which a node fetches 20 a second, so a day of ten blocks a second would have taken twelve hours.
- It does not wait at all for a signer whose request has failed.
- For late signers it waits 3 s, plus half of its running time, in all. With 3 s for each page, a mirror that answered after 2.9 s would have slowed it without limit, and would never have been caught.

**A signer that is down, or lies by silence, makes a statement download its whole period.** That is bounded, and at the highest loads it is too slow for a thin link. We found no cheaper rule, for the reason that is proven below:
the silent signer may be the only honest one. The maker can leave it out of `--signers`, and so say that it relies on the others.

## Why no rule removes the rest

**Claim.** Take a reader that goes on when `agree` signers attest and the others are silent, as it must if it is to outlast a mirror's failure. Suppose that validators do not download batches, and that,
while nothing contradicts them, the reader looks at each transaction outside its topic with probability at most p. Then a payer and `agree` signers can hide a payment from it with probability at least 1 − p, less a negligible amount.

**The model.** The reader may fetch any block, header, ack, attestation and topic proof, and any pages of a batch with their proofs. Hashes are random oracles. A transaction counts as looked at
once the reader has fetched any of its bytes: in a page, in a chunk that is coded from its page, or in the proof of another topic. Fingerprints are free, and do not count.

**Proof.** The payer makes a batch B that has no payment of the reader's topic t. One of its transactions, x, pays a topic u of the same length, and has random data in the same page as that topic: as many bits as a fingerprint, and 256 more.
Let B′ be B with x replaced by x′, which pays t and has other random bits. Consider two histories.

1. The payer is honest. It signs B with the topics root of B. `agree` honest signers attest to the block, and the other signers are slow.
2. The payer signs B′ with the topics root of B. `agree` signers attest to the block as if the slot held B, and serve B's topic proof for t. The other signers are honest and slow.

Both batches are correctly coded, so every validator's chunk passes its check (L3), and both are ordered and marked. No validator has the batch, so none compares it with its topics root.

In both histories the reader is shown the same topic proof, under the same signed topics root, which says that the slot lists nothing under t. All else that it is shown is either equal in both,
or is a hash that depends on x or x′, or is a signature on such a hash, or is computed from the fingerprint of that page, which the random bits make uniform (P3), or is a part of the batch that it looks at. It cannot guess the other 256 bits, so it never asks the oracle for x or x′ unless it has looked at that transaction.
Until it does so, its view has the same distribution in both histories, but for a negligible amount.

In the first history the reader must take the slot, since slow signers cannot be told from dead ones. It does so without looking at x with probability at least 1 − p. So with that probability it does the same in the second history, where it misses x′. ∎

Swapping the roles of B and B′ invents a payment in the same way.

So a reader is safe only if p is near 1, which is a read of the whole log, or if it waits for an honest signer, which one dead mirror then stops. A statement makes the first choice where the second is not open.
G14 therefore assumes that no payer lies together with `agree` signers while the reader hears no honest one. `a_lying_payer_hides_a_payment_from_a_read_that_hears_no_honest_mirror` is the second history.

**What the proof does not cover.** It is about these formats. Three other designs would end the assumption, and each gives up something that we need more.

| design | why not |
| --- | --- |
| f + 1 validators download each batch. | That is a cluster without `agree`, which has no such assumption. Their links cannot carry the loads for which mirrors exist. |
| A batch with a false root becomes void afterwards. | Its receipts, which are final, would become false. |
| The payer proves its topics root with a succinct argument. | It would have to prove SHA-256 and the erasure code over each batch before sending it. We have not measured that, and expect it to take far longer than a save. |

**The check.** A reviewer who had not written this page [found two gaps in the first model](../../reviews/attacking-the-clock-rules.md#the-payer-that-lies-with-mirrors), which are closed above, and found that the claim then holds.
