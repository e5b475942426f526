//! Who a node is. Its key file says that, by matching a validator or a mirror of the cluster file.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use serde::Deserialize;
use tidelog_core::{Cluster, FileError, Keyring, NodeId, Peer, SecretKeys, Signer, ValidatorId};
use tidelog_store::ArchiveKey;

use super::secret::{MirrorKey, read_secret};

#[derive(Deserialize)]
#[serde(untagged)]
enum KeyFile {
    Validator(SecretKeys),
    Mirror(MirrorKey),
}

/// A node of the cluster, with its secrets. It is shown as "validator 3" or "mirror 4".
pub struct Identity {
    /// Its number.
    pub node: NodeId,
    /// What it proves to its peers, and what it attests with.
    pub(crate) signing: SigningKey,
    /// What tags its archive and its witness.
    pub(crate) archive_key: ArchiveKey,
    /// What a validator votes with. A mirror has none.
    pub keyring: Option<Arc<Keyring>>,
}

impl Identity {
    /// Finds the node of `cluster` whose secrets are in the file `key`, which the file `config` names.
    pub(super) fn load(key: &Path, cluster: &Cluster, config: &Path) -> Result<Self, FileError> {
        let remedy = format!("make `key` and `cluster` in {} belong together", config.display());
        match read_secret(key)? {
            KeyFile::Validator(secrets) => {
                let keyring = Keyring::new(cluster.committee.clone(), &secrets)
                    .map_err(|error| FileError::new(key, error, remedy))?;
                let (node, signing) =
                    (NodeId::founder(keyring.id()), SigningKey::from_bytes(&secrets.signing));
                let archive_key = ArchiveKey::of(&secrets, cluster.committee.id());
                Ok(Self { node, signing, archive_key, keyring: Some(Arc::new(keyring)) })
            }
            KeyFile::Mirror(secret) => {
                let listed = cluster.mirrors.iter().find(|it| it.signing_key == secret.public());
                let listed = listed.ok_or_else(|| {
                    let remedy =
                        format!("list it with `tidelog found set-mirrors --add`, or {remedy}");
                    FileError::new(key, "the cluster file lists no mirror with this key", remedy)
                })?;
                let signing = secret.signing_key();
                let archive_key = ArchiveKey::derive(signing.as_bytes(), cluster.committee.id());
                Ok(Self { node: listed.node.id, signing, archive_key, keyring: None })
            }
        }
    }

    /// Its seat, unless it is a mirror.
    pub fn seat(&self) -> Option<ValidatorId> {
        self.keyring.as_ref().map(|keyring| keyring.id())
    }

    /// Its seat, or else its node id.
    pub fn peer(&self) -> Peer {
        self.seat().map_or(Peer::Mirror(self.node), Peer::Validator)
    }

    /// Whether it has no seat.
    pub fn is_mirror(&self) -> bool {
        self.keyring.is_none()
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.peer().fmt(f)
    }
}
