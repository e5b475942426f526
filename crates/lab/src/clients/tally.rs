//! What this machine's clients have seen so far.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidelog_client::Traffic;
use tidelog_core::{Position, Slot, SlotKind, SlotTime};

use super::traffic::{Arrival, Source, TRACEABLE_BYTES};
use crate::record::{Group, STRETCH_SLOTS, Seen, Sum, grown};
use crate::scenario::{Load, Node, Place};

/// The record in the making, and what only the audit needs.
#[derive(Default)]
pub struct Tally {
    /// The record.
    pub seen: Seen,
    /// The slot after the highest that was saved.
    pub saved_end: Slot,
    /// The indices that receipts name in each slot: at most eight bytes a transaction.
    positions: BTreeMap<Slot, Vec<Range<u32>>>,
    /// Very short transactions are often equal, and equal ones may rightly share a position.
    short: BTreeMap<Position, Sum>,
}

impl Tally {
    /// The place in the record of the group to which `source` belongs, whose load has these `terms`.
    pub fn group(&mut self, source: &Source, terms: &Load) -> usize {
        let (failover, via_gateway) = (terms.failover, terms.via_gateway());
        let has_deadline = terms.deadline().is_some();
        let Source { load, node, .. } = *source;
        let groups = &mut self.seen.groups;
        groups.iter().position(|group| (group.load, group.node) == (load, node)).unwrap_or_else(
            || {
                groups.push(Group {
                    load,
                    node,
                    failover,
                    via_gateway,
                    has_deadline,
                    ..Group::default()
                });
                groups.len() - 1
            },
        )
    }

    /// Counts a transaction of `group` as due.
    pub fn due(&mut self, group: usize, arrival: &Arrival) {
        let group = &mut self.seen.groups[group];
        let second = second(arrival.label.due_ms);
        *grown(&mut group.due, second) += 1;
        if arrival.bytes < TRACEABLE_BYTES {
            *grown(&mut group.untraceable, second) += 1;
        }
    }

    /// Notes that a client woke `late_ms` after it meant to.
    pub fn overslept(&mut self, now_ms: u32, late_ms: u32) {
        let longest = grown(&mut self.seen.load_late_ms, second(now_ms));
        *longest = late_ms.max(*longest);
    }

    /// Counts the transactions of `group` that were due at `due_ms` as saved now, by a receipt
    /// from `validator` if that is known.
    pub fn saved(
        &mut self,
        group: usize,
        validator: Option<Node>,
        now_ms: u32,
        due_ms: impl IntoIterator<Item = u32>,
    ) {
        let group = &mut self.seen.groups[group];
        for due_ms in due_ms {
            *grown(&mut group.saved, second(now_ms)) += 1;
            grown(&mut group.latency, second(due_ms)).record(now_ms.saturating_sub(due_ms));
            *grown(&mut group.saved_at_home, second(due_ms)) +=
                u64::from(validator == Some(group.node));
        }
        grown(&mut self.seen.arrivals, group.load).add(now_ms);
    }

    /// Counts the payment of `group` that has this `key`, and was due at `due_ms`, as called late.
    pub fn expired(&mut self, group: usize, key: &str, due_ms: u32) {
        let group = &mut self.seen.groups[group];
        *grown(&mut group.expired, second(due_ms)) += 1;
        group.expired_keys += Sum::of_key(key.as_bytes());
    }

    /// Counts what a client of `group`, which is part of `load`, exchanged with `validator` in
    /// `second`, and charges it to the validators' links that it crossed.
    pub fn exchanged(
        &mut self,
        (group, load): (usize, &Load),
        validator: Node,
        second: usize,
        Traffic { sent_bytes, received_bytes }: Traffic,
    ) {
        let Seen { groups, client_bytes, .. } = &mut self.seen;
        let home = groups[group].node;
        *grown(&mut groups[group].received_bytes, second) += received_bytes;
        let (crosses_homes, crosses_validators) = match load.place {
            Place::Anywhere => (false, load.remote),
            Place::Member => (validator != home, validator != home),
            Place::Outside { .. } => (false, true),
        };
        if crosses_homes {
            client_bytes.entry(home).or_default().add(second, sent_bytes, received_bytes);
        }
        if crosses_validators {
            client_bytes.entry(validator).or_default().add(second, received_bytes, sent_bytes);
        }
    }

    /// Notes a verified receipt for `transactions`, at consecutive positions from `first`.
    pub fn receipt(&mut self, now_ms: u32, first: Position, transactions: &[Bytes]) {
        for (index, transaction) in (first.index..).zip(transactions) {
            let position = Position { index, ..first };
            let sum = Sum::of(position, transaction);
            if transaction.len() >= TRACEABLE_BYTES || self.short.insert(position, sum) != Some(sum)
            {
                self.placed(now_ms, position, sum);
            }
        }
    }

    /// Notes that the transaction with this `sum` was said to be at this position.
    pub fn placed(&mut self, now_ms: u32, Position { slot, index }: Position, sum: Sum) {
        self.saved_end = self.saved_end.max(slot.next());
        *grown(&mut self.seen.saved_end, second(now_ms)) = self.saved_end;
        *self.seen.receipts.entry(slot.0 / STRETCH_SLOTS).or_default() += sum;
        let ranges = self.positions.entry(slot).or_default();
        match ranges.last_mut() {
            Some(range) if range.end == index => range.end += 1,
            _ => ranges.push(index..index + 1),
        }
    }

    /// The sum of what `batch` holds at the positions that receipts name in `slot`.
    pub fn at_receipts(&self, slot: Slot, kind: SlotKind, time: SlotTime, batch: &[Bytes]) -> Sum {
        let mut sum = Sum::default();
        for index in self.positions.get(&slot).into_iter().flatten().cloned().flatten() {
            if let Some(transaction) = batch.get(index as usize) {
                sum += Sum::as_submitted(Position { slot, index }, kind, time, transaction);
            }
        }
        sum
    }
}

/// The second in which `ms` lies.
pub fn second(ms: u32) -> usize {
    ms as usize / 1000
}

/// When the second after the one in which `ms` lies begins.
pub fn next_second_ms(ms: u32) -> u32 {
    (ms + 1).next_multiple_of(1000)
}

/// The second to which a counter's rise between two readings belongs. Counters are read just after
/// each second has ended, so that is the one before the later reading, unless both are in the same.
pub fn second_between(earlier_ms: u32, later_ms: u32) -> usize {
    second(earlier_ms).max(second(later_ms).saturating_sub(1))
}
