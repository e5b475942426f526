//! The record that makes a folder an outbox, and says whose it is.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Slot};
use tidelog_store::{Disk, RecordLog};

use super::{history, keys, pending};
use crate::Error;
use crate::outbox::identity::Identity;

const FOLDER: &str = "identity";
/// With one of these missing, keys would be forgotten unnoticed.
const LOGS: [&str; 3] = [pending::FOLDER, history::FOLDER, keys::FOLDER];
/// The layout of all records in the folder.
const FORMAT: u32 = 2;

/// The last one in its log counts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Label {
    format: u32,
    cluster: Digest,
    pub identity: Identity,
    /// Where the log has shown the folder to be old or a copy.
    disowned: Option<Slot>,
}

impl Label {
    /// That of the outbox on `disk`, if it may be used for `cluster`.
    pub fn read(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<Self, Error> {
        let exists = |folder| RecordLog::exists(disk.clone(), folder);
        let missing = |folder: &str| Err(tidelog_store::Error::Damaged(folder.into()).into());
        let Some(label) = Self::last(disk)? else {
            for folder in LOGS {
                if exists(folder)? {
                    let log = open(disk, folder)?;
                    if log.segments() != (0..=0) || !log.scan::<()>(0)?.is_empty() {
                        return missing(FOLDER);
                    }
                }
            }
            return Err(Error::NoOutbox);
        };
        if label.cluster != cluster {
            return Err(Error::Foreign { found: label.cluster, expected: cluster });
        }
        for folder in LOGS {
            if !exists(folder)? {
                return missing(folder);
            }
        }
        label.disowned.map_or(Ok(label), |slot| Err(Error::OldOrCopied(slot)))
    }

    fn last(disk: &Arc<dyn Disk>) -> Result<Option<Self>, Error> {
        if !RecordLog::exists(disk.clone(), FOLDER)? {
            return Ok(None);
        }
        let log = open(disk, FOLDER)?;
        // A label of any format begins with that format's number.
        if let Some((_, format)) = log.scan::<u32>(0)?.pop().filter(|it| it.1 != FORMAT) {
            return Err(Error::Format(format));
        }
        Ok(log.scan(0)?.pop().map(|(_, label)| label))
    }

    /// Makes `disk` an outbox, unless it is one. Returns whether it did.
    pub fn create(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<bool, Error> {
        match Self::read(disk, cluster) {
            Err(Error::NoOutbox) => {}
            found => return found.map(|_| false),
        }
        LOGS.into_iter().try_for_each(|folder| open(disk, folder).map(drop))?;
        let identity = Identity::random();
        Self { format: FORMAT, cluster, identity, disowned: None }.write(disk)?;
        Ok(true)
    }

    /// Keeps the outbox from ever being opened again, because of what the log holds at `slot`.
    pub fn disown(self, disk: &Arc<dyn Disk>, slot: Slot) -> Result<(), Error> {
        Self { disowned: Some(slot), ..self }.write(disk)
    }

    fn write(&self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        let mut log = open(disk, FOLDER)?;
        log.push(self)?;
        Ok(log.sync()?)
    }
}

fn open(disk: &Arc<dyn Disk>, folder: &'static str) -> tidelog_store::Result<RecordLog> {
    RecordLog::open(disk.clone(), folder, u64::MAX)
}
