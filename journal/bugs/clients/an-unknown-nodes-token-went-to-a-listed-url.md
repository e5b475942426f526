# The token of a node that the cluster file lacks went to another node's URL

**Found by** [a review of the small files](../../reviews/breaking-files-rights-and-rehearsals.md), run by a model.

**How it showed.** `--via` had the URL of a listed validator, and the token was of a node that the cluster file lacked. That validator was shown it.

**Cause.** [The first fix](token-went-to-a-listed-url.md) refused only a token whose node it knew. We feared that an unknown key might be the listed node's own, after a rotation. But a token names its node's first key, which every file with that node has.

**Fix.** A token that names a node goes to a listed URL only if that is its node's.

**Cost.** If a newcomer has taken over a leaver's address, its token can no longer update an old cluster file at that address. A client cannot tell that from the leaver still being there. It takes the present file, a certificate, or another node's token.

**Test.** `the_token_of_a_node_that_no_charter_has_goes_to_no_listed_url`. Our first test used a newcomer's token, and passed without the fix, so it was replaced.
