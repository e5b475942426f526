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
}

impl Admission {
    /// It has as many `connections` as [`connection_limit`] allows. Clients' default rates follow from the lane's `quota`.
    pub fn new(
        config: &PortConfig,
        quota: Quota,
        connections: usize,
        members: Members,
    ) -> Result<Self, PortError> {
        let (tls, clients) =
            (tls_of(config, quota)?, clients(config, quota, |it| members.admit(it)));
        let sources = Mutex::new(Sources { config: config.clone(), members });
        Ok(Self { list: AccessList::new(Access { tls, clients }, connections)?, quota, sources })
    }

    pub(super) fn reload(&self, config: &PortConfig) -> Result<(), PortError> {
        let tls = tls_of(config, self.quota)?;
        let mut sources = self.sources.lock();
        let clients = clients(config, self.quota, |it| sources.members.admit(it));
        self.list.replace(Access { tls, clients })?;
        sources.config = config.clone();
        Ok(())
    }

    /// This reads no file, so that a broken one cannot keep a former member's clients in.
    pub(super) fn set_members(&self, members: Members) -> Result<(), PortError> {
        let mut sources = self.sources.lock();
        let clients = clients(&sources.config, self.quota, |it| members.admit(it));
        sources.members = members;
        Ok(self.list.set_clients(clients)?)
    }
}

/// Reads the certificate and the key, if the port has them.
fn tls_of(config: &PortConfig, quota: Quota) -> Result<Option<Tls>, PortError> {
    let files = config.certificate.as_ref().zip(config.key.as_ref());
    files.map(|(chain, key)| load_tls(chain, key, &clients(config, quota, |_| true))).transpose()
}

fn clients(
    config: &PortConfig,
    quota: Quota,
    admits: impl Fn(&ClientEntry) -> bool,
) -> Vec<Entry<Client>> {
    let entry = |client: ClientEntry, credential, shares| Entry {
        name: client.name.clone(),
        credential,
        requests: client.requests.unwrap_or(REQUESTS) as usize,
        role: Client::new(client, shares),
    };
    let listed = config.clients.iter().filter(|client| admits(client)).filter_map(|client| {
        let token = client.token_sha256.map(Credential::Token);
        let credential = token.or(client.certificate_sha256.map(Credential::Certificate))?;
        Some(entry(client.with_default_rates(quota), credential, 1))
    });
    let anybody = config.clients.is_empty().then(|| {
        let client = ClientEntry {
            name: "anonymous".into(),
            rights: vec![Right::Submit, Right::Read],
            requests: Some(OPEN_REQUESTS),
            ..ClientEntry::default()
        };
        entry(client, Credential::None, OPEN_SHARES)
    });
    listed.chain(anybody).collect()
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
