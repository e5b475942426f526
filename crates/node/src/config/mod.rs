//! A validator's configuration: `node.toml`, and the cluster file and key file that it names.
//!
//! All three are checked against each other before anything starts, and a refusal names the file,
//! the key and the remedy.

mod check;
mod file;
mod secret;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use file::{Archive, Limits, Listen, NodeFile, Witness};
pub use secret::{MirrorKey, read_secret, write_secret};
use tidelog_core::{
    Cluster, FileError, Keyring, SecretKeys, Signer, ValidatorId, Verifier, is_host_and_port,
    read_toml,
};
use tidelog_store::{ArchiveKey, BucketArchive, Disk, FolderArchive, Settings};

/// All that a validator needs to start, checked.
pub struct Config {
    path: PathBuf,
    /// With every path anchored at the folder of `path`.
    pub(crate) file: NodeFile,
    /// With the addresses of `[dial]` in place.
    pub(crate) cluster: Cluster,
    pub(crate) secrets: SecretKeys,
    pub(crate) keyring: Arc<Keyring>,
}

impl Config {
    /// Reads and checks the `node.toml` at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        let if_missing = "name a node.toml, as `tidelog dev` and `tidelog found` write them";
        let mut file: NodeFile = read_toml(path, if_missing)?;
        anchor(&mut file, path.parent().unwrap_or(Path::new("")));
        check::settings(&file)
            .map_err(|(problem, remedy)| FileError::new(path, problem, remedy))?;
        for (key, named) in [("cluster", &file.cluster), ("key", &file.key)] {
            if matches!(named.try_exists(), Ok(false)) {
                let problem = format!("`{key}` names {}, which does not exist", named.display());
                let remedy = "correct the path; a relative one starts at this file's folder";
                return Err(FileError::new(path, problem, remedy));
            }
        }

        let mut cluster = Cluster::load(&file.cluster)?;
        redirect(&mut cluster, &file, path)?;
        let secrets = read_secret(&file.key)?;
        let keyring = Keyring::new(cluster.committee.clone(), &secrets).map_err(|error| {
            let remedy = format!("make `key` and `cluster` in {} belong together", path.display());
            FileError::new(&file.key, error, remedy)
        })?;
        check::addresses(&cluster, keyring.id())
            .map_err(|(problem, remedy)| FileError::new(&file.cluster, problem, remedy))?;
        let config =
            Self { path: path.to_owned(), file, cluster, secrets, keyring: Arc::new(keyring) };
        config.check_chunk_budget()?;
        Ok(config)
    }

    /// Liars could fill a chunk store that is too small for the quota, and so halt the log.
    fn check_chunk_budget(&self) -> Result<(), FileError> {
        let (settings, quota) =
            (self.store_settings(), self.cluster.committee.rules().largest_quota());
        if settings.has_room_for(quota) {
            return Ok(());
        }
        let (given, least) = (self.file.limits.chunk_store_mb, settings.least_chunk_budget(quota));
        let problem = format!(
            "`limits.chunk_store_mb` is only {given}, which cannot hold the unordered chunks of all lanes"
        );
        let remedy = format!(
            "make it at least {}, or agree on a lower `unordered_bytes` in the cluster file",
            least.div_ceil(1_000_000)
        );
        Err(FileError::new(&self.path, problem, remedy))
    }

    /// Reads the same files again. They must still describe this validator of this cluster.
    pub(crate) fn load_again(&self) -> Result<Self, FileError> {
        let new = Self::load(&self.path)?;
        if (new.cluster.committee.id(), new.id()) != (self.cluster.committee.id(), self.id()) {
            let problem = "`cluster` and `key` now describe another validator or cluster";
            return Err(self.refuse(problem, "put back the files that it was started with"));
        }
        Ok(new)
    }

    /// The keys that differ in `new` and that a reload does not apply, each in backquotes.
    pub(crate) fn needs_restart_for(&self, new: &Self) -> Vec<String> {
        const RELOADED: [&str; 4] = ["cluster", "key", "dial", "port"];
        let [old_file, new_file] =
            [self, new].map(|config| toml::Table::try_from(&config.file).unwrap_or_default());
        let keys: BTreeSet<&str> = old_file.keys().chain(new_file.keys()).map(|it| &**it).collect();
        let changed = keys.into_iter().filter(|key| old_file.get(*key) != new_file.get(*key));
        let (old, new) = (self.cluster.committee.rules(), new.cluster.committee.rules());
        let quota_changed =
            (old.default_quota, &old.lane_rates) != (new.default_quota, &new.lane_rates);
        let keys = changed.filter(|key| !RELOADED.contains(key));
        let keys = keys.chain(quota_changed.then_some("quota"));
        keys.chain((old.payers != new.payers).then_some("payer"))
            .map(|key| format!("`{key}`"))
            .collect()
    }

    /// The validator that the keys belong to.
    pub fn id(&self) -> ValidatorId {
        self.keyring.id()
    }

    /// The cluster, with each peer at the address that this validator dials.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// What this validator signs with.
    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// The data folder.
    pub fn data(&self) -> &Path {
        &self.file.data
    }

    /// Whose stores these are, and their budgets.
    pub fn store_settings(&self) -> Settings {
        let NodeFile { limits, archive, .. } = &self.file;
        let (committee, bytes) = (&self.cluster.committee, |mb: u64| mb.saturating_mul(1_000_000));
        Settings {
            archive_key: Some(self.archive_key()),
            chunk_budget: bytes(limits.chunk_store_mb),
            log_budget: limits.whole_log_mb.map(bytes),
            retention: archive.keep,
            ..Settings::new(committee.id(), self.id(), committee.thresholds())
        }
    }

    pub(crate) fn archive_key(&self) -> ArchiveKey {
        ArchiveKey::derive(&self.secrets.signing, self.cluster.committee.id())
    }

    /// The bucket if one is named, and otherwise a folder on `disk`. Nothing is asked of it yet.
    pub fn archive(
        &self,
        disk: Arc<dyn Disk>,
    ) -> Result<Arc<dyn tidelog_store::Archive>, FileError> {
        let Archive { bucket: Some(bucket), options, .. } = &self.file.archive else {
            return Ok(Arc::new(FolderArchive::new(disk)));
        };
        let options = options.iter().map(|(key, value)| (&**key, &**value));
        let archive = BucketArchive::new(bucket, options)
            .map_err(|error| self.refuse(error, "correct `archive.bucket` or `archive.options`"))?;
        Ok(Arc::new(archive))
    }

    /// Refuses a bucket while the folder that was the archive holds chunks, which nobody would read
    /// again. If that folder cannot be read, the store finds out what the bucket lacks.
    pub(crate) fn check_no_archive_is_left_behind(
        &self,
        disk: Arc<dyn Disk>,
    ) -> Result<(), FileError> {
        let Some(bucket) = &self.file.archive.bucket else { return Ok(()) };
        if !FolderArchive::new(disk).has_packs().unwrap_or(false) {
            return Ok(());
        }
        let folder = self.data().join("archive");
        let folder = folder.display();
        Err(self.refuse(
            format!("`archive.bucket` is set, but the folder {folder} still holds an archive"),
            &format!(
                "copy it with `aws s3 sync {folder} {bucket}`, check the copy with `tidelog fsck`, \
                 and delete the folder; or take `archive.bucket` out"
            ),
        ))
    }

    /// A problem with `node.toml` that shows only when it is acted on.
    pub(crate) fn refuse(&self, problem: impl Display, remedy: &str) -> FileError {
        FileError::new(&self.path, problem, remedy)
    }
}

fn anchor(file: &mut NodeFile, folder: &Path) {
    for path in [&mut file.cluster, &mut file.key, &mut file.data]
        .into_iter()
        .chain(&mut file.witness.folder)
    {
        *path = folder.join(&path);
    }
    file.port.anchor(folder);
}

fn redirect(cluster: &mut Cluster, file: &NodeFile, path: &Path) -> Result<(), FileError> {
    let last = cluster.addresses.len() - 1;
    for (id, address) in &file.dial {
        let peer = id.parse().ok().and_then(|id: usize| cluster.addresses.get_mut(id));
        let peer = peer.ok_or_else(|| {
            let problem = format!("`dial.{id}` names no validator");
            FileError::new(path, problem, format!("use an id from 0 to {last}"))
        })?;
        if !is_host_and_port(address) {
            let problem = format!("`dial.{id}` is no address");
            return Err(FileError::new(path, problem, "write it as \"host:port\""));
        }
        peer.peer.clone_from(address);
    }
    Ok(())
}
