# Several packs in flight

## The problem

Since [every deletion waits for a read-back](reading-back-before-deleting.md), a mirror with a budget of 64 MB and 100 ms to its bucket caught up in 70 s, where it had taken 40.

The reading was the smaller part. A mirror's packs now end with their segment, which is 2 MB under that budget, and each step copied one segment. So each pack also cost a listing and a write of the catalogue. And once the copying had reached the end of the log it rested for 50 steps, in which thinning overtook it and put segment after segment by itself.
All of these calls waited for each other.

## Options

| option | verdict |
| --- | --- |
| Read back when a pack is put, and not when its segment is deleted. | No. Hours can lie between the two, and that gap was the bug. |
| Let packs span segments again. | No. Each was read once for every segment in it. |
| Copy on a thread of its own. | Not built. It would race with thinning for the same slots. |
| **Copy up to eight segments in a step, each in packs of its own, and have thinning begin such a step when it finds a segment without a copy.** | Chosen. A test of the store alone counts 3.6 calls for a pack, where it counted 8.1. |
| **Put and read back four packs at a time.** | Chosen for mirrors and shards. That is one segment of the default size. A validator's votes share its link, so it still takes one at a time. |

The rule is untouched: a segment is deleted only once each of its packs has just been read back.

## Measured

An empty mirror with a budget of 64 MB fetched 400 transactions of 500 KB from four validators, all on one busy machine. Its bucket answered each call after 100 ms. That server's entity tags are no MD5, so every release reads each put back once more. The three builds ran in turn, the last in the dev profile. The two changes were not timed apart.

| build | seconds until it had the log | calls to the bucket |
| --- | --- | --- |
| fb3491b7, which reads nothing back before it deletes | 68, 62, 63 | 564, 590, 606 |
| with the read-back | 93, 102, 87 | 947, 1,025, 912 |
| **with both changes** | **35, 41, 30** | 502, 509, 520 |

## What it costs

A step holds up to four packs in memory in place of one, which is 12 MB more. If one put of four fails, those behind it are made again at the next try.
At first all four were, and again at once, so [a bucket that takes fewer never advanced](../../bugs/storage/four-packs-at-a-tight-bucket.md).
