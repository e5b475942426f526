# The token of a node that the cluster file lacks went to another node's URL

**Found by** [a review of the small files](../../reviews/breaking-files-rights-and-rehearsals.md), run by a model.

**How it showed.** `--via` had the URL of a listed validator, and the token was a newcomer's, or of another cluster. That validator was shown it.

**Cause.** [The first fix](token-went-to-a-listed-url.md) refused only a token whose node it knew. We feared that an unknown key might be the listed node's own, after a rotation. But a token names its node's first key, which every file with that node has.

**Fix.** A token that names a node goes to a listed URL only if that is its node's.

**Cost.** If a newcomer has taken over a leaver's address, its token can no longer update an old cluster file at that address. A client cannot tell that from the leaver still being there. It takes the present file, a certificate, or another node's token.

**Test.** `a_new_token_opens_its_own_node_and_is_refused_for_any_other`.
