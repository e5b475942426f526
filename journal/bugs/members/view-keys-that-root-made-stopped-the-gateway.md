# Turning sealing on as root stopped the gateway

**Found by** an independent test of the operator's tools in 0.4.0, run by a model.

**How it showed.** The manual's `view-key new --dir /etc/tidelog-gateway` left a file that only root could read. The gateway said 503 from the charter on, and did not start again.

**Cause.** A new file belonged to whoever ran the command.

**Fix.** What root makes in another user's folder belongs to that user, for every file of [the one writer](../../decisions/storage/one-writer-for-small-files.md).

**Cost.** Root can no longer keep a secret from a folder's owner by writing it there.

**Test.** `what_root_makes_in_a_services_folder_is_the_services`.
