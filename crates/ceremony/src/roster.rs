//! Who takes part: a firm's own secrets, and everybody's `.member` files.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey, Signature};
use commonware_cryptography::{Signer, Verifier};
use rustls_pki_types::DnsName;
use serde::{Deserialize, Serialize};
use tidelog_core::codec::{self, fixed};
use tidelog_core::{
    Addresses, Digest, Excess, FileError, Hasher, KeyRetention, LaneRates, Member, Mirrors,
    Operator, Parties, Payers, Quota, Seat, SecretKeys, Terms, Thresholds, read_toml,
};

use super::encryption::{self, DecryptionKey};
use super::listing::files_in;
use super::payers::gather_payers;
use tidelog_node::config::{Listen, NodeFile, write_secret};
use tidelog_node::found::{cannot_write, write_file};

pub(super) const SECRETS_FILE: &str = "founding.key";
/// Sets the signature of a `.member` file apart from all else that its key signs.
const MEMBER_NAMESPACE: &[u8] = b"tidelog/ceremony/1/member";

/// What a firm must keep to itself until the ceremony is over.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Secrets {
    #[serde(with = "fixed")]
    pub signing: [u8; 32],
    #[serde(with = "fixed")]
    pub voting: [u8; 32],
    /// Opens the shares that are dealt to it.
    pub encryption: DecryptionKey,
    /// Seeds its own dealing, which is made again at each step that needs it.
    #[serde(with = "fixed")]
    pub dealing: [u8; 32],
}

impl Secrets {
    pub fn with_coin(&self, coin: [u8; 32]) -> SecretKeys {
        SecretKeys { signing: self.signing, voting: self.voting, coin, archive: None }
    }

    pub fn member(&self) -> Member {
        self.with_coin([0; 32]).member()
    }

    pub fn signer(&self) -> PrivateKey {
        PrivateKey::decode(self.signing.to_vec()).expect("any 32 bytes are an Ed25519 seed")
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MemberFile {
    contact: String,
    peer: String,
    client: String,
    key_retention_s: u32,
    #[serde(with = "fixed")]
    encryption_key: [u8; 32],
    /// On the [`terms`], by the signing key in `keys`. It also proves that the member holds that key.
    #[serde(with = "fixed")]
    signature: [u8; 64],
    keys: Member,
    quota: LaneRates,
}

/// What a firm says about its validator, all of which goes into the cluster file.
#[derive(Clone, Debug)]
pub struct Application {
    /// Its name, which also names its files in the ceremony, and whom to call.
    pub operator: Operator,
    /// Where it will be.
    pub addresses: Addresses,
    /// The rates that it asks for its lane.
    pub rates: LaneRates,
    /// For how many seconds it wants idempotency keys kept. The cluster gets the longest that any
    /// founder wants, so no founder can shorten another's.
    pub key_retention_s: u32,
}

impl Application {
    /// That of a node which asks for no rates.
    pub(crate) fn of(operator: &Operator, addresses: &Addresses) -> Self {
        Self {
            operator: operator.clone(),
            addresses: addresses.clone(),
            rates: LaneRates::default(),
            key_retention_s: KeyRetention::default().seconds,
        }
    }

    /// The `node.toml` for a new node in `folder`, unless that or the path of its public `file` is in use.
    pub(crate) fn settings_for_new(
        &self,
        folder: &Path,
        file: &Path,
    ) -> Result<NodeFile, FileError> {
        self.check(file)?;
        if file.try_exists().map_err(|error| cannot_write(file, error))? {
            return Err(FileError::new(file, "that name is taken", "choose another name"));
        }
        if folder.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            return Err(FileError::new(folder, "it is not empty", "name a new folder with --dir"));
        }
        Ok(NodeFile { cluster: "cluster.toml".into(), ..NodeFile::new(self.listen()) })
    }

    /// The client port stays on loopback until the operator has given it TLS and tokens.
    pub(crate) fn listen(&self) -> Listen {
        let at = |ip: IpAddr, address: &str| {
            let port = address.rsplit(':').next().and_then(|port| port.parse().ok());
            SocketAddr::from((ip, port.unwrap_or_default()))
        };
        let addresses = &self.addresses;
        let is_ipv6 = addresses.peer.parse::<SocketAddr>().is_ok_and(|it| it.is_ipv6());
        let any = if is_ipv6 { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        let is_ipv6 = addresses.client.contains("//[::1]:");
        let own = if is_ipv6 { Ipv6Addr::LOCALHOST.into() } else { Ipv4Addr::LOCALHOST.into() };
        Listen { peers: at(any, &addresses.peer), clients: at(own, &addresses.client) }
    }

    pub(crate) fn check(&self, path: &Path) -> Result<(), FileError> {
        let refuse =
            |what: &str, (key, remedy)| FileError::new(path, format!("`{key}` {what}"), remedy);
        self.operator.check().map_err(|wrong| refuse("is malformed", wrong))?;
        self.addresses.check().map_err(|wrong| refuse("is no address", wrong))?;
        // These three rules are not those of the cluster file, since clusters were founded without them.
        if self.operator.name.chars().all(|c| c.is_ascii_digit()) {
            return Err(refuse("could be taken for an id", ("name", "put a letter in it")));
        }
        if !self.addresses.peer.is_ascii() {
            return Err(refuse("is no address", ("peer", "write its host in ASCII")));
        }
        if !has_sound_host(&self.addresses.client) {
            let remedy = "write its host as a DNS name or an IP address";
            return Err(refuse("is no address", ("client", remedy)));
        }
        if self.addresses.are_one_port() {
            return Err(refuse("is the port of `client` too", ("peer", "give each its own")));
        }
        if self.rates.batches_per_s.is_some() {
            let remedy = "leave it out; the members can agree on one in cluster.toml";
            return Err(refuse("is not for a member to choose", ("batches_per_s", remedy)));
        }
        self.rates.over(Quota::for_size(0)).check().map_err(|(key, expected)| {
            FileError::new(path, format!("`{key}` is out of range"), format!("make it {expected}"))
        })
    }
}

/// Whether a client can dial the host of `url`, and a certificate can name it.
fn has_sound_host(url: &str) -> bool {
    let address = url.split_once("://").map_or(url, |(_, address)| address);
    address.parse::<SocketAddr>().is_ok()
        || address.rsplit_once(':').is_some_and(|(host, _)| DnsName::try_from(host).is_ok())
}

/// The first step: makes the keys of a validator in `folder`, and writes their public half to
/// `exchange`. Returns the path of that file.
pub fn enrol(
    folder: &Path,
    exchange: &Path,
    application: Application,
) -> Result<PathBuf, FileError> {
    let path = exchange.join(format!("{}.member", application.operator.name));
    application.check(&path)?;
    if path.try_exists().map_err(|error| cannot_write(&path, error))? {
        let remedy = "choose another name; a firm with several validators needs one for each";
        return Err(FileError::new(&path, "that name is taken", remedy));
    }
    let [signing, voting, encryption, dealing] = rand::random();
    let secrets = Secrets { signing, voting, encryption: DecryptionKey::Own(encryption), dealing };
    write_secret(&folder.join(SECRETS_FILE), &secrets)?;
    write_member_file(&path, application, &secrets)?;
    Ok(path)
}

pub(super) fn write_member_file(
    path: &Path,
    application: Application,
    secrets: &Secrets,
) -> Result<(), FileError> {
    let (keys, encryption_key) = (secrets.member(), secrets.encryption.public());
    let terms = terms(&application, &keys, &encryption_key);
    let signature = secrets.signer().sign(MEMBER_NAMESPACE, &terms).encode();
    let signature = signature[..].try_into().expect("an Ed25519 signature is 64 bytes");
    let Application { operator, addresses, rates: quota, key_retention_s } = application;
    let Addresses { peer, client } = addresses;
    let file = MemberFile {
        contact: operator.contact,
        peer,
        client,
        key_retention_s,
        encryption_key,
        signature,
        keys,
        quota,
    };
    write_file(path, toml::to_string(&file).map_err(|error| cannot_write(path, error))?)
}

/// All that a member's file says, with the name that it has.
fn terms(application: &Application, keys: &Member, encryption_key: &[u8; 32]) -> Bytes {
    let Application { operator, addresses, rates, key_retention_s } = application;
    codec::encode(&(operator, addresses, rates, key_retention_s, keys, encryption_key))
}

/// A member whose file has been checked.
pub(super) struct Enrolled {
    pub application: Application,
    pub keys: Member,
    pub encryption_key: [u8; 32],
    pub identity: PublicKey,
}

impl Enrolled {
    pub fn name(&self) -> &str {
        &self.application.operator.name
    }

    fn load(path: &Path) -> Result<Self, FileError> {
        let ask_again = "ask that member for a new file, or delete it to found without them";
        let name = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        let MemberFile {
            contact,
            peer,
            client,
            key_retention_s,
            encryption_key,
            signature,
            keys,
            quota,
        } = read_toml(path, ask_again)
            .map_err(|error| FileError { remedy: ask_again.into(), ..error })?;
        let (operator, addresses) = (Operator { name, contact }, Addresses { peer, client });
        let application = Application { operator, addresses, rates: quota, key_retention_s };
        application.check(path)?;
        let is_sound = keys.is_sound() && encryption::encrypt(&encryption_key, &[], &[]).is_some();
        let identity = PublicKey::decode(keys.signing_key.to_vec()).ok().filter(|_| is_sound);
        let problem = "it has a malformed key or a false proof of possession";
        let identity = identity.ok_or_else(|| FileError::new(path, problem, ask_again))?;
        let terms = terms(&application, &keys, &encryption_key);
        let is_signed = Signature::decode(signature.to_vec())
            .is_ok_and(|signature| identity.verify(MEMBER_NAMESPACE, &terms, &signature));
        if !is_signed {
            let problem = "it is not signed by its own key, or was changed or renamed since";
            return Err(FileError::new(path, problem, ask_again));
        }
        Ok(Self { application, keys, encryption_key, identity })
    }
}

/// All members, in the order of their signing keys, which numbers their shares and the founders' seats.
pub(super) struct Roster {
    pub members: Vec<Enrolled>,
    pub payers: Payers,
    pub parties: Parties,
    /// Covers every name, contact, address, quota, retention, payer and key, so that all members see the same.
    pub digest: Digest,
}

impl Roster {
    /// The validators of a charter, unless a key is malformed. Its digest leaves the coin out, which the last step changes.
    pub fn of_charter(terms: &Terms) -> Option<Self> {
        let enrolled = |Seat { node, keys, .. }: &Seat| {
            Some(Enrolled {
                application: Application::of(&node.operator, &node.addresses),
                keys: keys.clone(),
                encryption_key: encryption::key_of_signer(&keys.signing_key)?,
                identity: PublicKey::decode(keys.signing_key.to_vec()).ok()?,
            })
        };
        let mut members = terms.seats.iter().map(enrolled).collect::<Option<Vec<_>>>()?;
        members.sort_by(|a, b| a.identity.cmp(&b.identity));
        let keys = codec::encode(&Vec::from_iter(members.iter().map(|it| &it.keys)));
        let digest =
            Hasher::new(b"tidelog/new-coin/").digest(&terms.previous).bytes(&keys).finish();
        Some(Self {
            members,
            payers: terms.payers.clone(),
            parties: terms.settings().parties,
            digest,
        })
    }

    pub fn load(exchange: &Path) -> Result<Self, FileError> {
        let gather = "copy every member's .member file into this folder";
        let paths = files_in(exchange, "member")?;
        let mut members =
            paths.iter().map(|it| Enrolled::load(it)).collect::<Result<Vec<_>, _>>()?;
        if !Thresholds::SIZES.contains(&members.len()) {
            let problem = format!(
                "a cluster has 4 to 1,000 members, and it holds the files of {}",
                members.len()
            );
            return Err(FileError::new(exchange, problem, gather));
        }
        members.sort_by(|a, b| a.identity.cmp(&b.identity));

        let mut seen = BTreeSet::<&[u8]>::new();
        let mut peers = BTreeMap::new();
        let mut hasher = Hasher::new(b"tidelog/roster/");
        for Enrolled { application, keys, encryption_key, .. } in &members {
            let name = &application.operator.name;
            if !seen.insert(&keys.signing_key) || !seen.insert(&keys.voting_key) {
                let remedy = "find the two .member files with that key, and delete the copy";
                return Err(FileError::new(
                    exchange,
                    format!("{name} shares a key with another member"),
                    remedy,
                ));
            }
            // No validator would start with such a cluster file.
            if let Some(other) = peers.insert(&application.addresses.peer, name) {
                let problem = format!("{other} and {name} have the same `peer`");
                let remedy = "ask both whose address it is, and delete the other's .member file";
                return Err(FileError::new(exchange, problem, remedy));
            }
            hasher = hasher.bytes(&terms(application, keys, encryption_key));
        }
        let (payers, parties) = gather_payers(exchange)?;
        let holders =
            members.iter().map(|it| (&it.application.operator, &it.application.addresses));
        let excess = Excess::of(holders, &Mirrors::default(), &payers, &parties);
        excess
            .within(Excess::default())
            .map_err(|it| FileError::new(exchange, it, Excess::REMEDY))?;
        let digest = hasher.digest(&payers.fingerprint()).bytes(&codec::encode(&parties)).finish();
        Ok(Self { digest, members, payers, parties })
    }
}
