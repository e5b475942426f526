//! Whose archive it is.
//!
//! Objects are named by their slots alone, so a second validator or cluster under the same prefix
//! would overwrite them. The object `owner` is written before any other, and only if there is none, so
//! that one of several claims wins. An archive that names somebody else is neither read nor written.
//! A start never waits for the archive, so this is checked at its first read and before every write,
//! and a refusal is an alarm like any other failure. If that object is gone, the oldest packs tell.
//! Whatever has harmed it may have harmed packs too, so that begins a search.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Archive,
    name::{Section, belongs_in},
};
use crate::{
    Owner,
    disk::Files,
    format::{Frame, Scan, note, with_version, without_flaws},
    losses::{Loss, Losses},
};

const NAME: &str = "owner";
/// It is below that of a data folder, so that release 0.4.0 can still read a copy offline.
const VERSION: u32 = 4;
const REMEDY: &str = "give each validator an archive of its own";
/// How many packs of each section are read to tell whose they are. The first may hold only empty batches.
const SAMPLED_PACKS: usize = 3;

/// Gives those of a pack's frames that are not another validator's or cluster's, and says whether any surely is.
/// It is also told whether the pack is known to be just as this node has put it.
pub(crate) type OwnFrames =
    Box<dyn Fn(Section, Vec<Frame>, bool) -> (Vec<Frame>, bool) + Send + Sync>;

/// The state of the object `owner`, unless it names somebody else.
#[derive(PartialEq)]
enum Naming {
    Ours,
    Absent,
    Damaged,
}

pub(crate) struct Ownership {
    owner: Owner,
    pub own_frames: OwnFrames,
    files: Files,
    losses: Arc<Losses>,
    /// Whether the archive is known to name this owner.
    is_named: Mutex<bool>,
    is_harmed: AtomicBool,
}

impl Ownership {
    pub fn new(owner: Owner, files: &Files, losses: Arc<Losses>, own_frames: OwnFrames) -> Self {
        let (is_named, is_harmed) = Default::default();
        Self { owner, own_frames, files: files.clone(), losses, is_named, is_harmed }
    }

    /// Whether the name was damaged, another's, or gone from beside its packs at the last look.
    pub fn is_harmed(&self) -> bool {
        self.is_harmed.load(Relaxed)
    }

    fn set_harmed(&self, is_harmed: bool) {
        if !self.is_harmed.swap(is_harmed, Relaxed) && is_harmed {
            self.losses.add(Loss::ANY_PACK);
        }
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
        let name = with_version(&note::encode(NAME, &self.owner), VERSION);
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
        let is_intact = is_intact && file.as_ref().and_then(|it| without_flaws(NAME, it)).is_none();
        if let Some(other) = named.filter(|named| *named != self.owner) {
            self.set_harmed(true);
            return Err(io::Error::other(format!("it belongs to {other}: {REMEDY}")));
        }
        let has_packs = named.is_none() && has_packs(archive)?;
        let is_harmed = has_packs || file.is_some() && !is_intact;
        self.set_harmed(is_harmed);
        if has_packs && self.has_foreign_chunks(archive)? {
            let refusal = format!("it holds the chunks of another validator or cluster: {REMEDY}");
            return Err(io::Error::other(refusal));
        }
        if is_harmed {
            self.files.report_damage(&format!("archive/{NAME}"));
        }
        Ok(match file {
            None => Naming::Absent,
            Some(_) if named.is_some() && is_intact => Naming::Ours,
            Some(_) => Naming::Damaged,
        })
    }

    fn has_foreign_chunks(&self, archive: &dyn Archive) -> io::Result<bool> {
        for section in [Section::Log, Section::Spilled] {
            for name in first_packs(archive, section.name(), 2)?.iter().take(SAMPLED_PACKS) {
                let frames = scan(archive, name)?.frames;
                if frames.len() > (self.own_frames)(section, frames, false).0.len() {
                    return Ok(true);
                }
            }
        }
        Ok(false)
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
    for section in [Section::Log, Section::Spilled, Section::Blocks] {
        if let Some(name) = first_packs(archive, section.name(), 2)?.first() {
            scan(archive, name)?;
            return Ok(true);
        }
    }
    Ok(false)
}

fn scan(archive: &dyn Archive, name: &str) -> io::Result<Scan> {
    Scan::new(name, &get(archive, name)?.unwrap_or_default()).map_err(io::Error::other)
}

/// The packs in the first folder that has any, `depth` folders below `folder`.
fn first_packs(archive: &dyn Archive, folder: &str, depth: u8) -> io::Result<Vec<String>> {
    let names = archive.list(folder)?.into_iter().filter(|name| belongs_in(folder, name));
    let paths = names.map(|name| format!("{folder}/{name}"));
    if depth == 0 {
        return Ok(paths.collect());
    }
    for path in paths {
        let packs = first_packs(archive, &path, depth - 1)?;
        if !packs.is_empty() {
            return Ok(packs);
        }
    }
    Ok(Vec::new())
}
