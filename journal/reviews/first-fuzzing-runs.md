# The first runs of each fuzz target

[The manual](../../docs/internals/testing.md#fuzzing) says what each target bends, and what must hold.

| target | runs | seconds |
| --- | --- | --- |
| `messages` | 27,793,105 | 181 |
| `ordering` | 87,738 | 903 |
| `retrieval` | 22,065 | 502 |
| `feed` | 1,441 | 121 |
| `framing` | 45,590 | 181 |
| `port` | 12,507 | 241 |
| `requests` | 6,105 | 243 |
| `client` | 2,743 | 122 |
| `answers` | 136,835 | 241 |
| `store` | 45,134 | 804 |
| `charter` | 26,994 | 121 |
| `attested` | 918,587 | 121 |
| `cluster_file` | 86,346 | 181 |
| `receipt` | 635,882 | 121 |
| `pages` | 376,571 | 121 |

**One finding.** A stored block whose decision named a leader outside the committee, with a right
checksum, panicked the start. Blocks and safety records of the wrong shape now count as damaged. The
`store` row is of the runs after that fix; the first 38,435 runs had missed it, until the target was
aimed at the last frames of a file.

With the bounded decoders taken out, `requests` failed after 1,151 runs and `answers` after 38,247.

These are minutes on a busy machine, and the targets that run whole clusters were still finding new
paths when they were stopped. Nor can a fuzzer make a quorum's signature, so it never gets a strange
cut *decided*. The worst bug so far was of that kind, and was
[found by reading](an-independent-review.md).

The bound of 64 MiB on a request in `port` was added after these runs.
