# Attacking the clock rules of protocol 5

A reviewer who had written none of it read the rules T1 to T8, X15 and X20 against the code, and tried what looked weak. No attack gave a wrong time, a wrong verdict or a loss within the assumptions.

## What broke

**One liar could make a period unprovable for good.** The proof of where a time begins linked the blocks of two neighbouring slots by the empty blocks between them, and a node gave up beyond 128 of those, since "hardly ever do two follow each other".
But any message about an instance makes its leader propose, also with nothing to order. So one liar, which need not lead, can put any number of empty blocks between two slots.
Every node then answered that it "lacks the blocks" of each time between those slots, and no read or statement could ever begin or end there. Minutes had moved only with ticks, which have slots, so protocol 4 had no such case.
`no_run_of_empty_blocks_keeps_a_period_from_being_proven` failed in that way on real validators, with 400 blocks.

| option | |
| --- | --- |
| Raise the limit. | The liar makes more blocks. |
| Refuse cuts that order nothing. | An overtaken instance needs one, and a voter cannot tell which tips an undecided earlier cut will have ordered. |
| Give the earlier block acks of its own. | Chosen. Slots are consecutive, so two proven blocks show by themselves that nothing lies between them. It costs a second request for acks only where the blocks are no neighbours. |

**Without leader views, one liar could stop the time of an idle log.** Only ticks brought the time there. A liar's tick gets its votes after 10 s, half a second before any honest seat has its turn, and needs no timestamp.
No period would then have ended until somebody paid. Even without a liar, a period's end waited for the next tick, against T8. We found this by reading, and did not play the liar.
A barrier now has its owner's timestamp under such a charter, as a tick has. With leader views it still has none, so that a current read waits for no clock.

**An answer to a ping counted as recent however long it had travelled.** Answers that were held back for ten minutes made a validator believe a clock that had been set back by ten minutes, against T4.
Only an answer to a ping that the validator still remembers counts now, and it remembers each for at least 5 s. On slower links than that, a doubt ends only by the log or the operator.

**A gateway with an empty folder could stay `starting` until its next restart.** One of 150 simulated histories with wrong clocks, seed 105, ended so, and no clock was to blame. The gateway walks back along its chain until it finds a batch that is old enough to begin at.
It had begun at slot 253 while a list still pointed it to slot 250. A proof from before its tip is dropped, so it asked for that slot for ever. A listed batch that lies before the tip is now passed over.

**The manual understated when operators are needed.** A validator has no count after any start, and after resuming from a failed write. So a restart of a second needs a confirmation too, if the log has stood still for 30 minutes and fewer than f + 1 peers have kept running. The manual now says so.

**A founder that has no block yet believes any clock,** even if the log is old, and then counts among the f + 1 that end a doubt. Another check saw one confirmation beside such a founder move the time by 25 hours, where all clocks were that far ahead.
That is within T4, and takes more than f wrong clocks, so only the manual has changed. To judge the clock again at the first block with a time would be worse: a liar's timestamp of 1970 in an unchecked first block would make all founders doubt.

## What held

These were checked by reading.

| path | why a right clock has judged what it orders |
| --- | --- |
| vouching and early tips | Each header down to the ordered tip has the voter's own vote or a certificate. Only an opening is passed over, and its digest is derived. |
| a dictated cut, or a lock in a later view | The digest covers the timestamp, and a quorum judged that cut while it was fresh. |
| fast-forward, a handover | Blocks come with decisions or acks. A first block copies the time, and is not checked. |
| a restart | A repeated vote was judged when it was first stored. A stored proposal has grown old, and is refused. |
| an empty or old disk | Its head vouches for no clock while it is being recovered. An older head only allows less. |
| a paused process | Each input and each poll looks at the clock anew. A pause after that look is a delay of the vote. |
| a payer's timestamp | A carrier seals it at most 0.25 s ahead, and other streams pass it. It can expire the deadlines of others that much early, as G16 allows. |

On real processes, a folder of c7995528 with four validators and three mirrors was cut over. It then took 144 payments, most with deadlines from −50 ms to 60 s, across a stall of 7 s, a handover, and a kill of all validators.
46 expired, each in a block after its deadline, and none of those reached a reader. Each other was read once, with a time between its sending and its deadline.
For 18 periods, five readers gave exactly the entries of a whole read: `read`, `read --topic`, a gateway, and a statement in Rust and in Python. The bounds lay on an entry's millisecond and on the next, in the stall, in an old minute and in the idle log.
Two of those periods were read beside a frozen mirror, which took 10 s for all five readers, and two beside a dead one, which took 1.1 s.

With `faketime`, four validators that doubt on loopback took 28 payments while one clock was 40 s fast, 40 s late or 1.9 s late, two were an hour fast, or all were an hour fast or, for 5 s, an hour late. No time was before its payment was sent, or ahead of the true time by over 0.5 s, and no deadline was judged wrongly.

Rust and Python gave the same verdict on 575 receipts and statements: the published ones of protocol 5, and copies with a field of time removed, added, null, of another type or out of range.

To find tests that expect no vote and pass only for lack of a timestamp, each such refusal was made a panic, and so was a doubt of the harness's standing clock. Of the protocol's 339 tests, only the three that are about those refusals met one.

## Why no rule bears more than f wrong clocks

**Claim.** Let n = 3f + 1. Take any protocol that goes on beside f dead validators, and whose time then keeps up with right clocks. With f liars and f + 1 honest validators whose clocks are wrong, its time can get any distance ahead.

**Proof.** Split the validators into W with f + 1, and L and R with f each.

1. All are honest, all clocks are right, and R are dead. W and L go on, and after a time 2D they give some entry a time about 2D after the start.
2. The wall clocks and the uptimes of W run at twice the true rate. L lie by acting as in the first history at twice the speed, and so does the client. Every message takes half as long, and those of R are delayed beyond D.

Each validator of W gets the same inputs, at the same readings of its own clocks, in both histories. So in the second they give that entry the same time after only D, and it is D ahead. ∎

With clocks at half the rate, a payment counts any time after its deadline. A time server or an operator that a validator asks is only a part of its clock.
For other n, W must have n − 2f members, and Lemmas 39 and 40 need only one right clock among so many. So the rules bear as many wrong clocks as any can.

That makes it an assumption of G16, and no bug. Its test that was expected to fail demanded that a start tell a clock that is 20 minutes ahead from an outage of 20 minutes, and so could never have passed. It is gone.
The minute and the 30 minutes of T4 are choices, though, and no limits: smaller ones would call operators more often. A *single* fast clock that holds up its own lane is no limit either, since its peers tell it so. It stays a known issue, with a test of its own.

## The payer that lies with mirrors

[That proof](../decisions/reading/a-payer-that-lies-with-mirrors.md#why-no-rule-removes-the-rest) had two gaps in what it counted as a look at a transaction.

- A reader could fetch the proofs of all other topics, rebuild the batch from them, and compare it with the header. That was no look, and told the two histories apart. It is a download of the batch, and now counts.
- A fingerprint was a look. So a reader of fingerprints alone had p = 1 for a small part of the log's bytes, and the claim said nothing about it. Random bits beside the topic make that fingerprint uniform, so fingerprints are now free.

With both closed, the claim holds for these formats, as long as validators download no batches and a reader outlasts a silent signer. It is no limit of every design, as that page says. A cluster without `agree` has no such assumption.
