# A new name of the bucket's server left only a false command

**Found by** an independent test of the validators' core, run by a model.

**How it showed.** After `endpoint` got another spelling, the validator took its own witness for a former one that is out of reach. Its log offered `--gone`, which is false there.

**Cause.** The endpoint's text is part of a witness's place, and credentials go to no other endpoint than the configured one.

**Fix.** The log and the manual name the `endpoint`, and the way through a folder. The validator still waits, since nothing that it can read tells the same server from a copy of the bucket.
A command for "the same server" would be one more claim that can fork the log.

**Test.** `a_validator_does_not_leave_a_bucket_on_another_server_unasked_even_without_a_journal` looks for that message.
