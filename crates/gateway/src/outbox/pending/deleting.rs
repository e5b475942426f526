//! Deletes the segments of pending payments, from the old end.
//!
//! One payment that stays pending would keep its segment and all later ones. So the few that are left in
//! the first segment are written again at the end.

use super::{Pending, Record, Stage};
use crate::Error;

impl Pending {
    /// Makes all that was accepted and stamped durable, and deletes the segments that are done with.
    pub fn sync(&mut self) -> Result<(), Error> {
        // Then more than half of the closed segments is settled, so writing the rest again pays.
        if self.bytes() > 2 * (self.weight + self.segment_bytes) {
            self.empty_first_segment()?;
        }
        self.sync_and_delete()
    }

    /// Deletes every record of a payment that is settled in the segment `history` or before. Once
    /// that is forgotten, a start would take them for pending. False if this must wait for a stamp.
    pub fn release(&mut self, history: u32) -> Result<bool, Error> {
        while self.settled_in.values().any(|first| *first <= history) {
            if !self.empty_first_segment()? {
                return Ok(false);
            }
            self.sync_and_delete()?;
        }
        Ok(true)
    }

    /// Writes the payments of the first segment again, unless some of them have no validity yet.
    fn empty_first_segment(&mut self) -> Result<bool, Error> {
        let (first, last) = self.log.segments().into_inner();
        if self.unstamped.front().is_some_and(|(group, _)| group.segment == first) {
            return Ok(false);
        }
        if first == last {
            self.log.roll()?;
        }
        let mut kept = Vec::from_iter(self.entries.iter().filter(|it| it.1.group.segment == first));
        kept.sort_by_key(|(_, entry)| (entry.group, entry.place));
        let kept = Vec::from_iter(kept.iter().map(|(key, it)| (**key, it.payment.clone())));
        if !kept.is_empty() {
            let envelopes = kept.iter().map(|(_, payment)| payment.bytes().clone()).collect();
            let group = self.log.push(&Record::Kept(envelopes))?;
            self.insert(group, kept, Stage::Stamped);
        }
        Ok(true)
    }

    fn sync_and_delete(&mut self) -> Result<(), Error> {
        let (first, last) = self.log.segments().into_inner();
        let needed = self.in_segment.first_key_value().map_or(last, |(segment, _)| *segment);
        if first < needed {
            self.note_progress()?;
        }
        self.log.sync()?;
        self.settled_in = self.settled_in.split_off(&needed);
        Ok((first..needed).try_for_each(|_| self.log.delete_first())?)
    }
}
