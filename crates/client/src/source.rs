//! Where a reader of payments gets its pages, also those of earlier slots.

use bytes::Bytes;
use tidelog_core::{Payment, Position, Slot, ValidatorId};

use crate::memos::Memos;
use crate::read::Scope;
use crate::validators::Validators;
use crate::{Page, Read, Reader};

/// The part of the log that one reader is about. Copies have the same topics, so it needs no other.
pub(crate) struct Source {
    pub validators: Validators,
    pub topic: Option<Bytes>,
    pub verify: bool,
    pub follow: bool,
    /// The slot before which the read ends, once that is known.
    pub end: Option<Slot>,
    /// While that is not, a length that the log is proven to have had since the read began.
    pub at_least: Slot,
    pub wanted: Box<dyn Fn(&Payment) -> bool + Send + Sync>,
    /// Who served the last page. It has the slots before that, which home may lack.
    pub witness: Option<ValidatorId>,
    /// They list every payment, so there are none if only some are `wanted`.
    pub memos: Option<Memos>,
}

impl Source {
    /// Starts `read` at `from`, and asks `first` before home.
    pub fn open(&self, from: Slot, first: Option<ValidatorId>, read: Read) -> Reader {
        let (until, at_least) = (self.end, self.at_least);
        self.start(from, read, Scope { first, until, at_least, ..Scope::default() })
    }

    pub fn look_back(&self, from: Slot, until: Slot) -> Reader {
        let scope = Scope { until: Some(until), first: self.witness, ..Scope::default() };
        self.start(from, Read { follow: self.follow, ..Read::default() }, scope)
    }

    fn start(&self, from: Slot, read: Read, scope: Scope) -> Reader {
        let read = Read { from: Position { slot: from, index: 0 }, verify: self.verify, ..read };
        Reader::new(
            self.validators.clone(),
            read,
            Scope { topic: self.topic.clone(), is_delivered: true, ..scope },
        )
    }

    /// The copies of unsigned payments before `end`. A liar can send more than was asked for.
    pub fn copies(&self, page: &Page, end: Slot) -> impl Iterator<Item = (Slot, Payment)> {
        let copies = page.unsigned_copies().map(|(position, payment)| (position.slot, payment));
        copies.filter(move |(slot, payment)| *slot < end && (self.wanted)(payment))
    }
}
