# A bucket with Object Lock took no put

**Found by** an independent test of outside systems, run by a model, with a mock that follows Amazon's rule.

**How it showed.** The bucket stayed empty, and `status` said only `InvalidRequest`.

**Cause.** With a default retention, S3 demands a checksum header on each put, and the library sends none unless it is told to.

**Fix.** Every put has `Content-MD5`. The library's own option sends `x-amz-checksum-sha256`, which some other servers refuse, so as a default it could have stopped buckets that work today. No bucket at Amazon was tried.

**Cost.** One more MD5 of each object.

**Test.** `a_bucket_with_object_lock_gets_the_checksum_that_it_demands`.
