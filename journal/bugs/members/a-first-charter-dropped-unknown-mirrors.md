# A first charter dropped the mirrors that its drafter did not know of

**Found by** an independent test of the operator's tools, run by a model. [The first fix](cut-over-dropped-the-mirrors.md) covered only the approval of a cut-over.

**How it showed.** A draft from the founding file, which lists no mirror, removed every mirror and `agree`, and did not say so.

**Cause.** Until the first charter the mirrors are a setting of each cluster file, and a draft takes its drafter's.

**Fix.** `draft` asks its validator, and refuses if that has a mirror or a shard that the file neither lists nor has removed, or another `agree`. If no validator answers, the approvers still see each removal.

**Cost.** One more request for each draft.

**Test.** `the_first_charter_is_not_drafted_from_a_file_that_lacks_the_mirrors_or_their_agree`.
