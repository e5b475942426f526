//! A gateway's own uplink, which its streams share equally, as TCP's do.

use std::collections::{BTreeMap, VecDeque};

use crate::validator::STEP_MS;

#[derive(Default)]
pub struct Link {
    pub per_second: u64,
    /// Whether the gateway is in its home's building, and so reaches that without the link.
    pub is_beside_home: bool,
    /// How many transactions have crossed it.
    pub carried: u64,
    /// What waits in the socket to each validator.
    sockets: BTreeMap<usize, VecDeque<u64>>,
    turn: usize,
}

impl Link {
    pub fn outside(per_second: u64) -> Self {
        Self { per_second, ..Self::default() }
    }

    pub fn beside_home(per_second: u64) -> Self {
        Self { is_beside_home: true, ..Self::outside(per_second) }
    }

    pub fn send(&mut self, validator: usize, numbers: impl Iterator<Item = u64>) {
        self.sockets.entry(validator).or_default().extend(numbers);
    }

    pub fn hang_up(&mut self, validator: usize) {
        self.sockets.remove(&validator);
    }

    pub fn queued(&self) -> u64 {
        self.sockets.values().map(|socket| socket.len() as u64).sum()
    }

    /// The transactions that arrive in this step, each with its validator.
    pub fn step(&mut self) -> Vec<(usize, u64)> {
        let next = || {
            self.sockets.retain(|_, socket| !socket.is_empty());
            self.turn += 1;
            let turn = self.turn.checked_rem(self.sockets.len())?;
            let (validator, socket) = self.sockets.iter_mut().nth(turn)?;
            self.carried += 1;
            Some((*validator, socket.pop_front()?))
        };
        std::iter::from_fn(next).take((self.per_second * STEP_MS / 1000) as usize).collect()
    }
}
