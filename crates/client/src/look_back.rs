//! Reading earlier slots for the valid copies in them (rule E3).
//!
//! Any submitter can make that 32,768 slots long, which may be longer than a reader's process lives. So a
//! look back that takes long leaves [memos](crate::memos) as it goes, and reads no slot that a memo covers.

use std::ops::Range;
use std::time::Duration;

use tidelog_core::{Slot, ValidCopy};
use tokio::time::Instant;

use crate::source::Source;
use crate::{Error, Reader};

/// How much reading a restart can undo. A shorter look back leaves no memo.
const MEMO_EVERY: Duration = Duration::from_secs(1);

/// A look back in progress.
pub(crate) struct LookBack {
    /// The slots that are left.
    slots: Range<Slot>,
    /// What the memos cover that have not been tried, once they are listed.
    memos: Option<Vec<Range<Slot>>>,
    gap: Option<Gap>,
    began: Instant,
}

/// A read of slots that no memo covers.
struct Gap {
    reader: Reader,
    until: Slot,
    /// What has been read for the next memo, from which slot on, and since when.
    copies: Vec<ValidCopy>,
    from: Slot,
    since: Instant,
}

impl LookBack {
    pub fn new(slots: Range<Slot>) -> Self {
        Self { slots, memos: None, gap: None, began: Instant::now() }
    }

    /// The valid copies in the next slots, or `None` at the end. Cancelling this loses nothing.
    pub async fn next(&mut self, source: &Source) -> Result<Option<Vec<ValidCopy>>, Error> {
        while !self.slots.is_empty() {
            if self.gap.is_some() {
                return self.read(source).await.map(Some);
            }
            if let Some(copies) = self.recall(source).await {
                return Ok(Some(copies));
            }
        }
        Ok(None)
    }

    /// Closes the stream. The next page is asked for anew.
    pub fn interrupt(&mut self) {
        self.gap.iter_mut().for_each(|gap| gap.reader.interrupt());
    }

    /// Tries a memo that covers the next slot. If there is none, it opens the gap up to the next memo.
    async fn recall(&mut self, source: &Source) -> Option<Vec<ValidCopy>> {
        let Range { start: next, end } = self.slots;
        let mut until = end;
        if let Some(folder) = &source.memos {
            let memos = match &mut self.memos {
                Some(memos) => memos,
                None => self.memos.insert(folder.list().await),
            };
            if let Some(at) = memos.iter().position(|memo| memo.contains(&next)) {
                let copies = folder.load(memos[at].clone()).await;
                let (memo, mut copies) = (memos.swap_remove(at), copies?);
                copies.retain(|copy| self.slots.contains(&copy.slot));
                self.slots.start = memo.end.min(end);
                return Some(copies);
            }
            until = memos.iter().map(|it| it.start).filter(|it| *it > next).fold(end, Slot::min);
        }
        let (reader, since) = (source.look_back(next, until), Instant::now());
        self.gap = Some(Gap { reader, until, copies: Vec::new(), from: next, since });
        None
    }

    async fn read(&mut self, source: &Source) -> Result<Vec<ValidCopy>, Error> {
        let gap = self.gap.as_mut().expect("the caller has seen it");
        let page = gap.reader.next().await.unwrap_or(Err(Error::Stopped))?;
        let copies = source.copies(&page, gap.until);
        let copies = Vec::from_iter(copies.filter_map(|(slot, it)| ValidCopy::of(slot, &it)));
        let next = page.next.min(gap.until);
        if let Some(folder) = &source.memos {
            gap.copies.extend(&copies);
            let waited = if next == gap.until { self.began } else { gap.since }.elapsed();
            if waited >= MEMO_EVERY && gap.from < next {
                folder.save(gap.from..next, std::mem::take(&mut gap.copies));
                (gap.from, gap.since) = (next, Instant::now());
            }
        }
        self.slots.start = next;
        self.gap.take_if(|gap| next == gap.until);
        Ok(copies)
    }
}
