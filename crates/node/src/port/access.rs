//! Turns the `[port]` table into what the listener needs to know.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{Quota, read_text};
use tidelog_listener::{
    Access, AccessList, Credential, Entry, Error, OPEN_SHARES, Tls, UnusablePem,
};

use super::config::{ClientEntry, PortConfig, Right};
use super::error::PortError;
use super::members::Members;
use super::permit::Client;

/// For all but the mesh and the clients. The stores cache 32 open files, and each of some 30 threads
/// may hold two more. The rest is for the archive's connections, name look-ups, the runtimes and
/// the standard streams, with as much again to spare.
const STORE_DESCRIPTORS: usize = 256;
const MOST_CONNECTIONS: usize = 4096;
/// The open requests of a client whose entry names no limit.
const REQUESTS: u32 = 256;
/// The limit for all callers together, on an open port: one on loopback with no access list.
const OPEN_REQUESTS: u32 = 1024;

/// The connections that this process can afford for clients, in a cluster of `validators`.
pub fn connection_limit(validators: usize) -> Result<usize, PortError> {
    let reserved = tidelog_net::max_descriptors(validators) + STORE_DESCRIPTORS;
    Ok(tidelog_listener::connection_limit(reserved, MOST_CONNECTIONS)?)
}

/// The listener's access list, and the two things that it is made from.
pub struct Admission {
    pub(super) list: Arc<AccessList<Client>>,
    /// That of this validator's lane.
    pub(super) quota: Quota,
    sources: Mutex<Sources>,
}

struct Sources {
    config: PortConfig,
    members: Members,
    /// Whether it admits everybody. No reload makes it so, or revoking the last client would.
    is_open: bool,
}

impl Admission {
    /// It has as many `connections` as [`connection_limit`] allows. Clients' default rates follow from the lane's `quota`.
    pub fn new(
        config: &PortConfig,
        quota: Quota,
        connections: usize,
        members: Members,
    ) -> Result<Self, PortError> {
        let tls = tls_of(config, quota)?;
        // There must be room for every entry, since a charter may admit those that wait for their members.
        let list =
            AccessList::new(Access { tls, clients: listed(config, quota, |_| true) }, connections)?;
        list.set_token_filter(members.token_filter());
        let sources = Sources { config: config.clone(), members, is_open: !config.is_locked() };
        list.set_clients(sources.clients(config, quota));
        Ok(Self { list, quota, sources: Mutex::new(sources) })
    }

    pub(super) fn reload(&self, config: &PortConfig) -> Result<(), PortError> {
        let tls = tls_of(config, self.quota)?;
        self.list.check_room_for(config.clients.as_ref().map_or(0, Vec::len))?;
        let mut sources = self.sources.lock();
        self.list.replace(Access { tls, clients: sources.clients(config, self.quota) })?;
        sources.config = config.clone();
        sources.is_open &= !config.is_locked();
        Ok(())
    }

    /// Admits only listed clients from now on, even if its settings have no list.
    pub(crate) fn lock(&self) {
        let mut sources = self.sources.lock();
        if std::mem::take(&mut sources.is_open) {
            self.list.set_clients(sources.clients(&sources.config, self.quota));
        }
    }

    /// This cannot fail, so that nothing keeps a former member's clients in.
    pub(super) fn set_members(&self, members: Members) {
        let mut sources = self.sources.lock();
        self.list.set_token_filter(members.token_filter());
        sources.members = members;
        self.list.set_clients(sources.clients(&sources.config, self.quota));
    }
}

impl Sources {
    /// Whom it admits under `config`.
    fn clients(&self, config: &PortConfig, quota: Quota) -> Vec<Entry<Client>> {
        if self.is_open && !config.is_locked() {
            let anybody = ClientEntry {
                name: "anonymous".into(),
                rights: vec![Right::Submit, Right::Read],
                requests: Some(OPEN_REQUESTS),
                ..ClientEntry::default()
            };
            return vec![entry(anybody, Credential::None, OPEN_SHARES)];
        }
        let admitted = listed(config, quota, |it| self.members.admit(it));
        if admitted.is_empty() {
            tracing::warn!("its client port admits nobody: list `[[port.clients]]`, and reload it");
        }
        admitted
    }
}

/// Reads the certificate and the key, if the port has them.
fn tls_of(config: &PortConfig, quota: Quota) -> Result<Option<Tls>, PortError> {
    let files = config.certificate.as_ref().zip(config.key.as_ref());
    files.map(|(chain, key)| load_tls(chain, key, &listed(config, quota, |_| true))).transpose()
}

fn listed(
    config: &PortConfig,
    quota: Quota,
    admits: impl Fn(&ClientEntry) -> bool,
) -> Vec<Entry<Client>> {
    let admitted = config.clients.iter().flatten().filter(|client| admits(client));
    let entries = admitted.filter_map(|client| {
        let token = client.token_sha256.map(Credential::Token);
        let credential = token.or(client.certificate_sha256.map(Credential::Certificate))?;
        Some(entry(client.with_default_rates(quota), credential, 1))
    });
    entries.collect()
}

fn entry(client: ClientEntry, credential: Credential, shares: usize) -> Entry<Client> {
    Entry {
        name: client.name.clone(),
        credential,
        requests: client.requests.unwrap_or(REQUESTS) as usize,
        role: Client::new(client, shares),
    }
}

fn load_tls(chain: &Path, key: &Path, clients: &[Entry<Client>]) -> Result<Tls, PortError> {
    let unusable = |part, problem| {
        let path = if part == "key" { key } else { chain };
        PortError::Tls { key: part, path: path.to_owned(), problem }
    };
    let read = |part, path| read_text(path).map_err(|error| unusable(part, error.to_string()));
    Tls::new(read("certificate", chain)?.as_bytes(), read("key", key)?.as_bytes(), clients)
        .map_err(|UnusablePem { part, problem }| unusable(part, problem))
}

impl From<Error> for PortError {
    fn from(error: Error) -> Self {
        match error {
            Error::Listen(address, error) => Self::Listen(address, error),
            Error::Certificate(problem) => Self::Certificate(problem),
            Error::Descriptors { limit, least, ample } => Self::Descriptors { limit, least, ample },
            Error::Crowded { listed, connections, most } => Self::Setting {
                problem: format!(
                    "`port.clients` has {listed} entries, and {connections} connections are enough \
                     for {most}"
                ),
                remedy: match connections < MOST_CONNECTIONS {
                    true => "list fewer, or raise the limit on open files (`ulimit -n`)",
                    false => "list fewer, and let them share a gateway",
                }
                .into(),
            },
        }
    }
}
