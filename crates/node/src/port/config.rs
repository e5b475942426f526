//! The `[port]` table of `node.toml`.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, FileError, Quota};
use tidelog_listener::Credentials;
use tidelog_store::durable;

/// An empty file. Settings without their last client look like those of an open port.
const LOCKED: &str = "port-is-locked";

/// TLS and the list of clients. Without both, the port must be on loopback.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct PortConfig {
    /// The port's certificate chain, in PEM.
    pub certificate: Option<PathBuf>,
    /// Its private key, in PEM.
    pub key: Option<PathBuf>,
    /// Who may use the port. Without a list, one on loopback is open unless it has ever had a list.
    pub clients: Option<Vec<ClientEntry>>,
}

/// One `[[port.clients]]` entry. Its limits are for all of that client's connections together.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientEntry {
    /// For error messages. If a validator or mirror of this name leaves, the client loses its access.
    /// If a payer or party has this name, the entry also restricts its keys, but never admits them.
    pub name: String,
    /// The validator, mirror or payer that it belongs to, if that has another name. It then has access only while
    /// the charter lists that member.
    pub member: Option<String>,
    /// The SHA-256 of its bearer token.
    pub token_sha256: Option<Digest>,
    /// The SHA-256 of its TLS certificate in DER.
    pub certificate_sha256: Option<Digest>,
    /// Whether it has no credential of its own, and only states the terms for the keys of the payer
    /// or party with its name. The name `*` stands for all that have no entry.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub charter_keys: bool,
    /// What it may do.
    pub rights: Vec<Right>,
    /// Submissions above this rate are refused. The proofs in their receipts count too. The default
    /// is three quarters of the lane's quota.
    pub submit_bytes_per_s: Option<u64>,
    /// The same for the number of transactions.
    pub submit_transactions_per_s: Option<u64>,
    /// Reads, and receipts of positions, are slowed to this rate. Proofs count too.
    pub read_bytes_per_s: Option<u64>,
    /// How many requests and streams it may have open. The default is 256.
    pub requests: Option<u32>,
}

impl ClientEntry {
    /// Takes the rights that `other` lacks, and the lower of each limit that both name.
    pub(super) fn restrict_by(&mut self, other: &Self) {
        fn lower<T: Ord>(own: &mut Option<T>, other: Option<T>) {
            *own = own.take().into_iter().chain(other).min();
        }
        self.rights.retain(|it| other.rights.contains(it));
        lower(&mut self.submit_bytes_per_s, other.submit_bytes_per_s);
        lower(&mut self.submit_transactions_per_s, other.submit_transactions_per_s);
        lower(&mut self.read_bytes_per_s, other.read_bytes_per_s);
        lower(&mut self.requests, other.requests);
    }

    /// The same, with a rate of submission even if it names none. One client then cannot take all of
    /// the `lane`'s quota from the others, or fill the log at that rate, unless it is meant to.
    pub(super) fn with_default_rates(&self, lane: Quota) -> Self {
        let or_share = |given: Option<u64>, quota: u64| given.or(Some((3 * quota).div_ceil(4)));
        Self {
            submit_bytes_per_s: or_share(self.submit_bytes_per_s, lane.bytes_per_s),
            submit_transactions_per_s: or_share(
                self.submit_transactions_per_s,
                lane.transactions_per_s,
            ),
            ..self.clone()
        }
    }
}

/// Something that a client may be allowed to do. Any client may see status and metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Submit transactions. A page receipt also shows it a few KB of the rest of their batch.
    Submit,
    /// Read the log, and get the receipt of any position.
    Read,
}

impl PortConfig {
    /// Whether it admits only the listed clients, of which there may be none.
    pub(crate) fn is_locked(&self) -> bool {
        self.clients.is_some()
    }

    fn entry(&self, name: &str, charter_keys: bool) -> Option<&ClientEntry> {
        let mut entries = self.clients.iter().flatten();
        entries.find(|it| it.name == name && it.charter_keys == charter_keys)
    }

    /// The entry that admits the keys of the payer or party called `name`.
    pub(super) fn entry_for_keys_of(&self, name: &str) -> Option<&ClientEntry> {
        self.entry(name, true).or_else(|| self.entry("*", true))
    }

    /// The entry with a credential of its own that also restricts those keys.
    pub(super) fn restriction_of_keys_of(&self, name: &str) -> Option<&ClientEntry> {
        self.entry(name, false).filter(|_| self.entry(name, true).is_none())
    }

    /// Notes that the port has a list, if it has, and returns whether it may ever have had one. The note is both in the
    /// folder `data`, which may be replaced, and beside the file `key`, whose folder may be read-only.
    pub(crate) fn record_lock(&self, data: &Path, key: &Path) -> Result<bool, FileError> {
        let marks = [data.join(LOCKED), key.with_file_name(LOCKED)];
        if !self.is_locked() {
            let mut found = Vec::new();
            for mark in &marks {
                let unreadable = |error| {
                    FileError::new(mark, format!("cannot look for it: {error}"), "start it again")
                };
                found.extend(mark.try_exists().map_err(unreadable)?.then_some(mark));
            }
            if !found.is_empty() {
                tracing::warn!(
                    "its client port stays locked: to open it to all, delete {found:?} and restart it"
                );
            }
            return Ok(!found.is_empty());
        }
        let is_recorded = |mark: &&PathBuf| {
            durable::write_file(mark, &[], durable::PUBLIC).is_ok() || mark.exists()
        };
        if marks.iter().filter(is_recorded).count() == 0 {
            tracing::warn!(
                "cannot write {marks:?}, so its client port would open at a start without its list"
            );
        }
        Ok(true)
    }

    /// Makes relative paths start at `folder`.
    pub(crate) fn anchor(&mut self, folder: &Path) {
        for path in self.certificate.iter_mut().chain(&mut self.key) {
            *path = folder.join(&path);
        }
    }

    /// The first problem with serving like this at `address`, and its remedy.
    pub(crate) fn check(&self, address: SocketAddr) -> Result<(), (String, String)> {
        let wrong = |problem: String, remedy: &str| Err((problem, remedy.to_owned()));
        let tls = self.certificate.is_some();
        if tls != self.key.is_some() {
            let problem = "only one of `port.certificate` and `port.key` is given";
            return wrong(problem.into(), "give both, or neither");
        }
        if !address.ip().is_loopback() && !tls {
            return wrong(
                format!("`listen.clients` is {address}, which others can reach, and is not locked"),
                "set `port.certificate` and `port.key` and list `[[port.clients]]`, or listen on \
                 127.0.0.1",
            );
        }
        let mut credentials =
            Credentials::new((!tls).then_some("set `port.certificate` and `port.key`"));
        let mut named_for_keys = BTreeSet::new();
        for client in self.clients.iter().flatten() {
            let about = |what: &str| format!("`port.clients` entry \"{}\" {what}", client.name);
            let (token, certificate) = (client.token_sha256, client.certificate_sha256);
            if !client.charter_keys {
                if let Err(bad) = credentials.add(token, certificate) {
                    return wrong(about(bad.problem), bad.remedy);
                }
            } else if token.or(certificate).is_some() || !named_for_keys.insert(&client.name) {
                let problem = about("has `charter_keys`, and a credential or a twin");
                return wrong(problem, "give each name one such entry, with no hash");
            }
            let requests = client.requests.map(u64::from);
            let rates = [
                client.submit_bytes_per_s,
                client.submit_transactions_per_s,
                client.read_bytes_per_s,
            ];
            if rates.contains(&Some(0)) || requests == Some(0) {
                return wrong(about("has a limit of 0"), "raise it, or take the right away");
            }
        }
        Ok(())
    }
}
