# While the audit log's disk hung, every retry stayed in memory

**Found by** an independent test of the gateway, run by a model.

**How it showed.** 112 refused requests of 50,000 payments each left 1.5 GB.

**Cause.** The queue was bounded by a count of 512, and kept what its callers had given up.

**Fix.** A request waits for room among 32 MB of lines before they are queued, and takes them with it if it gives up.

**Cost.** None.

**Test.** `a_file_that_hangs_keeps_only_so_many_bytes_of_abandoned_requests`.
