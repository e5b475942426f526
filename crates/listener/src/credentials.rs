//! Checks the credentials of an access list that a person has written.

use std::collections::HashSet;

use tidelog_core::Digest;

use crate::client::Credential;

/// What `sha256sum` is given when the variable or the file before it was missing.
const EMPTY: [&[u8]; 3] = [b"", b"\n", b"\r\n"];

/// Why an entry cannot be listed.
pub struct BadCredential {
    /// It goes on from the entry's name.
    pub problem: &'static str,
    /// What to do about it.
    pub remedy: &'static str,
}

/// The credentials of one list so far.
pub struct Credentials {
    seen: HashSet<Digest>,
    to_get_tls: Option<&'static str>,
}

impl Credentials {
    /// A port without TLS says what its operator must do `to_get_tls`.
    pub fn new(to_get_tls: Option<&'static str>) -> Self {
        Self { seen: HashSet::new(), to_get_tls }
    }

    /// The credential of the next entry, which has these as its `token_sha256` and `certificate_sha256`.
    pub fn add(
        &mut self,
        token: Option<Digest>,
        certificate: Option<Digest>,
    ) -> Result<Credential, BadCredential> {
        let wrong = |problem, remedy| Err(BadCredential { problem, remedy });
        let Some(hash) = token.xor(certificate) else {
            let remedy = "give it either `token_sha256` or `certificate_sha256`";
            return wrong("needs exactly one way to be recognised", remedy);
        };
        if !self.seen.insert(hash) {
            return wrong("has the credential of an earlier one", "give it its own");
        }
        if EMPTY.map(Digest::of).contains(&hash) {
            let remedy = "hash the token or certificate again, and check that it is there";
            return wrong("has the hash of an empty credential", remedy);
        }
        match (token, self.to_get_tls) {
            (Some(_), _) => Ok(Credential::Token(hash)),
            (None, None) => Ok(Credential::Certificate(hash)),
            (None, Some(remedy)) => wrong("has a certificate, but the port has no TLS", remedy),
        }
    }
}
