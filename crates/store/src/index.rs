//! A table whose old pieces move to the archive (rule S11).
//!
//! - A row on the disk comes before the archive's, so writing one never waits for the archive. Its
//!   piece is united with the archive's when it leaves again.
//! - A piece leaves only when none of its rows names a frame on the disk. So whoever wants such a
//!   frame need not ask the archive, and no piece of an earlier disk names a place on this one.
//! - The list of losses says below which number rows may have left, before any does.
//! - A piece has a tag of the archive key. One that is lost or forged is a run of damaged rows.

use std::{num::NonZeroUsize, ops::Range, sync::Arc};

use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tidelog_core::{Digest, Slot, codec};

use crate::{
    ArchiveKey, Result, Settings,
    archive::{name::Section, packs::Packs, upload::Upload},
    disk::Files,
    format::{Origin, PIECE_ROWS, Table},
    losses::Losses,
    reserve::Reserve,
};

/// Enough for a search by halves, or for a path through the tree.
const CACHED_PIECES: NonZeroUsize = NonZeroUsize::new(24).unwrap();

/// The tables that there are. Their pieces take turns in the numbers of one section.
#[derive(Clone, Copy)]
pub(crate) enum Kind {
    Blocks,
    Slots,
    Tree,
}

impl Kind {
    const COUNT: u64 = 3;

    /// The table whose piece has this `place` in the archive, and the rows of that piece, counted
    /// from the table's first. For the tree they are the leaves that complete its nodes.
    pub fn rows_at(place: u64) -> (Self, Range<u64>) {
        let kind = [Self::Blocks, Self::Slots, Self::Tree][(place % Self::COUNT) as usize];
        let first = place / Self::COUNT * PIECE_ROWS;
        match kind {
            // So many leaves have twice as many nodes, less one for each peak.
            Self::Tree => (kind, first / 2..(first + PIECE_ROWS) / 2 + u64::from(u64::BITS)),
            _ => (kind, first..first + PIECE_ROWS),
        }
    }

    fn path(self) -> &'static str {
        ["blocks/index", "log/index", "log/tree"][self as usize]
    }
}

/// What all indexes of a store are made with.
#[derive(Clone, Copy)]
pub(crate) struct Surroundings<'a> {
    pub files: &'a Files,
    pub settings: &'a Settings,
    pub packs: &'a Arc<Packs>,
    pub losses: &'a Arc<Losses>,
}

pub(crate) struct Index<T, const WIDTH: usize> {
    /// The rows on the disk.
    pub local: Table<T, WIDTH>,
    kind: Kind,
    packs: Arc<Packs>,
    losses: Arc<Losses>,
    key: Option<ArchiveKey>,
    /// The verified pieces, and how many have been put, so that a read which raced with a put is
    /// not cached.
    cached: Mutex<(LruCache<u64, Bytes>, u64)>,
    round: Mutex<Round>,
}

/// One look at each piece that may leave, from new to old.
#[derive(Default)]
struct Round {
    /// What had changed when it began. Without a further change, no other follows.
    cause: Option<(u64, u32)>,
    left: Vec<u64>,
}

impl<T: Serialize + DeserializeOwned, const WIDTH: usize> Index<T, WIDTH> {
    pub fn new(kind: Kind, around: Surroundings, origin: Origin) -> Self {
        Self {
            local: Table::new(around.files, kind.path(), origin),
            kind,
            packs: around.packs.clone(),
            losses: around.losses.clone(),
            key: around.settings.archive_key,
            cached: (LruCache::new(CACHED_PIECES), 0).into(),
            round: Mutex::default(),
        }
    }

    /// The rows from this number on are all on the disk.
    pub fn local_from(&self) -> u64 {
        self.losses.look(|lost| lost.archived_rows.ends[self.kind as usize])
    }

    /// A row, unless it is damaged or was never written. An old one may take the archive.
    pub fn get(&self, number: u64) -> Result<Option<T>> {
        match (self.local.get(number)?, self.local.piece_of(number)) {
            (None, Some(piece)) if number < self.local_from() => {
                Ok(self.local.get_in(&self.archived(piece)?, number))
            }
            (row, _) => Ok(row),
        }
    }

    /// Where the numbers below `end` end whose pieces are on the disk, or should be.
    pub fn local_end(&self, end: u64) -> Result<u64> {
        let piece = end.checked_sub(1).and_then(|last| self.local.piece_of(last));
        let Some(piece) = piece.filter(|_| end <= self.local_from()) else { return Ok(end) };
        let last = self.local.pieces()?.range(..=piece).next_back().copied();
        Ok(last.map_or(0, |last| self.local.numbers_in(last).end.min(end)))
    }

    fn place(&self, piece: u64) -> Slot {
        Slot(piece * Kind::COUNT + self.kind as u64)
    }

    /// What a tag covers beside the rows, so that no piece passes for another.
    fn purpose(&self, piece: u64) -> Bytes {
        codec::encode(&(self.kind.path(), self.local.numbers_in(0).start, piece))
    }

    /// The bytes of `piece` in the archive, which are none if it is lost.
    fn archived(&self, piece: u64) -> Result<Bytes> {
        let mut cached = self.cached.lock();
        if let Some(bytes) = cached.0.get(&piece) {
            return Ok(bytes.clone());
        }
        let puts = cached.1;
        drop(cached);
        let vouched = |(bytes, tag): (Bytes, Digest)| {
            self.key?.has_made_over(&tag, &self.purpose(piece), &bytes).then_some(bytes)
        };
        let found = self.packs.find_map(Section::Index, self.place(piece), vouched)?;
        let mut cached = self.cached.lock();
        if let Some(bytes) = found.clone().filter(|_| cached.1 == puts) {
            cached.0.put(piece, bytes);
        }
        Ok(found.unwrap_or_default())
    }

    /// Has the next reads go to the archive, which may have lost what the cache still holds.
    pub fn forget_cached(&self) {
        self.cached.lock().0.clear();
    }

    /// Moves one piece below [`Self::local_from`] to the archive, and says whether to call again.
    /// `as_archived` gives each row as the archive is to have it, or `None` if its frame is on the
    /// disk, whose segments begin with `first_segment`.
    pub fn move_piece(
        &self,
        reserve: &Reserve,
        first_segment: u32,
        as_archived: impl Fn(T) -> Option<T>,
    ) -> Result<bool> {
        let (end, mut round) = (self.local_from(), self.round.lock());
        if round.left.is_empty() && end > 0 && round.cause != Some((end, first_segment)) {
            let mut pieces = self.local.pieces()?;
            pieces.retain(|piece| self.local.numbers_in(*piece).end <= end);
            *round = Round { cause: Some((end, first_segment)), left: Vec::from_iter(pieces) };
        }
        let (Some(&piece), Some(key)) = (round.left.last(), self.key) else { return Ok(false) };
        if self.local.is_removable(piece)? {
            let seen = self.local.read_piece(piece)?;
            if let Some(bytes) = self.united(piece, &seen, as_archived)? {
                let tagged = (bytes.clone(), key.tag_over(&self.purpose(piece), &bytes));
                let values = [(self.place(piece), tagged)].into();
                self.packs.secure(&Upload::of(Section::Index, &values))?;
                let mut cached = self.cached.lock();
                cached.0.pop(&piece);
                cached.1 += 1;
                drop(cached);
                // Without room this piece waits for the next round, and is not put at every step.
                round.left.pop();
                reserve
                    .lend_to(|| self.losses.save().and_then(|()| self.packs.catalogue.save()))?;
                return self.local.remove_piece(piece, &seen).map(|()| true);
            }
        }
        round.left.pop();
        Ok(true)
    }

    /// The bytes of `piece` with the rows that were `seen` on the disk, and else the archive's.
    fn united(
        &self,
        piece: u64,
        seen: &[Bytes],
        as_archived: impl Fn(T) -> Option<T>,
    ) -> Result<Option<Bytes>> {
        let mut rows = Vec::new();
        for number in self.local.numbers_in(piece) {
            match seen.iter().find_map(|bytes| self.local.get_in(bytes, number)).map(&as_archived) {
                Some(None) => return Ok(None),
                row => rows.push((number, row.flatten())),
            }
        }
        let is_whole = rows.iter().all(|(_, row)| row.is_some());
        let old = if is_whole { Bytes::new() } else { self.archived(piece)? };
        let stored = |(number, row): (u64, Option<T>)| {
            let row = row.or_else(|| self.local.get_in(&old, number));
            let blank = || vec![0; Table::<T, WIDTH>::ROW_BYTES as usize];
            row.map_or_else(blank, |row| self.local.encode(number, &row))
        };
        Ok(Some(rows.into_iter().flat_map(stored).collect()))
    }
}
