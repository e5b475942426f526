//! `links/` and `batches/`: the chain from some batch on, with no gap (rule X12).
//!
//! Both are cut into *segments* with the same numbers. A segment of `links/` opens with the tip before it,
//! and then has each batch's order proof, its keys and the tip after it, in one record. So the keys and the
//! chain hash that covers them are stored together or not at all. At a gap the history is cut back, and the
//! rest is read from the log again. A batch's bytes are needed only for receipts, and may be missing.
//!
//! The proof of another gateway's old batch comes without acks. Those are fetched for its first receipt, and
//! kept in the same segment of `acks/`, so that later receipts are the same.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidelog_chain::{Age, Horizon, KeyRecord, Link, Preceding, Reach, Stated, Tip};
use tidelog_core::{Ack, OrderProof, PayerHeader, Position, Slot};

use super::ages::{Ages, Date, Signed, Time, duration, millis};
use super::former_acks::{Acks, FormerAcks};
use super::former_ages;
use super::frames::{Appender, Files, numbered};
use super::index::Index;
use super::label::{self, Label, Owner};
use super::repeats::LINKS;
use super::run::{Entry, Head, Record, Span};
use crate::Error;

const BATCHES: &str = "batches";
const ACKS: &str = "acks";
/// A segment ends with the batch that takes it to this many keys, since those are in memory.
const SEGMENT_KEYS: usize = 250_000;
/// The offset of a batch that was never stored, which lies beyond the end of any segment.
const NO_BATCH: u64 = 1 << 40;
/// How often the clock is written down while no link does that.
const CLOCK_STEP: Time = 10_000;

/// The end of the history at some point.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct End {
    tip: Tip,
    /// All keys so far had been answered by then.
    answered_by: Time,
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

/// What the links of a segment come to.
struct Replayed {
    end: End,
    signed: Signed,
    /// The proof of the last one.
    last: Option<OrderProof>,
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
    /// That of its last batch.
    date: Option<Date>,
    ages: Ages,
    /// The clock when the label was last read or written.
    labelled_at: Time,
    /// By how much its clock is behind the times that it is told.
    lag: Duration,
    pub index: Index,
}

impl History {
    /// Opens the history, if the folder has one. Otherwise it deletes what there is. It is told no time before
    /// `now`. Runs that must be made again are merged up to `run_bytes`.
    ///
    /// A link and its batch are synced side by side, so a power cut can leave the link alone. Nobody
    /// has been told of it then, and the journal has its batch as `unsettled`. It is cut off, so that
    /// the batch is stored after all.
    pub fn open(
        files: &Files,
        owner: Owner,
        stated: &Stated,
        now: Duration,
        run_bytes: u64,
        unsettled: &[PayerHeader],
    ) -> Result<Option<Self>, Error> {
        // A segment is begun only once the one before it is synced.
        if let Some(&newest) = files.numbers(LINKS)?.last() {
            [LINKS, BATCHES].iter().try_for_each(|it| files.make_durable(&numbered(it, newest)))?;
        }
        let Some(Label { beginning: (first, hash), ages, is_outdated }) =
            label::read(files, owner)?
        else {
            return Self::delete(files, owner).map(|()| None);
        };
        let mut segments: VecDeque<_> = (first..)
            .map_while(|it| Segment::read(files, it).transpose())
            .collect::<Result<_, _>>()?;
        if let Some(ages) = &ages {
            let pairs = segments.iter().zip(ages.names());
            segments
                .truncate(pairs.take_while(|(it, name)| it.opening.answered_by == *name).count());
        }
        if segments.front().is_none_or(|it| it.opening.tip.hash != hash) {
            return Self::delete(files, owner).map(|()| None);
        }
        let (index, Replayed { end, signed, last }) =
            fill_index(files, stated, &mut segments, run_bytes, unsettled)?;
        remove_others(files, &segments)?;
        let mut ages = ages.map_or_else(|| infer_ages(files, &segments, end), Ok)?;
        ages.truncate(segments.len(), signed);
        ages.clock = ages.clock.max(end.answered_by);
        let open = segments.back().expect("it is not empty");
        let date =
            |it: OrderProof| Date::of(&it, Age::of(&it.block, Duration::ZERO), end.answered_by);
        let date = last.map(date).or(ages.newest_date());
        let links = Appender::open(files, numbered(LINKS, open.number), open.link_bytes)?;
        let batches = Appender::open(files, numbered(BATCHES, open.number), open.batch_bytes)?;
        let (files, labelled_at, lag) =
            (files.clone(), ages.clock, now.saturating_sub(duration(ages.clock)));
        let mut history = Self {
            files,
            owner,
            segments,
            links,
            batches,
            end,
            date,
            ages,
            labelled_at,
            lag,
            index,
        };
        if is_outdated {
            history.write_label();
            history.files.flush()?;
        }
        Ok(Some(history))
    }

    /// Deletes it, but for its acks. The newest segment goes first, so that this needs little room, and a crash only
    /// cuts the history back.
    pub fn discard(self, former: &mut FormerAcks) -> Result<(), Error> {
        let Self { files, owner, segments, .. } = self;
        files.flush()?;
        for Segment { number, .. } in segments.into_iter().rev() {
            let paths = [LINKS, ACKS, BATCHES].map(|folder| numbered(folder, number));
            let (mut links, mut fetched) = (files.scan(&paths[0])?, files.scan(&paths[1])?);
            let mut fetched: BTreeMap<Slot, Vec<Ack>> =
                std::iter::from_fn(|| fetched.next()).flatten().collect();
            links.next::<End>();
            let (mut acks, mut last) = (Acks::new(), None);
            for StoredLink { proof, .. } in std::iter::from_fn(|| links.next()).flatten() {
                let kept = fetched.remove(&proof.slot).unwrap_or(proof.acks);
                if !kept.is_empty() {
                    acks.insert((proof.slot, proof.block.hash()), kept);
                    last = Some(proof.slot);
                }
            }
            last.map_or(Ok(()), |last| former.keep(last, acks))?;
            paths.iter().try_for_each(|path| files.remove(path))?;
        }
        Self::delete(&files, owner)
    }

    /// Leaves the folder without a history.
    fn delete(files: &Files, owner: Owner) -> Result<(), Error> {
        label::write(files, owner, None);
        files.flush()?;
        Index::survey(files, |_| false)?;
        remove_others(files, &VecDeque::new())
    }

    /// Begins the history of a folder that has none.
    pub fn begin(
        files: &Files,
        owner: Owner,
        stated: &Stated,
        now: Duration,
        tip: Tip,
    ) -> Result<Self, Error> {
        // This time names the first segment, so it differs from that of every other history.
        let end = End { tip, answered_by: Time::MIN + Time::from(rand::random::<u32>()) };
        let (segment, links, batches) = Segment::create(files, 0, end);
        let (segments, index) = ([segment].into(), Index::new(files, 0, stated));
        let has_expired = Reach::beginning_at(tip.next_slot).preceding == Preceding::Expired;
        let mut ages = Ages::new(millis(now), has_expired);
        ages.push(end.answered_by, None);
        let (files, date, labelled_at, lag) = (files.clone(), None, ages.clock, Duration::ZERO);
        let mut history = Self {
            files,
            owner,
            segments,
            links,
            batches,
            end,
            date,
            ages,
            labelled_at,
            lag,
            index,
        };
        history.write_label();
        history.files.flush().map(|()| history)
    }

    pub fn tip(&self) -> Tip {
        self.end.tip
    }

    /// How far back it reaches, in a folder that has `room` for keys.
    pub fn reach(&self, now: Duration, room: u64) -> Reach {
        let first_slot = self.segments[0].opening.tip.next_slot;
        let (slots, key_bytes) = (self.end.tip.next_slot.0, self.bytes() - self.batch_bytes());
        let is_cramped = key_bytes as f64 / room as f64 > 1.0 - first_slot.0 as f64 / slots as f64;
        Reach { first_slot, preceding: self.ages.preceding(self.time(now)), is_cramped }
    }

    /// When it learned of its last batch that is no takeover, or else of its first.
    pub fn answered_at(&self) -> Option<Duration> {
        self.end.tip.term.map(|_| duration(self.end.answered_by) + self.lag)
    }

    /// A time that the folder's clock has reached.
    pub fn clock(&self) -> Duration {
        duration(self.ages.clock) + self.lag
    }

    /// Sets the clock, and now and then queues a write of it.
    pub fn tick(&mut self, now: Duration) {
        self.ages.clock = self.time(now);
        let stored = self.labelled_at.max(self.end.answered_by);
        if self.ages.clock >= stored.saturating_add(CLOCK_STEP) {
            self.write_label();
        }
    }

    fn time(&self, now: Duration) -> Time {
        millis(now.saturating_sub(self.lag))
    }

    /// Whether it may lack all that precedes the segment at this `place`.
    pub fn may_begin_at(&self, place: usize, now: Duration, horizon: &Horizon) -> bool {
        let known = self.segments.get(place).zip(self.ages.before(place, self.time(now)));
        known.is_some_and(|(segment, age)| horizon.may_lack(segment.opening.tip.next_slot, age))
    }

    /// Notes it once the keys that precede it have expired, so that a start needs no proof of that.
    pub fn note_expiry(&mut self, now: Duration, horizon: &Horizon) {
        if !self.ages.has_expired && self.may_begin_at(0, now, horizon) {
            self.ages.has_expired = true;
            self.write_label();
        }
    }

    fn write_label(&mut self) {
        let beginning = (self.segments[0].number, self.segments[0].opening.tip.hash);
        label::write(&self.files, self.owner, Some((beginning, &self.ages)));
        self.labelled_at = self.ages.clock;
    }

    pub fn bytes(&self) -> u64 {
        self.index.bytes()
            + self.segments.iter().map(|it| it.link_bytes + it.batch_bytes).sum::<u64>()
    }

    /// The part of that for keys from before protocol 5, but for their batches.
    pub fn earlier_bytes(&self) -> u64 {
        let count = self.ages.earlier_segments();
        let links = self.segments.range(..count).map(|it| it.link_bytes).sum::<u64>();
        links + self.index.bytes_before(self.segments[count].number)
    }

    pub fn batch_bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.batch_bytes).sum()
    }

    /// Adds the next batch. A segment ends once it has `segment_bytes`.
    pub fn push(
        &mut self,
        now: Duration,
        link: Link,
        segment_bytes: u64,
    ) -> Result<Vec<Entry>, Error> {
        self.close_if_full(now, segment_bytes)?;
        let is_takeover = link.is_takeover();
        let Link { proof, batch, keys, age, tip } = link;
        let date = *self.date.insert(Date::of(&proof, age, self.ages.clock));
        // The time before a takeover is signed into the next batch, also after a restart.
        if !is_takeover || self.end.tip.term.is_none() {
            self.end.answered_by = self.end.answered_by.max(date.answered_by);
        }
        self.end.tip = tip;
        if self.ages.extend(&proof, date) {
            self.write_label();
        }
        let is_kept = !keys.is_empty() && !batch.bytes().is_empty();
        let batch_offset = if is_kept { self.batches.push_bytes(batch.bytes()) } else { NO_BATCH };
        let stored = StoredLink { proof, keys, batch_offset, end: self.end };
        let offset = self.links.push(&stored);
        let open = self.segments.back_mut().expect("one is open");
        (open.link_bytes, open.batch_bytes) = (self.links.size(), self.batches.size());
        stored.add_to(&mut self.index, open.number, offset)?;
        Ok(stored.entries(open.number, offset).collect())
    }

    pub fn sync(&mut self) {
        Appender::sync_together([&mut self.links, &mut self.batches]);
    }

    /// Begins another segment if the open one has `segment_bytes`, and says whether it has.
    pub fn close_if_full(&mut self, now: Duration, segment_bytes: u64) -> Result<bool, Error> {
        self.ages.clock = self.time(now);
        let is_full = self.links.size() + self.batches.size() >= segment_bytes
            || self.index.open_keys() >= SEGMENT_KEYS;
        if is_full {
            self.roll()?;
        }
        Ok(is_full)
    }

    fn roll(&mut self) -> Result<(), Error> {
        self.sync();
        let open = self.segments.back().expect("one is open");
        self.index.close_segment(open.span(self.end))?;
        let (segment, links, batches) = Segment::create(&self.files, open.number + 1, self.end);
        (self.links, self.batches) = (links, batches);
        self.segments.push_back(segment);
        self.ages.push(self.end.answered_by, self.date);
        self.write_label();
        Ok(())
    }

    /// The running time since the keys of the oldest closed segment had all been answered.
    pub fn oldest_age(&self, now: Duration) -> Option<Duration> {
        self.ages.before(1, self.time(now)).map(|it| it.running)
    }

    /// Deletes the batches of the oldest closed segment that still has them. With a `horizon`, it
    /// does so only if that segment's keys have expired.
    pub fn drop_batches(&mut self, now: Duration, horizon: Option<&Horizon>) -> bool {
        let at = self.segments.iter().position(|it| it.batch_bytes > 0);
        let may_go = |at: &usize| {
            at + 1 < self.segments.len()
                && horizon.is_none_or(|it| self.may_begin_at(at + 1, now, it))
        };
        let Some(at) = at.filter(may_go) else { return false };
        let Segment { number, batch_bytes, .. } = &mut self.segments[at];
        self.files.remove_later(&numbered(BATCHES, *number), std::mem::take(batch_bytes));
        true
    }

    /// Forgets the keys of the oldest segment, unless it is open.
    pub fn forget_oldest(&mut self, now: Duration) {
        let Some(&Segment { number, .. }) = self.segments.get(1) else { return };
        let Segment { link_bytes, batch_bytes, .. } = self.segments[0];
        self.segments.pop_front();
        self.ages.pop_oldest();
        self.ages.clock = self.time(now);
        self.write_label();
        self.index.forget_before(number);
        for (folder, bytes) in [(LINKS, link_bytes), (BATCHES, batch_bytes), (ACKS, 0)] {
            self.files.remove_later(&numbered(folder, number - 1), bytes);
        }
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

/// Deletes the oldest batches until the disk's room is this `part` of what they all took. An open
/// folder does the same, but opening and the first round may have to write before that.
pub fn make_room_to_open(files: &Files, part: u64) -> Result<(), Error> {
    let mut paths =
        Vec::from_iter(files.numbers(BATCHES)?.into_iter().map(|it| numbered(BATCHES, it)));
    let wanted = paths.iter().map(|it| files.size(it)).sum::<Result<u64, _>>()? / part;
    // That of the open segment is written on.
    paths.pop();
    for path in paths {
        if files.room()? >= wanted {
            break;
        }
        files.remove(&path)?;
    }
    Ok(())
}

/// What `acks/` takes. Other threads write there.
pub fn ack_bytes(files: &Files) -> Result<u64, Error> {
    files.numbers(ACKS)?.into_iter().map(|it| files.size(&numbered(ACKS, it))).sum()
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
/// It also returns what the last segment comes to.
fn fill_index(
    files: &Files,
    stated: &Stated,
    segments: &mut VecDeque<Segment>,
    run_bytes: u64,
    unsettled: &[PayerHeader],
) -> Result<(Index, Replayed), Error> {
    let first = segments[0].number;
    let hash =
        |number: u32| Some(segments.get(number.checked_sub(first)? as usize)?.opening.tip.hash);
    let fits = |Span { segments, before, after }: &Span| {
        let starts = segments.start < first || hash(segments.start) == Some(*before);
        starts && segments.end > first && hash(segments.end) == Some(*after)
    };
    let (mut runs, mut index, mut at) =
        (Index::survey(files, fits)?, Index::new(files, first, stated), 0);
    let last = loop {
        let number = segments[at].number;
        let starts_here = |run: &mut Head| run.span.segments.start.max(first) == number;
        let mut candidates = Vec::from_iter(runs.extract_if(.., starts_here));
        candidates.sort_by_key(|run| run.span.segments.end);
        if let Some(widest) = candidates.pop() {
            at = (widest.span.segments.end - first) as usize;
            // A crash has left the inputs of a merge.
            candidates.extend(
                runs.extract_if(.., |it| it.span.segments.start < widest.span.segments.end),
            );
            candidates.iter().try_for_each(|run| files.remove(&run.path()))?;
            index.adopt(widest)?;
            continue;
        }
        let unsettled = if at + 1 == segments.len() { unsettled } else { &[] };
        let replayed @ Replayed { end, .. } = segments[at].replay(files, &mut index, unsettled)?;
        if segments.get(at + 1).is_none_or(|next| next.opening.tip.hash != end.tip.hash) {
            break replayed;
        }
        index.close_segment(segments[at].span(end))?;
        while let Some(merge) = index.plan_merge(run_bytes) {
            index.finish_merge(merge.run(&AtomicBool::new(false)))?;
        }
        at += 1;
    };
    segments.truncate(at + 1);
    runs.iter().try_for_each(|run| files.remove(&run.path()))?;
    Ok((index, last))
}

fn remove_others(files: &Files, segments: &VecDeque<Segment>) -> Result<(), Error> {
    let kept = segments.front().map_or(0..0, |it| it.number..it.number + segments.len() as u32);
    for folder in [LINKS, BATCHES, ACKS] {
        for number in files.numbers(folder)?.into_iter().filter(|it| !kept.contains(it)) {
            // The newest file can be the torn beginning of a segment, and older ones were being forgotten.
            if folder == LINKS && !kept.is_empty() && number > kept.end {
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

/// The ages of a history whose label has none.
fn infer_ages(files: &Files, segments: &VecDeque<Segment>, end: End) -> Result<Ages, Error> {
    let first = match segments[0].number {
        0 => segments[0].first_link(files)?.map(|it| it.end),
        _ => Some(segments[0].opening),
    };
    let openings = segments.iter().map(|it| it.opening.answered_by);
    Ok(former_ages::infer(openings, end.answered_by, first.map(|it| it.answered_by)))
}

impl StoredLink {
    fn add_to(&self, index: &mut Index, segment: u32, offset: u64) -> Result<(), Error> {
        index.repeats.follow(&self.proof);
        self.entries(segment, offset).try_for_each(|(key, record)| index.insert(key, record))
    }

    fn entries(&self, segment: u32, offset: u64) -> impl Iterator<Item = Entry> {
        self.keys.iter().map(move |&KeyRecord { key, index, verdict }| {
            let position = Position { slot: self.proof.slot, index };
            (key, Record { position, verdict, place: (segment, offset as u32) })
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

    fn create(files: &Files, number: u32, opening: End) -> (Self, Appender, Appender) {
        let batches = Appender::create(files, numbered(BATCHES, number));
        let mut links = Appender::create(files, numbered(LINKS, number));
        links.push(&opening);
        links.sync();
        (Self { number, opening, link_bytes: links.size(), batch_bytes: 0 }, links, batches)
    }

    /// Adds its keys to `index`, up to the first link that is damaged or does not follow. It then ends there.
    fn replay(
        &mut self,
        files: &Files,
        index: &mut Index,
        unsettled: &[PayerHeader],
    ) -> Result<Replayed, Error> {
        let path = numbered(LINKS, self.number);
        let mut scan = files.scan(&path)?;
        let mut replayed = Replayed { end: self.opening, signed: Signed::default(), last: None };
        scan.next::<End>();
        index.repeats.skip();
        loop {
            self.link_bytes = scan.offset();
            let follows = |link: &StoredLink| link.proof.before == Some(replayed.end.tip.hash);
            let Some(link) = scan.next().flatten().filter(follows) else { return Ok(replayed) };
            if link.proof.header.payer().is_some_and(|it| unsettled.contains(&it))
                && !link.keys.is_empty()
                && files
                    .record::<Bytes>(&numbered(BATCHES, self.number), link.batch_offset)?
                    .is_none()
            {
                return Ok(replayed);
            }
            link.add_to(index, self.number, self.link_bytes)?;
            let context = link.proof.header.payer().and_then(|it| it.part.context);
            replayed.end = link.end;
            replayed.end.tip.height = context.map(|it| it.height);
            replayed.signed.add(&link.proof);
            replayed.last = Some(link.proof);
        }
    }

    fn first_link(&self, files: &Files) -> Result<Option<StoredLink>, Error> {
        let path = numbered(LINKS, self.number);
        let mut scan = files.scan(&path)?;
        scan.next::<End>();
        Ok((scan.offset() < self.link_bytes).then(|| scan.next()).flatten().flatten())
    }

    fn span(&self, end: End) -> Span {
        let segments = self.number..self.number + 1;
        Span { segments, before: self.opening.tip.hash, after: end.tip.hash }
    }
}
