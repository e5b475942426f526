# A bucket's secret in `node.toml` kept an upgraded node from starting

**Found by** the set-up of ten scripts of independent tests, run by a model. [A fix](secrets-that-everybody-could-read.md) had caused it, and no release has it.

**How it showed.** A node whose `node.toml` had `secret_access_key` exited, since all could read that file.

**Cause.** Tidelog's own commands write the file with mode 0644, so every user who followed the manual had it so.

**Fix.** A node closes the file to others, if it has the key file's owner. Another owner's file is still refused, since closing that could lock the service out.

**Cost.** Tools of other users can no longer read that file.

**Test.** `every_reader_refuses_a_credential_that_everybody_may_read`, whose case for this file now demands the new mode. No test has a file of another owner, which takes root.
