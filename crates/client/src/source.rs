//! Where a reader of entries gets its pages from.

use std::ops::Range;

use bytes::Bytes;
use tidelog_core::{Payment, Position, Slot, ValidatorId};

use crate::read::Scope;
use crate::validators::Validators;
use crate::{Page, Read, Reader};

/// The part of the log that one reader is about. Copies have the same topics, so it needs no other.
pub(crate) struct Source {
    pub validators: Validators,
    pub topic: Option<Bytes>,
    pub verify: bool,
    pub follow: bool,
    pub wanted: Box<dyn Fn(&Payment) -> bool + Send + Sync>,
    /// Who served the last page. It has the slots before that, which home may lack.
    pub witness: Option<ValidatorId>,
}

impl Source {
    /// Starts `read` at `from`, and asks `first` before home.
    pub fn open(&self, from: Slot, first: Option<ValidatorId>, read: Read) -> Reader {
        self.start(from, read, Scope { first, ..Scope::default() })
    }

    /// Reads `slots`, and of them only a `cohort` if one is given.
    pub fn look_back(&self, slots: Range<Slot>, cohort: Option<Bytes>) -> Reader {
        let scope = Scope { until: Some(slots.end), first: self.witness, topic: cohort };
        self.start(slots.start, Read { follow: self.follow, ..Read::default() }, scope)
    }

    fn start(&self, from: Slot, read: Read, scope: Scope) -> Reader {
        let read = Read { from: Position { slot: from, index: 0 }, verify: self.verify, ..read };
        let topic = scope.topic.or(self.topic.clone());
        Reader::new(self.validators.clone(), read, Scope { topic, ..scope })
    }

    /// The copies before `end`. A liar can send more than was asked for.
    pub fn copies(&self, page: &Page, end: Slot) -> impl Iterator<Item = (Slot, Payment)> {
        let parse =
            |(at, bytes): (Position, &Bytes)| Some((at.slot, Payment::parse(bytes.clone())?));
        let copies = page.entries().filter(move |(at, _)| at.slot < end).filter_map(parse);
        copies.filter(|(_, payment)| (self.wanted)(payment))
    }
}
