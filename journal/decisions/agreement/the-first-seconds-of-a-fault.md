# The first seconds of a fault

**We set out to make the next leader a well placed one. The traces showed that its place hardly matters. The time went to a leader that withheld its own vote, to proposals that left in bunches, and to a second view that inherited the first one's unused time. No message and no rule of safety has changed.**

## The problem

`liars-128` had a p99 of 4.2 s in one run and 2.5 s in another, against a bound of 2.5 s. In `drop-128`, firms on good links waited 2.5 s. Both misses lie in the few seconds after the first leader fails.

## What the traces showed

These are from one traced run of each scenario at 017d4a04, on 131 machines.

| `liars-128`, s | event |
| --- | --- |
| 15.0 to 15.2 | The leader hides its decisions, and a complaint of the next 2W instances is upheld. |
| 15.7 to 16.1 | Validators in Asia and South America propose the four open instances, 0.13 s apart. Each takes 0.85 to 1.2 s, since every honest vote is needed. |
| 16.1 to 17.2 | **Nothing is proposed.** The next four instances open only with those blocks, and each needs a view change first. |
| 18.0 | The block with what came meanwhile has 376 batches. Its oldest payments have waited about 3 s. |
| 18 to 26 | Validator 44, in the United States, leads three instances in four, and 123, in South America, leads the fourth. Their proposals still leave in bunches, with gaps of up to 0.6 s. |

From a proposal to its commit certificate, 123 needed 620 to 1,030 ms in those last eight seconds, and 44 needed 580 to 1,030. Relays make the certificates in every region, so the leader's place counts only for the proposal's one hop. Both waited for the same few honest validators, whose machines lost half of their processors.

| `drop-128`, s | event |
| --- | --- |
| 19.7 | The links fall, and the leader's is one of them. Its open proposals take 1 s for their lock certificates. |
| 20.4 to 20.65 | It says that it is thin, and the complaint is upheld. |
| 20.65 to 21.3 | The rotation's next leader is thin too, but has not said so yet. It is passed over 0.35 s later, and view 2 opens. |
| 21.8 | The next fresh block comes. |
| 22.4 | The new leader tries early tips, and stops the order for another 0.8 s. |

## The model

`cargo run --example first_seconds -- liars` plays that fault on the scenario's regions, with limits on links and processors. Each seed meets another turn of the rotation. One history of 128 validators takes three minutes of a core, so most figures are of 22 validators, whose processors are slower to make up for it.
Its `drop` has no lost packets, and no wait in it passed 1.6 s even before these changes. So it says little about the real drop.

## What changed

| change | rule |
| --- | --- |
| An overloaded leader [votes as soon as its vote alone is missing](../../bugs/agreement/a-busy-leader-spared-a-vote-that-was-needed.md). | V8 |
| Proposals span the measured time of an instance, whoever leads them. In later views they are twice as far apart as pings suggest. | V7 |
| Nothing is proposed early for 3 s after a leader has been deposed. | V5 |
| The second view has one timeout from the end of the first, where it used to end at 2½ T however early that was. | V2 |

The next table takes one part out at a time. It has 22 validators, 24 seeds and the 8 s after the fault. *Late* is how many seconds' worth of transactions waited longer than 1.5 s. This version also had the rejected short complaint, and paced later views by the timeout.

| | the longest wait: mean, and worst seed, s | late, s |
| --- | --- | --- |
| before, with 36 seeds | 3.29, 9.9 | 2.87 |
| the first three changes, with 36 seeds | 2.12, 4.5 | 1.09 |
| without the own vote | 3.48, 9.5 | 3.75 |
| without the measured time | 2.21, 4.5 | 1.47 |
| each leader paces only itself | 2.14, 4.5 | 1.28 |
| without the rest from early tips | 2.21, 4.5 | 1.26 |

So the own vote is nearly all of the gain in the model, and the other rows are within its noise, but for the measured time. We kept them for what the real traces show.
The next runs have 32 seeds and the 6 s after the fault.

| | the longest wait: mean, and worst seed, s | over 2.5 s |
| --- | --- | --- |
| with the short complaint, and later views paced like the first | 2.15, 4.7 | 0.18 |
| later views twice as far apart | 2.05, 4.8 | 0.16 |
| and without the short complaint | 1.90, 4.8 | 0.17 |
| and the second view's own clock | 1.90, 3.6 | 0.07 |

## All changes together

| model, the longest wait | before: mean, worst seed, s | after | seconds' worth over 2.5 s: before, after |
| --- | --- | --- | --- |
| `liars`, 22 validators, 32 seeds | 3.10, 5.7 | 1.88, 3.9 | 1.40, 0.07 |
| `liars`, 40 validators, 12 seeds | 2.41, 5.0 | 2.07, 3.2 | 0.61, 0.10 |
| `liars`, 128 validators, one seed | 2.78 | 2.78 | 0.3, 0.2 |
| `drop`, 32 validators, 12 seeds | 1.31, 1.6 | 1.33, 1.5 | 0, 0 |

The bad seeds gain, and the best lose 0.1 to 0.3 s to the slower pace of later views and the rest from early tips. The one seed at 128 meets a liar in view 1 either way.

On 131 machines, `liars-128` cut to 50 s had a p99 of 2,463 ms before and 2,079 ms after, and a longest wait of 3,790 and 3,672. In `drop-128`, the longest wait of a firm on a good link was 2.7 s before and 2.2 s after.
These are one run each, and the later build has changes to lanes and gateways too. A run of the drop without this page's changes had 1.9 s, when the rotation's leader was a good one. So the drop shows no gain.

### Why `drop-32` is slower than at c7995528

c7995528 and a build with these changes ran in turn on 32 quiet cores, with links in the kernel. The scenario was cut to 40 s, and the links fell at 15 s. The waits are in ms, at the firms on good links.

| | c7995528 | now |
| --- | --- | --- |
| p99 before the drop | 671, 635, 631 | 671, 647, 667 |
| median from 14 to 17 s | 815, 803, 843 | 1,167, 1,119, 1,263 |
| p99 from 14 to 17 s | 1,543, 1,647, 1,495 | 1,799, 1,879, 1,815 |
| p99 from 25 s on | 991, 983, 999 | 1,011, 959, 911 |
| p99 of all firms over the whole run | 1,471, 1,535, 1,511 | 1,679, 1,671, 1,671 |
| cores busy, % | 68, 63, 62 | 79, 80, 76 |

**It is still slower, and nearly all of that lies in the drop's first two seconds.** In each traced run, the three or four proposals that were open at the drop had early tips in 10 to 16 lanes. They took 0.75 to 1 s, or were never decided, and the first block of the next leader came 1.5 s after the first of them.
Our reading is that the thin voters cannot vouch for chunks that wait in their fallen links, and that c7995528 seldom used early tips under load. It does not log its proposals in the same way, so that is not confirmed. The test would be a run with early tips off.

### `return-16`

On the same machine it had a p99 of 1,967 to 2,127 ms from the liars' return on, against a bound of 1,500. All three runs were alike. The proposals of the return's first 0.4 s have early tips in 12 lanes and get no lock certificate, presumably since the flood holds up five voters' chunks and every honest vote is needed.
The leader withdraws after 0.9 s. View 1 is passed over, and view 2 decides 0.9 s after the withdrawal. From 3 s after the return on, the p99 is under 1.2 s. Not mended: a leader that could replace a proposal with one of certified tips would end this and the loss in `drop-32`, but [that needs a new agreement](early-tips-in-the-drop.md#not-built).

### False claims under overload

Seeds 0 to 499 of that story ran on 600360e2. The median stall was 1.8 s, and 499 stalled for under 4 s. In 11 of those the liars told too few lies for the story's own check, so we read their stalls from the times of their blocks.
**Seed 335 stalled for 7.3 s, against the bound of 6 s.** The validators complained of view 0 after a stall of some seconds, and refused all leader views 0.9 s later, just after an honest leader had proposed. That can only be if T had shrunk, as it does when a stall leaves the processors idle and so ends the overload.
T now [stays doubled for the 10 s after an overload](../../bugs/agreement/a-stall-halved-the-leaders-time.md).

## The second view's clock

A first view often ends long before its timer: by a roll call, a thin link, hidden decisions or a withdrawal. A liar in the second view then had all the rest. Now it has T from the end of the first, and at least the 1½ T that a first leader has.

That end must be known to be everybody's. A lying leader can show its withdrawal to one honest validator, and if that one then complained of view 1, the f liars would join it and burn an honest leader's view. So the clock starts only when a complaint is upheld, or when q view changes have been seen. For that, whoever follows a withdrawal sends its view change to everybody, which costs n² small messages for each withdrawn instance.

A spoilt early tip and a next leader that fails now stop saving for 2.2 s, in place of 3.2 s. The expected failure asks for 2 s, and stays. A shorter timer for a leader that proposes nothing at all should pass that test. But a liar would then propose and stall afterwards, so we did not build it.

## Tried and rejected

- **A short complaint.** A leader that hides its decisions is complained of for 2W instances, so the second W pay a view change even when a new leader has named itself for them. We complained of only the open ones, and had each validator leave that leader's further views by itself. It was worse, as the last table shows, and we did not trace why. [The patch](the-first-seconds-of-a-fault.patch) is kept.
- **Pacing later views by the timeout,** at T / 6. Overload doubles T, and the proposals then came 0.6 s apart, one at a time.

## Dropped on paper

| idea | why not |
| --- | --- |
| Skip a distant leader of view 1 by a complaint. | It costs one more hop between all validators to gain about as much, and leaves only one view before the asynchronous ones. |
| The cut names the later leaders too. | A lying leader would name liars. |
| Voters choose the later leader by their reports. That is safe, since each gives one lock vote in a view. | It is a new rule of agreement, and with a bare quorum all honest validators must choose alike. Liars can also make South America's quorum round trip look like that of the United States. |
| A distant new leader hands over at once, and not after 5 s. | Liars that vote can always look best placed, and would get the lead back that much sooner. |
| Leave view 0 of an instance only if its leader was named by a deposed one. | A complaint covers all earlier instances. Extending it for one would end the views of an honest leader in flight, and those would extend it again. |

## Wrong guesses

- *The successor is slow because it is far away.* See above.
- *Spacing proposals by the measured time gains nothing.* [It did not on a calm day](agreement-under-load.md#wrong-guesses), when pings predict that time. With liars, an instance takes 1½ times what they predict.

## What is left

- The rotation gives view 1 to a liar one time in three. A slow one then costs T more, and the worst seed waits 3.6 s.
- In the drop, the leader's mesh needs 0.7 s to measure its fallen link. A complaint, a view change and one instance take another second. So firms on good links cannot get much under 2 s.
- A leader whose machine stalls while it still answers pings is left only by its timer. That cost 3 s once in `iso-128`.
