# A newcomer that named itself in `--via` was not told to give its URL

**Found by** an independent test of a bank's steps, run by a model.

**How it showed.** A newcomer's cluster file lacks the charter that seats it, and only its own port admits its token. `charter update --via` with its own name failed, and the remedy named only ids and names in that file.

**Fix.** The remedy also names a newcomer's URL, with which the command works. The refusal itself is right, since nothing that the command has says where that name is.

**Cost.** None.

**Test.** `a_name_that_the_cluster_file_lacks_is_refused_with_the_remedy_for_a_newcomer`.
