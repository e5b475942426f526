//! The record that makes a folder an outbox, and says whose it is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::Digest;
use tidelog_store::{Disk, RecordLog};

use super::identity::Identity;
use super::{history, pending};
use crate::Error;

const FOLDER: &str = "identity";
/// With one of these missing, keys would be forgotten unnoticed.
const LOGS: [&str; 2] = [pending::FOLDER, history::FOLDER];
/// The layout of all records in the folder.
const FORMAT: u32 = 1;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    format: u32,
    cluster: Digest,
    pub identity: Identity,
}

impl Label {
    /// Makes `disk` an outbox, unless it is one. Returns whether it did.
    pub fn create(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<bool, Error> {
        match Self::read(disk, cluster) {
            Err(Error::NoOutbox) => {}
            found => return found.map(|_| false),
        }
        LOGS.into_iter().try_for_each(|folder| open(disk, folder).map(drop))?;
        let mut log = open(disk, FOLDER)?;
        log.push(&Self { format: FORMAT, cluster, identity: Identity { name: rand::random() } })?;
        log.sync()?;
        Ok(true)
    }

    /// That of the outbox on `disk`, if it belongs to `cluster` and has all its parts.
    pub fn read(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<Self, Error> {
        let exists = |folder| RecordLog::exists(disk.clone(), folder);
        let missing = |folder: &str| Err(tidelog_store::Error::Damaged(folder.into()).into());
        let last = if exists(FOLDER)? { open(disk, FOLDER)?.scan::<Self>(0)?.pop() } else { None };
        let Some((_, found)) = last else {
            for folder in LOGS {
                if exists(folder)? && has_records(&open(disk, folder)?)? {
                    return missing(FOLDER);
                }
            }
            return Err(Error::NoOutbox);
        };
        if found.format != FORMAT {
            return Err(Error::Format(found.format));
        }
        if found.cluster != cluster {
            return Err(Error::Foreign { found: found.cluster, expected: cluster });
        }
        for folder in LOGS {
            if !exists(folder)? {
                return missing(folder);
            }
        }
        Ok(found)
    }
}

fn open(disk: &Arc<dyn Disk>, folder: &'static str) -> tidelog_store::Result<RecordLog> {
    RecordLog::open(disk.clone(), folder, u64::MAX)
}

fn has_records(log: &RecordLog) -> tidelog_store::Result<bool> {
    Ok(log.segments() != (0..=0) || !log.scan::<()>(0)?.is_empty())
}
