# A gateway answered with the error of an abandoned download

**Found by** an independent test, as a lead that it had no time for.

**How it showed.** A request for a receipt timed out while its batch was being downloaded, and the download then failed. The next request got 503 with that error, though the link was sound again.

**Cause.** A download outlives its request, and was kept with its outcome until somebody took that, however much later.

**Fix.** A request takes only the success of an earlier download. After a failure it tries for itself.

**Test.** `the_failure_of_an_abandoned_download_is_not_the_answer_to_the_next_request`.
