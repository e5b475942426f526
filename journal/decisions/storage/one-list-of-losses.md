# One list of losses

*This page describes commit babd862, which was never released.*

## The problem

A validator that has lost a chunk counts among the f until it has it back. Operators replace the next disk when
`status` says so, which makes a forgotten loss the one storage bug that can lose saved transactions with no liar.
An independent review found three:

- **Damage among spilled chunks was never restored**, even once it had been read. The archive could not tell a chunk
  that was gone from one that the validator had never voted for. Three validators that only vote were damaged in turn,
  each called itself restored, and saved transactions could no longer be read.
- **A log that was cut back while it ran was not counted.** Only a reopening of the safety records compared its length.
- **An eviction deleted a damaged segment while the loss was only in memory.**

They had one cause. There were five accounts of what was lost: a counter in the chunk store, a note beside it, a set in
the whole log, a field of the safety records, and gaps among the blocks. Only the note was durable, and the spilled
chunks had none. Each had been added for the fault of its day.

## Options

| option | why not |
| --- | --- |
| Mend the three places | Listing the ways of finding damage gave five more holes, below. |
| Keep losses in the safety journal | Only ordering writes there, and after a failed commit not even that. A reader or an eviction would have to wait for it. |
| Treat every loss as a lost disk (K6) | It is the least code. But one bad bit in an old object would cost a validator that only votes a download of the whole log, and not only up to that slot. |
| Keep listing the spilled *objects* by name | That list ended at 4,096 objects, and could not say whether a damaged object had lost anything that is still owed. |
| **One durable list, and a catalogue of spilled slots** | Chosen. |

The list has five kinds of entry, and is a note like any other. It is saved before a damaged file is deleted or mended.
Striking an entry needs no order, since a stale one only restores something twice.

Chunks of unknown slots still need ordering to withdraw its votes. Before, *any* commit was taken as the sign that it had,
though that commit could be older than the loss. Now the commit says how many losses it answers for.

## What listing the ways showed

`store/tests/store/losses.rs` takes fifteen kinds of harm through each way of finding it, with a power cut at every write.
Writing that table showed these:

1. A chunk store that lost its end *while it ran* was mended by the next reopening, and left no trace.
2. A peer's request for a thinned chunk that was gone got "missing", and nothing was noted.
3. Damaged slots and blocks were forgotten at a restart, until something read them again.
4. `fsck` found damage in the archive that the validator would then never look at.
5. **The mark of a closed segment was never synced.** It is written after a sync and made durable by the next, and a closed
   segment has no next. After a power cut, a damaged last frame passed for a torn tail. We had not guessed this one: the
   test's very first power cut found it. It costs one more sync for each segment.

## The scrub

It used to run once after each start, and left out the archive, "which checks itself". A bucket does check its bytes, but
not that nobody has deleted them, and the default archive is a folder. Now the scrub repeats, and reads the archive too, at a fifth
of the pace, because a bucket may be behind the link that votes use. That pace is a guess, and has not been measured on a thin
link. It is above the rate at which 128 validators spill at the full load, which is about 1 MB a second each.

With real processes and an S3 server, we deleted all the spilled objects of three running validators in turn. The first
noticed after 49 s, when its scrub came round, and had restored them 1.2 s later. The others noticed within half a second. The
third showed its losses a few at a time, and that showed a flaw: a validator that has restored only what a peer happened to ask for
says that it is sound, while its scrub may rest for a day. So a new loss now ends the rest.

## An archive that outlives its disk

The same review wiped a validator and kept its bucket. It downloaded 422 MB of a 492 MB log, and uploaded every object again.
The archive had the leaf of each thinned slot all along, so the log now grows over those slots by writing only their rows (S9).
With four real processes and a log of 60 MB under a budget of 16 MB, the wiped one now downloads 11.8 MB, which is the part that
had not been thinned, and its archive stays as it was.

- **Not at the start.** That would have been simplest, since retrieval could then take the log's length as given. But a start
  never waits for the archive, and a new disk has no blocks yet to check the headers against.
- **Retrieval first waits for the archive to answer or fail.** We had thought that its head start would not matter. With an S3
  server it downloaded 13.5 MB, and uploaded 7 of 101 objects again. Now it is 11.8 MB, and none of 97.
- **A chunk with a good path does not show that a batch is clean.** So spilled chunks are not adopted. A thinned slot is
  different only because it carries this validator's own earlier verdict.
- **Rows beyond the last frame used to prove that frames were lost.** An adoption that is cut short leaves just such rows, so the
  manifest announces it first.

## Since then

A lost spilled chunk used to cost a download of the log up to its slot, and spilled chunks did not count after a lost disk. [Restoring by chunks](restoring-by-chunks.md) has changed both.
