# A reload took a chain that every client rejects

**Found by** an independent test of the operator's tools.

**How it showed.** A renewed certificate with its issuer's former, expired one, or one without a `subjectAltName`, was "reloaded". No client could connect, and nothing paged.

**Cause.** The check gave rustls only the port's own certificate, and no name. A reload also skipped it if only the rest of the chain had changed.

**Fix.** The check wants a `subjectAltName`, and one valid certificate of the issuer if the chain has any. A second test found that it must also have the signing key, and have begun. The whole chain decides whether a certificate is new.
Giving rustls the whole chain would have been less code. But without the clients' roots it calls a chain expired for a spare cross-certificate that clients never use.

**Tests.** `a_chain_is_refused_if_it_has_only_unusable_certificates_of_the_issuer` and `a_new_certificate_that_clients_would_reject_is_refused`.
