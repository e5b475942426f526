//! The files of a node that the steps of a change read and add to.

use std::path::{Path, PathBuf};

use tidelog_core::{
    Charter, Cluster, FileError, Keyring, SecretKeys, Signer, Thresholds, ValidatorId, read_text,
    read_toml,
};
use tidelog_node::config::{KeyFile, MirrorKey, NodeFile, check_chunk_budget, proofs, read_secret};
use tidelog_node::found::{cannot_write, edit_file};

/// What a validator's `node.toml` names. Unlike a [`Config`](tidelog_node::Config), it opens before any charter lists that validator.
pub struct NodeFiles {
    /// The `node.toml`, as it is written.
    pub settings: NodeFile,
    /// That file, with every handover that the validator has stored.
    pub cluster: Cluster,
    config: PathBuf,
    pub(crate) key_file: PathBuf,
    keys: KeyFile,
}

impl NodeFiles {
    /// Reads the `node.toml` at `config`, and the files that it names.
    pub fn open(config: &Path) -> Result<Self, FileError> {
        let settings: NodeFile = read_toml(config, "name the validator's node.toml")?;
        let folder = config.parent().unwrap_or(Path::new(""));
        let (cluster_file, key_file) = (folder.join(&settings.cluster), folder.join(&settings.key));
        let mut cluster = Cluster::load(&cluster_file)?;
        proofs::read(&folder.join(&settings.data), &mut cluster)?;
        if read_secret::<MirrorKey>(&key_file).is_ok() {
            let problem = "it is a mirror's, and only validators take this step";
            return Err(FileError::new(config, problem, "name a validator's node.toml"));
        }
        Ok(Self {
            keys: KeyFile::read(&key_file)?,
            settings,
            cluster,
            config: config.into(),
            key_file,
        })
    }

    /// Its seat under `charter`.
    pub fn seat(&self, charter: &Charter) -> Result<ValidatorId, FileError> {
        Ok(self.keyring(charter)?.id())
    }

    pub(crate) fn keyring(&self, charter: &Charter) -> Result<Keyring, FileError> {
        let keyring = Keyring::new(charter.signers().clone(), &self.secrets_under(charter)?);
        Ok(keyring.expect("the charter lists these secrets"))
    }

    /// The keys that `charter` lists for this validator, with its share of that charter's coin if it has one.
    pub(crate) fn secrets_under(&self, charter: &Charter) -> Result<SecretKeys, FileError> {
        self.keys.secrets_in(charter.signers()).ok_or_else(|| {
            let epoch = charter.terms().epoch;
            self.refuse(
                format!("none of its keys has a seat in epoch {epoch}"),
                format!("only the validators of epoch {epoch} take this step"),
            )
        })
    }

    /// Refuses a number of seats with which this validator would not start.
    pub(crate) fn check_room_for(&self, size: Thresholds) -> Result<(), FileError> {
        check_chunk_budget(&self.settings, &self.cluster, size).map_err(|(problem, remedy)| {
            let problem = format!("with {} seats, {problem}", size.n);
            FileError::new(&self.config, problem, format!("{remedy}, and restart the validator"))
        })
    }

    pub(crate) fn refuse(&self, problem: impl ToString, remedy: impl ToString) -> FileError {
        FileError::new(&self.key_file, problem.to_string(), remedy.to_string())
    }
}

/// Appends to the cluster file at `path` those handovers of `newest` that it lacks, and returns their number.
pub fn append_handovers(path: &Path, newest: &Cluster) -> Result<u64, FileError> {
    let mut known = 0;
    edit_file(path, || {
        let text = read_text(path).map_err(|error| cannot_write(path, error))?;
        known = Cluster::parse(path, &text)?.epoch();
        if newest.epoch() <= known {
            return Ok(None);
        }
        let text = format!("{}\n{}", text.trim_end(), newest.handover_tables(known));
        Cluster::parse(path, &text).map(|_| Some(text))
    })?;
    Ok(newest.epoch().saturating_sub(known))
}
