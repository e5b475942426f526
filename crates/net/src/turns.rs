//! Whose turn it is on a thread that works for many peers.
//!
//! Taking one message from each in turn is not fair, since one message can cost a thousand times as
//! much as another. So the next turn goes to whoever has had least of the thread's time. A peer that
//! needs little is then served almost at once, whatever the others send. Time that a peer leaves
//! unused is not saved up. This is start-time fair queueing (Goyal, Vin and Cheng, 1996).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A queue of work for each owner. It remembers every owner, so there must be few.
pub struct Turns<K, T> {
    accounts: BTreeMap<K, Account<T>>,
    /// The owners that have work, by the time that they have had, and then by when they joined.
    line: BTreeSet<(Duration, u64, K)>,
    /// What the owner that was served last had had before.
    level: Duration,
    joined: u64,
}

struct Account<T> {
    work: VecDeque<T>,
    had: Duration,
    joined: u64,
}

impl<K, T> Default for Turns<K, T> {
    fn default() -> Self {
        Self { accounts: BTreeMap::new(), line: BTreeSet::new(), level: Duration::ZERO, joined: 0 }
    }
}

impl<K: Copy + Ord, T> Turns<K, T> {
    /// Puts `work` at the end of the queue of `owner`.
    pub fn push(&mut self, owner: K, work: T) {
        let new = || Account { work: VecDeque::new(), had: Duration::ZERO, joined: 0 };
        let account = self.accounts.entry(owner).or_insert_with(new);
        if account.work.is_empty() {
            self.joined += 1;
            (account.had, account.joined) = (account.had.max(self.level), self.joined);
            self.line.insert((account.had, account.joined, owner));
        }
        account.work.push_back(work);
    }

    /// The work whose turn it is, and its owner.
    pub fn pop(&mut self) -> Option<(K, T)> {
        let (had, _, owner) = self.line.pop_first()?;
        let account = self.accounts.get_mut(&owner)?;
        let work = account.work.pop_front()?;
        (self.level, self.joined) = (had, self.joined + 1);
        account.joined = self.joined;
        if !account.work.is_empty() {
            self.line.insert((had, account.joined, owner));
        }
        Some((owner, work))
    }

    /// Work of `owner` has taken this much `time`.
    pub fn charge(&mut self, owner: K, time: Duration) {
        let Some(account) = self.accounts.get_mut(&owner) else { return };
        if self.line.remove(&(account.had, account.joined, owner)) {
            self.line.insert((account.had + time, account.joined, owner));
        }
        account.had += time;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Does `count` pieces of work, each of which is its own cost in microseconds. Returns their owners.
    fn serve(turns: &mut Turns<u16, u64>, count: usize) -> Vec<u16> {
        let serve_one = |_| {
            let (owner, cost) = turns.pop().unwrap();
            turns.charge(owner, Duration::from_micros(cost));
            owner
        };
        (0..count).map(serve_one).collect()
    }

    #[test]
    fn cheap_work_waits_for_one_costly_piece_of_each_other_owner_and_no_more() {
        let mut turns = Turns::default();
        (0..4200).for_each(|at| turns.push(1 + at % 42, 1000));
        (0..90).for_each(|_| turns.push(0, 10));
        assert_eq!(serve(&mut turns, 42 + 90).iter().filter(|owner| **owner == 0).count(), 90);
    }

    #[test]
    fn an_owner_that_was_idle_has_saved_nothing_up() {
        let mut turns = Turns::default();
        (0..200).for_each(|_| turns.push(0, 10));
        serve(&mut turns, 100);
        (0..100).for_each(|_| turns.push(1, 10));
        assert_eq!(serve(&mut turns, 100).iter().filter(|owner| **owner == 0).count(), 50);
    }
}
