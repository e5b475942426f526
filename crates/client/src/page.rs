//! What a read returns.

use bytes::Bytes;
use tidelog_core::{
    Digest, Meaning, Payment, Position, Slot, SlotKind, SlotTime, StatementLine, Timestamp,
    ValidatorId,
};

/// Consecutive slots of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Page {
    /// The slots, empty and invalid ones too. The first page of a read may have none.
    pub slots: Vec<SlotContent>,
    /// In a read by topic, what the slots hold of it, and then `slots` is empty.
    pub(crate) matches: Vec<Match>,
    /// Whether unsigned payments count in any of the slots (rule X17).
    pub(crate) is_before_cut_over: bool,
    /// Each time that they have, with the first of them that has it. A raw read by topic knows only those of its matches.
    pub(crate) times: Vec<(Slot, SlotTime)>,
    /// The proof of a page by topic, if the read keeps those.
    pub(crate) evidence: Option<Box<StatementLine>>,
    /// What is proven at the last of the slots.
    pub(crate) landmark: Option<Landmark>,
    /// Tells the request that has brought it from all others.
    pub(crate) stream: u64,
    /// The slot after them, or the last of them if the read's limit has cut that short. See [`Self::next_position`].
    pub next: Slot,
    /// The first index in `next` that the read has neither returned nor been told to skip.
    pub(crate) next_index: u32,
    /// How long the validator says that its prefix is. The log may be longer. In a verified current read
    /// that does not follow, it is the proven length instead, which `next` may pass.
    pub retrieved: Slot,
    /// Whether that prefix holds all that was saved before the read began. Unless the read is
    /// raw, this is verified.
    pub current: bool,
    /// Who served it: a validator, or the mirror with this node id.
    pub validator: ValidatorId,
}

impl Page {
    /// Where another read goes on from this page, with no gap and no repeat.
    pub fn next_position(&self) -> Position {
        Position { slot: self.next, index: self.next_index }
    }

    /// The agreed time of one of its slots, if that has one (rule T3).
    pub fn time(&self, slot: Slot) -> Option<Timestamp> {
        self.slot_time(slot).get()
    }

    fn slot_time(&self, slot: Slot) -> SlotTime {
        let begun = &self.times[..self.times.partition_point(|(first, _)| *first <= slot)];
        begun.last().map(|it| it.1).unwrap_or_default()
    }

    /// Every transaction with its position, also those that mean nothing.
    pub fn entries(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        self.with_kinds().map(|(position, bytes, _)| (position, bytes))
    }

    /// The transactions that have a meaning in their slots, with that.
    pub fn meanings(&self) -> impl Iterator<Item = (Position, &Bytes, Meaning)> {
        self.with_kinds().filter_map(|(at, it, kind)| {
            Some((at, it, Meaning::of(kind, self.slot_time(at.slot), it)?))
        })
    }

    /// The copies of unsigned payments that rules E2 and E3 apply to.
    pub(crate) fn unsigned_copies(&self) -> impl Iterator<Item = (Position, Payment)> {
        self.meanings().filter_map(|(position, _, meaning)| match meaning {
            Meaning::Unsigned(payment) => Some((position, payment)),
            _ => None,
        })
    }

    fn with_kinds(&self) -> impl Iterator<Item = (Position, &Bytes, SlotKind)> {
        let whole = self.slots.iter().flat_map(|content| {
            content.entries().map(|(position, bytes)| (position, bytes, content.kind))
        });
        whole.chain(self.matches.iter().map(|it| (it.position, &it.transaction, it.kind)))
    }
}

/// Something that was proven of one slot, and by which a fork of the log can be told.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Landmark {
    /// The slot.
    pub slot: Slot,
    /// The hash of its block, which covers all earlier ones. A page that rests on a checkpoint shows only its header's.
    pub hash: Digest,
    /// For such a page, the root of the log's tree up to this slot, which covers all earlier ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub root: Option<Digest>,
}

/// A transaction that is listed under the topic of a read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Match {
    pub position: Position,
    pub transaction: Bytes,
    pub kind: SlotKind,
}

/// What one slot holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotContent {
    /// The slot.
    pub slot: Slot,
    /// The digest of its header.
    pub header: Digest,
    /// False if its batch is invalid, and so empty.
    pub valid: bool,
    /// What its block says of the batch: whether it counts, and who pays in it.
    pub kind: SlotKind,
    /// The agreed time of that block.
    pub time: SlotTime,
    /// The index of the first of `transactions`: 0, unless the read began inside this slot.
    pub first_index: u32,
    /// Its transactions, as far as the read's limit goes. A lying owner's batch can have empty
    /// indices, which hold no bytes and no transaction.
    pub transactions: Vec<Bytes>,
    /// If asked for: the index of each of them that is a repeat, in rising order, with the latest
    /// earlier position of the same bytes.
    pub repeats: Vec<(u32, Position)>,
}

impl SlotContent {
    /// A whole slot.
    pub(crate) fn new(
        slot: Slot,
        header: Digest,
        kind: SlotKind,
        valid: bool,
        transactions: Vec<Bytes>,
    ) -> Self {
        let (time, first_index, repeats) = Default::default();
        Self { slot, header, valid, kind, time, first_index, transactions, repeats }
    }

    /// Every transaction with its position. Empty indices are left out.
    pub fn entries(&self) -> impl Iterator<Item = (Position, &Bytes)> {
        let position = |index| Position { slot: self.slot, index };
        let indices = (self.first_index..=u32::MAX).map(position).zip(&self.transactions);
        indices.filter(|(_, transaction)| !transaction.is_empty())
    }

    /// Where the transaction at `index` was before, if it is marked as a repeat.
    pub fn repeat_of(&self, index: u32) -> Option<Position> {
        let found = self.repeats.binary_search_by_key(&index, |(index, _)| *index);
        found.ok().map(|found| self.repeats[found].1)
    }

    /// Keeps at most `limit` transactions, from index `from` on. Empty indices do not count. Returns the position of
    /// the first that is over the limit.
    pub(crate) fn trim(&mut self, from: u32, limit: u64) -> Option<Position> {
        self.transactions.drain(..self.transactions.len().min(from as usize));
        self.first_index = from;
        let surplus = self.entries().nth(limit.try_into().unwrap_or(usize::MAX)).map(|it| it.0);
        if let Some(position) = surplus {
            self.transactions.truncate((position.index - from) as usize);
        }
        let kept = from..from.saturating_add(self.transactions.len() as u32);
        self.repeats.retain(|(index, _)| kept.contains(index));
        surplus
    }
}
