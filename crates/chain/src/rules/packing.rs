//! Turning pending keys into a batch that only lacks its place in the chain and its signature.
//!
//! Sealing and coding are nearly all of a writer's work, and depend on nothing but the keys and the
//! charter. So any thread can do them while the machine goes on. The machine signs the result only
//! if it [still holds](Packed::holds) just those keys.

use std::ops::Range;
use std::sync::Arc;

use tidelog_core::{CodedBatch, Envelope, Verifier};

use super::contents::Contents;
use super::pending::Pending;
use crate::data::{ContentHash, Number};

/// The most that a batch should hold. One key is taken in any case.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub bytes: usize,
    pub count: usize,
}

/// Which pending keys a batch holds, and how.
#[derive(Clone, Debug)]
pub struct Selection {
    /// It holds the keys with these numbers, as far as they are pending.
    pub numbers: Range<Number>,
    /// It cancels those below this number, and pays the others.
    pub cancels_below: Number,
}

impl Selection {
    /// What the batch has for each of its keys, before that is sealed.
    pub fn envelopes(&self, pending: &Pending) -> Vec<Envelope> {
        let keys = pending.within(self.numbers.clone());
        Vec::from_iter(
            keys.map(|(number, it)| it.envelope_at(number, self.cancels_below).into_owned()),
        )
    }

    fn contents(&self, pending: &Pending) -> impl Iterator<Item = (Number, ContentHash)> {
        pending.within(self.numbers.clone()).map(|(number, it)| (number, it.content()))
    }
}

/// All that it takes to seal and code one batch.
#[derive(Clone)]
pub struct Packing {
    packed: Packed,
    contents: Contents,
    envelopes: Vec<Envelope>,
}

/// What has come of a [`Packing`].
#[derive(Clone)]
pub struct Packed {
    pub(super) selection: Selection,
    /// What the keys were selected by.
    pub(super) size: Size,
    cluster: Arc<dyn Verifier>,
    keys: Vec<(Number, ContentHash)>,
    /// `None` if the payer's view key is missing.
    pub(super) batch: Option<CodedBatch>,
}

impl Packing {
    pub(super) fn new(
        cluster: &Arc<dyn Verifier>,
        contents: &Contents,
        pending: &Pending,
        selection: Selection,
        size: Size,
    ) -> Self {
        let (keys, envelopes) =
            (selection.contents(pending).collect(), selection.envelopes(pending));
        let packed = Packed { selection, size, cluster: cluster.clone(), keys, batch: None };
        Self { packed, contents: contents.clone(), envelopes }
    }

    /// About as many bytes as take the same time to pack as this batch does.
    pub fn work(&self) -> usize {
        Contents::work(&self.envelopes)
    }

    /// Does the work, which takes milliseconds for each megabyte.
    pub fn pack(self) -> Packed {
        let Self { packed, contents, envelopes } = self;
        let (lists, code) = (packed.cluster.party_lists(), packed.cluster.thresholds());
        let batch = contents.batch(lists, lists.newest(), &envelopes);
        Packed { batch: batch.map(|it| CodedBatch::of(code, it)), ..packed }
    }
}

impl Packed {
    /// Whether packing the same numbers would give the same batch now.
    pub(super) fn holds(&self, cluster: &Arc<dyn Verifier>, pending: &Pending) -> bool {
        Arc::ptr_eq(&self.cluster, cluster)
            && self.selection.contents(pending).eq(self.keys.iter().copied())
    }
}
