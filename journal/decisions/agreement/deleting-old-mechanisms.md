# Deleting old mechanisms

**Validators no longer negotiate the legacy slots. That took out about 600 lines, where the aim was 8,300. A simpler router of plain submissions made a cluster with thin links collapse, and was taken back.**
The last commit with both is 19e50f52. Pins, checkpoints and the import of outboxes stay, because each serves something that is still documented.

## The problem

The source had 153,340 lines, and a review had listed mechanisms that stood beside their successors. A search for repeated text found no pair of more than 20 lines,
and a search for public items without a caller found six small functions. So only whole mechanisms could make a difference.

## What went

| mechanism | lines | what it costs users |
| --- | ---: | --- |
| The plain router's comparison of slow validators, its sampling of links, its retry budget, and its disbelief of refusers | 440 | A home that is up to 2 s slower than others keeps its load. What home has no room for may go to a validator on a thin link. Validators that keep dying can cause repeats of all that they had accepted, where the budget allowed a tenth of the load. |
| Negotiating the legacy slots: three numbers in every message of retrieval, and a message with the acks of a release | 610 | In a cluster from before 0.3.0, a validator that only votes downloads the log up to its first signed payment or charter, once. |

### The router

**The simpler router is commit 4330ee1c, and it was taken back.** Its unit tests passed, but in `scenarios/real/third-slow-shallow-16.toml` it saved 37,000 of 60,000 transactions a second, with a p99 of 25 to 29 s. What a fast home had no room for went to the thin validators. That filled the links whose votes every batch needs, so the fast homes had still less room.
We first blamed two changes of the validators. But the same validators with the former router had a p99 of 3.9 s in a shortened run, and the new router without one of those changes had 8.2 s. So the sampling of links is needed. The rest of this section, and the table's first row, describe the attempt.

The first try was the review's: a validator that has owed something for 2 s gets nothing new, and its debts go elsewhere after a timeout. It had 18 failures among the 52 stories of `crates/client/tests/routing`.

| story | with a bare timeout | with probes, as chosen |
| --- | --- | --- |
| a stall, or a cluster in which everything takes 6 s | the load wanders from validator to validator | it stays at home |
| a home that takes 5 s | 4,040 transactions are in the log twice | none |
| a home that swallows | it gets the load again every 30 s, and 7% of it is late | under 0.5% is late |
| five liars that swallow, the worst of 30 orders | 10.7 s | under 9 s, as before |
| an overloaded cluster with a slow home | 195,709 are saved | over 228,000, as before |

A repeat of plain bytes is a second entry in the log, so the evidence of a probe is worth its 60 lines. The router has 620 lines beside its bookkeeping of runs, and not the 400 that the review hoped for.
`driver.rs`, `renewal.rs` and `unsent.rs` were counted with it, but they verify answers and follow handovers, and any router needs them.
These figures come from that model. The lab's scenarios with plain loads were not run again.

### The legacy slots

[Ending releases](../storage/ending-releases.md) let validators learn from each other how far the programs before 0.3.0 had released chunks, since those programs' epoch was still running. Now every such cluster has passed a cut-over,
so the first block that they cannot have made is a bound that all validators read from their own blocks.

| option | verdict |
| --- | --- |
| A charter states the bounds | Operators cannot know them, and the charter of a cut-over may already be ordered. |
| Only a disk that was lost downloads the slots below that block | Unsafe. Each new disk would turn a holder of a chunk into a holder of a verdict, and halfway neither kind is enough to read a miscoded batch. |
| Every validator downloads them, and counts among the f until then | Chosen. It also ends two known issues: a release that few had heard of held up a new disk, and liars could raise the bound. |

## What stays, and why

| mechanism | lines | reason |
| --- | ---: | --- |
| Pinning payers (M8) | 400 | Hashing the payers into a new cluster's id would end `tidelog found add-payers`, which gives a running cluster its list and keeps its id. A pin in one step would keep that and save about 200 lines, but a liar could then leave two lists pinned for good. |
| Checkpoints | 700 and more | Compact receipts, reads by topic without mirrors, the gateway's check for forks and the import of outboxes rest on them. Each needs a new proof first, also in the Python verifier. |
| The import of outboxes | 1,500 | It searches the log while the gateway runs, and answers old keys from the old records for good. A command of its own would hold the same code. |
| Reading unsigned payments, with memos | 670 | Old logs must read whole. Nothing accepts new ones any more. |
| Making the blocks of protocols 1 to 4 | under 200 | No real key signs under them. The simulator and the tests of old data build their logs with it. |

## Circles of imports

`core` had one circle through 50 files. Most of its arrows pointed at a few plain types that lived beside logic: `Thresholds`, `Protocol`, `ProofError`, the signatures and a payer's header. Each now has a file below its users.
`api`, `net` and the simulator were untangled likewise. That cost about 250 lines of imports and headings, and removed none.
