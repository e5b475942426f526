//! Turns the `[port]` table into what the listener needs to know.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use tidelog_core::{MemberKey, Quota, read_text};
use tidelog_listener::{
    Access, AccessList, Credential, Entry, Error, OPEN_SHARES, Tls, UnusablePem,
};

use super::config::{ClientEntry, PortConfig, Right};
use super::error::PortError;
use super::members::Members;
use super::permit::{Client, Rates};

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
    /// By name, for the keys of a member and for the entry that states their terms.
    rates: HashMap<String, Arc<Rates>>,
}

impl Admission {
    /// It has as many `connections` as [`connection_limit`] allows. Clients' default rates follow from the lane's `quota`.
    pub fn new(
        config: &PortConfig,
        quota: Quota,
        connections: usize,
        members: Members,
    ) -> Result<Self, PortError> {
        let list = AccessList::new(
            Access { tls: tls_of(config, quota)?, clients: Vec::new() },
            connections,
        )?;
        // There must be room for every entry, since a charter may admit those that wait for their members.
        list.check_room_for(credentials(config).count())?;
        list.set_token_filter(members.token_filter());
        let (is_open, rates) = (!config.is_locked(), HashMap::new());
        let mut sources = Sources { config: config.clone(), members, is_open, rates };
        list.set_clients(sources.clients(config, quota));
        Ok(Self { list, quota, sources: Mutex::new(sources) })
    }

    pub(super) fn reload(&self, config: &PortConfig) -> Result<(), PortError> {
        let tls = tls_of(config, self.quota)?;
        self.list.check_room_for(credentials(config).count())?;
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
            self.list.set_clients(sources.present_clients(self.quota));
        }
    }

    /// This cannot fail, so that nothing keeps a former member's clients in.
    pub(super) fn set_members(&self, members: Members) {
        let mut sources = self.sources.lock();
        self.list.set_token_filter(members.token_filter());
        sources.members = members;
        self.list.set_clients(sources.present_clients(self.quota));
    }
}

impl Sources {
    fn present_clients(&mut self, quota: Quota) -> Vec<Entry<Client>> {
        self.clients(&self.config.clone(), quota)
    }

    /// Whom it admits under `config`.
    fn clients(&mut self, config: &PortConfig, quota: Quota) -> Vec<Entry<Client>> {
        if self.is_open && !config.is_locked() {
            let anybody = ClientEntry {
                name: "anonymous".into(),
                rights: vec![Right::Submit, Right::Read],
                requests: Some(OPEN_REQUESTS),
                ..ClientEntry::default()
            };
            return vec![entry(anybody, Credential::None, Arc::default())];
        }
        let listed = credentials(config).filter(|(client, _)| self.members.admit(client));
        let listed = listed.map(|(client, credential)| {
            let is_for_keys = config.restriction_of_keys_of(&client.name) == Some(client);
            (client.clone(), credential, is_for_keys)
        });
        let by_key = self.members.keys.iter().filter(|_| config.certificate.is_some());
        let by_key = by_key.filter_map(|(name, key)| {
            let terms = terms_of_key(config, &self.members, name, key)?;
            Some((terms, Credential::Key(*key), true))
        });
        let admitted = listed.chain(by_key).map(|(client, credential, shares_rates)| {
            let shared = shares_rates.then(|| self.rates.entry(client.name.clone()).or_default());
            let rates = shared.cloned().unwrap_or_default();
            entry(client.with_default_rates(quota), credential, rates)
        });
        let admitted = Vec::from_iter(admitted);
        if admitted.is_empty() {
            tracing::warn!("its client port admits nobody: list `[[port.clients]]`, and reload it");
        }
        admitted
    }
}

/// Reads the certificate and the key, if the port has them.
fn tls_of(config: &PortConfig, quota: Quota) -> Result<Option<Tls>, PortError> {
    let files = config.certificate.as_ref().zip(config.key.as_ref());
    let listed = credentials(config).map(|(client, credential)| {
        entry(client.with_default_rates(quota), credential, Arc::default())
    });
    let tls = files.map(|(chain, key)| load_tls(chain, key, &Vec::from_iter(listed)));
    Ok(tls.transpose()?.map(Tls::with_key_proofs))
}

/// The entries that have a credential of their own.
fn credentials(config: &PortConfig) -> impl Iterator<Item = (&ClientEntry, Credential)> {
    config.clients.iter().flatten().filter_map(|client| {
        let token = client.token_sha256.map(Credential::Token);
        Some((client, token.or(client.certificate_sha256.map(Credential::Certificate))?))
    })
}

/// The terms on which `key` of the member called `name` is admitted, unless it has no right.
fn terms_of_key(
    config: &PortConfig,
    members: &Members,
    name: &str,
    key: &MemberKey,
) -> Option<ClientEntry> {
    let unlisted = members.admits_unlisted_keys.then(|| ClientEntry {
        rights: vec![Right::Submit, Right::Read],
        ..ClientEntry::default()
    });
    let admitting = config.entry_for_keys_of(name).cloned().or(unlisted)?;
    let mut terms = config.restriction_of_keys_of(name).unwrap_or(&admitting).clone();
    terms.name = name.into();
    terms.restrict_by(&admitting);
    terms.rights.retain(|it| *it == Right::Read || matches!(key, MemberKey::Payer(_)));
    let has_member = |it: &ClientEntry| it.member.is_none() || members.admit(it);
    (!terms.rights.is_empty() && has_member(&terms) && has_member(&admitting)).then_some(terms)
}

fn entry(client: ClientEntry, credential: Credential, rates: Arc<Rates>) -> Entry<Client> {
    let shares = if credential == Credential::None { OPEN_SHARES } else { 1 };
    Entry {
        name: client.name.clone(),
        credential,
        requests: client.requests.unwrap_or(REQUESTS) as usize,
        role: Client::new(client, shares, rates),
    }
}

fn load_tls(chain: &Path, key: &Path, clients: &[Entry<Client>]) -> Result<Tls, PortError> {
    let unusable = |part, problem| {
        let path = if part == "key" { key } else { chain };
        PortError::Tls { key: part, path: path.to_owned(), problem }
    };
    let chain = read_text(chain).map_err(|error| unusable("certificate", error.to_string()))?;
    let key = tidelog_core::read_credential(key).map_err(|it| unusable("key", it.to_string()))?;
    Tls::new(chain.as_bytes(), key.as_bytes(), clients)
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

#[cfg(test)]
mod tests {
    use tidelog_core::PayerPublicKey;

    use super::*;

    #[test]
    fn an_entry_with_a_token_lifts_no_limit_of_its_namesakes_keys() {
        let entry = |name: &str, read_bytes_per_s| ClientEntry {
            name: name.into(),
            charter_keys: name == "*",
            rights: vec![Right::Read],
            read_bytes_per_s,
            ..ClientEntry::default()
        };
        for (own, all) in [(None, Some(1)), (Some(2), Some(1)), (Some(1), Some(2)), (Some(1), None)]
        {
            let clients = Some(vec![entry("acme", own), entry("*", all)]);
            let config = PortConfig { clients, ..PortConfig::default() };
            let key = MemberKey::Payer(PayerPublicKey([0; 32]));
            let terms = terms_of_key(&config, &Members::default(), "acme", &key).unwrap();
            assert_eq!(terms.read_bytes_per_s, Some(1));
        }
    }

    #[test]
    fn an_entry_with_a_token_takes_rights_from_its_namesakes_keys_and_gives_them_none() {
        use Right::{Read, Submit};
        let choices: [Option<&[Right]>; 5] =
            [None, Some(&[]), Some(&[Read]), Some(&[Submit]), Some(&[Submit, Read])];
        let rights = |admits_unlisted_keys, listed: [Option<&[Right]>; 3]| {
            let kinds = [("acme", false), ("acme", true), ("*", true)];
            let entries = kinds.into_iter().zip(listed).filter_map(|((name, charter_keys), it)| {
                let (name, rights) = (name.into(), it?.to_vec());
                Some(ClientEntry { name, charter_keys, rights, ..ClientEntry::default() })
            });
            let config = PortConfig { clients: Some(entries.collect()), ..PortConfig::default() };
            let mut members = Members::default();
            members.admits_unlisted_keys = admits_unlisted_keys;
            let key = MemberKey::Payer(PayerPublicKey([0; 32]));
            terms_of_key(&config, &members, "acme", &key).map(|it| it.rights).unwrap_or_default()
        };
        for is_new_cluster in [false, true] {
            for (own, all) in choices.into_iter().flat_map(|it| choices.map(|all| (it, all))) {
                let without = rights(is_new_cluster, [None, own, all]);
                let unlisted = is_new_cluster.then_some(&[Submit, Read][..]);
                assert_eq!(without, own.or(all).or(unlisted).unwrap_or_default());
                for token in choices.into_iter().flatten() {
                    let left = without.iter().filter(|it| own.is_some() || token.contains(it));
                    let with = rights(is_new_cluster, [Some(token), own, all]);
                    assert_eq!(with, Vec::from_iter(left.copied()));
                }
            }
        }
    }
}
