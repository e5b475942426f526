//! The name of a pack, `SECTION/VOLUME/FOLDER/FIRST-LAST-SUM`, which says what slots it holds.
//!
//! So the archive describes itself, and the [catalogue](super::catalogue) can be made anew from it.

use std::{fmt, ops::Range};

use serde::{Deserialize, Serialize};
use tidelog_core::{Hasher, Slot};

use crate::disk::number_in;

/// How many slots a folder of the archive stands for. No pack has slots of two folders.
pub(crate) const FOLDER_SLOTS: u64 = 10_000;
pub(crate) const FOLDERS_PER_VOLUME: u64 = 1000;
/// A volume is a folder of folders. At a hundred batches a second it stands for about a day.
pub(crate) const VOLUME_SLOTS: u64 = FOLDERS_PER_VOLUME * FOLDER_SLOTS;
/// The folder of the catalogue's objects.
pub(super) const CATALOGUE: &str = "catalogue";

pub(crate) fn slots_of_folder(number: u64) -> Range<u64> {
    number.saturating_mul(FOLDER_SLOTS)..number.saturating_add(1).saturating_mul(FOLDER_SLOTS)
}

/// Whether `name`, in the archive's `folder`, is that of a folder or pack which belongs there.
pub(crate) fn belongs_in(folder: &str, name: &str) -> bool {
    match folder.matches('/').count() {
        0 => number_in(name, 6).is_some(),
        1 => number_in(name, 3).is_some(),
        _ => PackName::parse(name).is_some(),
    }
}

/// The number of the folder at `path`, if that is one for packs.
pub(super) fn folder_number(path: &str) -> Option<u64> {
    let (outer, inner) = path.split_once('/')?.1.split_once('/')?;
    Some(u64::from(number_in(outer, 6)?) * FOLDERS_PER_VOLUME + u64::from(number_in(inner, 3)?))
}

/// The kinds of thing in the archive. All stay for ever.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Section {
    /// Chunks that were pushed out of the chunk store, and restored shares.
    Spilled,
    /// The old end of the whole log, thinned or not.
    Log,
    /// Old blocks, with their numbers in the place of slots.
    Blocks,
    /// Old pieces of the [indexes](crate::index), likewise.
    Index,
    /// At a mirror, the [proofs](crate::proofs) of the blocks, by their slots.
    Proofs,
    /// The same, for blocks to which too few mirrors had attested.
    Unattested,
    /// At a mirror, the handovers, by the epochs that they end.
    Handovers,
}

impl Section {
    pub const ALL: [Self; 7] = [
        Self::Spilled,
        Self::Log,
        Self::Blocks,
        Self::Index,
        Self::Proofs,
        Self::Unattested,
        Self::Handovers,
    ];
    /// Those that hold the proofs of blocks, of which the first are the better.
    pub const OF_PROOFS: [Self; 2] = [Self::Proofs, Self::Unattested];
    /// Those that hold batches or their chunks.
    pub const OF_BATCHES: [Self; 2] = [Self::Spilled, Self::Log];

    pub fn name(self) -> &'static str {
        match self {
            Self::Spilled => "spilled",
            Self::Log => "log",
            Self::Blocks => "blocks",
            Self::Index => "index",
            Self::Proofs => "proofs",
            Self::Unattested => "unattested",
            Self::Handovers => "handovers",
        }
    }

    pub(super) fn of(path: &str) -> Self {
        Self::ALL.into_iter().find(|it| path.starts_with(it.name())).unwrap_or(Self::Spilled)
    }

    pub fn folder(self, slot: Slot) -> String {
        let number = slot.0 / FOLDER_SLOTS;
        format!(
            "{}/{:06}/{:03}",
            self.name(),
            number / FOLDERS_PER_VOLUME,
            number % FOLDERS_PER_VOLUME
        )
    }

    pub fn path(self, name: PackName) -> String {
        format!("{}/{name}", self.folder(name.first))
    }
}

/// Where a pack lies.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct PackPath {
    pub section: Section,
    pub name: PackName,
    /// It is 1, unless the name was taken. A higher number follows the name.
    pub copy: u32,
}

impl PackPath {
    /// Reads a whole path, if it is one under which a pack can have been put.
    pub fn parse(path: &str) -> Option<Self> {
        let copy =
            path.rsplit('/').next()?.split('-').nth(3).map_or(Some(1), |it| it.parse().ok())?;
        let parsed = Self { section: Section::of(path), name: PackName::parse(path)?, copy };
        (parsed.to_string() == path).then_some(parsed)
    }
}

impl fmt::Display for PackPath {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.section.path(self.name))?;
        if self.copy == 1 { Ok(()) } else { write!(f, "-{}", self.copy) }
    }
}

/// The last part of the path, without the number of a copy.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Slot, Slot, u128)")]
pub(crate) struct PackName {
    pub first: Slot,
    pub last: Slot,
    /// Tells the slots, since a pack need not have all between the first and the last. With gaps it is a
    /// hash, so that a forger cannot match it with other slots. Without, it is a CRC, as earlier releases
    /// had it for all packs.
    sum: u128,
}

impl TryFrom<(Slot, Slot, u128)> for PackName {
    type Error = &'static str;

    fn try_from((first, last, sum): (Slot, Slot, u128)) -> Result<Self, Self::Error> {
        let is_in_one_folder = first <= last && first.0 / FOLDER_SLOTS == last.0 / FOLDER_SLOTS;
        let fits = is_in_one_folder && last.0 < u64::MAX - FOLDER_SLOTS;
        fits.then_some(Self { first, last, sum }).ok_or("its slots are not those of a pack")
    }
}

impl PackName {
    /// The name of a pack with these slots, which rise, unless there are none.
    pub fn of(slots: &[Slot]) -> Option<Self> {
        let name = Self::with_crc(slots)?;
        if name.is_filled_by(slots) {
            return Some(name);
        }
        let hash = Hasher::new(b"tidelog/pack/").bytes(&joined(slots)).finish();
        Some(Self { sum: u128::from_be_bytes(*hash.0.first_chunk()?), ..name })
    }

    fn with_crc(slots: &[Slot]) -> Option<Self> {
        let sum = crc32fast::hash(&joined(slots)).into();
        Some(Self { first: *slots.first()?, last: *slots.last()?, sum })
    }

    /// Whether a pack of this name has just these slots, which rise.
    pub fn names(self, slots: &[Slot]) -> bool {
        Self::of(slots) == Some(self)
    }

    /// Whether an earlier release gave this name to a pack with gaps and these slots. That rules out
    /// damage, but a forger can pick fewer slots with the same CRC.
    pub fn may_name(self, slots: &[Slot]) -> bool {
        Self::with_crc(slots) == Some(self) && !self.has_no_gaps()
    }

    /// Whether a pack of this name, which now has these slots, cannot lose one of them unseen. A CRC
    /// excuses no gap. A hash excuses those that its maker chose, and that may have been a forger.
    pub fn holds_to(self, slots: &[Slot]) -> bool {
        self.sum <= u32::MAX.into() || self.names(slots)
    }

    fn is_filled_by(self, slots: &[Slot]) -> bool {
        self.slots().eq(slots.iter().map(|slot| slot.0))
    }

    /// Reads a name, with or without its folders. The number of a second copy, which follows it, is ignored.
    pub fn parse(path: &str) -> Option<Self> {
        let mut parts = path.rsplit('/').next()?.split('-');
        let [first, last] = [parts.next()?, parts.next()?].map(|it| it.parse().ok().map(Slot));
        let sum = u128::from_str_radix(parts.next()?, 16).ok()?;
        let is_number = |copy: &str| copy.parse::<u32>().is_ok();
        let has_no_more = parts.next().is_none_or(is_number) && parts.next().is_none();
        Self::try_from((first?, last?, sum)).ok().filter(|_| has_no_more)
    }

    pub fn slots(self) -> Range<u64> {
        self.first.0..self.last.0.saturating_add(1)
    }

    /// Whether the pack has every slot from its first to its last.
    pub fn has_no_gaps(self) -> bool {
        Self::of(&Vec::from_iter(self.slots().map(Slot))) == Some(self)
    }

    /// The number of its folder.
    pub fn folder(self) -> u64 {
        self.first.0 / FOLDER_SLOTS
    }
}

fn joined(slots: &[Slot]) -> Vec<u8> {
    slots.iter().flat_map(|slot| slot.0.to_le_bytes()).collect()
}

impl fmt::Display for PackName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:013}-{:013}-{:08x}", self.first.0, self.last.0, self.sum)
    }
}
