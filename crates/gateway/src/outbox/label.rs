//! The record that makes a folder an outbox, and says whose it is and where it is at home.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Slot};
use tidelog_store::{Disk, Location, RecordLog};

use super::conversion::{Conversion, NotingConversion};
use super::identity::Identity;
use super::seal::Sealer;
use super::{history, pending};
use crate::Error;

const FOLDER: &str = "identity";
/// With one of these missing, keys would be forgotten unnoticed.
const LOGS: [&str; 2] = [pending::FOLDER, history::FOLDER];
/// The layout of all records in the folder. The first has no seals, and its label is an [`Owner`] alone.
/// In the second a payment could be saved without its seal. The third has a [`NotingConversion`].
/// In the fourth no compact proof is shared, and a release that knows only that would give false receipts from one.
const FIRST_FORMAT: u32 = 1;
const SECOND_FORMAT: u32 = 2;
const THIRD_FORMAT: u32 = 3;
const FOURTH_FORMAT: u32 = 4;
const FORMAT: u32 = 5;
/// An outbox is made with an [`Owner`] alone, and gets the rest of its label when it is first opened.
const UNOPENED: u32 = 0;

/// What a folder was before it was opened. Unless it had the present format, its label has yet to be written.
#[derive(Clone, Copy, PartialEq)]
pub enum Origin {
    New,
    FirstFormat,
    SecondFormat,
    ThirdFormat,
    FourthFormat,
    Present,
}

/// What a label of any format begins with.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Owner {
    format: u32,
    cluster: Digest,
    identity: Identity,
}

/// The last one in its log counts.
#[derive(Clone, Serialize, Deserialize)]
pub struct Label {
    owner: Owner,
    secret: [u8; 32],
    /// Where it was when it last stamped payments.
    pub home: Home,
    /// Where the log has shown that this folder is old, or that a copy of it pays.
    pub outdated_at: Option<Slot>,
    /// If it was converted from an earlier format.
    pub conversion: Option<Conversion>,
}

/// What a folder keeps through restarts and renames, and no copy of it has. The number of its device
/// is left out, since that can change at any boot.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Home {
    inode: u64,
    /// Not every file system knows it.
    birth: Option<Duration>,
}

impl Home {
    pub fn of(folder: &Path) -> Result<Self, Error> {
        let found = folder.join(FOLDER).metadata().map_err(|cause| tidelog_store::Error::Disk {
            action: "look at",
            path: FOLDER.into(),
            cause,
        })?;
        let birth =
            found.created().ok().and_then(|it| it.duration_since(SystemTime::UNIX_EPOCH).ok());
        Ok(Self { inode: found.ino(), birth })
    }
}

impl Label {
    /// Makes `disk` an outbox, unless it is one. Returns whether it did.
    pub fn create(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<bool, Error> {
        match Owner::read(disk, cluster) {
            Err(Error::NoOutbox) => {}
            found => return found.map(|_| false),
        }
        LOGS.into_iter().try_for_each(|folder| open(disk, folder).map(drop))?;
        let identity = Identity { name: rand::random() };
        append(disk, &Owner { format: UNOPENED, cluster, identity })?;
        Ok(true)
    }

    /// That of the outbox in `folder`.
    pub fn read(
        disk: &Arc<dyn Disk>,
        folder: &Path,
        cluster: Digest,
    ) -> Result<(Self, Origin), Error> {
        let (location, owner) = Owner::read(disk, cluster)?;
        let mut conversion: Option<NotingConversion> = None;
        let (origin, (_, secret, home, outdated_at)) = match owner.format {
            FORMAT => return Ok((open(disk, FOLDER)?.read(location)?, Origin::Present)),
            FOURTH_FORMAT => {
                let label: Self = open(disk, FOLDER)?.read(location)?;
                let owner = Owner { format: FORMAT, ..owner };
                return Ok((Self { owner, ..label }, Origin::FourthFormat));
            }
            THIRD_FORMAT => {
                let as_in_the_second;
                (as_in_the_second, conversion) = open(disk, FOLDER)?.read(location)?;
                (Origin::ThirdFormat, as_in_the_second)
            }
            SECOND_FORMAT => (Origin::SecondFormat, open(disk, FOLDER)?.read(location)?),
            FIRST_FORMAT => (Origin::FirstFormat, (owner, rand::random(), Home::of(folder)?, None)),
            UNOPENED => (Origin::New, (owner, rand::random(), Home::of(folder)?, None)),
            unknown => return Err(Error::Format(unknown)),
        };
        let owner = Owner { format: FORMAT, ..owner };
        Ok((
            Self { owner, secret, home, outdated_at, conversion: conversion.map(Into::into) },
            origin,
        ))
    }

    /// Whether the outbox on `disk` was made in the first format.
    pub fn began_in_first_format(disk: &Arc<dyn Disk>) -> Result<bool, Error> {
        let owners = open(disk, FOLDER)?.scan::<Owner>(0)?;
        Ok(owners.first().is_some_and(|(_, it)| it.format == FIRST_FORMAT))
    }

    pub fn write(&self, disk: &Arc<dyn Disk>) -> Result<(), Error> {
        append(disk, self)
    }

    pub fn sealer(&self) -> Sealer {
        Sealer { identity: self.owner.identity, secret: self.secret }
    }
}

impl Owner {
    /// That of the last label on `disk`, if the outbox belongs to `cluster` and has all its parts.
    fn read(disk: &Arc<dyn Disk>, cluster: Digest) -> Result<(Location, Self), Error> {
        let exists = |folder| RecordLog::exists(disk.clone(), folder);
        let missing = |folder: &str| Err(tidelog_store::Error::Damaged(folder.into()).into());
        let last = if exists(FOLDER)? { open(disk, FOLDER)?.scan::<Self>(0)?.pop() } else { None };
        let Some((location, found)) = last else {
            for folder in LOGS {
                if exists(folder)? && has_records(&open(disk, folder)?)? {
                    return missing(FOLDER);
                }
            }
            return Err(Error::NoOutbox);
        };
        if found.cluster != cluster {
            return Err(Error::Foreign { found: found.cluster, expected: cluster });
        }
        for folder in LOGS {
            if !exists(folder)? {
                return missing(folder);
            }
        }
        Ok((location, found))
    }
}

fn append(disk: &Arc<dyn Disk>, label: &impl Serialize) -> Result<(), Error> {
    let mut log = open(disk, FOLDER)?;
    log.push(label)?;
    Ok(log.sync()?)
}

fn open(disk: &Arc<dyn Disk>, folder: &'static str) -> tidelog_store::Result<RecordLog> {
    RecordLog::open(disk.clone(), folder, u64::MAX)
}

fn has_records(log: &RecordLog) -> tidelog_store::Result<bool> {
    Ok(log.segments() != (0..=0) || !log.scan::<()>(0)?.is_empty())
}
