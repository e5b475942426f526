//! A node's configuration: `node.toml`, and the cluster file and key file that it names.
//!
//! All three are checked against each other before anything starts, and a refusal names the file,
//! the key and the remedy.

pub mod applicants;
mod check;
mod file;
mod identity;
mod key_file;
pub mod proofs;
mod rehearsal;
mod secret;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use check::chunk_budget as check_chunk_budget;
pub use file::{Archive, Limits, Listen, NodeFile, Witness};
pub use identity::Identity;
pub(crate) use identity::Secrets;
pub(crate) use key_file::Holder;
pub use key_file::KeyFile;
pub(crate) use secret::replace_secret;
pub use secret::{MirrorKey, write_secret};
pub use tidelog_core::read_secret;
use tidelog_core::{
    Charter, Cluster, FileError, Handover, Member, NodeId, Slot, Verifier, is_host_and_port,
    read_toml,
};
use tidelog_store::{ArchiveKey, BucketArchive, Disk, FolderArchive, Settings, Store, durable};

/// The file beside `node.toml` with the secret that a validator has dealt towards the coin of `epoch`.
pub fn coin_seed_file(epoch: u64) -> String {
    format!("coin-{epoch}/dealing.key")
}

/// All that a validator or a mirror needs to start, checked.
pub struct Config {
    path: PathBuf,
    /// With every path anchored at the folder of `path`.
    pub(crate) file: NodeFile,
    /// With every handover that the node has a copy of, and the addresses of `[dial]` in place.
    pub(crate) cluster: Cluster,
    /// The charter that a newcomer waits for.
    pub(crate) coming: Option<Arc<Charter>>,
    pub(crate) me: Identity,
    /// What a mirror's operator has given as `--from`.
    pub(crate) from: Option<Slot>,
    pub(crate) is_rehearsal: bool,
}

impl Config {
    /// Reads and checks the `node.toml` at `path`.
    pub fn load(path: &Path) -> Result<Self, FileError> {
        // A start reads the proofs again until it can. So their error matters only if it cannot go on without them.
        let mut proofs = Ok(());
        let config = Self::read(path, None, |file, cluster| {
            proofs = proofs::read(&file.data, cluster);
            Ok(())
        });
        config.map_err(|error| proofs.err().unwrap_or(error))
    }

    /// The same for a newcomer, which only the `coming` charter may list. That follows `handovers`.
    pub fn load_newcomer(
        path: &Path,
        coming: Charter,
        handovers: Vec<Handover>,
    ) -> Result<Self, FileError> {
        let coming = Arc::new(coming);
        Self::read(path, Some(coming.clone()), |file, cluster| {
            // The charter says who the node is, and the start reads the proofs again until it can.
            _ = proofs::read(&file.data, cluster);
            let fits = proofs::follow(cluster, handovers).and_then(|()| {
                let is_past = coming.terms().epoch <= cluster.epoch();
                if is_past { Ok(()) } else { Ok(cluster.charter().check_successor(&coming)?) }
            });
            fits.map_err(|why| {
                let problem = format!("the charter of `--charter` does not follow from it: {why}");
                FileError::new(
                    &file.cluster,
                    problem,
                    "use the charter and the cluster file of one cluster",
                )
            })
        })
    }

    /// `catch_up` adds the handovers that the cluster file may lack.
    fn read(
        path: &Path,
        coming: Option<Arc<Charter>>,
        catch_up: impl FnOnce(&NodeFile, &mut Cluster) -> Result<(), FileError>,
    ) -> Result<Self, FileError> {
        let if_missing = "name a node.toml, as `tidelog dev` and `tidelog found` write them";
        let mut file: NodeFile = read_toml(path, if_missing)?;
        let is_secret = |key: &&String| {
            let key = key.to_lowercase();
            key.ends_with("secret_access_key") || key.ends_with("token")
        };
        anchor(&mut file, path.parent().unwrap_or(Path::new("")));
        if let Some(key) = file.archive.options.keys().find(is_secret) {
            // The commands write this file open to all, and its secret is added later. Closing it
            // cannot lock the service out if that owns it, as it does the key file.
            let owner = |it: &Path| it.metadata().map(|it| it.uid()).ok();
            if let Some(own) = File::open(path).ok().filter(|_| owner(path) == owner(&file.key)) {
                durable::hide_from_others(&own);
            }
            tidelog_core::read_credential(path).map_err(|why| {
                let remedy = "change its mode, or move the secret to an `AWS_*` variable";
                FileError::new(path, format!("it holds `archive.options.{key}`, and {why}"), remedy)
            })?;
        }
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
        catch_up(&file, &mut cluster)?;
        let listed = cluster.clone();
        redirect(&mut cluster, &file, path)?;
        let me = Identity::load(&file.key, &cluster, coming.as_ref(), (path, &file.data))?;
        // `[dial]` may lead from loopback to other machines, or to tunnels on loopback.
        let is_local = |it| rehearsal::is_on_loopback(it, coming.as_ref(), me.node);
        let is_rehearsal =
            is_local(&listed) && is_local(&cluster) && rehearsal::is_declared(&cluster, path);
        check::addresses(&cluster, me.node)
            .map_err(|(problem, remedy)| FileError::new(&file.cluster, problem, remedy))?;
        let config =
            Self { path: path.to_owned(), file, cluster, coming, me, from: None, is_rehearsal };
        let check =
            if config.me.is_mirror() { check::mirror_settings } else { check::validator_settings };
        check(&config.file).map_err(|(problem, remedy)| config.refuse(problem, &remedy))?;
        if !config.me.is_mirror() {
            let size =
                config.coming.as_ref().filter(|it| it.terms().epoch > config.cluster.epoch());
            let size = size.map_or(config.cluster.thresholds(), |it| it.signers().thresholds());
            check::chunk_budget(&config.file, &config.cluster, size)
                .map_err(|(problem, remedy)| config.refuse(problem, &remedy))?;
        }
        Ok(config)
    }

    /// Refuses a mirror's configuration.
    pub fn of_validator(self) -> Result<Self, FileError> {
        match self.me.is_mirror() {
            false => Ok(self),
            true => Err(self.refuse_role("mirror")),
        }
    }

    /// Refuses a validator's configuration. The mirror's log is to begin with the block that holds the
    /// slot `from`, if one is named (rule U3).
    pub fn of_mirror(self, from: Option<Slot>) -> Result<Self, FileError> {
        match self.me.is_mirror() {
            true if self.me.is_shard() && from.is_some() => {
                Err(self.refuse("a shard keeps what it is dealt", "give --from to its coordinator"))
            }
            true => Ok(Self { from, ..self }),
            false => Err(self.refuse_role("node")),
        }
    }

    fn refuse_role(&self, command: &str) -> FileError {
        let remedy = format!("run it with `tidelog {command} --config {}`", self.path.display());
        self.refuse(format!("its `key` is that of {}", self.me), &remedy)
    }

    /// Reads the same files again. They must still describe this node of the `known` cluster.
    pub(crate) fn load_again(&self, known: &Cluster) -> Result<Self, FileError> {
        let new = Self::read(&self.path, self.coming.clone(), |_, cluster| {
            cluster.catch_up_with(known);
            Ok(())
        })?;
        let who = |it: &Self| (it.cluster.committee.id(), it.me.node, it.me.secrets.of_mirror());
        if who(&new) != who(self) {
            let problem = "`cluster` and `key` now describe another validator or cluster";
            return Err(self.refuse(problem, "put back the files that it was started with"));
        }
        if let Some(name) = unchartered_new_name(known, &new.cluster) {
            let problem = format!("it renames a node to {name:?}, but names are now the charter's");
            return Err(FileError::new(&new.file.cluster, problem, "put back the former name"));
        }
        Ok(new)
    }

    /// The keys that differ in `new` and that a reload does not apply, each in backquotes.
    pub(crate) fn needs_restart_for(&self, new_config: &Self) -> Vec<String> {
        const RELOADED: [&str; 2] = ["dial", "port"];
        let [old_file, new_file] = [self, new_config]
            .map(|config| toml::Table::try_from(&config.file).unwrap_or_default());
        let keys: BTreeSet<&str> = old_file.keys().chain(new_file.keys()).map(|it| &**it).collect();
        let changed = keys.into_iter().filter(|key| old_file.get(*key) != new_file.get(*key));
        let (old, new) = (self.cluster.committee.rules(), new_config.cluster.committee.rules());
        let quota_changed =
            (old.default_quota, &old.lane_rates) != (new.default_quota, &new.lane_rates);
        let keys = changed.filter(|key| !RELOADED.contains(key));
        let keys = keys.chain(quota_changed.then_some("quota"));
        let is_by_agree = self.file.vote_only == new_config.file.vote_only
            && new_config.cluster.epoch() == 0
            && self.is_vote_only() != new_config.is_vote_only();
        let keys = keys.chain(is_by_agree.then_some("agree"));
        keys.chain((old.payers != new.payers).then_some("payer"))
            .map(|key| format!("`{key}`"))
            .collect()
    }

    /// The node that the keys belong to.
    pub fn me(&self) -> &Identity {
        &self.me
    }

    /// Whether it is a validator that does not download the log (rule U6).
    pub fn is_vote_only(&self) -> bool {
        self.is_vote_only_in(&self.cluster)
    }

    /// The same under the newest charter of `cluster`.
    pub(crate) fn is_vote_only_in(&self, cluster: &Cluster) -> bool {
        !self.me.is_mirror()
            && self.file.vote_only.unwrap_or(cluster.present_mirrors().agree().is_some())
    }

    /// Whether its witness may share the data folder's file system (rule X18).
    pub(crate) fn is_witness_local(&self) -> bool {
        self.file.witness.same_disk.unwrap_or(self.is_rehearsal)
    }

    /// Whether it takes its wall clock as confirmed, since it is part of a rehearsal (rule T4).
    pub(crate) fn always_believes_clock(&self) -> bool {
        self.is_rehearsal && !self.file.clock.doubt_on_loopback
    }

    /// The path of `name` in the folder that holds `node.toml`.
    pub(crate) fn beside(&self, name: &str) -> PathBuf {
        self.path.with_file_name(name)
    }

    /// The cluster, with each peer at the address that this validator dials.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The key file.
    pub fn key_path(&self) -> &Path {
        &self.file.key
    }

    /// Adds new keys to a validator's key file, and returns their public half for a charter.
    /// A running validator finds them there when it needs them.
    pub fn rotate_key(&self) -> Result<Member, FileError> {
        if self.me.is_mirror() {
            let remedy = "enrol a new mirror, and have a charter list it in place of this one";
            return Err(self.refuse("a mirror keeps its key for good", remedy));
        }
        KeyFile::rotate(&self.file.key, &self.cluster)
    }

    /// The data folder.
    pub fn data(&self) -> &Path {
        &self.file.data
    }

    /// Whose stores these are, and their budgets.
    pub fn store_settings(&self) -> Settings {
        let NodeFile { limits, archive, .. } = &self.file;
        let (committee, bytes) = (&self.cluster.committee, |mb: u64| mb.saturating_mul(1_000_000));
        let defaults = Settings::new(committee.id(), self.me.peer(), committee.thresholds());
        Settings {
            node: self.me.node,
            archive_key: Some(self.archive_key()),
            chunk_budget: bytes(limits.chunk_store_mb),
            log_budget: limits.whole_log_mb.map(bytes),
            block_budget: limits.blocks_mb.map_or(defaults.block_budget, bytes),
            retention: archive.keep,
            first_slot: self.from,
            ..defaults
        }
    }

    /// The same, with every number of seats that its files prove.
    pub fn store_opening(&self) -> tidelog_store::Opening {
        tidelog_store::Opening {
            settings: self.store_settings(),
            sizes: self.cluster.sizes().clone(),
            cluster: Some(self.cluster.clone().into()),
        }
    }

    pub(crate) fn archive_key(&self) -> ArchiveKey {
        self.me.archive_key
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

    /// Refuses a `--from` that is not in the block with which the log in `store` has already begun.
    pub(crate) fn check_first_slot(&self, store: &Store) -> Result<(), FileError> {
        let Some(from) = self.from.filter(|_| store.log().len() > Slot(0)) else { return Ok(()) };
        let start = store.log().start();
        // A block that is damaged must not stop the start, which repairs it.
        let block = store.blocks().containing_at_hand(start).ok().flatten();
        if from >= start && block.is_none_or(|it| from < it.block.end_slot()) {
            return Ok(());
        }
        let problem = format!("its log begins at slot {start}, which --from {from} cannot change");
        let remedy =
            "leave out --from to go on with that log, or give the mirror an empty data folder";
        Err(FileError::new(self.data(), problem, remedy))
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
    for (id, address) in &file.dial {
        let dial = |id| cluster.redirect(NodeId(id), |it| it.peer.clone_from(address));
        if !id.parse().is_ok_and(dial) {
            let problem = format!("`dial.{id}` names no validator or mirror");
            let remedy = "use an `id` from the cluster file, after `tidelog charter update` if it is a newcomer's";
            return Err(FileError::new(path, problem, remedy));
        }
        if !is_host_and_port(address) {
            let problem = format!("`dial.{id}` is no address");
            return Err(FileError::new(path, problem, "write it as \"host:port\""));
        }
    }
    Ok(())
}

/// A name in a table of `new` that can have no effect, and that `old` did not have. After the first handover a node has
/// the name that a charter gives it, since its clients' access goes by that.
fn unchartered_new_name(old: &Cluster, new: &Cluster) -> Option<String> {
    let names = |cluster: &Cluster| {
        let mirrors = cluster.mirrors.nodes().map(|(it, _)| (it.id, &it.operator));
        let tables = (0..).map(NodeId).zip(&cluster.operators).chain(mirrors);
        BTreeSet::from_iter(tables.map(|(id, operator)| (id, operator.name.clone())))
    };
    let charters = new.charters();
    let listed = || charters[1..].iter().flat_map(|it| it.terms().nodes()).map(|it| it.0);
    let is_overruled = |(id, name): &(NodeId, String)| {
        listed().any(|it| it.id == *id)
            && !listed().any(|it| it.id == *id && it.operator.name == *name)
    };
    (&names(new) - &names(old)).into_iter().find(is_overruled).map(|it| it.1)
}
