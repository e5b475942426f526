# A late put undid the note in a bucket

**Found by** an independent test of the operator's tools, with a bucket that kept every documented rule and took 45 s over each put for a while.

**How it showed.** Saving resumed once the bucket was well. Thirteen seconds later the abandoned puts landed, over f witnesses counted as lost, and the cluster stood still until `--moved`.
With snapshots from the slow time, the undone notes vouched for them, and a saved transaction vanished.

**Cause.** A put was conditional only if this process knew the version from its own last put. After a start or a failure it read the note and then overwrote it.
So the one put without a condition was sent exactly when the bucket was ailing. Giving up on a request does not take it back.

**Options.**

| option | verdict |
| --- | --- |
| Take the version from the read, and put with `If-Match`, or with `If-None-Match` if there is no note. | Chosen. It costs no further request, and a late put then fails unless nothing has been written since. |
| A new name for the note after each failure, for servers without conditions. | Rejected. Nothing is ever deleted, so names pile up. A retry by the library or a proxy leaves a stray put without any failure that we could see, and a resumed process would no longer be fenced. |
| Refuse a server without conditions as the witness that votes wait for. | Chosen. A server that ignores the headers looks like one that keeps them, so each start tries a true and a false condition of both kinds on the object `conditions`. That is six requests. |

Beside a witness folder, the bucket's note only trails and never vouches, so any server will do there.

**Tests.** `a_replacement_that_lands_late_undoes_no_later_one` and `a_server_that_ignores_or_refuses_conditions_replaces_objects_but_is_found_out` in the store.
`a_bucket_that_refuses_every_condition_serves_as_a_witness` demanded the unsafe behaviour, and became `a_bucket_that_refuses_every_condition_serves_only_beside_a_witness_folder`.
