//! A cluster whose secrets were all made in one place: for trials, tests and the lab.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use tidelog_core::{
    Addresses, Cluster, CommitteeError, FileError, Operator, Rules, SecretKeys, ValidatorId, deal,
};

use super::folder::{create_validator, write_file};
use crate::config::NodeFile;

/// A new cluster with every validator's secrets.
pub struct Dealt {
    /// Its public half.
    pub cluster: Cluster,
    secrets: Vec<SecretKeys>,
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
        Ok(Self {
            cluster: Cluster { committee: Arc::new(committee), addresses, operators },
            secrets,
        })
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
