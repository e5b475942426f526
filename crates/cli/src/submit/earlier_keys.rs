//! The keys that `submit --key` used before it paid through a gateway (rule X17).
//!
//! It kept a file for each in the user's state folder. No gateway knows those keys, and would pay them again.

use std::collections::HashSet;
use std::ffi::OsString;
use std::io::ErrorKind;

use anyhow::{Context, Result, ensure};
use tidelog_core::{Digest, Hasher};

use crate::state;

pub(super) struct EarlierKeys {
    cluster: Digest,
    files: HashSet<OsString>,
}

impl EarlierKeys {
    pub fn load(cluster: Digest) -> Result<Self> {
        let Some(folder) = state::usual() else {
            return Ok(Self { cluster, files: HashSet::new() });
        };
        let files = match folder.read_dir() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(HashSet::new()),
            listing => listing.and_then(|it| it.map(|entry| Ok(entry?.file_name())).collect()),
        };
        let files = files.with_context(|| {
            format!("cannot look for the keys of earlier releases in {}", folder.display())
        })?;
        Ok(Self { cluster, files })
    }

    /// Fails if `key` was used for a payment, or for a line of `--lines`.
    pub fn refuse(&self, key: &str) -> Result<()> {
        if self.files.is_empty() {
            return Ok(());
        }
        let has = |key: &str, extension| {
            let name = Hasher::new(&self.cluster.0).bytes(key.as_bytes()).finish();
            self.files.contains(&OsString::from(format!("{name}{extension}")))
        };
        let is_line = |(run, _): (&str, &str)| has(run, ".sent") || has(run, ".lines");
        ensure!(
            !has(key, "") && !key.rsplit_once('/').is_some_and(is_line),
            "an earlier release has used the key {key}, or that of its run of lines, so it was not sent\n\
             remedy: look for it with `tidelog read --current --json`, and send only what is not there, \
             under a new --key"
        );
        Ok(())
    }
}
