//! A cluster whose secrets were all made in one place: for trials, tests and the lab.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use tidelog_core::{
    Addresses, Cluster, CommitteeError, FileError, Mirror, MirrorKey, Operator, Rules, SecretKeys,
    ValidatorId, deal,
};

use super::folder::{create_mirror, create_validator, write_file};
use crate::config::NodeFile;

/// A new cluster with every validator's secrets.
pub struct Dealt {
    /// Its public half.
    pub cluster: Cluster,
    secrets: Vec<SecretKeys>,
    mirror_keys: Vec<MirrorKey>,
    rng: ChaCha20Rng,
}

impl Dealt {
    /// One validator for each of `addresses`. The keys follow from their number and `seed` alone,
    /// so machines that share the seed deal the same cluster, and whoever knows it holds every key.
    pub fn new(
        addresses: Vec<Addresses>,
        rules: Rules,
        seed: [u8; 32],
    ) -> Result<Self, CommitteeError> {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let (committee, secrets) = deal(addresses.len(), rules, &mut rng)?;
        let named = |id| Operator { name: format!("node-{id}"), contact: String::new() };
        let operators = (0..addresses.len()).map(named).collect();
        Ok(Self {
            cluster: Cluster {
                committee: Arc::new(committee),
                addresses,
                operators,
                mirrors: Vec::new(),
            },
            secrets,
            mirror_keys: Vec::new(),
            rng,
        })
    }

    /// Adds a mirror at `addresses`, with the next number. Its key follows from the seed as well.
    pub fn add_mirror(&mut self, addresses: Addresses) -> ValidatorId {
        let id = ValidatorId((self.secrets.len() + self.mirror_keys.len()) as u16);
        let key = MirrorKey { signing: self.rng.random() };
        let operator = Operator { name: format!("mirror-{id}"), contact: String::new() };
        self.cluster.mirrors.push(Mirror { id, signing_key: key.public(), addresses, operator });
        self.mirror_keys.push(key);
        id
    }

    /// Writes the cluster file.
    pub fn write_cluster_file(&self, path: &Path) -> Result<(), FileError> {
        write_file(path, self.cluster.to_toml())
    }

    /// Makes `folder` validator `id`, with its keys, its genesis record and `file` as its
    /// `node.toml`, whose path is returned. If `id` is a mirror's, it makes that mirror.
    ///
    /// # Panics
    /// If `id` is not of this cluster.
    pub fn create_node(
        &self,
        id: ValidatorId,
        folder: &Path,
        file: &NodeFile,
    ) -> Result<PathBuf, FileError> {
        match self.secrets.get(id.index()) {
            Some(secrets) => create_validator(folder, file, &self.cluster.committee, id, secrets),
            None => create_mirror(folder, file, &self.mirror_keys[id.index() - self.secrets.len()]),
        }
    }
}
