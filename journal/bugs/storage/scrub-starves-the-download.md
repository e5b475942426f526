# The scrub of a bucket stopped the download on a thin link

## How it showed
A tester found it, on real processes. The log took 6 Mbps, and one validator had a downlink of 20 Mbps with its bucket of 210 MB behind it. After a plain restart its lag grew
to 88 s, and it refused 16 of 16 current reads, until its first pass had ended. With a large archive that would last for days.

## Cause
The scrub read each section of the archive at a fixed 2 or 20 MB a second, whatever the link. The mesh yields to any other traffic that fills its link, so its estimate fell to the floor of 1 Mbps and stayed there.

## Fix
The first pass, later passes and searches read a bucket in turns. If the mesh has seen a queue on the downlink within 10 s, a read is followed by a rest that is nine times as long, and a minute at most.
The rest depends on nothing else, so a validator that lags for ever, or only votes, still ends each pass. Nothing is skipped, and the two sections alternate. A folder takes no turns.

Adoption takes turns while it looks ahead of a download. It takes none when retrieval is waiting for it, since it then is the download.
Nor do the listings that miss a lost pack, which are small, the reads that a peer or client waits for, and the uploads that make room on the disk.

## Test
In `store/tests/store/turns.rs`, `the_scrub_reads_a_bucket_only_in_its_turns_and_skips_nothing` and `adoption_waits_for_a_turn_only_…` fail without the turns, and `spilled_chunks_do_not_wait_…`
without the alternation. `node/src/reading/bucket_turns.rs` tests the rests. No test in CI shapes a link to a bucket.

The tester's case now has a lag of 1.6 s at most, and answers 16 of 16 current reads. With packs of 4 MB, the largest, the lag rises to 2 to 4 s after each pack, and 57 of 57 were answered.
In a run of 18 minutes on an overloaded machine the lag once rose to 8.7 s, and 3 of 491 were refused.

## Cost
On a link that the scrub or the mesh fills, the scrub gets a tenth of it at most, and the cue comes later. These are seconds from a restart to the cue, with 200 MB in the bucket and a log of 6 Mbps, on a busy machine:

| downlink | before | now |
| --- | --- | --- |
| loopback, three runs each | 12 to 14 | 12 to 13 |
| 1 Gbps | 15 | 13 |
| 100 Mbps | 37 | 246 |
| 20 Mbps | 105, with no download meanwhile | over 1,100, when the run was stopped |

At 20 Mbps, 10 MB took 53 s, and 15 MB took 62 s at a validator that only votes. At 5 Mbps, where the lag grows for ever, 4.5 MB took 108 s.
