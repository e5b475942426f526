# A coin's seed stayed on disk if root had dealt it

**Found by** an independent test of the operator's tools.

**How it showed.** After a new coin was made as root, each validator warned that it could not delete its seed. Together the seeds give the coin's secret.

**Cause.** The seed's folder belonged to root, and the validator runs as its own user.

**Fix.** Root gives that folder to the owner of the key file. It follows no link in doing so, since that user can write beside it.

**Test.** `the_validator_s_user_can_delete_a_secret_that_root_has_dealt`.
