# A reload took a chain that every client rejects

**Found by** an independent test of the operator's tools.

**How it showed.** A renewed certificate with its issuer's former, expired one, or one without a `subjectAltName`, was "reloaded". No client could connect, and nothing paged.

**Cause.** The check gave rustls only the port's own certificate, and no name. A reload also skipped it if only the rest of the chain had changed.

**Fix.** The check wants a `subjectAltName`, and one unexpired certificate of the issuer if the chain has any. The whole chain decides whether a certificate is new.
Giving rustls the whole chain would have been less code. But without the clients' roots it calls a chain expired for a spare cross-certificate that clients never use.

**Tests.** `a_chain_is_refused_if_all_that_it_has_of_the_issuer_has_expired` and `a_new_certificate_that_clients_would_reject_is_refused`.
