//! The `.member` file with which a node asks to be listed in the next charter.
//!
//! The new signing key signs all of it, so whoever has compared that key with the node's operator
//! can rely on the rest.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidelog_core::codec::{self, fixed};
use tidelog_core::{Addresses, Cluster, Digest, FileError, Member, NodeId, Operator, read_text};
use tidelog_node::Config;
use tidelog_node::config::{KeyFile, MirrorKey, NodeFile};
use tidelog_node::found::{Armored, cannot_write, create_mirror, create_newcomer, write_file};

use crate::roster::Application;
use crate::signatures::{is_signed, sign};

/// Sets the signature of this file apart from all else that its key signs.
const NAMESPACE: &[u8] = b"tidelog/charter/1/member";

/// What a `.member` file asks for.
#[derive(Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of a charter")]
pub enum Candidate {
    /// A validator that keeps its seat under new keys.
    Rotation {
        cluster: Digest,
        node: NodeId,
        keys: Member,
    },
    Newcomer {
        operator: Operator,
        addresses: Addresses,
        keys: Member,
    },
    Mirror {
        operator: Operator,
        addresses: Addresses,
        signing_key: [u8; 32],
    },
    /// A shard of the mirror with this name.
    Shard {
        mirror: String,
        operator: Operator,
        addresses: Addresses,
        signing_key: [u8; 32],
    },
}

/// What a new node is to be.
pub enum NewRole {
    /// The holder of a seat.
    Validator,
    /// A mirror.
    Mirror,
    /// A shard of the mirror with this name.
    ShardOf(String),
}

#[derive(Serialize, Deserialize)]
struct MemberFile {
    candidate: Candidate,
    #[serde(with = "fixed")]
    signature: [u8; 64],
}

impl Armored for MemberFile {
    const LABEL: &str = "MEMBER";
    const WRITER: &str = "tidelog charter enrol` or `rotate";
}

/// What [`enrol`] or [`rotate`] has written.
pub struct Enrolment {
    /// The `.member` file, for whoever drafts the charter.
    pub file: PathBuf,
    /// The node's `node.toml`.
    pub config: PathBuf,
    /// Its new public key, which approvers compare with the charter's.
    pub signing_key: Digest,
}

impl Candidate {
    pub(super) fn load(path: &Path) -> Result<Self, FileError> {
        let MemberFile { candidate, signature } = MemberFile::load(path)?;
        if !is_signed(&candidate.signing_key(), NAMESPACE, &codec::encode(&candidate), &signature) {
            let problem = "it is not signed by its own key, or was changed since";
            return Err(FileError::new(path, problem, "ask the node's operator for it again"));
        }
        Ok(candidate)
    }

    fn signing_key(&self) -> [u8; 32] {
        match self {
            Self::Rotation { keys, .. } | Self::Newcomer { keys, .. } => keys.signing_key,
            Self::Mirror { signing_key, .. } | Self::Shard { signing_key, .. } => *signing_key,
        }
    }

    /// Writes its `file`, signed by the new key with this `seed`.
    pub fn write(self, seed: &[u8; 32], file: &Path) -> Result<(), FileError> {
        let signature = sign(seed, NAMESPACE, &codec::encode(&self));
        write_file(file, MemberFile { candidate: self, signature }.armor())
    }

    fn publish(
        self,
        seed: &[u8; 32],
        file: PathBuf,
        config: &Path,
    ) -> Result<Enrolment, FileError> {
        let signing_key = Digest(self.signing_key());
        self.write(seed, &file)?;
        Ok(Enrolment { file, config: config.to_owned(), signing_key })
    }
}

/// Adds new keys to the key file of the validator with this `node.toml`, and writes their public half into
/// `out`.
pub fn rotate(config: &Path, out: &Path) -> Result<Enrolment, FileError> {
    let loaded = Config::load(config)?;
    let (cluster, node) = (loaded.cluster(), loaded.me().node);
    let me = cluster.validators().into_iter().find(|it| it.id == node).ok_or_else(|| {
        let problem = format!("its node has no seat in epoch {}", cluster.epoch());
        FileError::new(config, problem, "make a new node with `tidelog charter enrol`")
    })?;
    let keys = loaded.rotate_key()?;
    let seed = signing_seed(loaded.key_path(), &keys)?;
    let file = out.join(format!("{}.member", me.operator.name));
    Candidate::Rotation { cluster: cluster.committee.id(), node, keys }.publish(&seed, file, config)
}

/// Makes the empty `folder` a validator, a mirror or a shard that a charter has yet to list, with a copy of
/// `cluster_file` if one is given, and writes its public file into `out`.
pub fn enrol(
    folder: &Path,
    out: &Path,
    cluster_file: Option<&Path>,
    (operator, addresses): (Operator, Addresses),
    role: NewRole,
) -> Result<Enrolment, FileError> {
    let file = out.join(format!("{}.member", operator.name));
    let application = Application::of(&operator, &addresses);
    let settings = application.settings_for_new(folder, &file)?;
    if let Some(path) = cluster_file {
        Cluster::load(path)?;
        let text = read_text(path).map_err(|error| cannot_write(folder, error))?;
        write_file(&folder.join(&settings.cluster), text)?;
    }
    if !matches!(role, NewRole::Validator) {
        let seed = rand::random();
        let key = MirrorKey::new(seed);
        let config = create_mirror(folder, &settings, &key)?;
        let signing_key = key.public();
        let candidate = match role {
            NewRole::ShardOf(mirror) => {
                Candidate::Shard { mirror, operator, addresses, signing_key }
            }
            _ => Candidate::Mirror { operator, addresses, signing_key },
        };
        return candidate.publish(&seed, file, &config);
    }
    let (config, keys) = create_newcomer(folder, &settings)?;
    let NodeFile { key, .. } = settings;
    let seed = signing_seed(&folder.join(key), &keys)?;
    Candidate::Newcomer { operator, addresses, keys }.publish(&seed, file, &config)
}

fn signing_seed(key_file: &Path, keys: &Member) -> Result<[u8; 32], FileError> {
    let seed = KeyFile::read(key_file)?.all().find(|it| it.member() == *keys).map(|it| it.signing);
    seed.ok_or_else(|| FileError::new(key_file, "it has just been changed", "repeat the command"))
}
