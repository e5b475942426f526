//! Passing the chunks that a mirror fetches ahead of the order to the download buffer (rule U4).

use std::time::Duration;

use tidelog_core::{Chunk, Header, Slot, ValidatorId};

use super::state::Retriever;
use crate::policy::parameters::retrieval::prefetch::LAG;
use crate::retrieval::Check;
use crate::wire::dealing::Report;
use crate::wire::retrieval::{Answer, BatchName, Holding, Message};

impl Retriever {
    /// A mirror that is far behind lets its leases end, since the chunks would expire before their turn.
    pub(super) fn renew_notices(&mut self, now: Duration) {
        let waiting_since = self.backlog.waiting_since(self.buffer.retrieved());
        if self.takes_notices() && waiting_since.is_none_or(|since| now < since + LAG) {
            self.thresholds.validators().for_each(|it| self.step.send(it, Message::WantNotices));
        }
    }

    /// Takes the answer of `from` to a request for its chunks of `names`.
    pub(super) fn take_unordered(
        &mut self,
        now: Duration,
        from: ValidatorId,
        names: &[BatchName],
        answer: Answer,
    ) -> Check {
        let Answer::Holdings(holdings) = answer else { return Check::Failed };
        for (name, holding) in names.iter().zip(holdings) {
            match (holding, self.policy.wants_prefetched(name)) {
                (Holding::Chunk(chunk), Some(Some(slot))) => {
                    self.policy.handle_prefetched(name);
                    self.take_chunks(now, slot, [(from, chunk)]);
                }
                (Holding::Chunk(chunk), Some(None)) => {
                    if self.prefetched.keep(now, *name, from, chunk) {
                        self.policy.handle_prefetched(name);
                        let is_fetched = self.policy.wants_prefetched(name).is_none();
                        self.reports.extend(is_fetched.then_some(Report::Fetched(*name)));
                    }
                }
                (Holding::Chunk(_), None) => {}
                (Holding::Missing, _) => self.policy.handle_false_notice(now, from),
                _ => return Check::Failed,
            }
        }
        Check::Unchecked
    }

    /// Gives these slots, which have just entered the buffer, what has been fetched for them.
    pub(super) fn use_prefetched(&mut self, now: Duration, batches: &[(Slot, Header)]) {
        for (slot, header) in batches {
            let name = BatchName::of(header);
            self.policy.handle_ordered(now, &name, *slot);
            let chunks = self.prefetched.take(&name);
            self.take_chunks(now, *slot, chunks);
        }
    }

    fn take_chunks(
        &mut self,
        now: Duration,
        slot: Slot,
        chunks: impl IntoIterator<Item = (ValidatorId, Chunk)>,
    ) {
        for (from, chunk) in chunks {
            if !self.holdings.take_prefetched(&mut self.buffer, slot, from, chunk) {
                self.policy.handle_lie(now, from.into());
            }
        }
        self.tell_progress(now, &[slot]);
    }
}
