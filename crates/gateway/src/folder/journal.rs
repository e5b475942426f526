//! `journal/`: the pending keys and the batches that were signed, so that a start can finish them.
//!
//! Each entry says what one round of work has changed, and so is as long as that, however much is
//! pending. The entries up to any one are as good as an older backup. Their [`parity`] repairs slight
//! damage, and [`replay`](super::replay) says what more of it costs.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tidelog_chain::{Backlog, Change, Number, Pending, Predecessors, Request, Signing};
use tidelog_core::{Slot, codec};

use super::entry::{Entry, Progress, warn_of_loss};
use super::frames::{Appender, Files, numbered};
use super::label::Owner;
use super::replay::Replay;
use super::{former_journal, parity};
use crate::Error;

const FOLDER: &str = "journal";

/// A file that is no longer written to.
struct Closed {
    number: u32,
    bytes: u64,
    /// All its keys have lower numbers.
    next_number: Number,
}

pub struct Journal {
    files: Files,
    owner: Owner,
    closed: VecDeque<Closed>,
    /// Made when it is first needed, so that opening takes no room.
    open: Option<Appender>,
    open_number: u32,
    progress: Progress,
    clock: Duration,
    change_count: u64,
    /// The machine's [count of changes](Pending::change_count) at the last entry.
    seen_changes: u64,
    /// The keys that were pending at its opening, until an entry has noted which of them a start
    /// has found settled or has withdrawn.
    found: Vec<Number>,
    taken: Vec<(Bytes, Predecessors)>,
    /// Whether one of those was pending under another number.
    has_postponed: bool,
    signings: Vec<Signing>,
}

impl Journal {
    /// Some keys of the backlog may have been settled since its last entry.
    pub fn open(files: &Files, owner: Owner) -> Result<(Self, Backlog), Error> {
        let (mut replay, mut closed) = (Replay::default(), VecDeque::new());
        for number in files.numbers(FOLDER)? {
            let path = numbered(FOLDER, number);
            files.make_durable(&path)?;
            if read(files, &path, owner, &mut replay)?
                || former_journal::read(files, &path, owner, &mut replay)?
            {
                let (bytes, next_number) = (files.size(&path)?, replay.progress.next_number);
                closed.push_back(Closed { number, bytes, next_number });
            } else {
                files.remove(&path)?;
            }
        }
        // A power cut can bring settled files back. The newest one shows that they are settled.
        while closed.len() > 1
            && let Some(settled) =
                closed.pop_front_if(|it| it.next_number <= replay.progress.first_pending)
        {
            files.remove(&numbered(FOLDER, settled.number))?;
        }
        let journal = Self {
            files: files.clone(),
            owner,
            open: None,
            open_number: closed.back().map_or(0, |last| last.number.saturating_add(1)),
            closed,
            progress: replay.progress,
            clock: replay.clock,
            change_count: replay.change_count,
            seen_changes: 0,
            found: replay.pending_numbers(),
            taken: Vec::new(),
            has_postponed: false,
            signings: Vec::new(),
        };
        Ok((journal, replay.into_backlog()))
    }

    /// The folder's clock at the last entry.
    pub fn clock(&self) -> Duration {
        self.clock
    }

    pub fn bytes(&self) -> u64 {
        self.closed.iter().map(|it| it.bytes).chain(self.open.as_ref().map(Appender::size)).sum()
    }

    /// The bytes that stay until pending keys are settled.
    pub fn pinned_bytes(&self) -> u64 {
        if self.progress.first_pending < self.progress.next_number { self.bytes() } else { 0 }
    }

    pub fn take(&mut self, request: &Request, predecessors: Predecessors) {
        self.taken.push((request.envelope().bytes().clone(), predecessors));
    }

    /// Takes a key again, which has had an earlier number.
    pub fn take_again(&mut self, request: &Request, predecessors: Predecessors) {
        self.has_postponed = true;
        self.take(request, predecessors);
    }

    /// Whether a key has been taken again since the last entry.
    pub fn has_postponed(&self) -> bool {
        self.has_postponed
    }

    pub fn sign(&mut self, signing: Signing) {
        self.signings.push(signing);
    }

    /// Whether a batch has been signed since the last entry.
    pub fn has_signed(&self) -> bool {
        !self.signings.is_empty()
    }

    /// Whether anything has happened since the last entry. The history, if there is one, has shown
    /// the `pending` keys to be absent before that slot.
    pub fn lags(&self, pending: &Pending, absent_before: Option<Slot>) -> bool {
        self.has_signed()
            || self.progress_of(pending, absent_before) != self.progress
            || self.changes_of(pending).next().is_some()
    }

    fn progress_of(&self, pending: &Pending, absent_before: Option<Slot>) -> Progress {
        Progress {
            first_pending: pending.first_number(),
            next_number: pending.next_number(),
            absent_before: absent_before.unwrap_or(self.progress.absent_before),
        }
    }

    fn changes_of(&self, pending: &Pending) -> impl Iterator<Item = Change> {
        let is_gone = |it: &Number| *it >= pending.first_number() && pending.get(*it).is_none();
        let gone = self.found.iter().copied().filter(is_gone).map(Change::Removed);
        gone.chain(pending.changes_since(self.seen_changes))
    }

    /// Notes that it needs no entry for the `pending` keys as they are.
    pub fn catch_up(&mut self, pending: &Pending) {
        (self.found, self.seen_changes) = (Vec::new(), pending.change_count());
    }

    /// Writes an entry. A file ends once it has `file_bytes`, and is deleted once its keys are settled.
    pub fn write(
        &mut self,
        clock: Duration,
        pending: &Pending,
        absent_before: Option<Slot>,
        file_bytes: u64,
    ) {
        if self.open.as_ref().is_some_and(|it| it.size() >= file_bytes) {
            self.sync();
            let bytes = self.open.take().map_or(0, |it| it.size());
            let (number, next_number) = (self.open_number, self.progress.next_number);
            self.closed.push_back(Closed { number, bytes, next_number });
            self.open_number += 1;
        }
        let changes = self.changes_of(pending).collect();
        let entry = Entry {
            owner: self.owner,
            clock,
            progress: self.progress_of(pending, absent_before),
            taken: std::mem::take(&mut self.taken),
            taken_by: pending.taken_by(),
            changes_before: self.change_count,
            changes,
            signings: std::mem::take(&mut self.signings),
        };
        let create = || Appender::create(&self.files, numbered(FOLDER, self.open_number));
        let open = self.open.get_or_insert_with(create);
        open.push_with(|path, offset| parity::encode(path, offset, &entry));
        // A power cut can tear any unsynced entry and leave later ones whole. If this one changes
        // earlier keys, that would cost them although they were synced.
        if std::mem::take(&mut self.has_postponed) || !entry.changes.is_empty() {
            open.sync();
        }
        (self.progress, self.clock) = (entry.progress, clock);
        self.change_count += entry.changes.len() as u64;
        let first_pending = self.progress.first_pending;
        // A key is changed and signed after it is taken, so those files are kept as long as its own.
        while let Some(settled) = self.closed.pop_front_if(|it| it.next_number <= first_pending) {
            open.sync();
            self.files.remove_later(&numbered(FOLDER, settled.number), settled.bytes);
        }
    }

    pub fn sync(&mut self) {
        self.open.iter_mut().for_each(Appender::sync);
    }
}

/// Adds the entries of the file at `path` to `replay`, and says whether it has any.
fn read(files: &Files, path: &str, owner: Owner, replay: &mut Replay) -> Result<bool, Error> {
    let bytes = files.read(path, 0, files.size(path)? as usize)?;
    let (mut has_entry, mut has_bad_entry) = (false, false);
    for body in parity::bodies(path, &bytes) {
        let Some(entry) = body.as_ref().and_then(|it| codec::decode::<Entry>(it).ok()) else {
            has_bad_entry = true;
            continue;
        };
        if std::mem::take(&mut has_bad_entry) {
            warn_of_loss(path);
        }
        if let Some(Cow::Owned(_)) = body {
            tracing::warn!("{path} is damaged, and its parity has made up for that");
        }
        owner.check(entry.owner)?;
        replay.apply(entry);
        has_entry = true;
    }
    Ok(has_entry)
}
