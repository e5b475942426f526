//! The witnesses that a validator can call with its present configuration (rule X18).

use std::sync::Arc;

use tidelog_store::{Archive, ArchiveKey, Owner, Site, Witness};

use super::gate::Gate;
use super::place::Folder;
use crate::Config;

pub(super) struct Gates {
    owner: Owner,
    key: ArchiveKey,
    bucket: Option<Arc<dyn Archive>>,
}

impl Gates {
    pub fn new(config: &Config, bucket: Option<Arc<dyn Archive>>) -> Self {
        Self { owner: config.store_settings().owner(), key: config.archive_key(), bucket }
    }

    pub fn in_bucket(&self) -> Option<Witness> {
        Some(Witness::in_archive(self.bucket.clone()?, self.owner, self.key))
    }

    /// The witness in `folder`, or else in the bucket.
    pub fn present(&self, folder: Option<&Folder>) -> Gate {
        let witness = folder.map(|it| Witness::in_folder(it.path.clone(), self.owner, self.key));
        let witness = witness.or_else(|| self.in_bucket());
        Gate::new(witness.expect("only a bucket takes the place of a folder"))
    }

    pub fn at(&self, site: &Site) -> Result<Gate, LeftBehind> {
        Ok(Gate::new(match site {
            Site::Folder(path) => Witness::in_folder(path.into(), self.owner, self.key),
            Site::Bucket(at) => {
                let witness = self.in_bucket().filter(|it| it.site() == *site);
                witness.ok_or_else(|| LeftBehind(at.clone()))?
            }
        }))
    }
}

/// A former witness is a bucket that is no longer configured, so only the operator can retire it.
#[derive(Debug, thiserror::Error)]
#[error("its witness was {0}, which would go on vouching for a backup")]
pub(super) struct LeftBehind(String);

impl LeftBehind {
    pub const REMEDY: &str = "configure that bucket again. Or delete the object `witness-…` there, unless \
        that bucket is gone, and if this disk is the newest, run `tidelog node --config FILE --moved`. If it \
        is a backup or has lost its journal, delete `safety/journal` and `witnesses/list` in it instead, and \
        its `former-witness-…` at the present witness, if there is one";
}
