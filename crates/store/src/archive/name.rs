//! The name of a pack, `SECTION/AAAAAA/BBB/FIRST-LAST-SUM`, which says what slots it holds.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidelog_core::{Hasher, Slot};

use crate::disk::number_in;

/// How many slots a folder of the archive stands for. No pack has slots of two folders.
pub(crate) const FOLDER_SLOTS: u64 = 10_000;

/// Whether `name`, in the archive's `folder`, is that of a folder or pack which belongs there.
pub(crate) fn belongs_in(folder: &str, name: &str) -> bool {
    match folder.matches('/').count() {
        0 => number_in(name, 6).is_some(),
        1 => number_in(name, 3).is_some(),
        _ => PackName::parse(name).is_some(),
    }
}

/// The number of the folder at `path`, if that is one for packs.
pub(crate) fn folder_number(path: &str) -> Option<u64> {
    let (outer, inner) = path.split_once('/')?.1.split_once('/')?;
    Some(u64::from(number_in(outer, 6)?) * 1000 + u64::from(number_in(inner, 3)?))
}

/// The two kinds of thing in the archive. Both stay for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Section {
    /// Chunks that were pushed out of the chunk store, and restored shares.
    Spilled,
    /// The old end of the whole log, thinned or not.
    Log,
}

impl Section {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Spilled => "spilled",
            Self::Log => "log",
        }
    }

    pub(super) fn of(path: &str) -> Self {
        if path.starts_with(Self::Log.name()) { Self::Log } else { Self::Spilled }
    }

    pub(super) fn folder(self, slot: Slot) -> String {
        let number = slot.0 / FOLDER_SLOTS;
        format!("{}/{:06}/{:03}", self.name(), number / 1000, number % 1000)
    }

    pub(crate) fn path(self, name: PackName) -> String {
        format!("{}/{name}", self.folder(name.first))
    }
}

/// The last part of the name.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PackName {
    pub first: Slot,
    pub last: Slot,
    /// Tells the slots, since a pack need not have all between the first and the last. With gaps it is a
    /// hash, so that a forger cannot match it with other slots. Without, it is a CRC, as earlier releases
    /// had it for all packs.
    sum: u128,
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
        let name =
            Self { first: first?, last: last?, sum: u128::from_str_radix(parts.next()?, 16).ok()? };
        let is_number = |copy: &str| copy.parse::<u32>().is_ok();
        let has_no_more = parts.next().is_none_or(is_number) && parts.next().is_none();
        (has_no_more && name.first <= name.last && name.last.0 / FOLDER_SLOTS == name.folder())
            .then_some(name)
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

impl std::fmt::Display for PackName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:013}-{:013}-{:08x}", self.first.0, self.last.0, self.sum)
    }
}
