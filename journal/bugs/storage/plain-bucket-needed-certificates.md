# A bucket without TLS needed the system's certificates

**Found by** an independent test of outside systems, run by a model.

**How it showed.** On a machine without `ca-certificates`, a validator with an `http://` bucket exited with "builder error", and blamed its settings.

**Cause.** The HTTP client loads the system's certificates when it is made, and fails if there are none. The library's message leaves that cause out.

**Fix.** A client for a plain endpoint does without them. For any other, the message has the cause and the remedy. The Debian package depends on `ca-certificates`.

**Cost.** None.

**Test.** `a_machine_without_certificates_uses_a_plain_bucket_and_names_them_for_any_other`.
