//! The promise that payments count once (G13), and that a topic's proof is complete (G14).
//!
//! What should count is worked out from the terms that clients chose, by a reader that parses nothing and
//! forgets nothing. The real rule must find the same from any starting slot, in the whole log and through the
//! proofs of each topic, in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tidelog_core::{
    Batch, Deduplicator, Digest, Leaf, Meaning, Payment, Position, Slot, SlotKind, TopicIndex,
    Validity,
};

/// The topics that simulated payments choose from.
pub(crate) const TOPICS: [&str; 3] = ["alice", "bob", "carol"];
/// How many readers start at different slots.
const STARTS: u64 = 4;
/// For how many slots past its expiry a payment may be remembered.
const SLACK: u64 = 64;

struct Terms {
    slots: RangeInclusive<u64>,
    topics: Vec<&'static str>,
}

#[derive(Default)]
pub(crate) struct Counting {
    terms: BTreeMap<Bytes, Terms>,
    /// Every payment, in the order in which they were made.
    pub made: Vec<Payment>,
    /// The batches that hold any of them.
    batches: BTreeMap<Slot, (Leaf, Batch)>,
    /// How many copies counted at the last check, and how many did not.
    pub tally: [usize; 2],
}

impl Counting {
    pub fn make(
        &mut self,
        validity: Validity,
        key: &[u8],
        topics: Vec<&'static str>,
        data: &[u8],
    ) -> Payment {
        let payment = Payment::new(validity, key, &topics, data).expect("terms within limits");
        let expiry = validity.expiry.0;
        let slots = (expiry + 1).saturating_sub(validity.lifetime.into())..=expiry;
        self.terms.insert(payment.bytes().clone(), Terms { slots, topics });
        self.made.push(payment.clone());
        payment
    }

    pub fn on_batch(&mut self, leaf: Leaf, batch: &Batch) {
        if batch.transactions().any(|bytes| self.terms.contains_key(bytes)) {
            self.batches.insert(leaf.slot, (leaf, batch.clone()));
        }
    }

    /// Checks the slots before `end`, all of which have been read, and the `receipts` for them.
    pub fn check<'a>(&mut self, end: Slot, receipts: impl Iterator<Item = (&'a Bytes, Position)>) {
        let (mut firsts, mut copies) = (BTreeMap::new(), 0);
        for (&slot, (leaf, batch)) in self.batches.range(..end) {
            for (index, bytes) in (0..).zip(batch.transactions()) {
                let Some((bytes, terms)) = self.terms.get_key_value(bytes) else { continue };
                copies += 1;
                if leaf.kind == SlotKind::Legacy && terms.slots.contains(&slot.0) {
                    firsts.entry(bytes).or_insert(Position { slot, index });
                }
            }
        }
        // No unsigned payment counts after the start of signing (rule X17).
        let is_cut_over =
            |slot| self.batches.get(&slot).is_some_and(|it| it.0.kind != SlotKind::Legacy);
        for (bytes, position) in receipts.filter(|(_, at)| at.slot < end && !is_cut_over(at.slot)) {
            let payment = Payment::parse(bytes.clone());
            assert!(
                !payment.is_some_and(|payment| payment.validity().contains(position.slot))
                    || firsts.get(bytes).is_some_and(|first| *first <= position),
                "counts once: the receipt at {position} shows a payment that does not count by then"
            );
        }
        for from in (0..STARTS).map(|nth| Slot(end.0 * nth / STARTS)) {
            for topic in TOPICS.map(Some).into_iter().chain([None]) {
                let has_topic =
                    |bytes| topic.is_none_or(|it| self.terms[bytes].topics.contains(&it));
                let due = firsts.iter().filter(|(bytes, at)| at.slot >= from && has_topic(**bytes));
                let (due, got) = (due.map(|(_, at)| *at).collect(), self.read(from, end, topic));
                let wrong = got.symmetric_difference(&due).next();
                assert_eq!(wrong, None, "counts once: a reader of {topic:?} from slot {from} errs");
            }
        }
        self.tally = [firsts.len(), copies - firsts.len()];
    }

    /// Where payments count from `from` on, for a reader that looks back no further than rule E3 says.
    fn read(&self, from: Slot, end: Slot, topic: Option<&str>) -> BTreeSet<Position> {
        let served =
            |(slot, (leaf, batch)): (&Slot, &(Leaf, Batch))| (*slot, serve(leaf, batch, topic));
        let log: BTreeMap<_, _> = self.batches.range(..end).map(served).collect();
        let needed = log.range(from..).flat_map(|(_, it)| it).map(|(_, it)| it.validity().first());
        let (mut seen, mut counted) = (Deduplicator::new(Digest::ZERO), BTreeSet::new());
        let mut expiries = Vec::new();
        for (&slot, payments) in log.range(needed.fold(from, Slot::min)..) {
            seen.forget_before(slot);
            expiries.retain(|expiry: &Slot| expiry.plus(SLACK) > slot);
            assert!(seen.remembered() <= expiries.len(), "counts once: too much is remembered");
            for (index, payment) in payments.iter().filter(|(_, it)| seen.counts(slot, it)) {
                expiries.push(payment.validity().expiry);
                counted.extend((slot >= from).then_some(Position { slot, index: *index }));
            }
        }
        counted
    }
}

/// The payments that a reader of `topic`, or of the whole log, gets of one slot.
fn serve(leaf: &Leaf, batch: &Batch, topic: Option<&str>) -> Vec<(u32, Payment)> {
    let parse = |(index, bytes): (u32, Bytes)| match Meaning::of(leaf.kind, leaf.time, &bytes)? {
        Meaning::Unsigned(payment) => Some((index, payment)),
        _ => None,
    };
    let Some(topic) = topic.map(str::as_bytes) else {
        let transactions = batch.transactions().map(|bytes| batch.bytes().slice_ref(bytes));
        return (0..).zip(transactions).filter_map(parse).collect();
    };
    let (proof, root) = (
        TopicIndex::of(batch, leaf.kind, leaf.time).prove(topic),
        leaf.contents.map(|it| it.topics),
    );
    assert_eq!(proof.root(topic).ok(), root, "topics: a true proof fails at slot {}", leaf.slot);
    let mut thinned = proof.clone();
    assert!(
        thinned.payments.pop().is_none() || thinned.root(topic).ok() != root,
        "topics: a payment can be left out of slot {}",
        leaf.slot
    );
    proof.payments.into_iter().map(|it| (it.index, it.transaction)).filter_map(parse).collect()
}

#[cfg(test)]
mod tests {
    use tidelog_core::Protocol;

    use super::*;
    use crate::{Cluster, Shape};

    #[test]
    fn an_unsigned_payment_counts_only_before_the_cut_over() {
        for (protocol, tally) in [(Protocol::UNSIGNED, [1, 0]), (Protocol::CURRENT, [0, 1])] {
            let shape = Shape::of(4).founded_under(protocol);
            let (mut cluster, validity) = (Cluster::of(shape), Validity::after(Slot(0), 100));
            let payment = cluster.world.audit.counting.make(validity, b"key", vec!["bob"], b"10");
            cluster.submit(0, payment.bytes());
            cluster.run_for(std::time::Duration::from_secs(5)).world.audit.check_payments();
            assert_eq!(cluster.world.audit.counting.tally, tally);
        }
    }
}
