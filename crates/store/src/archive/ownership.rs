//! Whose archive it is.
//!
//! Objects are named by their slots alone, so a second validator or cluster under the same prefix
//! would overwrite them. The object `owner` is written before any other, and only if there is none, so
//! that one of several claims wins. An archive that names somebody else is neither read nor written.
//! A start never waits for the archive, so this is checked at its first read and before every write,
//! and a refusal is an alarm like any other failure.

use std::io;

use bytes::Bytes;
use parking_lot::Mutex;

use super::{Archive, packs::Section};
use crate::{
    Owner,
    disk::Files,
    format::{Scan, note},
};

const NAME: &str = "owner";

/// The state of the object `owner`, unless it names somebody else.
#[derive(PartialEq)]
enum Naming {
    Ours,
    Absent,
    Damaged,
}

pub(super) struct Ownership {
    owner: Owner,
    files: Files,
    /// Whether the archive is known to name this owner.
    is_named: Mutex<bool>,
}

impl Ownership {
    pub fn new(owner: Owner, files: &Files) -> Self {
        Self { owner, files: files.clone(), is_named: Mutex::new(false) }
    }

    /// Fails if the archive is another's, or of another format.
    pub fn check(&self, archive: &dyn Archive) -> io::Result<()> {
        let mut is_named = self.is_named.lock();
        *is_named = *is_named || self.inspect(archive)? == Naming::Ours;
        Ok(())
    }

    /// Has the next [`Self::check`] look again.
    pub fn forget(&self) {
        *self.is_named.lock() = false;
    }

    /// Like [`Self::check`], and then has the archive name its owner. It looks every time, since
    /// the archive may have been emptied or swapped.
    pub fn claim(&self, archive: &dyn Archive) -> io::Result<()> {
        let named = self.name(archive);
        *self.is_named.lock() = named.is_ok();
        named
    }

    fn name(&self, archive: &dyn Archive) -> io::Result<()> {
        let name = note::encode(NAME, &self.owner);
        match self.inspect(archive)? {
            Naming::Ours => return Ok(()),
            Naming::Absent => archive.put_if_absent(NAME, name)?,
            Naming::Damaged => archive.put(NAME, name)?,
        }
        // Another validator may have come first.
        match self.inspect(archive)? {
            Naming::Ours => Ok(()),
            _ => Err(io::Error::other("it has not kept the name of its owner")),
        }
    }

    /// Fails if the archive names another owner.
    fn inspect(&self, archive: &dyn Archive) -> io::Result<Naming> {
        let file = get(archive, NAME)?;
        let decoded = file.as_ref().map(|file| note::decode::<Owner>(NAME, file));
        let (named, is_intact) = decoded.transpose().map_err(io::Error::other)?.unwrap_or_default();
        if let Some(other) = named.filter(|named| *named != self.owner) {
            let remedy = "give each validator an archive of its own";
            return Err(io::Error::other(format!("it belongs to {other}: {remedy}")));
        }
        let has_packs = named.is_none() && has_packs(archive)?;
        if has_packs || file.is_some() && !is_intact {
            self.files.report_damage(&format!("archive/{NAME}"));
        }
        Ok(match file {
            None => Naming::Absent,
            Some(_) if named.is_some() && is_intact => Naming::Ours,
            Some(_) => Naming::Damaged,
        })
    }
}

/// Reads an object, and names it in an error. The alarm would otherwise name only the pack that was
/// wanted, which may be sound.
fn get(archive: &dyn Archive, name: &str) -> io::Result<Option<Bytes>> {
    archive.get(name).map_err(|cause| {
        io::Error::new(cause.kind(), format!("it cannot read its object `{name}`: {cause}"))
    })
}

/// Whether the archive holds any pack. It fails if the first is of another format, as it is in an
/// archive from before owners were named.
pub(super) fn has_packs(archive: &dyn Archive) -> io::Result<bool> {
    for section in [Section::Log, Section::Spilled] {
        if let Some(name) = first_pack(archive, section.name(), 2)? {
            Scan::new(&name, &get(archive, &name)?.unwrap_or_default())
                .map_err(io::Error::other)?;
            return Ok(true);
        }
    }
    Ok(false)
}

/// The first pack that lies `depth` folders below `folder`.
fn first_pack(archive: &dyn Archive, folder: &str, depth: u8) -> io::Result<Option<String>> {
    for name in archive.list(folder)?.iter().filter(|name| name.starts_with(char::is_numeric)) {
        let path = format!("{folder}/{name}");
        let pack = if depth == 0 { Some(path) } else { first_pack(archive, &path, depth - 1)? };
        if pack.is_some() {
            return Ok(pack);
        }
    }
    Ok(None)
}
