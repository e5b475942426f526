# `fsck` passed damaged framing that no power cut can leave

## How it showed
[A tester's sweep of every file](fsck-and-the-newest-blocks.md#what-is-left) found that one bad mark passed in a pack, a proof or a list of packs. A bad preamble or head in a pack, or in a segment of the log or the blocks, was called repaired, though nothing had been.

## Cause
Such damage loses nothing, and nothing could mend it. So a report would have stayed for ever.

## Fix
One function makes a file's preamble, marks and heads anew from its sound frames. `fsck` fails on the files that it would change, and `--rebuild` writes them back, in the archive too.

What still passes is what a power cut can leave, and a bad frame whose slot or block has been fetched again. The newest rows of the indexes are of the first kind, and every start writes them anew. To tell their damage from a power cut would take a sync for each block, and gain nothing.
So the expected failure about them became a test that they pass.

## Test
`a_flipped_bit_in_the_framing_of_any_file_fails_fsck_unless_a_power_cut_can_explain_it`. `no_power_cut_at_any_write_is_reported` guards the other side.
