//! How two copies settle on one writer while a balancer gives new keys to both (rule X8).
//!
//! A copy that loses the chain twice in a short time is in a **contest**. It then leaves the chain
//! to the other for as long as that one pays the keys which this one refuses. A key that stays
//! unpaid shows an application that cannot reach the other copy, so nobody is shut out.

use std::collections::BTreeMap;
use std::time::Duration;

use super::parameters::{CONTEST_WITHIN, WATCHED_REFUSALS};
use crate::data::{KeyHash, KeyRecord};

#[derive(Clone, Debug, Default)]
pub struct Contest {
    lost_at: Option<Duration>,
    has_lost_twice: bool,
    /// The keys that it has refused since the last loss and that are still unpaid, each with its
    /// first refusal. This is `None` until it refuses one.
    refused: Option<BTreeMap<KeyHash, Duration>>,
}

impl Contest {
    pub fn on_lost(&mut self, now: Duration) {
        let has_lost_twice = self.lost_at.is_some_and(|at| now < at + CONTEST_WITHIN);
        *self = Self { lost_at: Some(now), has_lost_twice, refused: None };
    }

    pub fn on_refusal(&mut self, now: Duration, key: KeyHash) {
        let refused = self.refused.get_or_insert_default();
        if refused.len() < WATCHED_REFUSALS {
            refused.entry(key).or_insert(now);
        }
    }

    /// Notes that a batch of another copy has these `keys`. Returns until when the chain may be left
    /// to that copy, if a refused key may wait for this `patience`.
    pub fn on_others_keys(&mut self, keys: &[KeyRecord], patience: Duration) -> Duration {
        let Some(refused) = self.refused.as_mut().filter(|_| self.has_lost_twice) else {
            return Duration::ZERO;
        };
        keys.iter().for_each(|it| _ = refused.remove(&it.key));
        refused.values().min().map_or(Duration::MAX, |at| *at + patience)
    }
}
