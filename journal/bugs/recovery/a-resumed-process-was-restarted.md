# A resumed process that was restarted took its original's note for its own

## How it showed

A process that is resumed from a snapshot of its memory shares its original's incarnation, and gives
the same counters to other votes. Its disk runs ahead of the witness, so it may list the counter of
the original's note. [The first fix](../../reviews/attacking-what-runs-ahead.md) remembered which
stamps the process had tried to write. A restart erased that, and it could not tell the original's
stamp from an equal one of its own. The validator then voted on a disk that lacked the original's votes.

## Options

| option | verdict |
| --- | --- |
| Write to the witness before each sync too. | It adds [a write](../../decisions/recovery/two-writes-of-the-witness.md) to each vote. |
| Keep in the journal which stamps were tried. | It takes a sync before each write of the witness, and equal stamps still pass. |
| Draw a random tag for each sync. | A snapshot copies the state of the generator too, so both may draw the same. |
| **Mark each stamp with a hash over the journal's changes.** | Chosen. |

## The rule

The last stamp of each commit gets a *mark*: 64 bits of a hash over the mark before it and the
commit's changes. It is part of that commit, so it costs no sync and no write. The note has the mark
beside the stamp. The journal keeps all marks from the last counter that it knows to be witnessed. A
note from that counter on is the disk's own only if the journal has that very mark for it.

Equal marks mean that both processes have made the same commits, so the disk has all that the
original had promised. The memory of tried stamps, and the witness's report of a sure refusal, are deleted.

A witness that takes no write while ordering begins again and again would make the list grow, so it
keeps the newest 4,096. An older note is left to its counter. That is safe, because one incarnation
has at most 2,048 commits waiting, and the next judges the note before it makes a stamp.

A peer's copy of a stamp has no mark, and neither has the trail. They only add to what the witness shows.

## Tests

`a_resumed_process_is_exposed_though_it_is_restarted_before_its_witness_answers` was expected to fail
and now passes. `crates/node/tests/node/resumed.rs` has equal stamps for other votes, with a folder
and a bucket, and an honest disk that is far ahead. The simulator marks its stamps, so a mark that
exposed a sound disk would fail its seeds.
