# Votes that outlive their chunks

## The problem

A lane vote says "I hold my chunk", and a certificate is q of them. Release 0.1 took a certificate for
true for ever. An independent review showed what is wrong with that. A liar collects votes and keeps
the certificate to itself. Two of the voters replace their disks, one after the other, each waiting
until `status` says that it is restored. They restore only what was *ordered*, since they know of
nothing else. The liar then shows the certificate, and the batch is ordered with too few chunks left.
Slots are read in order, so all reading stops for good. An honest owner that is cut off at the wrong
moment does the same without meaning to.

So a validator may call itself restored only when every batch that can still be ordered on a lost vote
of its own has been. And the fifth promise must survive: however slow an honest lane is, it gets through.

## What would not work

None of these was built. Each has a counterexample.

| idea | why not |
| --- | --- |
| Ask the peers which unordered batches they voted for, and restore those too. | A liar can collect its votes one at a time, each before that voter's disk is replaced. No peer has heard of the batch when the question is asked. |
| Let certificates expire after E blocks. | A lane whose votes take longer than E blocks starves. Under asynchrony any E is too short, and if an owner may choose a longer E, a liar chooses one that never ends, and nobody is ever restored. |
| Let all certificates expire whenever somebody recovers. | A liar can claim to recover in every block, with the same effect. A growing delay between claims helps only if messages have a bounded delay. |
| Order an old batch only on the votes of validators that hold it now. | A proposer cannot know that the others hold it, so a liar's batch can stall every proposal of a view. |
| Have each voter sign how many disks it has lost. | This is right, and simple. But votes on different messages cannot be verified as one, so liars could make every certificate cost f pairings more. |

## The choice

Votes expire by *event*, and only the votes of the validator concerned (rules L10, L11 and K6).

- A validator that has lost chunks gets a **fence** into the log. It needs no new message for that:
  opening a new generation of its own lane is the fence, so it travels and resists censorship like any batch.
- Every vote is given *as of* a block that the owner names. It counts until a later block fences the voter.
  All votes of a certificate sign the same bytes, so verifying one costs what it did.
- The validator is restored when it has read up to W blocks after its fence.

A liar's fences spoil only its own votes. The votes of the n − f honest validators make a certificate,
and once the last honest disk has been replaced nothing spoils that one.

**The trap inside the fix.** A fenced validator's vote counts only as of a newer block, and votes as of
different blocks do not add up. The first idea was for the owner to start afresh at the newest fence.
Then liars starve it again: they fence themselves faster than its slow votes arrive. Keeping the first
round for ever fails too, if an honest voter was fenced since and the liars are silent. The owner cannot
tell which fences are honest. So it keeps the oldest round for each *set* of validators that a round
excludes. Those sets are nested, so there are at most n + 1, and one of them excludes only liars.

## What it costs

A number in each offer, vote and certificate, and n numbers in each block. With no fence, no further
message or signature. A fence sends the certificates that are in flight and hold that validator's vote
round once more. A recovery takes about 2W more empty blocks.

## The same fault elsewhere

Looking for other ways in which a promise of a chunk can outlive it found two.

- **A damaged chunk of an unordered batch** was just as lost, on a disk that never counted as replaced.
  Damage in the chunk store now leads to a fence as well.
- **An invalid batch** counted as restored once it was judged, though its chunk cannot be made again.
  Replacing its voters in turn left neither k chunks nor f + 1 verdicts. It now counts as restored only
  when a checkpoint with q signers covers it.

An independent attack on this design found no way to order a batch on lost votes, and none to starve a
lane. With a liar fenced in nearly every block, the median latency in the simulator did not move. It did find
two slips. `status` held a summary 50 ms old against the live store, and so could say "restored" a moment
too early. And an owner could get 10,000 signatures a second out of a voter, by asking as of two blocks in
turn. Both are mended.

As a last resort, a reader may now ask any validator for *any* chunk of a batch. One whole copy is then
enough, even after an operator has replaced too many disks at once.
