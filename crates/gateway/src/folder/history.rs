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
use tidelog_chain::{KeyRecord, Link, Reach, Tip, Trust, states_retention};
use tidelog_core::{Ack, KeyNumber, OrderProof, Position, Slot};

use super::ages::{Ages, Time, duration, millis};
use super::former_acks::{Acks, FormerAcks};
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

/// A history that has begun.
pub struct History {
    files: Files,
    owner: Owner,
    /// Oldest first. The last is open.
    segments: VecDeque<Segment>,
    links: Appender,
    batches: Appender,
    end: End,
    ages: Ages,
    /// The clock when the label was last read or written.
    labelled_at: Time,
    /// Whether it has been written since the opening, and so says whose times the new links believe.
    is_labelled: bool,
    /// By how much its clock is behind the times that it is told.
    lag: Duration,
    /// Whether it has dated its keys without signed times that are believed now.
    has_outdated_doubts: bool,
    pub index: Index,
}

impl History {
    /// Opens the history, if the folder has one. Otherwise it deletes what there is. It is told no time before
    /// `now`. Runs that must be made again are merged up to `run_bytes`.
    pub fn open(
        files: &Files,
        owner: Owner,
        trust: Trust,
        now: Duration,
        run_bytes: u64,
    ) -> Result<Option<Self>, Error> {
        // A segment is begun only once the one before it is synced.
        if let Some(&newest) = files.numbers(LINKS)?.last() {
            [LINKS, BATCHES].iter().try_for_each(|it| files.make_durable(&numbered(it, newest)))?;
        }
        let Some(((first, hash), ages)) = label::read(files, owner)? else {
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
        let (index, mut end) = fill_index(files, &mut segments, run_bytes)?;
        remove_others(files, &segments)?;
        let mut ages = ages.map_or_else(|| infer_ages(files, &segments, end), Ok)?;
        ages.truncate(segments.len());
        ages.clock = ages.clock.max(end.answered_by);
        let open = segments.back().expect("it is not empty");
        let stated = end.tip.term.filter(|it| states_retention(*it));
        end.tip.is_own |= ages.tip.is_own && ages.tip.term == stated;
        // A gateway of 0.3.0 adds links, and leaves the label as it is.
        open.hear(files, &mut ages)?;
        ages.tip = end.tip;
        let has_outdated_doubts = ages.set_trust(trust);
        let links = Appender::open(files, numbered(LINKS, open.number), open.link_bytes)?;
        let batches = Appender::open(files, numbered(BATCHES, open.number), open.batch_bytes)?;
        let (files, labelled_at, lag) =
            (files.clone(), ages.clock, now.saturating_sub(duration(ages.clock)));
        Ok(Some(Self {
            files,
            owner,
            segments,
            links,
            batches,
            end,
            ages,
            labelled_at,
            is_labelled: false,
            lag,
            has_outdated_doubts,
            index,
        }))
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
        trust: Trust,
        now: Duration,
        tip: Tip,
    ) -> Result<Self, Error> {
        // This time names the first segment, so it differs from that of every other history.
        let end = End { tip, answered_by: Time::MIN + Time::from(rand::random::<u32>()) };
        let (segment, links, batches) = Segment::create(files, 0, end)?;
        let (segments, index) = ([segment].into(), Index::new(files, 0));
        let mut ages = Ages::new(millis(now), trust, tip);
        ages.push(end.answered_by);
        let (files, labelled_at, lag) = (files.clone(), ages.clock, Duration::ZERO);
        let mut history = Self {
            files,
            owner,
            segments,
            links,
            batches,
            end,
            ages,
            labelled_at,
            is_labelled: false,
            lag,
            has_outdated_doubts: false,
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
        let (first_slot, age) = (self.segments[0].opening.tip.next_slot, self.age_before(0, now));
        let (slots, key_bytes) = (self.end.tip.next_slot.0, self.bytes() - self.batch_bytes());
        let is_cramped = key_bytes as f64 / room as f64 > 1.0 - first_slot.0 as f64 / slots as f64;
        Reach { first_slot, age, promised: self.ages.promised.on_clock(self.lag), is_cramped }
    }

    /// Whether it would wait for keys to age that a new reading shows to be old. That is so if a spare has read it
    /// all and forgotten nothing, or if its keys take much of the `budget`.
    pub fn is_worth_dating_anew(&self, budget: u64) -> bool {
        let is_as_read = self.segments[0].number == 0 && self.ages.has_always_doubted();
        self.has_outdated_doubts && (is_as_read || self.bytes() - self.batch_bytes() > budget / 2)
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

    fn age_before(&self, place: usize, now: Duration) -> Option<Duration> {
        self.ages.before(place, self.time(now))
    }

    fn write_label(&mut self) {
        let beginning = (self.segments[0].number, self.segments[0].opening.tip.hash);
        label::write(&self.files, self.owner, Some((beginning, &self.ages)));
        (self.labelled_at, self.is_labelled) = (self.ages.clock, true);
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
        now: Duration,
        link: Link,
        segment_bytes: u64,
    ) -> Result<Vec<Entry>, Error> {
        self.close_if_full(now, segment_bytes)?;
        let Link { proof, batch, keys, age, tip } = link;
        let writer = |tip: Tip| tip.term.filter(|_| tip.is_own);
        let before = (self.ages.promised, writer(self.ages.tip));
        self.ages.extend(&proof, tip);
        let is_news = before != (self.ages.promised, writer(tip));
        let answered_by = self.ages.clock.saturating_sub(millis(age)).max(self.end.answered_by);
        self.end = End { tip, answered_by };
        if is_news | self.ages.date(answered_by) | !self.is_labelled {
            self.write_label();
        }
        let batch_offset = if keys.is_empty() { 0 } else { self.batches.push(batch.bytes()) };
        // After a rollback, 0.3.0 would go on in a term that it finds to be its own, and so seem to state a retention.
        // Only the label, where 0.3.0 does not look, says that such a term is this folder's.
        let is_own = tip.is_own && !tip.term.is_some_and(states_retention);
        let end = End { tip: Tip { is_own, ..tip }, answered_by };
        let stored = StoredLink { proof, keys, batch_offset, end };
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
        self.files.flush()?;
        let open = self.segments.back().expect("one is open");
        self.index.close_segment(open.span(self.end))?;
        let (segment, links, batches) = Segment::create(&self.files, open.number + 1, self.end)?;
        (self.links, self.batches) = (links, batches);
        self.segments.push_back(segment);
        self.ages.push(self.end.answered_by);
        self.ages.date(self.end.answered_by);
        self.write_label();
        Ok(())
    }

    /// How long ago the keys of the oldest closed segment had all been answered.
    pub fn oldest_age(&self, now: Duration) -> Option<Duration> {
        self.age_before(1, now)
    }

    /// Whether the oldest closed segment has no key from `slot` on.
    pub fn oldest_ends_by(&self, slot: Slot) -> bool {
        self.segments.get(1).is_some_and(|next| next.opening.tip.next_slot <= slot)
    }

    /// Deletes the oldest closed segment's batches that are still there, if that is at least `least_age` old.
    pub fn drop_batches(&mut self, now: Duration, least_age: Duration) -> Result<bool, Error> {
        let at = self.segments.iter().position(|it| it.batch_bytes > 0);
        let is_old = |at: &usize| self.age_before(at + 1, now).is_some_and(|age| age >= least_age);
        let Some(at) = at.filter(is_old) else { return Ok(false) };
        self.files.remove(&numbered(BATCHES, self.segments[at].number))?;
        self.segments[at].batch_bytes = 0;
        Ok(true)
    }

    /// Forgets the keys of the oldest segment, unless it is open.
    pub fn forget_oldest(&mut self, now: Duration) -> Result<(), Error> {
        let Some(&Segment { number, .. }) = self.segments.get(1) else { return Ok(()) };
        self.segments.pop_front();
        self.ages.pop_oldest();
        self.ages.clock = self.time(now);
        self.write_label();
        self.files.flush()?;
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

/// The ages of a history whose label has none. Its gateway believed every time that is signed in it.
fn infer_ages(files: &Files, segments: &VecDeque<Segment>, end: End) -> Result<Ages, Error> {
    let bounds = Vec::from_iter(segments.iter().map(|it| it.opening).chain([end]));
    let first = match segments[0].number {
        0 => segments[0].links(files)?.first().map(|it| it.end),
        _ => Some(bounds[0]),
    };
    let key = first.and_then(|it| it.tip.term).map_or(KeyNumber(0), |it| it.key);
    let (trust, beginning) = (Trust { key, stolen_since: Slot(0) }, bounds[0].tip);
    let now = end.answered_by.max(0);
    let mut ages = Ages::new(now, trust, beginning);
    let writer = |at: usize| bounds.get(at).map(|it| (it.tip.term, it.tip.is_own));
    for (at, segment) in segments.iter().enumerate() {
        // The middle of one writer's term says nothing that its ends do not.
        if at == 0 || writer(at - 1) != writer(at + 2) {
            segment.hear(files, &mut ages)?;
        }
    }
    // A writer that goes on in its term has dated its link by its own clock.
    let is_live = |pair: &&[End]| {
        pair[0].tip.is_own && pair[1].tip.is_own && pair[0].tip.term == pair[1].tip.term
    };
    for (at, opening) in bounds[..segments.len()].iter().enumerate() {
        ages.clock = bounds[at..].windows(2).find(is_live).map_or(now, |it| it[0].answered_by);
        ages.push(opening.answered_by);
        if let Some(end) = if at == 0 { first } else { Some(*opening) } {
            ages.date(end.answered_by);
        }
    }
    ages.clock = now;
    Ok(ages)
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
            end.tip.height = link.proof.header.payer().and_then(|it| Some(it.part.context?.height));
        }
    }

    fn links(&self, files: &Files) -> Result<Vec<StoredLink>, Error> {
        let path = numbered(LINKS, self.number);
        let mut scan = files.scan(&path)?;
        scan.next::<End>();
        let next = || (scan.offset() < self.link_bytes).then(|| scan.next())?;
        Ok(std::iter::from_fn(next).flatten().collect())
    }

    /// Tells `ages` of its links that lie behind their tip.
    fn hear(&self, files: &Files, ages: &mut Ages) -> Result<(), Error> {
        for StoredLink { proof, end, .. } in self.links(files)? {
            if proof.slot >= ages.tip.next_slot {
                ages.extend(&proof, end.tip);
            }
        }
        Ok(())
    }

    fn span(&self, end: End) -> Span {
        let segments = self.number..self.number + 1;
        Span { segments, before: self.opening.tip.hash, after: end.tip.hash }
    }
}
