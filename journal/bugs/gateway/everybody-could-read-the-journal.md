# Every local user could read a gateway's payments

**Found by** an independent test of the clients in 0.4.0, run by a model.

**How it showed.** A gateway that made its own `--dir` under the usual umask left its journal, with payments in the clear, readable by all. Only the systemd unit prevented that.

**Cause.** The stores' disk made folders and files with the default permissions. Validators, mirrors and files of receipts had the same.

**Fix.** They are made with the modes 0700 and 0600. Subfolders and files of an earlier release lose the rights of others when they are next written. The top of an existing folder is left alone, since others may need it.

**Cost.** A backup that runs as a third user needs to be given access.

**Test.** `a_data_folder_and_all_that_is_written_in_it_are_private`.
