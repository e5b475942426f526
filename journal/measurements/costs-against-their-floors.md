# The processor's costs against their floors

**A gateway now passes 250,000 payments a second, and a download costs a tenth less. Four targets are still missed: the batch, the idle second, the download and the export.**

## How it was measured

Those of a node had no method that could be repeated, and now have `scenarios/costs/measure.py`. Builds ran in turn, three times each, on a virtual AMD EPYC of 32 hardware threads that ran nothing else.
Figures in italics are from runs in which the host took about a tenth of the processors away. Profiles are `perf -e cpu-clock`, one for each build, on a like machine at a load of 75 to 190. It has no instruction counters.

| | before | after |
| --- | --- | --- |
| **Step 1:** payments a second over gRPC | 224,000, 267,000, 249,000 | 262,000, 263,000, 259,000 |
| a following mirror, ns a byte | 17.0, 14.4, 14.9 | 13.6, 13.5, 13.7 |
| **Step 2:** payments a second over gRPC | 244,000, 252,000, *176,000* | 267,000, *285,000*, *208,000* |
| rows exported a second | 188,000, 289,000, *183,000* | 300,000, *224,000*, *176,000* |
| the same as a share of PostgreSQL's own rate from a file | 50%, 72%, *75%* | 86%, *106%*, *78%* |

Agreed time was added between the two steps.

## Each change

Only the steps were timed. A change's own gain is from the profiles, and is rough.

| step | change | what it gained by itself |
| --- | --- | --- |
| 1 | Full parts of an answer wait up to 1 ms, and wake retrieval together. | A mirror's mesh and retrieval threads fell from 1,917 samples to 1,343. That is most of the step, though the second run also seems to have had fewer batches. |
| 1 | A large append is written a megabyte at a time. | Copying the growing buffer was 1% of catching up, and is gone. It also caused a part of the 9% in page faults. A following mirror's faults did not fall. |
| 1 | A topic's list is hashed at once, and envelopes are read without counting references. | About 1% of checking a batch. |
| 1 | A payer takes its two roots in stripes, and keeps no chunks. | Fresh pages and their clearing fell from 4.7% of its thread to 2.8%. |
| 1 | Settled keys leave their table in one loop, and a filter is read with one branch. | The first fell from 5.4% of that thread to 3.0%. The second showed no gain, in a run with more keys. |
| 2 | A large batch is indexed on a second thread, and eight rounds may wait for the disk. | Together 10 to 18% of the gateway's rate, pair by pair. They were not timed apart. |
| 2 | A `COPY` is sent in pieces of 64 KB, and not the library's 4 KB. | All of the export's change. The rates themselves overlap, so only the share speaks for it. |

The payer's thread took about 3.1 µs for a payment both before and after step 1. Its hashing was twice as dear in the second profile, and we did not find out why.

**What failed:** comparing short topics as 128-bit integers. It halved the samples in `memcmp`, and the sort gained as many. That was the second such try.

## The floors

These are estimates from the profiles.

| | now | floor | target | what lies between |
| --- | --- | --- | --- | --- |
| a batch | 0.72 ms | 0.3: a BLS vote, an Ed25519 check and three messages | 0.5 | Wake-ups and cold caches. With its blocks, a voter spends about 40% in BLS and 22% in the kernel, and none of our functions has 0.5%. Nothing was changed. |
| a downloaded byte | 13.6 ns | 4: hashing 1.5, the code 1.5, TLS 0.4, the file 0.7 | 6 | Copies are 14%, and the mesh, the state machine and following the order another third. The earlier 11 to 13 ns were for catching up, which wakes threads less. |
| an exported row | 3.3 µs | 2.5 to 2.9, which PostgreSQL takes by itself | 2.5 | **The target is at or below the floor of one connection.** Several would [give up the log's order](../decisions/gateway/costs-of-each-interface.md#the-export). |
| an idle second at 128 | 51 ms | about 2: a bulletin to and from each peer every 2 s, at 30 µs | 20 | See below. Nothing was changed. |

**A wrong guess:** by the code, a link that carries under 0.5 Mbps sends no stamps, so we expected a cluster with no load to cost little. It costs the same 51 ms, with the lab's questions once a second.
In a profile of 2 s near the end of a short run, the mesh's thread had 71%, ordering 13%, the port 9% and maintenance 5%. Writes to sockets were about a fifth of the whole.
Besides writing, pacing goes over all peers 20 times a second, and BBR is restarted on 254 sockets every 2 s, whether or not they have sent anything. Skipping silent sockets in both is the next thing to try.
We left it, since both bear on a collapse of links, and could not have been measured again at 128 validators. Link-time optimisation is untried too.
