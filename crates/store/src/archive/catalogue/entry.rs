//! What the catalogue knows of one pack.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tidelog_core::{Digest, Leaf, Slot};

use crate::archive::name::{FOLDER_SLOTS, PackName, PackPath, Section};

/// The slots of a pack, however scattered. Unlike a list of losses, it never joins two runs.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub(crate) struct SlotSet(RangeSet<u64>);

impl SlotSet {
    pub fn of(slots: impl IntoIterator<Item = Slot>) -> Self {
        Self(slots.into_iter().map(|slot| slot.0..slot.next().0).collect())
    }

    pub fn contains(&self, slot: Slot) -> bool {
        self.0.contains(&slot.0)
    }

    /// Its runs of neighbours, rising.
    pub fn runs(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    /// Its slots, rising.
    pub fn iter(&self) -> impl Iterator<Item = Slot> {
        self.runs().flatten().map(Slot)
    }
}

/// A run is stored as its distance from the one before and its length, which are small numbers.
impl From<SlotSet> for Vec<(u64, u64)> {
    fn from(set: SlotSet) -> Self {
        let ends_before = [0].into_iter().chain(set.runs().map(|run| run.end));
        let step = |(run, end): (Range<u64>, u64)| (run.start - end, run.end - run.start);
        set.runs().zip(ends_before).map(step).collect()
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
        let first = runs.first().map_or(0, |run| run.start);
        (end - first <= FOLDER_SLOTS).then_some(Self(runs)).ok_or("no pack spans so many slots")
    }
}

/// A pack that the archive must hold.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub path: PackPath,
    /// The slots that it holds. Of a pack that was [found](Self::found), all that it may hold.
    pub slots: SlotSet,
    /// Its size, or zero until a listing has told that.
    pub bytes: u64,
    /// At a shard, the hash of the file that it has put. Readers need not wait for that file's
    /// batches to be coded again. Others verify each read, which also guards against their own bugs.
    pub hash: Option<Digest>,
    /// At a shard, the leaves of its slots, so that they can be listed without reading it.
    pub leaves: Vec<Leaf>,
}

impl Entry {
    /// The entry of a pack of which only the name is known.
    pub fn found(path: PackPath, bytes: u64) -> Self {
        let slots = SlotSet(RangeSet::from_iter([path.name.slots()]));
        Self { path, slots, bytes, hash: None, leaves: Vec::new() }
    }

    pub fn section(&self) -> Section {
        self.path.section
    }

    pub fn name(&self) -> PackName {
        self.path.name
    }

    /// Whether it is known to have been put with every one of its [`Self::slots`].
    pub fn is_exact(&self) -> bool {
        self.name().names(&Vec::from_iter(self.slots.iter()))
    }
}
