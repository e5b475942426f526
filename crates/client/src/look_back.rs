//! One look back (rule E3). It takes what it can from the client's memos, and downloads the gaps between them.
//!
//! Each verified page leaves a memo at once, so a reader that is dropped or killed half way has not read in vain.
//! Such a memo lists every valid copy in its slots, whether it counted there or earlier. That depends on those slots
//! alone, so memos with gaps between them are of use, and are the same for every reader of a topic.

use std::ops::Range;

use bytes::Bytes;
use tidelog_core::{Digest, Payment, Position, Slot};
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::timeout;

use crate::known::Look;
use crate::memo_store::Step;
use crate::source::Source;
use crate::validators::{ATTEMPT_TIMEOUT, Validators};
use crate::{Error, Memo, Page, Reader, memo};

pub(crate) struct LookBack {
    pub look: Look,
    /// What it reads.
    topic: Option<Bytes>,
    /// The cluster, and for a topic the signers, since memos are only as true as their word. A raw read has no memos.
    origin: Option<Digest>,
    /// The read of the present gap, and the slot at which that ends.
    gap: Option<(Reader, Slot)>,
    /// The storing of the last page's memo. The next page waits for it, so that a slow disk piles up none.
    keeping: Option<JoinHandle<()>>,
}

/// One step of a look back.
pub(crate) enum Found {
    Memo(Memo),
    /// Only its slots before this one belong to the look.
    Page(Page, Slot),
    /// There is no more, or a reader of the whole log has waited in vain for more of a cohort.
    End,
}

impl LookBack {
    pub fn new(source: &Source, look: Look) -> Self {
        let Validators { committee, options, .. } = &source.validators;
        let topic = look.cohort.clone().or(source.topic.clone());
        let signers = options.signers.as_ref().filter(|_| topic.is_some());
        let origin = signers.map_or(committee.id(), |it| it.within(&committee.id()));
        let origin = (source.verify && options.memo_bytes > 0).then_some(origin);
        Self { look, topic, origin, gap: None, keeping: None }
    }

    /// Goes on, for a reader that has judged the slots before `from`. Cancelling this loses nothing.
    pub async fn next(&mut self, source: &Source, from: Slot) -> Result<Found, Error> {
        if let Some(keeping) = &mut self.keeping {
            let _ = keeping.await;
            self.keeping = None;
        }
        while self.look.next < self.look.slots.end {
            let Some((reader, end)) = &mut self.gap else {
                match self.step(source, from).await {
                    Step::Recall(memo, bytes) => {
                        self.look.next = memo.slots.end.min(self.look.slots.end);
                        self.look.bytes = self.look.bytes.saturating_add(bytes);
                        return Ok(Found::Memo(memo));
                    }
                    Step::ReadUntil(end) => {
                        let cohort = self.look.cohort.clone();
                        self.gap = Some((source.look_back(self.look.next..end, cohort), end));
                        continue;
                    }
                }
            };
            let page = if self.look.cohort.is_none() || source.topic.is_some() {
                reader.next().await.transpose()?
            } else if let Ok(page @ (None | Some(Ok(_)))) =
                timeout(2 * ATTEMPT_TIMEOUT, reader.next()).await
            {
                page.transpose()?
            } else {
                return Ok(Found::End);
            };
            let end = *end;
            // Only a failure that was returned before ends a read short of its slots.
            let Some(page) = page else {
                self.gap = None;
                continue;
            };
            let slots = self.look.next..page.next.clamp(self.look.next, end);
            let bytes = page.entries().map(|(_, it)| it.len() as u64).sum();
            self.look.next = slots.end;
            self.look.bytes = self.look.bytes.saturating_add(bytes);
            self.gap.take_if(|_| slots.end == end);
            self.keep(source, slots, &page, bytes);
            return Ok(Found::Page(page, end));
        }
        Ok(Found::End)
    }

    /// Closes the read in progress. The next step goes on where that was.
    pub fn interrupt(&mut self) {
        self.gap.iter_mut().for_each(|(reader, _)| reader.interrupt());
    }

    async fn step(&mut self, source: &Source, from: Slot) -> Step {
        let slots = self.look.next..self.look.slots.end;
        let Some(origin) = &self.origin else { return Step::ReadUntil(slots.end) };
        let (memos, end) = (source.validators.memos.clone(), slots.end);
        let scope = memo::scope(origin, self.topic.as_deref());
        spawn_blocking(move || memos.step(scope, slots, from)).await.unwrap_or(Step::ReadUntil(end))
    }

    /// The memo has the payments that this reader does not want too, since others may want them.
    fn keep(&mut self, source: &Source, slots: Range<Slot>, page: &Page, bytes: u64) {
        let Some(origin) = self.origin.filter(|_| !slots.is_empty()) else { return };
        let valid = |(Position { slot, .. }, bytes): (_, &Bytes)| {
            let is_valid = |it: &Payment| slots.contains(&slot) && it.validity().contains(slot);
            Payment::parse(bytes.clone()).filter(is_valid)
        };
        let payments = Vec::from_iter(page.entries().filter_map(valid));
        let memo = Memo::new(&origin, self.topic.as_deref(), slots, &payments);
        let memos = source.validators.memos.clone();
        self.keeping = Some(spawn_blocking(move || memos.keep(&memo, bytes)));
    }
}
