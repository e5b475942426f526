//! Finds the payments that a gateway has made twice, in a raw read of the log.
//!
//! A payment is its envelope, so copies of one envelope do no harm. A second envelope for a key is
//! a second payment. So is a valid copy under a key that the gateway called expired, because the
//! application has then paid under a new one.

use tidelog_core::{Payment, Position};
use xxhash_rust::xxh3::xxh3_64;

use super::traffic::{Met, Traffic};
use crate::record::{Keys, grown};

/// What the log holds under each key of an application. It takes four bytes a key.
#[derive(Default)]
pub struct Envelopes {
    /// For the first keys of payments, for those after one expiry, and so on.
    rounds: Vec<Round>,
    /// The payments that count, under any of their keys.
    paid: Met,
    /// The outcome so far.
    pub found: Keys,
}

#[derive(Default)]
struct Round {
    /// A hash of each key's first envelope, by client and number. Zero stands for none.
    first: Vec<Vec<u32>>,
    /// The keys that have a valid copy.
    paid: Met,
}

impl Envelopes {
    /// Takes the next copy in the log, which may be valid at its `position` or not.
    pub fn take(&mut self, traffic: &Traffic, position: Position, copy: &Payment, is_valid: bool) {
        let Some((label, expiries)) = traffic.recognise_key(copy.key()) else { return };
        let round = grown(&mut self.rounds, expiries.into());
        let first = grown(grown(&mut round.first, label.client as usize), label.number as usize);
        let hash = (xxh3_64(copy.bytes()) as u32).max(1);
        if *first == 0 {
            *first = hash;
            self.found.distinct += 1;
        }
        let counts_under_two_keys =
            is_valid && round.paid.insert(label) && !self.paid.insert(label);
        if *first != hash || counts_under_two_keys {
            self.found.doubled += 1;
            self.found.first_doubled.get_or_insert((position.slot, position.index));
        }
    }
}
