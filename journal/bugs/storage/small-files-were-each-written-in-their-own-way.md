# Two `view-key new` at once lost a secret key

**Found by** an independent test of durability in 0.4.0, run by a model.

**How it showed.** Two commands made view keys in one folder at the same moment. Both reported success, and `view.keys` had one of the secrets. Payments to the other party could never be opened.

**Cause.** The command read, changed and replaced the file with no lock, and all writers of a file shared one draft. Only the validator's key file had a lock. The same gap was in `write_secret`, which looked and then renamed, in `charter update`, `set-mirrors`, `found add-payers`, and the list of applicants.

**Fix.** The crate `tidelog-files` is the one writer, below both the store and the client. Every write takes its file's turn, and an edit reads only after that. [The decision](../../decisions/storage/one-writer-for-small-files.md) says why the lock is the draft.

With it, a deleted seed of the coin is synced, a repeated command syncs what a killed one has left, and `submit --receipt` syncs its receipts before it reports them. A first version replaced that file by a rename, and [a review](../../reviews/breaking-files-rights-and-rehearsals.md) showed that this lost receipts through a descriptor or a bind mount.

**Cost.** Each write takes one lock and two more looks at the folder, beside its syncs. `submit --receipt` syncs its file ten times a second.

**Test.** `no_secret_is_lost_when_many_view_keys_are_made_at_once_in_one_folder`, the tests of `crates/files`, and `small_files_have_one_writer`, which refuses other writers in the product.
