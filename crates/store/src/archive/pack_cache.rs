//! Which packs stay in memory.
//!
//! A reader takes a pack in many pages. If readers at different places took turns in a cache that
//! is too small for them all, each page would cost a download. So a pack is **open** from the first
//! read of a slot in it until a reader has come to its end, or none has come for ten seconds. Open
//! packs have a larger budget, and never push each other out.

use std::sync::Arc;

use lru::LruCache;
use tidelog_core::Slot;

use super::name::{PackPath, Section};

/// The budget of the packs that are not open.
const CLOSED_BYTES: u64 = 32_000_000;
/// Enough for 64 readers at different places. A further one has only the other budget.
const OPEN_BYTES: u64 = 260_000_000;
/// For how many steps of maintenance a pack stays open. They come 100 ms apart.
const OPEN_STEPS: u32 = 100;

struct Kept<P> {
    pack: Arc<P>,
    bytes: u64,
    /// Zero unless it is open.
    steps_left: u32,
    last_read: Option<Slot>,
}

pub(super) struct PackCache<P>(LruCache<PackPath, Kept<P>>);

impl<P> PackCache<P> {
    pub fn new() -> Self {
        Self(LruCache::unbounded())
    }

    pub fn get(&mut self, path: &PackPath) -> Option<&Arc<P>> {
        self.0.get(path).map(|it| &it.pack)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&PackPath, &Arc<P>)> {
        self.0.iter().map(|(path, it)| (path, &it.pack))
    }

    pub fn put(&mut self, path: PackPath, pack: Arc<P>, bytes: u64) {
        self.0.put(path, Kept { pack, bytes, steps_left: 0, last_read: None });
        self.trim();
    }

    pub fn pop(&mut self, path: &PackPath) {
        self.0.pop(path);
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// Somebody has read `slot` from the pack at `path`.
    pub fn note_read(&mut self, path: &PackPath, slot: Slot) {
        let open = self.0.iter().filter(|(_, it)| it.steps_left > 0).map(|(_, it)| it.bytes);
        let is_open = self.0.peek(path).is_some_and(|it| it.steps_left > 0);
        let room = if is_open { u64::MAX } else { OPEN_BYTES.saturating_sub(open.sum()) };
        let Some(kept) = self.0.peek_mut(path).filter(|it| it.bytes <= room) else { return };
        // Some read from old to new, and others from new to old.
        let is_through = match kept.last_read.replace(slot) {
            // A piece of an index is one value, and has the rows of many pages.
            _ if path.section == Section::Index => false,
            Some(before) if before < slot => slot == path.name.last,
            Some(before) if before > slot => slot == path.name.first,
            _ => path.name.first == path.name.last,
        };
        kept.steps_left = if is_through { 0 } else { OPEN_STEPS };
    }

    /// A step of maintenance has passed.
    pub fn age(&mut self) {
        self.0.iter_mut().for_each(|(_, it)| it.steps_left = it.steps_left.saturating_sub(1));
        self.trim();
    }

    fn trim(&mut self) {
        let mut bytes = 0;
        let closed = self.0.iter().filter(|(_, it)| it.steps_left == 0);
        let beyond = closed.skip_while(|(_, it)| {
            bytes += it.bytes;
            bytes <= CLOSED_BYTES
        });
        for path in Vec::from_iter(beyond.map(|(path, _)| *path)) {
            self.0.pop(&path);
        }
    }
}
