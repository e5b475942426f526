//! `keys/`: what has become of each key.
//!
//! The open segment's keys are in a table in memory. That of a closed segment becomes a
//! [run](super::run), and runs of like size are merged, so that there are about twenty however large
//! the folder is. Each has its filter in memory. All writing and deleting is a [`Merge`], for any
//! thread. The index is derived from the history, so a run that is missing or damaged is made again
//! when the folder is opened.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use indexmap::IndexMap;
use itertools::Itertools;
use tidelog_chain::{KeyHash, Stated};

use super::filter::Filter;
use super::frames::Files;
use super::repeats::Repeats;
use super::run::{Entry, FOLDER, Head, Record, Run, Span};
use crate::Error;

/// How many runs of like size make one.
const FAN_IN: usize = 4;
/// The merges of runs that may be under way, so that small ones need not wait for a large one.
const MOST_MERGES: usize = 3;
/// The closed segments whose keys may be in memory. The next one's run is written at once.
const MOST_TABLES: usize = 2;
/// This keeps the numbers of a run's entries within 32 bits.
const MOST_RUN_BYTES: u64 = 100_000_000_000;

type Table = IndexMap<KeyHash, Record, ahash::RandomState>;

pub struct Index {
    files: Files,
    /// Oldest first.
    parts: Vec<Part>,
    open: Table,
    pub repeats: Repeats,
    /// The keys of earlier segments are forgotten.
    floor: u32,
    /// The segments of each merge that is under way, with the room that it needs beyond [`Self::bytes`].
    under_way: Vec<(Range<u32>, u64)>,
    /// To free their files and their memory can take seconds.
    obsolete: Vec<Part>,
    /// What the runs take that merges are deleting.
    deleting_bytes: u64,
}

/// The keys of some closed segments.
#[derive(Clone)]
enum Part {
    Table(Span, Arc<Table>),
    Run(Arc<Run>),
}

/// Work that makes one run of several or of a table, and deletes obsolete ones. The folder can be
/// used while it is done.
pub struct Merge {
    files: Files,
    inputs: Vec<Part>,
    obsolete: Vec<Part>,
    floor: u32,
}

/// What a [`Merge`] has come to.
pub struct Merged {
    deleted_bytes: Result<u64, Error>,
    output: Option<(Range<u32>, Result<Run, Error>)>,
}

impl Part {
    fn span(&self) -> &Span {
        match self {
            Self::Table(span, _) => span,
            Self::Run(run) => &run.head.span,
        }
    }

    fn entries(&self) -> u64 {
        match self {
            Self::Table(_, table) => table.len() as u64,
            Self::Run(run) => run.head.entries,
        }
    }

    fn run(&self) -> Option<&Run> {
        match self {
            Self::Table(..) => None,
            Self::Run(run) => Some(run),
        }
    }

    /// What it takes on the disk now.
    fn file_bytes(&self) -> u64 {
        self.run().map_or(0, |it| it.head.bytes())
    }
}

impl Index {
    pub fn new(files: &Files, floor: u32, stated: &Stated) -> Self {
        let (parts, open, under_way, obsolete, deleting_bytes) = Default::default();
        let (repeats, files) = (Repeats::new(files, stated), files.clone());
        Self { files, parts, open, repeats, floor, under_way, obsolete, deleting_bytes }
    }

    /// The runs on the disk that `fit` the history. The others are deleted.
    pub fn survey(files: &Files, fit: impl Fn(&Span) -> bool) -> Result<Vec<Head>, Error> {
        let mut runs = Vec::new();
        for segments in files.list(FOLDER)?.iter().filter_map(|name| Head::parse_name(name)) {
            match Head::read(files, &segments)?.filter(|run| fit(&run.span)) {
                Some(run) => runs.push(run),
                None => files.remove(&Head::path_of(&segments))?,
            }
        }
        files.sync_folder(FOLDER).map(|()| runs)
    }

    /// Adds the run that follows those that it has, and reads its filter.
    pub fn adopt(&mut self, head: Head) -> Result<(), Error> {
        let run = self.discard_if_damaged(Run::open(&self.files, head))?;
        self.parts.push(Part::Run(run.into()));
        Ok(())
    }

    /// The record of `key` that [holds](Repeats::choose).
    pub fn get(&self, key: KeyHash) -> Result<Option<Record>, Error> {
        let filters = self.parts.iter().filter_map(Part::run).map(|it| &it.filter);
        let (may_be_in_run, mut records) = (Filter::may_any_have(filters, key), Vec::new());
        for part in &self.parts {
            match part {
                Part::Table(_, table) => records.extend(table.get(&key)),
                Part::Run(run) if may_be_in_run => records
                    .extend(self.discard_if_damaged(run.get(&self.files, key, self.floor))?),
                Part::Run(_) => {}
            }
        }
        let mut records = records.into_iter().chain(self.open.get(&key).copied());
        let first = records.next();
        let choose = |first| records.try_fold(first, |held, it| self.repeats.choose(held, it));
        first.map(choose).transpose()
    }

    /// For each of `keys`, whether it may have a record. That takes no disk, and far less time than
    /// to [get](Self::get) them one by one, since the cache misses of many keys overlap.
    pub fn may_have(&self, keys: &[KeyHash]) -> Vec<bool> {
        let mut found = Vec::from_iter(keys.iter().map(|it| self.open.contains_key(it)));
        for part in &self.parts {
            match part {
                Part::Table(_, table) => {
                    found
                        .iter_mut()
                        .zip(keys)
                        .for_each(|(found, it)| *found |= table.contains_key(it));
                }
                Part::Run(run) => {
                    Filter::search(keys.iter().map(|it| (&run.filter, *it)), |at| found[at] = true);
                }
            }
        }
        found
    }

    /// Adds a key of the open segment.
    pub fn insert(&mut self, key: KeyHash, record: Record) -> Result<(), Error> {
        let held = self.open.entry(key).or_insert(record);
        if *held != record {
            *held = self.repeats.choose(*held, record)?;
        }
        Ok(())
    }

    pub fn open_keys(&self) -> usize {
        self.open.len()
    }

    /// What its runs take, with those that its tables will become.
    pub fn bytes(&self) -> u64 {
        self.parts.iter().map(Part::file_bytes).sum::<u64>() + self.table_bytes()
    }

    /// What the runs take that have no key from this `segment` on.
    pub fn bytes_before(&self, segment: u32) -> u64 {
        let parts = self.parts.iter().take_while(|it| it.span().segments.end <= segment);
        parts.map(Part::file_bytes).sum()
    }

    /// What the runs will take that its tables become.
    pub fn table_bytes(&self) -> u64 {
        let closed = self.parts.iter().filter(|it| it.run().is_none()).map(Part::entries);
        closed.chain([self.open.len() as u64]).map(|it| Head::bytes_for(it, it)).sum()
    }

    /// What the runs take that the next merge will delete.
    pub fn obsolete_bytes(&self) -> u64 {
        self.obsolete.iter().map(Part::file_bytes).sum()
    }

    /// The most that it takes beyond [`Self::bytes`] until its merges have ended.
    pub fn passing_bytes(&self) -> u64 {
        let outputs = self.under_way.iter().map(|(_, bytes)| bytes).sum::<u64>();
        self.obsolete_bytes() + self.deleting_bytes + outputs
    }

    /// Whether a merge is under way, or one is due that deletes.
    pub fn is_merging(&self) -> bool {
        !self.under_way.is_empty() || self.passing_bytes() > 0
    }

    pub fn close_segment(&mut self, span: Span) -> Result<(), Error> {
        let next = Table::with_capacity_and_hasher(self.open.len(), Default::default());
        let mut part = Part::Table(span.clone(), std::mem::replace(&mut self.open, next).into());
        if self.parts.iter().filter(|it| it.run().is_none()).count() >= MOST_TABLES {
            let run = write(&self.files, span, &[part], self.floor, &AtomicBool::new(false))?;
            part = Part::Run(run.into());
        }
        self.parts.push(part);
        Ok(())
    }

    pub fn forget_before(&mut self, segment: u32) {
        self.floor = segment;
        let forgotten = self.parts.partition_point(|it| it.span().segments.end <= segment);
        for part in self.parts.drain(..forgotten) {
            // A table's run may be written all the same, and is no part of the index's bytes now.
            let merge = self.under_way.iter_mut().find(|(it, _)| *it == part.span().segments);
            merge.into_iter().for_each(|it| it.1 = Head::bytes_for(part.entries(), part.entries()));
            self.obsolete.push(part);
        }
    }

    /// The next merge that is due. All together need at most `room` bytes of the disk.
    pub fn plan_merge(&mut self, room: u64) -> Option<Merge> {
        let (files, floor, obsolete) = (self.files.clone(), self.floor, Vec::new());
        let mut merge = Merge { files, inputs: Vec::new(), obsolete, floor };
        if self.obsolete.is_empty() {
            merge.inputs = self.due_inputs(room.min(MOST_RUN_BYTES))?.to_vec();
            let bytes = merge.inputs.iter().map(Part::file_bytes).sum();
            self.under_way.push((span_of(&merge.inputs)?.segments, bytes));
        }
        self.deleting_bytes += self.obsolete_bytes();
        merge.obsolete = std::mem::take(&mut self.obsolete);
        Some(merge)
    }

    fn due_inputs(&self, room: u64) -> Option<&[Part]> {
        let is_free = |part: &Part| {
            !self.under_way.iter().any(|(it, _)| it.contains(&part.span().segments.start))
        };
        if let Some(table) = self.parts.iter().find(|it| it.run().is_none() && is_free(it)) {
            return Some(std::slice::from_ref(table));
        }
        let taken = self.passing_bytes();
        // The largest run leaves room for small merges beside its own.
        let largest = room - room / 8;
        let fits = |parts: &&[Part]| {
            let bytes = parts.iter().map(Part::file_bytes).sum::<u64>();
            bytes <= largest.min(room.saturating_sub(taken))
                && parts.iter().all(|it| it.run().is_some() && is_free(it))
        };
        let level = |part: &Part| part.span().segments.len().ilog(FAN_IN);
        let alike = self.parts.windows(FAN_IN).filter(|it| it.iter().map(level).all_equal());
        // Runs that are too large for that still grow in pairs.
        let pairs = self.parts.windows(2).filter(|it| it[1].file_bytes() > largest / FAN_IN as u64);
        alike.chain(pairs).find(fits).filter(|_| self.under_way.len() < MOST_MERGES)
    }

    /// Puts a merged run in the place of its inputs, unless some have been forgotten meanwhile.
    pub fn finish_merge(&mut self, Merged { deleted_bytes, output }: Merged) -> Result<(), Error> {
        self.deleting_bytes -= deleted_bytes?;
        let Some((segments, output)) = output else { return Ok(()) };
        self.under_way.retain(|(it, _)| *it != segments);
        let first = self.parts.iter().position(|it| it.span().segments.start == segments.start);
        match (first, output) {
            (Some(first), Ok(run)) => {
                let end = self.parts.partition_point(|it| it.span().segments.end <= segments.end);
                self.obsolete.extend(self.parts.splice(first..end, [Part::Run(run.into())]));
            }
            (None, Ok(run)) => self.obsolete.push(Part::Run(run.into())),
            (first, Err(error)) => {
                self.files.remove(&Head::path_of(&segments))?;
                return first.map_or(Ok(()), |_| self.discard_if_damaged(Err(error)));
            }
        }
        Ok(())
    }

    fn discard_if_damaged<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::DamagedIndex(path)) = &result {
            self.files.remove(path)?;
        }
        result
    }
}

impl Merge {
    /// Does the work. That can take a minute, unless `is_stopped` is set meanwhile.
    pub fn run(self, is_stopped: &AtomicBool) -> Merged {
        let Self { files, inputs, obsolete, floor } = self;
        let delete = |run: &Run| files.remove(&run.head.path()).map(|()| run.head.bytes());
        let deleted_bytes = obsolete.iter().filter_map(Part::run).map(delete).sum();
        let make = |it: Span| (it.segments.clone(), write(&files, it, &inputs, floor, is_stopped));
        Merged { deleted_bytes, output: span_of(&inputs).map(make) }
    }
}

fn span_of(parts: &[Part]) -> Option<Span> {
    let (first, last) = (parts.first()?.span(), parts.last()?.span());
    let segments = first.segments.start..last.segments.end;
    Some(Span { segments, before: first.before, after: last.after })
}

/// Writes the run of one table, or of several runs, without the keys from before the segment `floor`.
fn write(
    files: &Files,
    span: Span,
    inputs: &[Part],
    floor: u32,
    is_stopped: &AtomicBool,
) -> Result<Run, Error> {
    let capacity = inputs.iter().map(Part::entries).sum();
    if let [Part::Table(_, table)] = inputs {
        let mut order = Vec::from_iter(table.keys().map(|it| u128::from_be_bytes(it.0)).zip(0..));
        order.sort_unstable_by_key(|(key, _)| *key);
        let entry = |(key, at): (u128, usize)| Ok((KeyHash(key.to_be_bytes()), table[at]));
        return Run::write(files, span, capacity, order.into_iter().map(entry));
    }
    // Keys are left out only once the label and the journal say durably that they are forgotten.
    files.flush()?;
    // An error sorts first, and a key's older record before its newer one.
    let rank = |entry: &Result<Entry, _>| {
        entry.as_ref().ok().map(|(key, it)| (u128::from_be_bytes(key.0), it.place))
    };
    let runs = inputs.iter().filter_map(Part::run).map(|run| run.head.iter(files));
    let sorted = runs.kmerge_by(|a, b| rank(a) < rank(b)).filter_ok(|(_, it)| it.place.0 >= floor);
    let sorted = sorted.map(|it| if is_stopped.load(Relaxed) { Err(Error::Stopped) } else { it });
    let run = Run::write(files, span, capacity, sorted)?;
    // It is synced only because making it again would take long.
    files.call(&run.head.path(), |disk| disk.sync(&run.head.path()))?;
    files.sync_folder(FOLDER).map(|()| run)
}
