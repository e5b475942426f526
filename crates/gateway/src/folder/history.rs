//! `links/` and `batches/`: the chain from some batch on, with no gap (rule X12).
//!
//! Both are cut into *segments* with the same numbers. A segment of `links/` opens with the tip before it,
//! and then has each batch's order proof, its keys and the tip after it, in one record. So the keys and the
//! chain hash that covers them are stored together or not at all. At a gap the history is cut back, and the
//! rest is read from the log again. A batch's bytes are needed only for receipts, and may be missing.
//!
//! The proof of another gateway's old batch comes without acks. Those are fetched for its first receipt, and
//! kept in the same segment of `acks/`, so that later receipts are the same.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_chain::{KeyRecord, Link, Tip};
use tidelog_core::{Ack, OrderProof, Position, Slot};

use super::frames::{Appender, Files, numbered};
use super::index::Index;
use super::label::{self, Owner};
use super::run::{Entry, Record, Run, Span};
use crate::Error;

const LINKS: &str = "links";
const BATCHES: &str = "batches";
const ACKS: &str = "acks";
/// A segment ends with the batch that takes it to this many keys, since those are in memory.
const SEGMENT_KEYS: usize = 250_000;

/// The end of the history at some point.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    tip: Tip,
    /// By the folder's clock, in milliseconds, all keys so far had been answered by then.
    answered_by: i64,
}

#[derive(Serialize, Deserialize)]
struct StoredLink {
    proof: OrderProof,
    keys: Vec<KeyRecord>,
    batch_offset: u64,
    end: End,
}

struct Segment {
    number: u32,
    opening: End,
    link_bytes: u64,
    batch_bytes: u64,
}

/// A history that has begun.
pub struct History {
    files: Files,
    owner: Owner,
    /// Oldest first. The last is open.
    segments: VecDeque<Segment>,
    links: Appender,
    batches: Appender,
    end: End,
    pub index: Index,
}

impl History {
    /// Opens the history, if the folder has one that begins no later than the slot `needed`. Otherwise it
    /// deletes what there is. Runs that must be made again are merged up to `run_bytes`.
    pub fn open(
        files: &Files,
        owner: Owner,
        needed: Option<Slot>,
        run_bytes: u64,
    ) -> Result<Option<Self>, Error> {
        // A segment is begun only once the one before it is synced.
        if let Some(&newest) = files.numbers(LINKS)?.last() {
            [LINKS, BATCHES].iter().try_for_each(|it| files.make_durable(&numbered(it, newest)))?;
        }
        let mut segments = VecDeque::new();
        if let Some((first, hash)) = label::read(files, owner)? {
            segments = (first..)
                .map_while(|it| Segment::read(files, it).transpose())
                .collect::<Result<_, _>>()?;
            let is_usable = |Segment { opening: End { tip, .. }, .. }: &Segment| {
                tip.hash == hash && needed.is_none_or(|slot| tip.next_slot <= slot)
            };
            if !segments.front().is_some_and(is_usable) {
                segments.clear();
            }
        }
        if segments.is_empty() {
            label::write(files, owner, None)?;
            Index::survey(files, |_| false)?;
            return remove_others(files, &segments).map(|()| None);
        }
        let (index, end) = fill_index(files, &mut segments, run_bytes)?;
        remove_others(files, &segments)?;
        let open = segments.back().expect("it is not empty");
        let links = Appender::open(files, numbered(LINKS, open.number), open.link_bytes)?;
        let batches = Appender::open(files, numbered(BATCHES, open.number), open.batch_bytes)?;
        Ok(Some(Self { files: files.clone(), owner, segments, links, batches, end, index }))
    }

    /// Begins the history of a folder that has none.
    pub fn begin(files: &Files, owner: Owner, tip: Tip) -> Result<Self, Error> {
        let end = End { tip, answered_by: i64::MIN };
        let (segment, links, batches) = Segment::create(files, 0, end)?;
        label::write(files, owner, Some((0, tip.hash)))?;
        let (segments, index) = ([segment].into(), Index::new(files, 0));
        Ok(Self { files: files.clone(), owner, segments, links, batches, end, index })
    }

    pub fn tip(&self) -> Tip {
        self.end.tip
    }

    /// A time that the folder's clock has reached.
    pub fn clock(&self) -> Duration {
        Duration::from_millis(self.end.answered_by.try_into().unwrap_or(0))
    }

    pub fn bytes(&self) -> u64 {
        self.index.bytes()
            + self.segments.iter().map(|it| it.link_bytes + it.batch_bytes).sum::<u64>()
    }

    pub fn batch_bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.batch_bytes).sum()
    }

    /// Adds the next batch. A segment ends once it has `segment_bytes`.
    pub fn push(
        &mut self,
        clock: Duration,
        link: Link,
        segment_bytes: u64,
    ) -> Result<Vec<Entry>, Error> {
        let is_full = self.links.size() + self.batches.size() >= segment_bytes;
        if is_full || self.index.open_keys() >= SEGMENT_KEYS {
            self.roll()?;
        }
        let Link { proof, batch, keys, age, tip } = link;
        let answered_by = millis(clock).saturating_sub(millis(age)).max(self.end.answered_by);
        self.end = End { tip, answered_by };
        let batch_offset = if keys.is_empty() { 0 } else { self.batches.push(batch.bytes()) };
        let stored = StoredLink { proof, keys, batch_offset, end: self.end };
        let offset = self.links.push(&stored);
        let open = self.segments.back_mut().expect("one is open");
        (open.link_bytes, open.batch_bytes) = (self.links.size(), self.batches.size());
        stored.add_to(&mut self.index, open.number, offset);
        Ok(stored.entries(open.number, offset).collect())
    }

    pub fn sync(&mut self) {
        self.batches.sync();
        self.links.sync();
    }

    fn roll(&mut self) -> Result<(), Error> {
        self.sync();
        self.files.flush()?;
        let open = self.segments.back().expect("one is open");
        self.index.close_segment(open.span(self.end))?;
        let (segment, links, batches) = Segment::create(&self.files, open.number + 1, self.end)?;
        (self.links, self.batches) = (links, batches);
        self.segments.push_back(segment);
        Ok(())
    }

    /// How long ago the keys of the oldest closed segment had all been answered.
    pub fn oldest_age(&self, clock: Duration) -> Option<Duration> {
        self.segments.get(1).map(|next| next.opening.age(clock))
    }

    /// Deletes the oldest closed segment's batches that are still there, if that is at least `least_age` old.
    pub fn drop_batches(&mut self, clock: Duration, least_age: Duration) -> Result<bool, Error> {
        let at = self.segments.iter().position(|it| it.batch_bytes > 0);
        let is_old = |at: &usize| {
            self.segments.get(at + 1).is_some_and(|it| it.opening.age(clock) >= least_age)
        };
        let Some(at) = at.filter(is_old) else { return Ok(false) };
        self.files.remove(&numbered(BATCHES, self.segments[at].number))?;
        self.segments[at].batch_bytes = 0;
        Ok(true)
    }

    /// Forgets the keys of the oldest segment, unless it is open.
    pub fn forget_oldest(&mut self) -> Result<(), Error> {
        let Some(&Segment { number, opening, .. }) = self.segments.get(1) else { return Ok(()) };
        label::write(&self.files, self.owner, Some((number, opening.tip.hash)))?;
        self.segments.pop_front();
        self.index.forget_before(number)?;
        [LINKS, BATCHES, ACKS]
            .iter()
            .try_for_each(|it| self.files.remove(&numbered(it, number - 1)))
    }
}

/// The order proof and the batch of a key, as far as the folder has them.
pub fn evidence(
    files: &Files,
    record: &Record,
) -> Result<(Option<OrderProof>, Option<Bytes>), Error> {
    let (segment, offset) = record.place;
    let link = files.record::<StoredLink>(&numbered(LINKS, segment), offset.into())?;
    let Some(mut link) = link.filter(|it| it.proof.slot == record.position.slot) else {
        return Ok((None, None));
    };
    if link.proof.acks.is_empty() {
        link.proof.acks = find_acks(files, record)?.0.unwrap_or_default();
    }
    Ok((Some(link.proof), files.record(&numbered(BATCHES, segment), link.batch_offset)?))
}

/// Keeps `acks` for the block of a key, unless others are kept already, and returns those that are. Calls must take turns.
pub fn keep_acks(files: &Files, record: &Record, acks: Vec<Ack>) -> Result<Vec<Ack>, Error> {
    let (kept, end) = find_acks(files, record)?;
    if let Some(kept) = kept {
        return Ok(kept);
    }
    let mut file = Appender::open(files, numbered(ACKS, record.place.0), end)?;
    file.push(&(record.position.slot, &acks));
    file.sync();
    files.flush().map(|()| acks)
}

/// The acks that are kept for the block of a key, or else where the next record goes.
fn find_acks(files: &Files, record: &Record) -> Result<(Option<Vec<Ack>>, u64), Error> {
    let path = numbered(ACKS, record.place.0);
    let mut scan = files.scan(&path)?;
    let mut records = std::iter::from_fn(|| scan.next::<(Slot, Vec<Ack>)>()).flatten();
    let found = records.find(|(slot, _)| *slot == record.position.slot);
    Ok((found.map(|(_, acks)| acks), scan.offset()))
}

/// Makes an index of the runs that fit, and of the segments that have none. It cuts `segments` back to the first gap.
fn fill_index(
    files: &Files,
    segments: &mut VecDeque<Segment>,
    run_bytes: u64,
) -> Result<(Index, End), Error> {
    let first = segments[0].number;
    let hash =
        |number: u32| Some(segments.get(number.checked_sub(first)? as usize)?.opening.tip.hash);
    let fits = |Span { segments, before, after }: &Span| {
        let starts = segments.start < first || hash(segments.start) == Some(*before);
        starts && segments.end > first && hash(segments.end) == Some(*after)
    };
    let (mut runs, mut index, mut at) = (Index::survey(files, fits)?, Index::new(files, first), 0);
    let end = loop {
        let number = segments[at].number;
        let starts_here = |run: &mut Run| run.span.segments.start.max(first) == number;
        let mut candidates = Vec::from_iter(runs.extract_if(.., starts_here));
        candidates.sort_by_key(|run| run.span.segments.end);
        if let Some(widest) = candidates.pop() {
            at = (widest.span.segments.end - first) as usize;
            // A crash has left the inputs of a merge.
            candidates.extend(
                runs.extract_if(.., |it| it.span.segments.start < widest.span.segments.end),
            );
            candidates.iter().try_for_each(|run| files.remove(&run.path()))?;
            index.adopt(widest);
            continue;
        }
        let end = segments[at].replay(files, &mut index)?;
        if segments.get(at + 1).is_none_or(|next| next.opening.tip.hash != end.tip.hash) {
            break end;
        }
        index.close_segment(segments[at].span(end))?;
        if let Some(merge) = index.plan_merge(run_bytes) {
            index.finish_merge(merge.run(&AtomicBool::new(false)))?;
        }
        at += 1;
    };
    segments.truncate(at + 1);
    runs.iter().try_for_each(|run| files.remove(&run.path()))?;
    index.load_filters().map(|()| (index, end))
}

fn remove_others(files: &Files, segments: &VecDeque<Segment>) -> Result<(), Error> {
    let kept = segments.front().map_or(0..0, |it| it.number..it.number + segments.len() as u32);
    for folder in [LINKS, BATCHES, ACKS] {
        for number in files.numbers(folder)?.into_iter().filter(|it| !kept.contains(it)) {
            // The newest file can be the torn beginning of a segment, and older ones were being forgotten.
            if folder == LINKS && number > kept.end {
                tracing::warn!(
                    "{} follows a gap, and is read from the log again",
                    numbered(folder, number)
                );
            }
            files.remove(&numbered(folder, number))?;
        }
        files.sync_folder(folder)?;
    }
    Ok(())
}

fn millis(time: Duration) -> i64 {
    time.as_millis().try_into().unwrap_or(i64::MAX)
}

impl End {
    fn age(&self, clock: Duration) -> Duration {
        Duration::from_millis(
            millis(clock).saturating_sub(self.answered_by).try_into().unwrap_or(0),
        )
    }
}

impl StoredLink {
    fn add_to(&self, index: &mut Index, segment: u32, offset: u64) {
        self.entries(segment, offset).for_each(|(key, record)| index.insert(key, record));
    }

    fn entries(&self, segment: u32, offset: u64) -> impl Iterator<Item = Entry> {
        self.keys.iter().map(move |&KeyRecord { key, index, content }| {
            let position = Position { slot: self.proof.slot, index };
            (key, Record { position, content, place: (segment, offset as u32) })
        })
    }
}

impl Segment {
    fn read(files: &Files, number: u32) -> Result<Option<Self>, Error> {
        let (links, batches) = (numbered(LINKS, number), numbered(BATCHES, number));
        let Some(opening) = files.record(&links, 0)? else { return Ok(None) };
        let (link_bytes, batch_bytes) = (files.size(&links)?, files.size(&batches)?);
        Ok(Some(Self { number, opening, link_bytes, batch_bytes }))
    }

    fn create(
        files: &Files,
        number: u32,
        opening: End,
    ) -> Result<(Self, Appender, Appender), Error> {
        let batches = Appender::open(files, numbered(BATCHES, number), 0)?;
        let mut links = Appender::open(files, numbered(LINKS, number), 0)?;
        links.push(&opening);
        links.sync();
        files.flush()?;
        Ok((Self { number, opening, link_bytes: links.size(), batch_bytes: 0 }, links, batches))
    }

    /// Adds its keys to `index`, up to the first link that is damaged or does not follow. It then ends there.
    fn replay(&mut self, files: &Files, index: &mut Index) -> Result<End, Error> {
        let path = numbered(LINKS, self.number);
        let (mut scan, mut end) = (files.scan(&path)?, self.opening);
        scan.next::<End>();
        loop {
            self.link_bytes = scan.offset();
            let follows = |link: &StoredLink| link.proof.before == Some(end.tip.hash);
            let Some(link) = scan.next().flatten().filter(follows) else { return Ok(end) };
            link.add_to(index, self.number, self.link_bytes);
            end = link.end;
        }
    }

    fn span(&self, end: End) -> Span {
        let segments = self.number..self.number + 1;
        Span { segments, before: self.opening.tip.hash, after: end.tip.hash }
    }
}
