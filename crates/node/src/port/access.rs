//! Turns the `[port]` table into what the listener needs to know.

use std::path::Path;

use tidelog_core::{Quota, read_text};
use tidelog_listener::{Access, Credential, Entry, Error, OPEN_SHARES, Tls, UnusablePem};

use super::config::{ClientEntry, PortConfig, Right};
use super::error::PortError;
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

/// Reads the certificate and the key, if the port has them. `quota` is that of this validator's lane.
pub fn load(config: &PortConfig, quota: Quota) -> Result<Access<Client>, PortError> {
    let entry = |client: ClientEntry, credential, shares| Entry {
        name: client.name.clone(),
        credential,
        requests: client.requests.unwrap_or(REQUESTS) as usize,
        role: Client::new(client, shares),
    };
    let listed = config.clients.iter().filter_map(|client| {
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
    let clients = Vec::from_iter(listed.chain(anybody));
    let files = config.certificate.as_ref().zip(config.key.as_ref());
    let tls = files.map(|(chain, key)| load_tls(chain, key, &clients)).transpose()?;
    Ok(Access { tls, clients })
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
