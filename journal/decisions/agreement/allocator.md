# The allocator

**The problem.** An overloaded validator of 16 peaked at 467 MB in the lab, against a limit of 512.
Batches are allocated on one thread and freed on another, and glibc keeps an arena for each thread.

**First look**, by `LD_PRELOAD` of Debian's libraries. Four validators took 600 MB of transactions
through two of them as fast as they would go, on a crowded machine. Figures are for the busiest one.

| | peak, MB | 2 s after the load, MB |
| --- | --- | --- |
| glibc 2.36 | 340, 363, 339 | 340, 363, 339 |
| jemalloc | 316, 331 (a third run was lost to the script) | 267, 266 |
| mimalloc 2.0 | 231, 226, 230 | 166, 177, 174 |

glibc gave nothing back. mimalloc seemed to cost CPU (90 to 171 s for all four, against 81 to 96), but the
machine's load swung too much to tell.

**Second look**, with the crate built in, alternately, 250 MB through one validator:

| | peak of the entry validator, MB | peak of the others, MB | CPU of all four, s |
| --- | --- | --- | --- |
| glibc | 299, 298, 299 | 144 to 179 | 24.3, 23.2, 24.1 |
| mimalloc 3, no huge pages | 248, 232, 226 | 115 to 146 | 20.2, 24.5, 17.7 |

**The choice** is mimalloc: a fifth less at the peak, for no more CPU. Most of the peak is real data, and
no allocator helps with that.
