//! Who the applications are, and what each may do: the file of `--applications`.
//!
//! All applications of a gateway share one space of keys. The gateway never changes a key, so no edit of
//! this file can turn a retry into a second payment. To keep applications apart, each is given a
//! `key_prefix`, outside which it can neither pay nor ask.

use std::collections::HashSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::Deserialize;
use tidelog_client::Key;
use tidelog_core::Digest;
use tidelog_listener::{Credential, Entry, OPEN_SHARES, Role};
use tokio::sync::Semaphore;

use crate::Error;

/// The open requests and streams of one application. Over HTTP, each payment in progress is one.
const REQUESTS: usize = 4096;
/// The payments of all its streams that may wait for their answers, at about 300 bytes each.
const UNANSWERED: usize = 250_000;
/// The receipts that are made or fetched for it at once, apart from those of payments in progress.
const RECEIPTS: usize = 64;

/// How applications are known.
pub enum Applications {
    /// They are not: whoever reaches the port may do everything.
    Anybody,
    /// By the one token in this file, which gives every right.
    Token(PathBuf),
    /// By the list in this file.
    Listed(PathBuf),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    #[serde(default)]
    application: Vec<Terms>,
}

/// One `[[application]]` entry.
#[derive(PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Terms {
    pub name: String,
    token_sha256: Option<Digest>,
    certificate_sha256: Option<Digest>,
    pub rights: Vec<Right>,
    #[serde(default)]
    pub key_prefix: String,
}

/// Something that an application may be allowed to do. Any of them may see the metrics.
#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Pay, and ask what has become of a key.
    Pay,
    /// Read the log, and get the receipt of any position.
    Read,
}

/// What the port keeps for each application.
pub struct Application {
    pub terms: Terms,
    /// Whether it stands for all callers of a port without credentials.
    pub is_anybody: bool,
    /// A permit for each payment of its streams, until the answer is sent.
    pub unanswered: Arc<Semaphore>,
    /// A permit for each receipt that it has asked for, while that is made.
    pub receipts: Semaphore,
}

impl Role for Application {
    fn update(&self, new: &Self) -> bool {
        self.terms == new.terms
    }
}

impl Applications {
    /// Reads and checks the file. Without TLS no application can show a certificate.
    pub(super) fn load(&self, has_tls: bool) -> Result<Vec<Entry<Application>>, Error> {
        match self {
            Self::Anybody => Ok(vec![entry(with_all_rights("anybody"), Credential::None)]),
            Self::Token(path) => match read(path)?.trim() {
                "" => Err(Error::EmptyToken),
                token => {
                    let credential = Credential::Token(Digest::of(token.as_bytes()));
                    Ok(vec![entry(with_all_rights("application"), credential)])
                }
            },
            Self::Listed(path) => parse(&read(path)?, has_tls)
                .map_err(|problem| Error::Applications(path.clone(), problem)),
        }
    }
}

fn read(path: &Path) -> Result<String, Error> {
    fs::read_to_string(path).map_err(|error| Error::Applications(path.into(), error.to_string()))
}

fn parse(text: &str, has_tls: bool) -> Result<Vec<Entry<Application>>, String> {
    // The library's own message would quote the line, where somebody may have put a token by mistake.
    let file: File = toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        format!("line {}: {}", before.split('\n').count(), error.message())
    })?;
    // An editor that has emptied the file for a moment must not lock out every application.
    if file.application.is_empty() {
        return Err("it has no `[[application]]`".into());
    }
    let mut seen = HashSet::new();
    let check = |terms: Terms| {
        let wrong = |(what, remedy)| format!("application \"{}\" {what}; {remedy}", terms.name);
        let credential =
            Credential::listed(terms.token_sha256, terms.certificate_sha256).map_err(wrong)?;
        if !seen.insert(credential) {
            return Err(wrong(("has the credential of an earlier one", "give it its own")));
        }
        if terms.certificate_sha256.is_some() && !has_tls {
            return Err(wrong((
                "has a certificate, but there is no TLS",
                "give --listen-identity",
            )));
        }
        if format!("{}x", terms.key_prefix).parse::<Key>().is_err() {
            return Err(wrong(("has a `key_prefix` that no key has", "use printable ASCII")));
        }
        Ok(entry(terms, credential))
    };
    file.application.into_iter().map(check).collect()
}

fn with_all_rights(name: &str) -> Terms {
    Terms {
        name: name.into(),
        token_sha256: None,
        certificate_sha256: None,
        rights: vec![Right::Pay, Right::Read],
        key_prefix: String::new(),
    }
}

fn entry(terms: Terms, credential: Credential) -> Entry<Application> {
    let is_anybody = credential == Credential::None;
    let shares = if is_anybody { OPEN_SHARES } else { 1 };
    let unanswered = Arc::new(Semaphore::new(shares * UNANSWERED));
    Entry {
        name: terms.name.clone(),
        credential,
        requests: shares * REQUESTS,
        role: Application {
            terms,
            is_anybody,
            unanswered,
            receipts: Semaphore::new(shares * RECEIPTS),
        },
    }
}
