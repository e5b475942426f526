//! `keys/`: what has become of each key, so that memory does not grow with their number.
//!
//! The open segment's keys are in memory, and each closed segment adds a [run](super::run). Runs of like
//! size are merged, on any thread. The index is derived from the history, so a run that is missing or
//! damaged is made again when the folder is opened.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use ahash::HashMap;
use itertools::Itertools;
use tidelog_chain::KeyHash;

use super::frames::Files;
use super::run::{Entry, FOLDER, Record, Run, Span};
use crate::Error;

/// The newest runs' filters are kept in this much memory, which is enough for 64 million keys.
const FILTER_BYTES: u64 = 128_000_000;
/// How many runs of like size make one.
const FAN_IN: usize = 4;

pub struct Index {
    files: Files,
    /// Oldest first, each with its filter if that is in memory.
    runs: Vec<(Run, Option<Vec<u8>>)>,
    open: HashMap<KeyHash, Record>,
    /// The keys of earlier segments are forgotten.
    floor: u32,
}

/// Work that makes one run of several. The folder can be used while it is done.
pub struct Merge {
    files: Files,
    inputs: Vec<Run>,
    floor: u32,
}

/// What a [`Merge`] has come to.
pub struct Merged {
    inputs: Vec<Run>,
    span: Span,
    output: Result<Run, Error>,
}

impl Index {
    pub fn new(files: &Files, floor: u32) -> Self {
        Self { files: files.clone(), runs: Vec::new(), open: HashMap::default(), floor }
    }

    /// The runs on the disk that `fit` the history. The others are deleted.
    pub fn survey(files: &Files, fit: impl Fn(&Span) -> bool) -> Result<Vec<Run>, Error> {
        let mut runs = Vec::new();
        for segments in files.list(FOLDER)?.iter().filter_map(|name| Run::parse_name(name)) {
            match Run::open(files, &segments)?.filter(|run| fit(&run.span)) {
                Some(run) => runs.push(run),
                None => files.remove(&Run::path_of(&segments))?,
            }
        }
        files.sync_folder(FOLDER).map(|()| runs)
    }

    /// Adds the run that follows those that it has.
    pub fn adopt(&mut self, run: Run) {
        self.runs.push((run, None));
    }

    /// A thief can repeat a key. The first record holds, so that no answer changes.
    pub fn get(&self, key: KeyHash) -> Result<Option<Record>, Error> {
        for (run, filter) in &self.runs {
            let found = run.get(&self.files, filter.as_deref(), key, self.floor);
            if let Some(record) = self.discard_if_damaged(found)? {
                return Ok(Some(record));
            }
        }
        Ok(self.open.get(&key).copied())
    }

    /// Adds a key of the open segment.
    pub fn insert(&mut self, key: KeyHash, record: Record) {
        self.open.entry(key).or_insert(record);
    }

    pub fn open_keys(&self) -> usize {
        self.open.len()
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|(run, _)| run.bytes()).sum()
    }

    /// Makes a run of the open segment's keys.
    pub fn close_segment(&mut self, span: Span) -> Result<(), Error> {
        let entries = self.open.drain().sorted_unstable_by_key(|(key, _)| *key);
        let run = Run::write(&self.files, span, entries.len() as u64, entries.map(Ok))?;
        self.adopt(run);
        self.load_filters()
    }

    pub fn load_filters(&mut self) -> Result<(), Error> {
        let mut bytes = 0;
        for at in (0..self.runs.len()).rev() {
            let (run, filter) = &self.runs[at];
            bytes += run.filter_bytes();
            if bytes > FILTER_BYTES {
                self.runs[at].1 = None;
            } else if filter.is_none() {
                self.runs[at].1 = Some(self.discard_if_damaged(run.read_filter(&self.files))?);
            }
        }
        Ok(())
    }

    pub fn forget_before(&mut self, segment: u32) -> Result<(), Error> {
        self.floor = segment;
        let mut forgotten = self.runs.extract_if(.., |(run, _)| run.span.segments.end <= segment);
        forgotten.try_for_each(|(run, _)| self.files.remove(&run.path()))
    }

    /// The merge that is due, if its result would have at most `most_bytes`.
    pub fn plan_merge(&self, most_bytes: u64) -> Option<Merge> {
        let level = |run: &Run| run.span.segments.len().ilog(FAN_IN);
        let is_due = |runs: &&[(Run, _)]| {
            runs.iter().map(|(run, _)| level(run)).all_equal()
                && runs.iter().map(|(run, _)| run.bytes()).sum::<u64>() <= most_bytes
        };
        let inputs = self.runs.windows(FAN_IN).find(is_due)?.iter().map(|(run, _)| run.clone());
        Some(Merge { files: self.files.clone(), inputs: inputs.collect(), floor: self.floor })
    }

    /// Puts a merged run in the place of its inputs, unless some have been forgotten meanwhile.
    pub fn finish_merge(&mut self, Merged { inputs, span, output }: Merged) -> Result<(), Error> {
        let first = self.runs.iter().position(|(run, _)| *run == inputs[0]);
        let (Some(first), Ok(run)) = (first, &output) else {
            self.files.remove(&Run::path_of(&span.segments))?;
            return if first.is_some() {
                self.discard_if_damaged(output).map(drop)
            } else {
                Ok(())
            };
        };
        self.runs.splice(first..first + inputs.len(), [(run.clone(), None)]);
        inputs.iter().try_for_each(|input| self.files.remove(&input.path()))?;
        self.load_filters()
    }

    fn discard_if_damaged<T>(&self, result: Result<T, Error>) -> Result<T, Error> {
        if let Err(Error::DamagedIndex(path)) = &result {
            self.files.remove(path)?;
        }
        result
    }
}

impl Merge {
    /// Writes the merged run. That can take a minute, unless `is_stopped` is set meanwhile.
    pub fn run(self, is_stopped: &AtomicBool) -> Merged {
        let Self { files, inputs, floor } = self;
        let (first, last) = (&inputs[0].span, &inputs[inputs.len() - 1].span);
        let segments = first.segments.start..last.segments.end;
        let span = Span { segments, before: first.before, after: last.after };
        // An error sorts first, and a key's older record before its newer one.
        let rank = |entry: &Result<Entry, _>| entry.as_ref().ok().map(|(key, it)| (*key, it.place));
        let sorted = inputs.iter().map(|run| run.iter(&files)).kmerge_by(|a, b| rank(a) < rank(b));
        let sorted = sorted.filter_ok(|(_, record)| record.place.0 >= floor);
        let sorted =
            sorted.map(|it| if is_stopped.load(Relaxed) { Err(Error::Stopped) } else { it });
        let most = inputs.iter().map(|run| run.entries).sum();
        // It is synced only because making it again would take long.
        let output = Run::write(&files, span.clone(), most, sorted).and_then(|run| {
            files.call(&run.path(), |disk| disk.sync(&run.path()))?;
            files.sync_folder(FOLDER).map(|()| run)
        });
        Merged { inputs, span, output }
    }
}
