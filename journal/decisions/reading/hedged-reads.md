# Hedged reads

## The problem

A reader asked one validator at a time, and a timer decided between a thin link and a liar, on answers of up to 17 MB. No timer can. Each counterexample had added an exception:
[a growing cut-off](../../bugs/reading/large-pages-on-a-thin-link.md), [a floor of 4 KB/s](../../bugs/reading/large-receipts-on-a-thin-link.md), [a probe for the log's length](../../bugs/reading/reads-drawn-out-by-a-liar.md),
and [a way round a hung home](../../bugs/reading/each-page-waited-for-a-hung-home.md). An independent review counted ten fields in the type that chose the next validator, six of them lists of exceptions.
Heads and a gateway's receipts each had another loop. And the probe needed a checkpoint, which no cluster has once its validators only vote, so it could not have found a mirror that lags.

## Options

| option | why, or why not |
| --- | --- |
| Add mirrors to the timers | It needs another probe, and keeps the floor. Not built. |
| Ask f + 1 sources at once | It divides a thin link by f + 1, and any number of mirrors may lie. Not built. |
| Hedge, and cancel whichever was slower in the last 2 s | One burst of a liar, or noise, ends a download of minutes. Not built. |
| Hedge, and compare the two over the time in which both ran | Built first. Two liars that are quick only while they are compared made a page of 160 s take 9,994 s. An honest link of 1 KB/s carried 24% twice. |
| **Hedge, and weigh each download from its own start** | The same worlds give 1,023 s and 4.3%. A liar that has trickled has a low average, which no burst mends. |

The rules are at the top of `client/src/sources/mod.rs`. The machine has no clock and no network, and never sees an answer. Each request verifies its own pages from its own slot,
and the reader drops what it has already. That made the probe needless: the second source simply serves the read, and its pages are the proof that it has more.

The machine's time runs only while the caller waits. Otherwise an application that pauses would make every source look silent.

## What it costs

These figures are from simulated time (`cargo test --workspace --test sources -- --nocapture`). Open requests share the link equally, and there is no latency, loss or buffer.
So bytes that are in flight when a request is cancelled are not counted, and a real link wastes more.

| world | outcome |
| --- | --- |
| honest sources on a full link of 1 KB/s to 10 MB/s, with pages of 20 KB to 16 MB | 3.1 to 6.7% is downloaded twice |
| five liars in a row that hang, trickle 5 KB/s, or give a slot every 1.9 s | 16, 51 and 72 s are lost |
| a follower whose first two of three mirrors hang, lag by 1 s, or trickle | it is on time after 8, 9 and 16 s |
| a page of 160 s from home, beside two liars that fill the link whenever they are asked | 169 s |

Reads that meet no trouble are as quick as before. These are seconds of `tidelog read` from four validators on loopback: the median and range of seven alternating runs of the commits before and after.
Both were development builds, on 32 cores with a load of 35 to 40 from other work. All outputs were identical.

| read | before | after |
| --- | --- | --- |
| 400,000 payments of 250 bytes | 0.81 (0.66 to 1.03) | 0.73 (0.63 to 0.82) |
| a topic with a fifth of them | 0.18 (0.15 to 0.59) | 0.18 (0.16 to 0.21) |
| 1,500 payments of 100 KB | 0.60 (0.51 to 0.81) | 0.63 (0.51 to 0.75) |
| a topic with a fifth of them | 0.13 (0.11 to 0.35) | 0.13 (0.11 to 0.15) |

On a thin link of the kernel (`tbf rate 2mbit latency 300ms` on the loopback of a network namespace), a read of 8 MB took 51.1, 50.9 and 51.0 s before, and 40.4, 40.4 and 39.2 s after.
One run of a pinned client, which never hedges, took 34.8 s. So hedging cost 15% there, which is over twice the model's figure for long reads.

## What failed

The first version passed every existing test of readers, on scripts and on real validators. It then failed 8 of the first 17 tests in simulated time.

- **Hedges collect failures.** While one source served a long read, the others were asked and refused, and f + 1 refusals ended the read. A request that has answered is now never given up for that.
- **A second source was judged by its first page.** That page is stale by the time it comes, so a mirror that lagged by 1 s was never left. A source that claims more now has 2 s to prove it.
- **Comparisons were paid for only in bytes received.** So the slower a source, the later it was left. Idle time now pays too.
- **A liar that pads its pages looks as quick as the link.** After every 64 MiB, one other source may finish a page of the usual size.
- **A third source was asked just before the second was judged,** and pushed it out. The wait now counts from a request's first byte.
- **A source that had failed was never asked again** while a liar trickled one answer for an hour. It now rests for 10 s.

Reading the code showed one more. Mirrors were ranked by their first page, and one that withholds the log answers soonest. Only a page with a slot counts now.

Three bounds in the new tests were guesses, and were widened to what the design gives: a liar costs up to 20 s on a free link and a minute on a full one, and two bad mirrors cost a follower up to 20 s.
The review expected the code to shrink by 400 lines. It has grown instead, since it now ranks mirrors, names every cause and compares streams.

## What is left

- Nothing shows that a quick download is false before its end. So on a thin link a liar can cost a few times the download of the largest answer.
- Once f + 1 validators have failed a read, a validator that has not answered yet gets only 5 s. After f + 1 denials that holds for all but home. On a thin link, pin the client to the one that serves it.
- A reader leaves a bad source in seconds, but the payments of those seconds are late. Following two mirrors all the time would hide that, for twice the download. It was not built.
- Each read hedges alone. A gateway with very many followers and no mirrors opens a connection for each every 10 to 20 s.
- A payer's chain (`chain/src/policy/questions.rs`) still chooses its own validator, because it keeps many questions open at one, which this machine does not model. Each of its calls waits through the machine.

## What comparing costs on a thin link

Comparing made a read of 8 MB at 2 Mbps take 40 s, where a pinned client took 35.
