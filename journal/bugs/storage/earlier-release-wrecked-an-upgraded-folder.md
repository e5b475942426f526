# The earlier release wrecked an upgraded folder

**Found by** independent tests of the operator's tools and of earlier leads, run by a model.

**How it showed.** After the cut-over, c7995528 was started once on two of four validators. It took their
journals for damaged and replaced them, and nothing was ever saved again. Its `fsck --rebuild` wrote wrong
hashes into the log's tree, and the new release then refused every repair for ever.

**Cause.** The file `owner` is what keeps earlier releases out, and 0.4.0 left its version at 4.

**Fix.** A data folder's `owner` gets version 5 at its first start, also at a shard. Three things had to
follow:

- `--moved` opens the stores, and would have locked the running release out before the cut-over. It is
  refused until then. For the same reason `fsck --rebuild` no longer writes `owner` in a folder of that release.
- An archive's `owner` keeps version 4. A cluster that c7995528 could be started on has such an archive anyway,
  and a higher version would only have kept 0.4.0 from reading new buckets offline.
- A field that earlier releases lack was taken for absent whenever it failed to decode, and so was a whole
  note. Only the end of the bytes now means that. Anything else counts as damage.

A repair that the tree contradicts has the index and the tree rebuilt from the segments, once for each start.
It is refused only if they still disagree, so a wrong entry from a bug in retrieval stays out.

**Cost.** 0.4.0 refuses the folder too, so there is no rolling back to it. No file is checked by c7995528 and not by
0.4.0, and 0.4.0 could not read [the new lineage](../recovery/witness-left-behind-by-a-move.md) either.

**Tests.** `earlier_releases_refuse_a_folder_that_this_one_has_founded_or_opened`,
`a_later_field_that_cannot_be_decoded_does_not_pass_for_absent`,
`a_tree_with_wrong_hashes_is_rebuilt_when_it_refuses_a_repair` and
`programs_that_are_switched_before_the_cut_over_say_so_and_change_no_file`. The real programs of both releases
were also run on the folders of validators, mirrors and shards, with a start, `fsck`, `--rebuild` and `--moved`.
