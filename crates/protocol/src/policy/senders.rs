//! Sharing the cluster's batches among those who make them (rule D4).
//!
//! A sender is an account, however many lanes it uses, or a lane with batches of its validator's own.
//! For a given number of batches a second, the mean wait is least if each sender's share goes by the
//! square root of its load. All validators work that out from the blocks, and so advise alike.

use std::collections::BTreeMap;
use std::time::Duration;

use tidelog_core::{Account, FullBlock, Height, ValidatorId};

use super::parameters::ordering::senders::*;
use crate::env::Env;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Sender {
    Lane(ValidatorId),
    Account(Account),
}

pub(super) struct Senders {
    /// Each has had a batch of late. The lanes and the listed accounts bound them.
    busy: BTreeMap<Sender, Load>,
    counted_at: Duration,
}

#[derive(Default)]
struct Load {
    /// The bytes that blocks have lately ordered.
    bytes: f64,
    idle_for: Duration,
}

impl Senders {
    /// Until blocks show otherwise, every lane may be about to send.
    pub fn new(env: &Env) -> Self {
        let lanes = env.thresholds.validators().map(|it| (Sender::Lane(it), Load::default()));
        Self { busy: lanes.collect(), counted_at: env.now }
    }

    /// Takes a block that has more than ticks.
    pub fn on_block(&mut self, now: Duration, block: &FullBlock) {
        let batches = block.slots().filter_map(|(slot, header)| {
            let sender = match header.payer() {
                // Anybody can replay an account's old batches, and would slow all others down by that.
                Some(it) => block.mark(slot).map(|_| Sender::Account(it.part.account))?,
                // Idle lanes tick too, and need an opening for that.
                None if header.beat().is_some() || header.height == Height(1) => return None,
                None => Sender::Lane(header.lane),
            };
            Some((sender, header.length))
        });
        self.on_batches(now, batches);
    }

    fn on_batches(&mut self, now: Duration, batches: impl Iterator<Item = (Sender, u32)>) {
        let passed = (now - std::mem::replace(&mut self.counted_at, now)).min(LONGEST_STEP);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        self.busy.retain(|_, load| {
            *load = Load { bytes: load.bytes * kept, idle_for: load.idle_for + passed };
            load.idle_for < MEMORY
        });
        for (sender, bytes) in batches {
            let load = self.busy.entry(sender).or_default();
            *load = Load { bytes: load.bytes + f64::from(bytes), idle_for: Duration::ZERO };
        }
    }

    /// One in how many of the cluster's batches `sender` has. One that is not known has an even share.
    pub fn one_in(&self, sender: Option<Sender>) -> f64 {
        let count = self.busy.len() as f64;
        let Some(own) = sender.and_then(|it| self.busy.get(&it)) else { return count + 1.0 };
        let weight = |load: &Load| load.bytes.sqrt().max(1.0);
        (self.busy.values().map(weight).sum::<f64>() / weight(own)).min(count / LEAST_SHARE)
    }
}

#[cfg(test)]
mod tests {
    use tidelog_core::{Rules, Thresholds};

    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Four seconds of account 0 with 36 times the load of each of six others, in twelve batches a block.
    fn busy() -> Senders {
        let env = Env::new(ValidatorId(0), Thresholds::of(128), Rules::for_size(128), STEP, 0);
        let mut senders = Senders::new(&env);
        for block in 1..=40 {
            let batches = [(0, 3000); 12].into_iter().chain((1..=6).map(|it| (it, 1000)));
            let batches = batches.map(|(it, bytes)| (Sender::Account(Account(it)), bytes));
            senders.on_batches(STEP * block, batches);
        }
        senders
    }

    fn one_in(senders: &Senders, account: u16) -> f64 {
        senders.one_in(Some(Sender::Account(Account(account)))).round()
    }

    #[test]
    fn accounts_share_the_batches_by_the_roots_of_their_loads_however_many_lanes_they_use() {
        assert_eq!([0, 1, 99].map(|it| one_in(&busy(), it)), [2.0, 9.0, 8.0]);
    }

    #[test]
    fn one_small_block_after_a_pause_does_not_make_everybody_speed_up() {
        let mut senders = busy();
        senders.on_batches(STEP * 1000, [(Sender::Account(Account(1)), 10)].into_iter());
        assert_eq!(one_in(&senders, 1), 9.0);
    }
}
