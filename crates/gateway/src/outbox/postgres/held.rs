//! The pending payments that a session has in memory: those that it sends, and those that other gateways
//! send while a request waits here.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;

use tidelog_core::{Payment, Validity};

use super::tables::{Group, Number, OFFSET_BITS, Run};
use crate::outbox::digests::KeyHash;
use crate::outbox::identity::Draft;
use crate::outbox::promise::{Pledge, Promise};
use crate::outbox::settlement::Settlement;

/// About what a payment takes in memory beside its bytes.
const OVERHEAD_BYTES: u64 = 256;

struct Own {
    /// From stamping on, its payment is the envelope that is sent.
    draft: Draft,
    is_stamped: bool,
    pledge: Pledge,
}

#[derive(Default)]
pub struct Held {
    own: BTreeMap<Number, Own>,
    /// Of those in `own` for which the courier has brought no outcome.
    numbers: HashMap<KeyHash, Number>,
    unstamped: BTreeSet<Group>,
    watched: BTreeMap<Number, Pledge>,
    weight: u64,
}

impl Held {
    /// Makes a payment one that this gateway sends, unless it is already.
    pub fn add(&mut self, number: Number, draft: Draft) {
        if !self.own.contains_key(&number) {
            self.weight += weight(&draft);
            self.numbers.insert(draft.key, number);
            self.unstamped.insert(number >> OFFSET_BITS);
            let pledge = self.watched.remove(&number).unwrap_or_default();
            self.own.insert(number, Own { draft, is_stamped: false, pledge });
        }
    }

    /// The outcome of a pending payment, whichever gateway sends it.
    pub fn promise(&mut self, number: Number) -> Promise {
        match self.own.get(&number) {
            Some(own) => own.pledge.promise(),
            None => self.watched.entry(number).or_default().promise(),
        }
    }

    /// Takes the oldest groups that are not stamped, with about `bytes` in all.
    pub fn take_unstamped(&mut self, bytes: usize) -> Vec<Group> {
        let (mut groups, mut taken) = (Vec::new(), 0);
        while taken < bytes
            && let Some(group) = self.unstamped.pop_first()
        {
            let payments = self.own.range(numbers_of(group));
            taken += payments.map(|(_, own)| own.draft.payment.bytes().len()).sum::<usize>();
            groups.push(group);
        }
        groups
    }

    /// The envelopes of `group`, which has `validity` in the database.
    pub fn stamp(&mut self, group: Group, validity: Validity) -> impl Iterator<Item = Payment> {
        self.own.range_mut(numbers_of(group)).map(move |(_, own)| {
            (own.draft.payment, own.is_stamped) = (own.draft.stamped(validity), true);
            own.draft.payment.clone()
        })
    }

    /// The envelopes of all that is stamped.
    pub fn stamped(&self) -> Vec<Payment> {
        self.own.values().filter(|it| it.is_stamped).map(|it| it.draft.payment.clone()).collect()
    }

    /// What `settlements` say of the payments that are still open here, each run with the offset of its
    /// settlement. No payment is in two runs.
    pub fn runs(&mut self, settlements: &[Settlement]) -> Vec<(Run, usize)> {
        let mut runs = Vec::<(Run, usize)>::new();
        for (place, settlement) in settlements.iter().enumerate() {
            for (offset, payment) in settlement.payments().enumerate() {
                let (key, outcome) = (KeyHash::of(payment.key()), settlement.outcome(offset));
                let is_sent = |number: &&Number| self.own[number].draft.payment == payment;
                let Some(&number) = self.numbers.get(&key).filter(is_sent) else { continue };
                self.numbers.remove(&key);
                match runs.last_mut() {
                    Some((run, its_place))
                        if *its_place == place
                            && run.first + Number::from(run.count) == number
                            && run.outcome.shifted(run.count as usize) == outcome =>
                    {
                        run.count += 1;
                    }
                    _ => runs.push((Run { first: number, count: 1, outcome }, place)),
                }
            }
        }
        runs
    }

    /// Tells those who wait for payments in `run` their outcomes, which must be durable.
    pub fn finish(&mut self, run: Run) {
        for offset in 0..run.count {
            let number = run.first + Number::from(offset);
            let own = self.own.remove(&number).map(|own| {
                self.weight -= weight(&own.draft);
                if self.numbers.get(&own.draft.key) == Some(&number) {
                    self.numbers.remove(&own.draft.key);
                }
                own.pledge
            });
            if let Some(pledge) = own.or_else(|| self.watched.remove(&number)) {
                pledge.keep(run.outcome.shifted(offset as usize));
            }
        }
    }

    /// The numbers of the payments that this gateway sends.
    pub fn own_ranges(&self) -> Vec<RangeInclusive<Number>> {
        ranges(self.own.keys())
    }

    /// The numbers of the payments that it only waits for.
    pub fn watched_ranges(&self) -> Vec<RangeInclusive<Number>> {
        ranges(self.watched.keys())
    }

    pub fn is_watching(&self) -> bool {
        !self.watched.is_empty()
    }

    pub fn has_unstamped(&self) -> bool {
        !self.unstamped.is_empty()
    }

    /// How many payments this gateway sends.
    pub fn count(&self) -> usize {
        self.own.len()
    }

    /// About how many bytes of memory they take.
    pub fn weight(&self) -> u64 {
        self.weight
    }
}

fn weight(draft: &Draft) -> u64 {
    draft.payment.bytes().len() as u64 + OVERHEAD_BYTES
}

fn numbers_of(group: Group) -> std::ops::Range<Number> {
    group << OFFSET_BITS..(group + 1) << OFFSET_BITS
}

/// Joins ascending `numbers` that follow each other.
fn ranges<'a>(numbers: impl Iterator<Item = &'a Number>) -> Vec<RangeInclusive<Number>> {
    let mut ranges = Vec::<RangeInclusive<Number>>::new();
    for &number in numbers {
        match ranges.last_mut() {
            Some(last) if last.end() + 1 == number => *last = *last.start()..=number,
            _ => ranges.push(number..=number),
        }
    }
    ranges
}
