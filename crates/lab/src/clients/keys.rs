//! Checks the applications' keys against the batches that count, in a raw read of the log.
//!
//! An account's chain may hold each key once, and only the keys of that account's application. A
//! cancellation uses up a key as a payment does.

use tidelog_core::{Account, Position};

use super::traffic::{Met, Traffic};
use crate::record::Keys;

/// The keys that have counted so far. It takes a bit for each.
#[derive(Default)]
pub struct KeyChecker {
    used: Met,
    /// The outcome so far.
    pub found: Keys,
}

impl KeyChecker {
    /// Takes the next `key` that counts, which the log has at `position` under `account`.
    pub fn take(&mut self, traffic: &Traffic, position: Position, account: Account, key: &[u8]) {
        let label = traffic.recognise_key(key);
        if label.and_then(|label| traffic.account(label.client)) != Some(account) {
            self.found.misattributed.add(position);
        }
        match label {
            Some(label) if self.used.insert(label) => self.found.distinct += 1,
            Some(_) => self.found.doubled.add(position),
            None => {}
        }
    }
}
