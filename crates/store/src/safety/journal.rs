//! The one file that says what a validator has promised: a log of atomic changes to a small state.
//!
//! Each group of changes is written twice in a row, and synced once. A flipped bit therefore loses
//! nothing, not even in the last group after a power cut, where no mark could have told it from a
//! tear. What a scan finds:
//!
//! | found | means |
//! | --- | --- |
//! | no file | empty |
//! | one good copy of a group | the group counts |
//! | no good copy, past the mark | a torn tail: it never counted |
//! | no good copy before the mark, no mark, or the file ends before it | damaged |
//!
//! The first group also names the file that it was written to. So a journal knows when it has been
//! copied, which may have made an old one pass for the newest (rule X19).

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidelog_core::{BlockNumber, Digest, Slot, codec};

use super::marks::Marks;
use crate::{
    FileId, Owner, Result,
    chunks::Footprint,
    disk::{Files, draft_for},
    format::{Draft, Frame, Location, Scan, Segment},
};

pub(crate) const PATH: &str = "safety/journal";

/// The journal is rewritten when it is this many times the size of its state.
const GROWTH: u64 = 4;
/// A small state is not rewritten more often than every so many bytes.
const LEAST_WORTH_COMPACTING: u64 = 4_000_000;

/// How earlier records came to be missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Loss {
    Empty,
    Damaged,
}

/// Whether a journal is still where the validator left it (rule X19).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Binding {
    /// It has had no start, or only under releases that kept no binding. It may be copied freely.
    #[default]
    Unbound,
    Bound,
    /// It was bound to another file. Every rewriting keeps this, until a [`Change::Bind`].
    Copied,
}

/// What a journal knows of the witness that its stamps go to (rule X18).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Witnessed {
    /// Where it is.
    pub site: Site,
    /// It has had a stamp with this counter.
    pub counter: u64,
}

/// Where a witness is.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Site {
    /// A folder, by its absolute path.
    Folder(String),
    /// A bucket, by its [location](crate::Archive::location).
    Bucket(String),
}

/// Where an own batch lies, and its slot once it has one.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Kept {
    pub location: Location,
    pub slot: Option<Slot>,
}

/// All that the journal says. With nothing but its owner, it is the genesis record.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct State {
    pub owner: Owner,
    /// Whether the store has been opened, so that each series must exist.
    pub was_opened: bool,
    /// Kept until a record is written, so that after a crash a lost disk is not mistaken for a
    /// first start.
    pub loss: Option<Loss>,
    /// The newest block that may have been acked, whose loss is as bad as that of a record.
    pub newest_block: BlockNumber,
    /// How long the whole log has been. A log that has lost its end cannot tell so by itself.
    pub log_length: Slot,
    pub records: BTreeMap<Vec<u8>, Bytes>,
    pub own: BTreeMap<Digest, Kept>,
    /// How far the chunk store has got. See [`group`] for where that is written.
    #[serde(skip)]
    pub chunks: Footprint,
    /// This follows the footprint in the first group, together with the file's identity.
    #[serde(skip)]
    pub binding: Binding,
    /// The file that this journal is a copy of. Only the opening that has found that out knows it.
    #[serde(skip)]
    pub original: Option<FileId>,
    /// This ends each group, where earlier releases pass over it.
    #[serde(skip)]
    pub witnessed: Option<Witnessed>,
    /// These end the first group.
    #[serde(skip)]
    pub marks: Marks,
}

/// The first group of a journal is its whole state. The others are lists of these.
#[derive(Serialize, Deserialize)]
pub(crate) enum Change {
    Record(Vec<u8>, Option<Bytes>),
    OwnBatch(Digest, Option<Kept>),
    NewestBlock(BlockNumber),
    LogLength(Slot),
    Bind,
    /// The counter and the mark of the group's last stamp.
    Stamp(u64, u64),
}

/// The content of a group, and the footprint of the chunk store that follows it in the same frame. Earlier
/// releases wrote none.
fn group<T: DeserializeOwned>(copies: &[Frame]) -> Option<(T, Footprint)> {
    copies
        .iter()
        .find_map(|copy| copy.value().or_else(|| Some((copy.value()?, Footprint::default()))))
}

/// The binding in the first group, and the file that it was written to. Earlier releases wrote none.
fn binding(scan: &Scan) -> Option<(Binding, FileId)> {
    let (_, _, binding, file): (State, Footprint, _, _) =
        scan.frames.iter().take(2).find_map(Frame::value)?;
    Some((binding, file))
}

/// What follows a `T` in a group. Earlier releases wrote nothing there.
fn after<T: DeserializeOwned, U: DeserializeOwned + Default>(copies: &[Frame]) -> U {
    copies.iter().find_map(Frame::value).map(|(_, rest): (T, _)| rest).unwrap_or_default()
}

impl State {
    pub fn new(owner: Owner, loss: Option<Loss>) -> Self {
        let (was_opened, newest_block, log_length, records, own, chunks, binding) =
            Default::default();
        let (witnessed, marks) = Default::default();
        Self {
            owner,
            was_opened,
            loss,
            newest_block,
            log_length,
            records,
            own,
            chunks,
            binding,
            original: None,
            witnessed,
            marks,
        }
    }

    /// Reads the journal, and changes nothing.
    pub fn read(files: &Files) -> Result<Result<Self, Loss>> {
        let Some(file) = files.read_whole(PATH)? else { return Ok(Err(Loss::Empty)) };
        let scan = Scan::new(PATH, &file)?;
        let mut state = Self::replay(&scan);
        if scan.is_damaged() || state.is_none() {
            files.report_damage(PATH);
        }
        if let Some(state) = state.as_mut().filter(|state| state.binding == Binding::Bound)
            && let Some((_, written_to)) = binding(&scan)
            && !written_to.is_same_file(files.identity(PATH)?)
        {
            (state.binding, state.original) = (Binding::Copied, Some(written_to));
        }
        Ok(state.ok_or(Loss::Damaged))
    }

    /// What the first `size` bytes of the journal say, if nothing is wrong with them. It reports nothing.
    pub fn read_flawless(files: &Files, size: u64) -> Result<Option<Self>> {
        let scan = Scan::of_first(files, PATH, size)?;
        Ok(Self::replay(&scan).filter(|_| !scan.is_damaged()))
    }

    /// What a journal with the content `file` says, unless it is damaged.
    pub fn of_file(file: &Bytes) -> Option<Self> {
        Self::replay(&Scan::new(PATH, file).ok()?)
    }

    /// Bytes that are equal for equal states.
    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(self, &self.chunks, self.binding, &self.witnessed, &self.marks)).into()
    }

    /// The own batches that have no slot yet.
    pub fn unordered(&self) -> Vec<(Digest, Kept)> {
        let unordered = self.own.iter().filter(|(_, kept)| kept.slot.is_none());
        unordered.map(|(root, kept)| (*root, *kept)).collect()
    }

    fn replay(scan: &Scan) -> Option<Self> {
        let mut groups = scan.frames.chunks(2);
        let first = groups.next()?;
        let (state, chunks) = group(first)?;
        let binding = binding(scan).map(|(binding, _)| binding).unwrap_or_default();
        let mut state = Self { chunks, binding, ..state };
        state.witnessed = after::<(Self, Footprint, Binding, FileId), _>(first);
        state.marks = after::<(Self, Footprint, Binding, FileId, Option<Witnessed>), _>(first);
        for copies in groups {
            let witnessed = after::<(Vec<Change>, Footprint), _>(copies);
            match group(copies) {
                Some((changes, grown)) => state.apply(changes, grown, witnessed),
                None if scan.was_synced(&copies[0]) => return None,
                None => break,
            }
        }
        (!scan.is_cut_short()).then_some(state)
    }

    pub fn apply(&mut self, changes: Vec<Change>, grown: Footprint, witnessed: Option<Witnessed>) {
        self.chunks.extend(grown);
        for change in changes {
            match change {
                Change::Record(key, Some(value)) => {
                    self.records.insert(key, value);
                    self.loss = None;
                }
                Change::Record(key, None) => drop(self.records.remove(&key)),
                Change::OwnBatch(root, Some(kept)) => drop(self.own.insert(root, kept)),
                Change::OwnBatch(root, None) => drop(self.own.remove(&root)),
                Change::NewestBlock(number) => self.newest_block = self.newest_block.max(number),
                Change::LogLength(slots) => self.log_length = self.log_length.max(slots),
                Change::Bind => self.binding = Binding::Bound,
                Change::Stamp(counter, mark) => self.marks.insert(counter, mark),
            }
        }
        witnessed.iter().for_each(|it| self.marks.forget_before(it.counter));
        self.witnessed = witnessed;
    }
}

/// The writing end of the journal.
pub(crate) struct Journal {
    segment: Segment,
    compact_at: u64,
}

impl Journal {
    /// Replaces the journal with one that says just `state`. Every start does this, which heals a
    /// bad copy, and leaves nothing that only the page cache remembers.
    pub fn rewrite(files: &Files, state: &State, segment_bytes: u64) -> Result<Self> {
        // The draft keeps its identity when it takes the journal's name.
        files.truncate(&draft_for(PATH), 0)?;
        let file = files.identity(&draft_for(PATH))?;
        let first_group =
            (state, &state.chunks, state.binding, file, &state.witnessed, &state.marks);
        let mut draft = Draft::new(PATH);
        draft.push(&first_group);
        draft.push(&first_group);
        let compact_at = (GROWTH * draft.end()).max(LEAST_WORTH_COMPACTING.min(segment_bytes));
        Ok(Self { segment: Segment::replace(files, draft)?, compact_at })
    }

    /// Makes the changes durable, all or none.
    pub fn append(
        &mut self,
        changes: &[Change],
        grown: &Footprint,
        witnessed: &Option<Witnessed>,
    ) -> Result<()> {
        self.segment.push(&(changes, grown, witnessed));
        self.segment.push(&(changes, grown, witnessed));
        self.segment.sync()
    }

    pub fn size(&self) -> u64 {
        self.segment.end()
    }

    pub fn is_overgrown(&self) -> bool {
        self.segment.end() > self.compact_at
    }
}
