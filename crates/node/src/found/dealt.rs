//! A cluster whose secrets were all made in one place: for trials, tests and the lab.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::{
    Addresses, Cluster, CommitteeError, FileError, Hasher, Mirror, Node, NodeId, Operator, Rules,
    SecretKeys, Shard, ValidatorId, deal,
};

use super::folder::{create_validator, write_file};
use super::mirrors::create_mirror;
use crate::config::{MirrorKey, NodeFile};

/// A new cluster with every node's secrets, which its cluster file calls a rehearsal.
pub struct Dealt {
    /// Its public half.
    pub cluster: Cluster,
    secrets: Vec<SecretKeys>,
    seed: [u8; 32],
}

impl Dealt {
    /// One validator for each of `addresses`. The keys follow from their number and `seed` alone,
    /// so machines that share the seed deal the same cluster, and whoever knows it holds every key.
    pub fn new(
        addresses: Vec<Addresses>,
        rules: Rules,
        seed: [u8; 32],
    ) -> Result<Self, CommitteeError> {
        let (committee, secrets) = deal(addresses.len(), rules, &mut ChaCha20Rng::from_seed(seed))?;
        let named = |id| Operator { name: format!("node-{id}"), contact: String::new() };
        let operators = (0..addresses.len()).map(named).collect();
        let mut cluster = Cluster::new(Arc::new(committee), addresses, operators);
        cluster.is_rehearsal = true;
        Ok(Self { cluster, secrets, seed })
    }

    /// Lists one mirror for each of `addresses`, with a majority as `agree`. Their ids count on from the
    /// validators', and mirror I is called `mirror-I`. An error has the problem and its remedy.
    pub fn with_mirrors(self, addresses: Vec<Addresses>) -> Result<Self, (String, String)> {
        self.with_sharded_mirrors(addresses, 0)
    }

    /// The same, where each mirror has so many `shards`. Their addresses and ids follow those of
    /// all mirrors, beginning with the first mirror's shards, and shard I is called `shard-I`.
    pub fn with_sharded_mirrors(
        self,
        addresses: Vec<Addresses>,
        shards: usize,
    ) -> Result<Self, (String, String)> {
        let count = addresses.len() / (1 + shards);
        let majority = if count == 0 { 0 } else { count / 2 + 1 };
        let mut places = (self.secrets.len() as u16..).map(NodeId).zip(addresses);
        let named = |role: &str, (id, addresses)| {
            let operator = Operator { name: format!("{role}-{id}"), contact: String::new() };
            Shard {
                node: Node { id, operator, addresses },
                signing_key: self.mirror_key(id).public(),
            }
        };
        let own = places.by_ref().take(count).map(|it| named("mirror", it));
        let mut mirrors = Vec::from_iter(own.map(|it| Mirror::new(it.node, it.signing_key)));
        for mirror in &mut mirrors {
            mirror.shards.extend(places.by_ref().take(shards).map(|it| named("shard", it)));
        }
        Ok(Self { cluster: self.cluster.with_mirrors(mirrors, majority as u8)?, ..self })
    }

    /// Makes `folder` mirror or shard `id`, with its key and `file` as its `node.toml`, whose path is returned.
    pub fn create_mirror(
        &self,
        id: NodeId,
        folder: &Path,
        file: &NodeFile,
    ) -> Result<PathBuf, FileError> {
        create_mirror(folder, file, &self.mirror_key(id))
    }

    /// The secrets of the validators, by seat.
    pub fn secrets(&self) -> &[SecretKeys] {
        &self.secrets
    }

    /// The secret of mirror `id`.
    pub fn mirror_key(&self, id: NodeId) -> MirrorKey {
        let hasher = Hasher::new(b"tidelog/dealt-mirrors/");
        MirrorKey::new(hasher.bytes(&self.seed).bytes(&id.0.to_be_bytes()).finish().0)
    }

    /// Writes the cluster file.
    pub fn write_cluster_file(&self, path: &Path) -> Result<(), FileError> {
        write_file(path, self.cluster.to_toml())
    }

    /// Makes `folder` validator `id`, with its keys, its genesis record and `file` as its
    /// `node.toml`, whose path is returned.
    ///
    /// # Panics
    /// If `id` is not of this cluster.
    pub fn create_node(
        &self,
        id: ValidatorId,
        folder: &Path,
        file: &NodeFile,
    ) -> Result<PathBuf, FileError> {
        create_validator(folder, file, &self.cluster.committee, id, &self.secrets[id.index()])
    }
}
