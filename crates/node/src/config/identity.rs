//! Who a node is. Its key file says that, by matching a validator or a mirror of some charter.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use serde::Deserialize;
use tidelog_core::{
    Charter, Cluster, FileError, KeyError, Keyring, NodeId, Peer, ValidatorId, read_secret,
};
use tidelog_store::{ArchiveKey, Owner, ShardStore};

use super::key_file::{Holder, KeyFile};
use super::secret::MirrorKey;

/// Either kind of key file.
#[derive(Clone, Deserialize)]
#[serde(untagged)]
pub(crate) enum Secrets {
    Validator(KeyFile),
    Mirror(MirrorKey),
}

impl Secrets {
    /// The public key of a mirror, which never changes.
    pub fn of_mirror(&self) -> Option<[u8; 32]> {
        match self {
            Self::Validator(_) => None,
            Self::Mirror(key) => Some(key.public()),
        }
    }
}

/// A node of the cluster, with its secrets. It is shown as "validator 3" or "mirror 4", by its node id.
pub struct Identity {
    /// Its number.
    pub node: NodeId,
    seat: Option<ValidatorId>,
    is_shard: bool,
    /// As they were when the file was read.
    pub(crate) secrets: Secrets,
    /// What tags its archive and its witness.
    pub(crate) archive_key: ArchiveKey,
    /// What a validator signs with in the newest epoch, if that lists its keys.
    pub keyring: Option<Arc<Keyring>>,
}

impl Identity {
    /// Finds the node of `cluster`, or of its `coming` charter, whose secrets are in the file `key`, which the
    /// file `config` names. A node that has lost the proof of its charter knows itself by its key file, or
    /// a mirror by its `data` folder.
    pub(super) fn load(
        key: &Path,
        cluster: &Cluster,
        coming: Option<&Arc<Charter>>,
        (config, data): (&Path, &Path),
    ) -> Result<Self, FileError> {
        let remedy = format!("make `key` and `cluster` in {} belong together", config.display());
        let if_new = "if it is a newcomer, give it its charter with `--charter FILE`";
        let (id, secrets) = (cluster.committee.id(), read_secret::<Secrets>(key)?);
        let charters = cluster.charters();
        let mut charters = charters.iter().rev().chain(coming);
        match &secrets {
            Secrets::Validator(file) => {
                let Holder { node, seat } =
                    charters.find_map(|it| file.holder_in(it)).or(file.holder).ok_or_else(
                        || FileError::new(key, KeyError::Stranger, format!("{remedy}; {if_new}")),
                    )?;
                let keyring = file.keyring(&cluster.charter()).map(Arc::new);
                // A file that names its holder has been through a handover, which may have brought another coin.
                if keyring.is_none()
                    && file.holder.is_none()
                    && file.holder_in(&cluster.charter()).is_some()
                {
                    return Err(FileError::new(key, KeyError::CoinShare, remedy));
                }
                let archive_key = ArchiveKey::of(file.present(), id);
                Ok(Self { node, seat: Some(seat), is_shard: false, secrets, archive_key, keyring })
            }
            Secrets::Mirror(secret) => {
                let chartered = charters.flat_map(|it| it.terms().mirrors.iter());
                let listed = chartered.chain(cluster.mirrors.iter()).find_map(|mirror| {
                    let (node, _) = mirror.nodes().find(|(_, key)| **key == secret.public())?;
                    Some((node.id, node.id != mirror.node.id))
                });
                let (node, is_shard) = listed.or_else(|| unproven(cluster, data)).ok_or_else(|| {
                    let remedy = format!(
                        "if a charter has added it, run `tidelog charter update` on the cluster file; {if_new}; before \
                         the first charter, list it with `tidelog found set-mirrors --add`; otherwise {remedy}"
                    );
                    FileError::new(key, "the cluster file lists no mirror with this key", remedy)
                })?;
                let archive_key = ArchiveKey::derive(secret.signing_key().as_bytes(), id);
                Ok(Self { node, seat: None, is_shard, secrets, archive_key, keyring: None })
            }
        }
    }

    /// The seat that it holds, held or is to hold, unless it is a mirror.
    pub fn seat(&self) -> Option<ValidatorId> {
        self.seat
    }

    /// Its seat, or else its node id.
    pub fn peer(&self) -> Peer {
        self.seat.map_or(Peer::Mirror(self.node), Peer::Validator)
    }

    /// Whether it never has a seat.
    pub fn is_mirror(&self) -> bool {
        self.seat.is_none()
    }

    /// Whether it keeps a part of a mirror's batches (rule U8). It then counts as a mirror too.
    pub fn is_shard(&self) -> bool {
        self.is_shard
    }

    pub(crate) fn holder(&self) -> Option<Holder> {
        Some(Holder { node: self.node, seat: self.seat? })
    }
}

/// The id of the mirror or shard whose folder `data` is, and whether it is a shard, if only a charter that
/// `cluster` lacks can have listed it.
fn unproven(cluster: &Cluster, data: &Path) -> Option<(NodeId, bool)> {
    let Owner { node, .. } = Owner::peek(data).filter(|it| it.cluster == cluster.committee.id())?;
    let is_known = node <= cluster.charter().terms().last_node
        || cluster.former_mirrors.contains(&node)
        || cluster.mirrors.of_node(node).is_some();
    Some((node, ShardStore::is_in(data).filter(|_| !is_known)?))
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seatless = if self.is_shard { "shard" } else { "mirror" };
        write!(f, "{} {}", self.seat.map_or(seatless, |_| "validator"), self.node)
    }
}
