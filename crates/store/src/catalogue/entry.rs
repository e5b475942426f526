//! What the catalogue knows of one pack.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Slot};

use crate::archive::name::{FOLDER_SLOTS, Section};

/// Some slots, however scattered, and at least one. Unlike a list of losses, it is always exact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct SlotSet(RangeSet<u64>);

impl SlotSet {
    /// The set of `slots`, unless there are none.
    pub fn of(slots: impl IntoIterator<Item = Slot>) -> Option<Self> {
        let runs = RangeSet::from_iter(slots.into_iter().map(|slot| slot.0..slot.next().0));
        (!runs.is_empty()).then_some(Self(runs))
    }

    /// Its slots, rising.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().cloned().flatten().map(Slot)
    }

    pub(super) fn overlaps(&self, slots: &Range<u64>) -> bool {
        self.0.overlaps(slots)
    }

    /// From its first slot to behind its last.
    pub(super) fn span(&self) -> Range<u64> {
        self.0.first().map_or(0, |run| run.start)..self.0.last().map_or(0, |run| run.end)
    }

    pub(super) fn runs(&self) -> usize {
        self.0.len()
    }
}

/// A run is stored as its distance from the one before and its length, which are small numbers.
impl From<SlotSet> for Vec<(u64, u64)> {
    fn from(set: SlotSet) -> Self {
        let ends_before = [0].into_iter().chain(set.0.iter().map(|run| run.end));
        set.0
            .iter()
            .zip(ends_before)
            .map(|(run, end)| (run.start - end, run.end - run.start))
            .collect()
    }
}

impl TryFrom<Vec<(u64, u64)>> for SlotSet {
    type Error = &'static str;

    fn try_from(steps: Vec<(u64, u64)>) -> Result<Self, Self::Error> {
        let (mut runs, mut end) = (RangeSet::new(), 0_u64);
        for (gap, length) in steps {
            let start = end.checked_add(gap).ok_or("a run begins too late")?;
            end = start.checked_add(length).filter(|_| length > 0).ok_or("a run has no end")?;
            runs.insert(start..end);
        }
        (!runs.is_empty()).then_some(Self(runs)).ok_or("it has no slot")
    }
}

/// What a pack holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The kind of its frames.
    pub section: Section,
    /// The day of its newest slot.
    pub day: u32,
    /// Just the slots of which it has a frame.
    pub slots: SlotSet,
}

/// A pack that the archive must hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// What it holds.
    pub label: Label,
    /// Its size.
    pub bytes: u64,
    name: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Name {
    Hash(Digest),
    /// An earlier release has named it by its slots.
    Path(String),
}

/// The name of a day's folders. No earlier release takes it for one of its own.
pub(super) fn day_name(day: u32) -> String {
    format!("d{day:06}")
}

impl Entry {
    /// The entry of a new pack.
    pub(super) fn of(label: Label, file: &[u8]) -> Self {
        Self { label, bytes: file.len() as u64, name: Name::Hash(Digest::of(file)) }
    }

    /// The entry of a pack that lies at `path` already.
    pub(super) fn found(label: Label, path: &str, bytes: u64) -> Self {
        let hashed =
            hash_in(path).map(|hash| Self { label: label.clone(), bytes, name: Name::Hash(hash) });
        hashed.filter(|it| it.path() == path).unwrap_or_else(|| Self {
            label,
            bytes,
            name: Name::Path(path.into()),
        })
    }

    /// Where it lies in the archive. A day can have a million packs, so it has a folder for every
    /// 10,000 slots.
    pub fn path(&self) -> String {
        let Label { section, day, slots } = &self.label;
        let folder = slots.span().end.saturating_sub(1) / FOLDER_SLOTS;
        match &self.name {
            Name::Hash(hash) => {
                format!("{}/{}/{folder:09}/{}", section.name(), day_name(*day), hex::encode(hash.0))
            }
            Name::Path(path) => path.clone(),
        }
    }

    /// Whether `file` can be this pack. The frames of an earlier release's must still be verified.
    pub(super) fn fits(&self, file: &[u8]) -> bool {
        match self.name {
            Name::Hash(hash) => Digest::of(file) == hash,
            Name::Path(_) => true,
        }
    }
}

/// The hash that `path` ends with, if it does.
pub(super) fn hash_in(path: &str) -> Option<Digest> {
    Some(Digest(hex::decode(path.rsplit('/').next()?).ok()?.try_into().ok()?))
}
