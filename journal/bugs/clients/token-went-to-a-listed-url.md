# A token went to another firm's node

**Found by** a second reading, and shown on real processes by an independent record of requests in 0.4.0, run by a model.

**How it showed.** A command got one validator's token, and in `--via` the URL that the cluster file lists for another. That node received the token, and could have used it.

**Cause.** A URL counted as the user's word on where the token goes.

**Fix.** A client refuses a URL that its file lists for another node than the token's, and stops showing the token if a later charter does. Any other URL is still believed, since it may be a tunnel, or a newcomer that the file lacks. A token that was made by hand names no node, so nothing can check it.

**Cost.** None.

**Test.** `a_new_token_opens_its_own_node_and_is_refused_for_any_other`.
