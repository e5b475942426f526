# Floods and lures

**The problem.** `liars/lure-16` had a p99 of 8.1 s against a bound of 7. `liars/floods-16` had 3.6 s against 3, and 9.9 s until readable against 5.
The fixes in [judging-by-receipts](judging-by-receipts.md) and [leaders-that-are-half-dead](../agreement/leaders-that-are-half-dead.md) belong to babd862, which was never released.
**The lure is mostly mended. The flood's cause is known, and is not mended.**

These runs had kernel links and a quiet machine of 32 cores, which was 55 to 77% busy with the two scenarios side by side. 1f7ee0e4 took turns with a build that had both changes to routing, the rule
for late leaders, and the first attempt at the flood. Times are p99s in seconds, and a bold one misses its bound.

| | before | after |
| --- | --- | --- |
| `lure-16` | **8.45**, **9.09**, **8.70** | 5.50, 5.98, **7.04** |
| `floods-16` | 1.76, 1.87, **3.89** | **8.83**, **5.86**, 2.29 |
| the same, until readable | **8.5**, **8.9**, **9.0** | **11.7**, **8.0**, **11.8** |

## The lure

A validator is late after 2 s, and overtaken once a probe has been saved elsewhere. Only then did its grace begin, which is 2 s more than its last receipt took. Each liar that swallowed a probe added a second.
Now up to 2 s of probing count towards the grace. And what home had lost could go to another liar, since liars claim the most room. Now it waits for a spare that is saving other transactions.

These are the longest waits in seconds in the routing tests' model, over thirty orders of spares.

| | median | fourth worst | worst |
| --- | --- | --- | --- |
| before | 6.53 | 11.31 | 18.49 |
| probing counts, alone | 5.63 | 10.19 | 17.08 |
| proven spares, alone | 6.53 | 8.03 | 9.03 |
| both | 5.63 | 6.42 | 8.77 |

Little more can be had. An honest home that takes 5 s must cause no repeat, and until then it looks like a lure. Saving elsewhere takes 0.8 s more. To keep that promise, a validator that has given no receipt yet
is now assumed to take 1.5 s, where it was 1 s. The tail is left because probes go out one at a time. Three at once would triple them in every stall.

## Leaders that answer late

The flooders' own messages wait 2 to 7 s behind their garbage. They answer every ping, so they were not silent, and each got its full time as the leader of a later view.
Such a leader is now skipped if its round trip is over ⅔ T (V2). When the first leader died in the simulator and the next was 2 s away, the longest wait of a certificate fell from 3.18 to 0.98 s.
The rule leaves view 0 alone, so it cannot act on a good day. It was not timed by itself on real processes.

## The flood

Only its beginning does harm. From about 15 s after it, no payment waited over 2 s in any run. For its first 3 s every honest downlink is full, with a queue of up to 100 ms, while the liars' bursts and the kernel's receive buffers fill.
Each validator sees that queue on all its paths out, and takes it for its own uplink's (B2). The estimate falls from 200 Mbps to about 5, and needs 10 s to return. Chunks alone take 11 Mbps, so nobody serves a download for 7 s.

| attempt | result |
| --- | --- |
| Count a queue as brief (B3) for as long as half of all peers say that they are full too. | In the model the estimate was back after a second, where it had stayed at 23 Mbps. On kernel links it did not help, and saving may have been worse, as the first table shows. The real queue flickers, and one that follows another within half a second restores nothing. It was taken out. |
| Narrow the TCP window of a peer that is over its rate, as babd862 did. | In one run of 20 s the estimates fell as far, and readers waited 9.5 s. A window that was already announced cannot be taken back. |

The next thing to try is to restore the estimate after each flicker, while 2f peers are full. That needs a limit in time, or a cluster whose links are all thin would never learn them. It must then be measured in a drop at 128.

## Pacing's other known issues

We tried four changes in the model, each with twelve seeds, and kept none.

| cause, from a trace | change | result |
| --- | --- | --- |
| After a fall, lost packets hold up all deliveries, and the estimate drops to 1 Mbps of 10. | A floor at a twentieth of what was lately delivered | The two named seeds pass, but failures over all seeds go from 14 to 15. |
| Sockets that are then slowed deliver so little that the estimate grows by only a tenth a second. | Count such a link as used up. | 16 failures, and the slowed sockets together exceed the uplink. |
| We guessed that a flooded peer's word was in a missing stamp. | Count such a path as explained. | It did not mend its test. |
| In fact the peer reports a flood's losses for seconds after it has stopped saying that it is full. | Say so for as long as the losses last. | Its test still failed with nine seeds. |

## The other scenarios

47028191 ran each once on kernel links, beside other work. No promise broke. The three that missed a bound were short of processors, so **whether they pass on a quiet machine is still open.**

| scenario | seconds in which the machine was over 90% busy | p99 of saving, s | bound |
| --- | --- | --- | --- |
| `junk-16` | under a twentieth | 1.08 | 1.8 |
| `false-reports-16` | 13 of 80 | 1.99 | 3 |
| `lossy-16` | 34 of 70 | **3.62**, and **5.79** until readable | 1.8 and 3.5 |
| `lost-home-16` | 74 of 90 | **4.08**; at the hubs **2.82**, and **8.58** at worst | 3.5; 2.5 and 7 |
| `crowd-16` | 58 of 70 | **2.64**, and **2.70** for the crowd | 2.5 |

Why `gateways/faults-16` sometimes misses its last bound was not found. Its one run, at a load average of over 100, saved a fifth of its load, and a fifth was still unsaved when the time to settle ended.
