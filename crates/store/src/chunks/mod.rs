//! The chunk store: this validator's chunk of each batch that it voted for, within a hard budget.
//!
//! Chunks are appended to a series as they arrive, before their batches have slots, and are found
//! through an index in memory that the budget bounds. [`budget`] says how that is spent.

mod budget;
mod compare;
mod evict;
mod fate;
mod footprint;
mod recover;
mod stored;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidelog_core::{BlockNumber, Chunk, Digest, Header, Slot};

use self::{budget::Budget, footprint::Written};
pub(crate) use self::{footprint::Footprint, stored::Stored};
use crate::{
    Result, Settings,
    archive::read_back::Secured,
    disk::Files,
    format::{Draft, Location, Series, default_if_absent},
    losses::Losses,
    writer::Writer,
};

pub(crate) const FOLDER: &str = "chunks";

/// What the manifest remembers as of the last eviction.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The longest [release](crate::legacy) that an earlier program had heard of.
    released: Slot,
    /// Unused. Those programs noted here how far they had deleted released packs.
    swept: Slot,
    /// The edition of the [catalogue](crate::archive::catalogue) that lists all that was evicted.
    #[serde(deserialize_with = "default_if_absent")]
    edition: u64,
    /// The highest [`Stored::unordered_at`] that it has ever held.
    #[serde(deserialize_with = "default_if_absent")]
    newest_block: u64,
    /// The size and the [sum](footprint) of the segment before the first.
    #[serde(deserialize_with = "default_if_absent")]
    evicted: Option<(u64, u32)>,
}

pub(crate) struct Chunks {
    files: Files,
    settings: Settings,
    budget: Budget,
    losses: Arc<Losses>,
    index: Mutex<Index>,
    writer: Writer<Series<Progress>>,
    /// Held throughout an eviction.
    rounds: Mutex<Rounds>,
    /// What the last eviction has put in the archive, if it failed after that. The next need not upload it again.
    uploaded: Mutex<Secured<Vec<Slot>>>,
}

/// Evictions in a row that freed nothing. Once they have gone round the whole store, another is
/// pointless until a new block is known.
#[derive(Default)]
struct Rounds {
    fruitless: usize,
    blocks: (Option<BlockNumber>, Option<BlockNumber>),
    /// A segment that was the newest, and where the ordered slots ended then.
    mark: Option<(u64, Slot)>,
}

#[derive(Default)]
struct Index {
    /// The segment whose deletion was last tried. It is no loss if that turns out to be gone.
    leaving: Option<u32>,
    locations: BTreeMap<Digest, Location>,
    /// What each segment costs of the budget: never less than its size.
    charges: BTreeMap<u32, u64>,
    written: BTreeMap<u32, Written>,
    /// What a refused commit is waiting for.
    wanted: u64,
    progress: Progress,
}

impl Index {
    fn used(&self) -> u64 {
        self.charges.values().sum()
    }

    fn note_block(&mut self, stored: &Stored) {
        self.progress.newest_block = self.progress.newest_block.max(stored.unordered_at.0);
    }

    fn progress_without(&self, segment: u32) -> Progress {
        Progress { evicted: self.written.get(&segment).map(Written::size_and_sum), ..self.progress }
    }

    fn remove_segment(&mut self, segment: u32) {
        self.charges.remove(&segment);
        self.progress.evicted = self.written.remove(&segment).map(|it| it.size_and_sum());
    }

    /// Whether `stored` is what was written `at` that place. The file may have been swapped since.
    fn has_written(&self, at: Location, stored: &Stored) -> bool {
        self.written.get(&at.segment).is_some_and(|written| written.has(at, stored))
    }
}

impl Chunks {
    pub fn new(files: &Files, settings: &Settings, losses: Arc<Losses>) -> Self {
        Self {
            files: files.clone(),
            settings: *settings,
            budget: Budget::of(settings),
            losses,
            index: Mutex::default(),
            writer: Writer::new(),
            rounds: Mutex::default(),
            uploaded: Mutex::default(),
        }
    }

    /// Whether `charge` more bytes leave room to copy any two segments.
    fn fits(&self, index: &Index, charge: u64) -> bool {
        let largest = index.charges.values().copied().fold(self.budget.segment_bytes, u64::max);
        index.used() + charge + 2 * largest <= self.budget.ceiling()
    }

    pub fn has_room(&self) -> bool {
        let index = self.index.lock();
        index.used() < self.budget.is_full_at() && self.fits(&index, index.wanted)
    }

    pub fn is_crowded(&self) -> bool {
        let index = self.index.lock();
        index.used() > self.budget.evicts_at() || !self.fits(&index, index.wanted)
    }

    pub fn used(&self) -> u64 {
        self.index.lock().used()
    }

    pub fn has(&self, digest: &Digest) -> bool {
        self.index.lock().locations.contains_key(digest)
    }

    /// The numbers of its segments.
    pub fn segments(&self) -> Range<u64> {
        let charges = &self.index.lock().charges;
        let ends = charges.keys().next().zip(charges.keys().next_back());
        ends.map_or(0..0, |(first, last)| u64::from(*first)..u64::from(*last) + 1)
    }

    /// Reads the chunks of a segment only to detect damage, and says how many bytes that took.
    pub fn scrub(&self, segment: u64) -> Result<u64> {
        let index = self.index.lock();
        let held = index.locations.iter().filter(|(_, at)| u64::from(at.segment) == segment);
        let held: Vec<_> = held.map(|(digest, at)| (*digest, u64::from(at.size))).collect();
        drop(index);
        held.iter().map(|(digest, size)| self.get(digest).map(|_| *size)).sum()
    }

    /// Makes the chunks durable, or writes nothing and says `false` if they do not fit.
    pub fn put(&self, chunks: &[(Header, Chunk)], newest: BlockNumber) -> Result<bool> {
        let mut digests = BTreeSet::new();
        let mut is_new = |header: &Header| {
            let digest = header.digest();
            // A copy that cannot be read now cannot justify a vote, and storing a second does no
            // harm.
            digests.insert(digest) && !matches!(self.get(&digest), Ok(Some(_)))
        };
        let news = chunks.iter().filter(|(header, _)| is_new(header)).cloned();
        let news: Vec<_> =
            news.map(|(header, chunk)| Stored { header, unordered_at: newest, chunk }).collect();
        if news.is_empty() {
            return Ok(true);
        }
        let work = |series: &mut Series<Progress>| {
            // A chunk that outgrows a segment also enlarges the room to keep for copying.
            let largest = news.iter().map(|stored| self.charge_all([stored])).max().unwrap_or(0);
            let charge =
                self.charge_all(&news) + 2 * largest.saturating_sub(self.budget.segment_bytes);
            let mut index = self.index.lock();
            let fits = self.fits(&index, charge);
            index.wanted = if fits { 0 } else { charge };
            drop(index);
            if fits {
                self.append(series, &news)?;
            }
            Ok(fits)
        };
        self.writer.with(|| self.recover(), work)
    }

    fn charge_all<'a>(&self, chunks: impl IntoIterator<Item = &'a Stored>) -> u64 {
        chunks.into_iter().map(|stored| self.budget.charge(Draft::size_of(stored))).sum()
    }

    fn append(&self, series: &mut Series<Progress>, chunks: &[Stored]) -> Result<()> {
        let mut locations = Vec::with_capacity(chunks.len());
        let mut in_last =
            self.index.lock().charges.get(&series.manifest.last).copied().unwrap_or(0);
        for stored in chunks {
            let charge = self.budget.charge(Draft::size_of(stored));
            let is_full = in_last + charge > self.budget.segment_bytes || series.is_in_doubt();
            if is_full && series.last_size() > Draft::EMPTY {
                series.roll()?;
                in_last = 0;
            }
            in_last += charge;
            locations.push((stored.header.digest(), series.push(stored)));
        }
        series.sync()?;
        let mut index = self.index.lock();
        for ((digest, location), stored) in locations.into_iter().zip(chunks) {
            index.note_block(stored);
            *index.charges.entry(location.segment).or_default() +=
                self.budget.charge(location.size.into());
            index.written.entry(location.segment).or_default().push(location, stored);
            index.locations.insert(digest, location);
        }
        Ok(())
    }

    /// The chunk of the header with this digest, unless it has left for the archive or for good.
    pub fn get(&self, digest: &Digest) -> Result<Option<Chunk>> {
        loop {
            let Some(location) = self.index.lock().locations.get(digest).copied() else {
                return Ok(None);
            };
            let stored = location.read::<Stored>(&self.files, FOLDER)?;
            let stored = stored.filter(|stored| stored.header.digest() == *digest);
            let mut index = self.index.lock();
            if let Some(stored) = stored.filter(|stored| index.has_written(location, stored)) {
                return Ok(Some(stored.chunk));
            }
            // Unless an eviction has moved it meanwhile, it is damaged. Its share is then restored.
            if index.locations.get(digest) == Some(&location) {
                index.locations.remove(digest);
                self.lose(location.segment);
            }
        }
    }

    /// The oldest edition of the catalogue that can be believed.
    pub fn needed_edition(&self) -> u64 {
        self.index.lock().progress.edition
    }

    pub fn released(&self) -> Slot {
        self.index.lock().progress.released
    }
}
